package io.lineal.functions.scalar;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.functions.expression.Columns;
import io.lineal.functions.expression.Comparison;
import io.lineal.functions.expression.ComparisonNode;
import io.lineal.functions.expression.ConstantNode;
import io.lineal.functions.expression.Frame;
import io.lineal.functions.expression.Node;
import io.lineal.functions.expression.ValueSet;
import io.lineal.functions.kernel.CallSite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The IN predicate: a hash lookup among constants, otherwise a disjunction of equalities. */
final class InList implements Node {
  private static final int MAX_COMPARED_COUNT = 3;

  private final CallSite site;
  private @Nullable ValueSet candidates;
  private boolean hasNullCandidate;

  private InList(CallSite site) {
    this.site = site;
  }

  static Node createNode(CallSite site) {
    List<Node> candidates = site.nodes().subList(1, site.getArgumentCount());
    if (candidates.size() > MAX_COMPARED_COUNT
        && candidates.stream().allMatch(ConstantNode.class::isInstance)) {
      return new InList(site);
    }
    return site.shareArgument(
        0,
        value ->
            Predicates.combineConditions(
                false,
                candidates.stream()
                    .<Node>map(
                        candidate ->
                            new ComparisonNode(Comparison.EQUAL, site.getType(0), value, candidate))
                    .toList()));
  }

  @Override
  public Column evaluate(Frame frame) {
    if (candidates == null) {
      candidates = collectCandidates(frame);
    }
    int rowCount = frame.getRowCount();
    Column values = site.getNode(0).evaluate(frame);
    long[] result = new long[rowCount];
    for (int i = 0; i < rowCount; i++) {
      result[i] = candidates.containsValue(0, values, i) ? 1 : 0;
    }
    if (!hasNullCandidate) {
      return new LongColumn(rowCount, result, Columns.getNulls(values));
    }
    boolean[] nulls = new boolean[rowCount];
    for (int i = 0; i < rowCount; i++) {
      nulls[i] = result[i] == 0;
    }
    return new LongColumn(rowCount, result, nulls);
  }

  private ValueSet collectCandidates(Frame frame) {
    ValueSet set = new ValueSet(site.getType(0));
    for (int i = 1; i < site.getArgumentCount(); i++) {
      Column candidate = site.getNode(i).evaluate(frame);
      if (candidate.isNull(0)) {
        hasNullCandidate = true;
      } else {
        set.addValue(0, candidate, 0);
      }
    }
    return set;
  }
}
