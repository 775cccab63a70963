package io.lineal.execution.join;

import io.lineal.core.column.Page;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.PrunedExpressions;
import io.lineal.execution.runtime.RowSizes;
import io.lineal.functions.RowSelector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates a join's residual on pairs of row indexes. It holds one thread's buffers. */
final class ResidualFilter {
  private final @Nullable RowSelector selector;
  private final List<Integer> columns;
  private int[] selectedPairs = new int[0];

  ResidualFilter(BatchResources resources, JoinLayout layout) {
    PrunedExpressions pruned = layout.residual;
    selector = pruned == null ? null : resources.compilePredicate(pruned.expressions().getFirst());
    columns = pruned == null ? List.of() : pruned.columns();
  }

  /** Moves the pairs that satisfy the residual to the front, in order, and returns their count. */
  int filterPairs(Page probePage, int[] probeRows, Page buildPage, int[] buildRows, int pairCount) {
    if (selector == null || pairCount == 0) {
      return pairCount;
    }
    selectedPairs = Columns.ensureLength(selectedPairs, pairCount + 1);
    Page arguments =
        JoinOutput.gatherColumns(columns, probePage, probeRows, buildPage, buildRows, pairCount);
    // The columns are views, and a function may copy a long value once per pair.
    PageSource slices =
        RowSizes.sliceRows(
            arguments,
            pairCount,
            row -> row,
            pairCount,
            RowSizes.MAX_PAGE_BYTES,
            (start, count) -> count == pairCount ? arguments : arguments.copyRange(start, count));
    int keptCount = 0;
    int start = 0;
    for (Page slice = slices.nextPage(); slice != null; slice = slices.nextPage()) {
      int selectedCount = selector.selectRows(slice, selectedPairs);
      for (int i = 0; i < selectedCount; i++) {
        probeRows[keptCount + i] = probeRows[start + selectedPairs[i]];
        buildRows[keptCount + i] = buildRows[start + selectedPairs[i]];
      }
      keptCount += selectedCount;
      start += slice.rowCount();
    }
    return keptCount;
  }
}
