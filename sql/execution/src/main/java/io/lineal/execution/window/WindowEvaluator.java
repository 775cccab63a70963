package io.lineal.execution.window;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.plan.SortKey;
import io.lineal.core.plan.WindowCall;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.RowSizes;
import io.lineal.execution.sort.ChangeDetector;
import io.lineal.execution.sort.ExternalSorter;
import io.lineal.execution.sort.SortKeys;
import java.util.List;
import java.util.function.Function;

/**
 * Sorts a task's rows into a {@link RowStore}, then evaluates the calls a page at a time. No step
 * needs a whole partition in memory, other than as two bits per row.
 */
public final class WindowEvaluator {
  /** The caches of spilled segment trees are not reserved, and would add up to the heap. */
  private static final int MAX_CACHING_CALL_COUNT = 32;

  private final BatchResources resources;
  private final List<Integer> partitionColumns;
  private final List<SortKey> orderKeys;
  private final List<DataType> inputTypes;
  private final ExternalSorter sorter;
  private final WindowMemory memory;
  private final List<Function<RowStore, WindowCallEvaluator>> functionFactories;
  private final int[] nodeBuffer = new int[Page.TARGET_ROW_COUNT];
  private final int[] groupBuffer = new int[Page.TARGET_ROW_COUNT];

  public WindowEvaluator(
      BatchResources resources,
      List<DataType> inputTypes,
      List<Integer> partitionColumns,
      List<SortKey> orderKeys,
      List<WindowCall> calls) {
    this.resources = resources;
    this.inputTypes = inputTypes;
    this.partitionColumns = partitionColumns;
    this.orderKeys = orderKeys;
    sorter =
        new ExternalSorter(
            resources, inputTypes, SortKeys.prependPartitionColumns(partitionColumns, orderKeys));
    memory = new WindowMemory(resources);
    functionFactories = calls.stream().map(this::createFactory).toList();
  }

  /** Returns the rows of one task, followed by one column per call. */
  public PageSource evaluatePages(PageSource input) {
    memory.release();
    RowStore rows = new RowStore(memory, inputTypes);
    Boundaries partitions = new Boundaries();
    Boundaries peers = new Boundaries();
    loadRows(sorter.sortPages(input).expandPages(this::splitPage), rows, partitions, peers);
    List<WindowCallEvaluator> functions =
        functionFactories.stream().map(factory -> factory.apply(rows)).toList();
    PageSource.Slicer evaluatePage =
        (pageIndex, _) -> {
          resources.checkCancelled();
          Page page = rows.getPage(pageIndex);
          int firstRow = rows.getPageStart(pageIndex);
          WindowPage windowPage =
              new WindowPage(
                  page,
                  firstRow,
                  partitions.getRanges(firstRow, page.rowCount()),
                  peers.getRanges(firstRow, page.rowCount()));
          Column[] results = new Column[functions.size()];
          for (int i = 0; i < results.length; i++) {
            Heap.checkColumn(i);
            results[i] = functions.get(i).evaluate(windowPage);
          }
          return page.appendColumns(results);
        };
    return PageSource.slice(rows.getPageCount(), 1, evaluatePage).runAtEnd(memory::release);
  }

  /** Bounds the size of the results that the calls append to one page. */
  private PageSource splitPage(Page page) {
    long maxRowCount = RowSizes.MAX_PAGE_BYTES / Long.BYTES / Math.max(1, functionFactories.size());
    return page.rowCount() <= maxRowCount
        ? PageSource.of(page)
        : PageSource.slice(page.rowCount(), (int) Math.max(1, maxRowCount), page::copyRange);
  }

  private void loadRows(PageSource sorted, RowStore rows, Boundaries partitions, Boundaries peers) {
    ChangeDetector partitionChanges = new ChangeDetector(inputTypes, partitionColumns);
    ChangeDetector orderChanges = new ChangeDetector(inputTypes, SortKeys.getColumns(orderKeys));
    for (Page page = sorted.nextPage(); page != null; page = sorted.nextPage()) {
      rows.appendPage(page);
      boolean[] isFirstRow = new boolean[page.rowCount()];
      partitionChanges.markChanges(page, isFirstRow);
      partitions.appendRows(isFirstRow);
      orderChanges.markChanges(page, isFirstRow);
      peers.appendRows(isFirstRow);
    }
    memory.forceReserve(rows.getRowCount() / 4);
  }

  private Function<RowStore, WindowCallEvaluator> createFactory(WindowCall call) {
    return switch (call.function()) {
      case "row_number" -> _ -> RankingFunctions::computeRowNumbers;
      case "rank" -> _ -> RankingFunctions::computeRanks;
      case "dense_rank" -> _ -> RankingFunctions.createDenseRank();
      case "percent_rank" -> _ -> RankingFunctions::computePercentRanks;
      case "cume_dist" -> _ -> RankingFunctions::computeCumulativeDistribution;
      case "ntile" -> _ -> page -> RankingFunctions.computeBuckets(page, call);
      case "lag", "lead", "first_value", "last_value", "nth_value" ->
          rows -> createValueFunction(call, rows);
      default -> createAggregateFactory(call);
    };
  }

  private WindowCallEvaluator createValueFunction(WindowCall call, RowStore rows) {
    ValueFunctions values = new ValueFunctions(call, rows, memory);
    FrameCursor frames = new FrameCursor(orderKeys, rows, call.frame());
    return switch (call.function()) {
      case "lag" -> page -> values.computeOffsetValues(page, -1);
      case "lead" -> page -> values.computeOffsetValues(page, 1);
      case "last_value" -> page -> values.computeLastValues(frames.computeFrames(page));
      default -> page -> values.computeNthValues(page, frames.computeFrames(page));
    };
  }

  private Function<RowStore, WindowCallEvaluator> createAggregateFactory(WindowCall call) {
    WindowAggregate aggregate =
        new WindowAggregate(resources, inputTypes, call, nodeBuffer, groupBuffer);
    return rows -> {
      SegmentTree tree = new SegmentTree(aggregate, rows, memory);
      FrameCursor frames = new FrameCursor(orderKeys, rows, call.frame());
      return page -> {
        Column results = aggregate.aggregateFrames(tree, frames.computeFrames(page));
        if (functionFactories.size() > MAX_CACHING_CALL_COUNT) {
          tree.releaseCaches();
        }
        return results;
      };
    };
  }
}
