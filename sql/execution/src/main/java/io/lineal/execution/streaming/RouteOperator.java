package io.lineal.execution.streaming;

import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.table.RowIds;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates a {@link PlanNode.Route}. */
public final class RouteOperator implements Operator {
  private final Operator routes;
  private final PlanNode.Route node;
  private final int taskCount;
  private final Operator keyedInput;
  private final List<Integer> inputColumns;
  private final MemoryReservation reservation;
  private int[] selectedRows = new int[0];

  public RouteOperator(
      BatchResources resources,
      Operator input,
      Operator routes,
      PlanNode.Route node,
      int taskCount) {
    List<DataType> types = node.input().outputTypes();
    List<Expression> expressions = new ArrayList<>();
    types.forEach(type -> expressions.add(new ColumnReference(expressions.size(), type)));
    expressions.add(node.key());
    keyedInput = new ProjectOperator(resources, input, expressions);
    inputColumns = Columns.createIndexes(0, types.size());
    this.routes = routes;
    this.node = node;
    this.taskCount = taskCount;
    reservation = resources.createReservation();
  }

  @Override
  public PageSource openTask(int taskIndex) {
    PageBuilder builder = new PageBuilder(node.routes().outputTypes());
    routes.openTask(taskIndex).forEachPage(builder::appendPage);
    reservation.forceResize(builder.getRetainedBytes());
    TaskRoutes task = new TaskRoutes(builder.build());
    if (!node.readsEveryTask() && IntStream.range(0, task.keys.length).noneMatch(task::isEmitted)) {
      return PageSource.EMPTY;
    }
    return keyedInput
        .openTask(taskIndex)
        .transformPages(task::selectRows)
        .runAtEnd(task::checkCounts);
  }

  private static LongColumn getLongs(Page page, int column) {
    return (LongColumn) page.getColumn(column).flatten();
  }

  private final class TaskRoutes {
    private final long[] keys;
    private final long[] remainingCounts;
    private final LongColumn destinations;
    private int routeIndex;

    TaskRoutes(Page page) {
      keys = Arrays.copyOf(getLongs(page, 0).values(), page.rowCount());
      remainingCounts = Arrays.copyOf(getLongs(page, 1).values(), page.rowCount());
      destinations = getLongs(page, 2);
    }

    boolean isEmitted(int index) {
      return destinations.isNull(index) != node.emitsMovedRows();
    }

    @Nullable Page selectRows(Page keyedPage) {
      long[] rowKeys = getLongs(keyedPage, inputColumns.size()).values();
      Page page = keyedPage.selectColumns(inputColumns);
      selectedRows = Columns.ensureLength(selectedRows, page.rowCount());
      long[] rowIds = new long[node.emitsMovedRows() ? page.rowCount() : 0];
      int count = 0;
      for (int row = 0; row < page.rowCount(); row++) {
        findRoute(rowKeys[row]);
        remainingCounts[routeIndex]--;
        if (isEmitted(routeIndex)) {
          if (node.emitsMovedRows()) {
            int destination = Math.floorMod(destinations.values()[routeIndex], taskCount);
            rowIds[count] = RowIds.createId(destination, 0);
          }
          selectedRows[count++] = row;
        }
      }
      if (count == 0) {
        return null;
      }
      Page selected =
          count == page.rowCount() ? page : ColumnViews.selectRowsLazily(page, selectedRows, count);
      return node.emitsMovedRows()
          ? selected.appendColumns(new LongColumn(count, rowIds, null))
          : selected;
    }

    private void findRoute(long key) {
      if (keys.length == 0 || keys[routeIndex] != key) {
        routeIndex = Arrays.binarySearch(keys, key);
        if (routeIndex < 0) {
          throw createMismatch();
        }
      }
    }

    void checkCounts() {
      if (Arrays.stream(remainingCounts).anyMatch(count -> count != 0)) {
        throw createMismatch();
      }
    }
  }

  private static LinealException createMismatch() {
    return new LinealException(
        ErrorCode.ROW_COUNT_MISMATCH,
        "A task has other row counts per table partition than its first evaluation. Report this defect");
  }
}
