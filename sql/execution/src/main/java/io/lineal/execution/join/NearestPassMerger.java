package io.lineal.execution.join;

import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.plan.WindowCall;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.PrunedExpressions;
import io.lineal.execution.window.WindowEvaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Combines the passes of an as-of join whose ranked build rows do not fit in memory. Each pass
 * emits the best matches within its part. Ranking those again per probe row gives the rows of a
 * single pass, so the output and its fingerprint do not depend on the memory budget.
 */
final class NearestPassMerger {
  private static final WindowCall RANK =
      new WindowCall(
          "rank",
          List.of(),
          new WindowCall.Frame(
              false,
              new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, 0, null),
              new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_FOLLOWING, 0, null)),
          false,
          DataType.INT);

  private final TableProber prober;
  private final WindowEvaluator ranking;
  private final List<Integer> outputColumns;
  private final int rankLimit;

  NearestPassMerger(BatchResources resources, JoinLayout layout) {
    PlanNode.Join numberedJoin = createNumberedJoin(layout);
    int width = layout.outputColumns.size();
    prober = new TableProber(resources, new JoinLayout(numberedJoin));
    List<SortKey> keys = new ArrayList<>();
    for (SortKey key : layout.rankKeys) {
      keys.add(new SortKey(width + 1 + keys.size(), key.descending(), key.nullsFirst()));
    }
    ranking =
        new WindowEvaluator(
            resources, numberedJoin.outputTypes(), List.of(width), keys, List.of(RANK));
    outputColumns = Columns.createIndexes(0, width);
    rankLimit = layout.rankLimit;
  }

  /** Its probe rows end with their number, and its output with that number and the sort keys. */
  private static PlanNode.Join createNumberedJoin(JoinLayout layout) {
    PlanNode.Join node = layout.node;
    int probeWidth = layout.probeTypes.size();
    List<DataType> types = new ArrayList<>(layout.probeTypes);
    types.add(DataType.BIGINT);
    PlanNode probe = new PlanNode.Values(List.of(), List.copyOf(types));
    types.addAll(layout.buildTypes);
    List<Integer> oldColumns = new ArrayList<>(Columns.createIndexes(0, types.size() - 1));
    oldColumns.add(probeWidth, -1);
    PlanNode.Nearest nearest =
        Objects.requireNonNull(node.nearest()).mapColumns(oldColumns::indexOf);
    List<Integer> outputColumns = new ArrayList<>();
    node.outputColumns().forEach(column -> outputColumns.add(oldColumns.indexOf(column)));
    outputColumns.add(probeWidth);
    nearest.keys().forEach(key -> outputColumns.add(key.column()));
    Expression residual = node.residual();
    return new PlanNode.Join(
        probe,
        node.build(),
        node.type(),
        node.keys(),
        residual == null ? null : PrunedExpressions.remapColumns(residual, oldColumns),
        nearest,
        outputColumns,
        Columns.selectTypes(types, outputColumns));
  }

  /** Returns the prober of the passes, whose probe rows come from {@link #numberRows}. */
  TableProber getProber() {
    return prober;
  }

  static PageSource numberRows(PageSource pages) {
    long[] nextNumber = {0};
    return pages.transformPages(
        page -> {
          long[] numbers = new long[page.rowCount()];
          Arrays.setAll(numbers, _ -> nextNumber[0]++);
          return page.appendColumns(new LongColumn(numbers.length, numbers, null));
        });
  }

  PageSource mergePasses(PageSource passOutputs) {
    return ranking.evaluatePages(passOutputs).transformPages(this::selectBestRows);
  }

  private @Nullable Page selectBestRows(Page page) {
    long[] ranks = ((LongColumn) page.getColumn(page.columns().length - 1).flatten()).values();
    int[] rows =
        IntStream.range(0, page.rowCount()).filter(row -> ranks[row] <= rankLimit).toArray();
    return Columns.filterRows(page.selectColumns(outputColumns), rows, rows.length);
  }
}
