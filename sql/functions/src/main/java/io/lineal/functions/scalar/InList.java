package io.lineal.functions.scalar;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.functions.expression.Comparison;
import io.lineal.functions.expression.ComparisonNode;
import io.lineal.functions.expression.ConstantNode;
import io.lineal.functions.expression.EvaluationFrame;
import io.lineal.functions.expression.Node;
import io.lineal.functions.expression.Selections;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.value.ColumnOperations;
import io.lineal.functions.value.ValueSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The IN predicate: a hash lookup among constants, otherwise a disjunction of equalities. */
final class InList implements Node {
  private static final int MAX_COMPARED_COUNT = 3;

  private final CallSite site;
  private @Nullable ValueSet candidates;
  private @Nullable LongFilter filter;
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
            PredicateFunctions.combineConditions(
                false,
                candidates.stream()
                    .<Node>map(
                        candidate ->
                            new ComparisonNode(Comparison.EQUAL, site.getType(0), value, candidate))
                    .toList()));
  }

  @Override
  public Column evaluate(EvaluationFrame frame) {
    if (candidates == null) {
      candidates = collectCandidates(frame);
      // Equal doubles can differ in their bits.
      filter =
          candidates.getValues() instanceof LongColumn longs && !site.getType(0).isFloatingPoint()
              ? new LongFilter(longs)
              : null;
    }
    int rowCount = frame.getRowCount();
    Column values = site.getNode(0).evaluate(frame);
    long[] result = new long[rowCount];
    int[] rows = Selections.selectAll(rowCount);
    int count =
        filter == null
            ? rowCount
            : filter.selectCandidates(ColumnOperations.getLongs(values), rowCount, rows);
    for (int i = 0; i < count; i++) {
      result[rows[i]] = candidates.containsValue(0, values, rows[i]) ? 1 : 0;
    }
    if (!hasNullCandidate) {
      return new LongColumn(rowCount, result, ColumnOperations.getNulls(values));
    }
    boolean[] nulls = new boolean[rowCount];
    for (int i = 0; i < rowCount; i++) {
      nulls[i] = result[i] == 0;
    }
    return new LongColumn(rowCount, result, nulls);
  }

  private ValueSet collectCandidates(EvaluationFrame frame) {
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
