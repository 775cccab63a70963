package io.lineal.execution.aggregate;

import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.AggregateCall;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.functions.catalog.Accumulator;
import io.lineal.functions.expression.Selections;

/** The accumulator of one aggregate call, with the call's arguments and FILTER clause. */
final class CallAccumulator {
  private final AggregateCall call;
  private final Accumulator accumulator;
  private final Accumulator converter;
  private int[] selectedRows = new int[0];
  private int[] selectedGroups = new int[0];

  CallAccumulator(BatchResources resources, AggregateCall call) {
    this.call = call;
    accumulator =
        new ErrorSiteAccumulator(
            resources.createAccumulator(call.function(), call.argumentTypes()), call.site());
    converter =
        new ErrorSiteAccumulator(
            resources.createAccumulator(call.function(), call.argumentTypes()), call.site());
  }

  Accumulator getAccumulator() {
    return accumulator;
  }

  void addInput(int groupCount, int[] groupIds, Page page) {
    addInput(accumulator, groupCount, groupIds, page);
  }

  private void addInput(Accumulator target, int groupCount, int[] groupIds, Page page) {
    Page arguments = page.selectColumns(call.arguments());
    Integer filterColumn = call.filterColumn();
    if (filterColumn == null) {
      target.addInput(groupCount, groupIds, arguments);
      return;
    }
    int count = selectRows((LongColumn) page.getColumn(filterColumn).flatten(), groupIds);
    target.addInput(
        groupCount, selectedGroups, ColumnViews.selectRows(arguments, selectedRows, count));
  }

  /** Returns one state row per input row. */
  Page convertToStates(Page page) {
    if (call.filterColumn() == null) {
      return converter.convertToStates(page.selectColumns(call.arguments()));
    }
    addInput(converter, page.rowCount(), Selections.selectAll(page.rowCount()), page);
    Page states = converter.getStates(0, page.rowCount());
    converter.clear();
    return states;
  }

  private int selectRows(LongColumn filter, int[] groupIds) {
    selectedRows = Columns.ensureLength(selectedRows, filter.rowCount());
    selectedGroups = Columns.ensureLength(selectedGroups, filter.rowCount());
    int count = 0;
    for (int i = 0; i < filter.rowCount(); i++) {
      selectedRows[count] = i;
      selectedGroups[count] = groupIds[i];
      count += filter.isNull(i) ? 0 : (int) filter.values()[i];
    }
    return count;
  }
}
