package io.lineal.execution.aggregate;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.plan.AggregateCall;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.execution.key.GroupKeys;
import io.lineal.execution.key.RowSelections;
import io.lineal.execution.partial.Reducer;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.RowSizes;
import io.lineal.functions.catalog.Accumulator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The groups of an aggregation and their states, in memory. A state row has the group columns
 * followed by each call's state columns.
 */
public final class AggregateTable implements Reducer {
  private final BatchResources resources;
  private final PlanNode.Aggregate node;
  private final List<DataType> keyTypes;
  private final GroupKeys groups;
  private final List<DataType> stateRowTypes;
  private final List<List<Integer>> stateColumns = new ArrayList<>();

  private List<CallAccumulator> calls;
  private int[] groupIds = new int[0];

  public AggregateTable(BatchResources resources, PlanNode.Aggregate node) {
    this.resources = resources;
    this.node = node;
    keyTypes = Columns.selectTypes(node.input().outputTypes(), node.groupColumns());
    groups = new GroupKeys(keyTypes);
    stateRowTypes = new ArrayList<>(keyTypes);
    for (AggregateCall call : node.calls()) {
      int firstColumn = stateRowTypes.size();
      stateRowTypes.addAll(resources.getStateTypes(call.function(), call.argumentTypes()));
      stateColumns.add(Columns.createIndexes(firstColumn, stateRowTypes.size()));
    }

    calls = createCalls();
  }

  List<DataType> getStateRowTypes() {
    return stateRowTypes;
  }

  List<Integer> getStateKeyColumns() {
    return Columns.createIndexes(0, keyTypes.size());
  }

  @Override
  public int getGroupCount() {
    return groups.getGroupCount();
  }

  @Override
  public void addPage(Page page) {
    assignGroups(page.selectColumns(node.groupColumns()));
    addGroupedPage(page);
  }

  @Override
  public @Nullable Page addToExistingGroups(Page page) {

    groupIds = Columns.ensureLength(groupIds, page.rowCount());
    groups.findGroups(page.selectColumns(node.groupColumns()), groupIds);
    int[] rows = new int[page.rowCount()];
    Page remainder =
        Columns.filterRows(page, rows, RowSelections.selectNegative(groupIds, rows.length, rows));
    Page existing = Columns.filterRowsWithGroup(page, groupIds, rows);
    if (existing != null) {
      addGroupedPage(existing);
    }
    return remainder;
  }

  private void addGroupedPage(Page page) {
    for (int i = 0; i < calls.size(); i++) {
      Heap.checkColumn(i);
      if (node.mode() == PlanNode.Mode.FINAL) {
        addStates(i, page.selectColumns(node.calls().get(i).arguments()));
      } else {
        calls.get(i).addInput(getGroupCount(), groupIds, page);
      }
    }
  }

  void addStateRows(Page page) {
    assignGroups(page.selectColumns(getStateKeyColumns()));
    for (int i = 0; i < calls.size(); i++) {
      Heap.checkColumn(i);
      addStates(i, page.selectColumns(stateColumns.get(i)));
    }
  }

  /** Creates the single group of an aggregation without group columns, which may get no row. */
  void createGlobalGroup() {
    addStateRows(new PageBuilder(stateRowTypes).build());
  }

  /** Returns the state rows. */
  @Override
  public PageSource readRows() {
    return readGroups((accumulator, start, count) -> accumulator.getStates(start, count).columns());
  }

  PageSource readResults() {
    return readGroups(
        (accumulator, start, count) -> new Column[] {accumulator.getResults(start, count)});
  }

  @Override
  public Page convertPage(Page page) {
    return appendCallColumns(
        page.selectColumns(node.groupColumns()), call -> call.convertToStates(page).columns());
  }

  @Override
  public long getRetainedBytes() {
    long byteCount = groups.getRetainedBytes();
    for (CallAccumulator call : calls) {
      byteCount += call.getAccumulator().getRetainedBytes();
    }
    return byteCount;
  }

  @Override
  public void clear(boolean keepBuffers) {
    groups.clear(keepBuffers);
    if (keepBuffers) {

      calls.forEach(call -> call.getAccumulator().clear());
    } else {

      calls = createCalls();
    }
  }

  private List<CallAccumulator> createCalls() {
    return node.calls().stream().map(call -> new CallAccumulator(resources, call)).toList();
  }

  private void assignGroups(Page keys) {
    groupIds = Columns.ensureLength(groupIds, keys.rowCount());
    groups.addGroups(keys, groupIds);
  }

  private void addStates(int callIndex, Page states) {
    calls.get(callIndex).getAccumulator().addStates(getGroupCount(), groupIds, states);
  }

  private PageSource readGroups(GroupReader reader) {
    return PageSource.slice(
        getGroupCount(),
        Math.clamp(
            RowSizes.MAX_PAGE_BYTES * getGroupCount() / (getRetainedBytes() + 1),
            1,
            Page.TARGET_ROW_COUNT),
        (start, count) ->
            appendCallColumns(
                groups.copyKeys(start, count),
                call -> reader.readColumns(call.getAccumulator(), start, count)));
  }

  private Page appendCallColumns(Page keys, Function<CallAccumulator, Column[]> readColumns) {
    List<Column> columns = new ArrayList<>(stateRowTypes.size());
    for (int i = 0; i < calls.size(); i++) {
      Heap.checkColumn(i);
      Collections.addAll(columns, readColumns.apply(calls.get(i)));
    }
    return keys.appendColumns(columns.toArray(Column[]::new));
  }

  private interface GroupReader {
    Column[] readColumns(Accumulator accumulator, int start, int count);
  }
}
