package io.lineal.execution.window;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.WindowCall;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.execution.key.KeyLookup;
import io.lineal.execution.key.KeyTable;
import io.lineal.execution.key.RowSelections;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.SpillFile;
import io.lineal.execution.sort.SortKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A window whose partition columns include strings. It replaces those columns by a group id before
 * the sort and restores them afterwards, so the strings are neither sorted nor copied per row.
 *
 * <p>If the keys outgrow the reservation, the rows of further partitions go to a spill file, and
 * are evaluated afterwards without encoding.
 */
public final class EncodedWindowOperator implements Operator {
  private final BatchResources resources;
  private final Operator input;
  private final List<Integer> partitionColumns;
  private final List<DataType> keyTypes;
  private final KeyLookup lookup;
  private final MemoryReservation reservation;
  private final WindowEvaluator encodedEvaluator;
  private final WindowEvaluator plainEvaluator;
  private int[] groupIds = new int[0];
  private @Nullable SpillFile overflow;

  public EncodedWindowOperator(BatchResources resources, Operator input, PlanNode.Window node) {
    this.resources = resources;
    this.input = input;
    partitionColumns = node.partitionColumns();
    List<DataType> types = node.input().outputTypes();
    keyTypes = Columns.selectTypes(types, partitionColumns);
    lookup = new KeyLookup(keyTypes);
    reservation = resources.createReservation();
    List<DataType> encodedTypes = new ArrayList<>(types);
    partitionColumns.forEach(column -> encodedTypes.set(column, DataType.BIGINT));
    encodedEvaluator =
        new WindowEvaluator(
            resources,
            encodedTypes,
            partitionColumns.subList(0, 1),
            node.orderKeys(),
            node.calls());
    plainEvaluator =
        new WindowEvaluator(resources, types, partitionColumns, node.orderKeys(), node.calls());
  }

  /** Floats and nested values are excluded, because a key table would turn -0.0 into 0.0. */
  public static boolean canEncode(PlanNode.Window node) {
    List<DataType> keyTypes =
        Columns.selectTypes(node.input().outputTypes(), node.partitionColumns());
    Stream<Integer> readColumns =
        Stream.concat(
            SortKeys.getColumns(node.orderKeys()).stream(),
            node.calls().stream().flatMap(EncodedWindowOperator::getReadColumns));
    return keyTypes.stream().anyMatch(type -> type.getLayout() == Layout.BYTES)
        && keyTypes.stream().noneMatch(type -> type.isFloatingPoint() || !type.children().isEmpty())
        && readColumns.noneMatch(node.partitionColumns()::contains);
  }

  @Override
  public PageSource openTask(int taskIndex) {
    overflow = null;
    // Output pages keep views of the keys, so the table cannot be reused.
    KeyTable table = new KeyTable(keyTypes);
    PageSource encoded = input.openTask(taskIndex).transformPages(page -> encodePage(table, page));
    return encodedEvaluator
        .evaluatePages(encoded)
        .transformPages(page -> decodePage(table, page))
        .runAtEnd(reservation::release)
        .appendSource(
            () ->
                overflow == null
                    ? PageSource.EMPTY
                    : plainEvaluator.evaluatePages(overflow.consumePages()));
  }

  private static Stream<Integer> getReadColumns(WindowCall call) {
    return Stream.concat(
        call.arguments().stream(),
        Stream.of(call.frame().start(), call.frame().end())
            .flatMap(bound -> Stream.ofNullable(bound.valueColumn())));
  }

  private @Nullable Page encodePage(KeyTable table, Page page) {
    groupIds = Columns.ensureLength(groupIds, page.rowCount());
    Page keys = page.selectColumns(partitionColumns);
    SpillFile file = overflow;
    if (file == null) {
      lookup.addGroups(table, keys, groupIds);
      if (!reservation.tryReserveGrowth(table.getRetainedBytes())) {
        overflow = resources.createSpillFile();
      }
      return replaceKeysByIds(page);
    }
    lookup.findGroups(table, keys, groupIds);
    int[] rows = new int[page.rowCount()];
    Page absent =
        Columns.filterRows(page, rows, RowSelections.selectNegative(groupIds, rows.length, rows));
    if (absent != null) {
      file.appendPage(absent);
    }
    Page present = Columns.filterRowsWithGroup(page, groupIds, rows);
    return present == null ? null : replaceKeysByIds(present);
  }

  private Page replaceKeysByIds(Page page) {
    long[] ids = new long[page.rowCount()];
    for (int i = 0; i < ids.length; i++) {
      ids[i] = groupIds[i];
    }
    Column[] columns = page.columns().clone();
    for (int column : partitionColumns) {
      columns[column] = new LongColumn(ids.length, ids, null);
    }
    return new Page(ids.length, columns);
  }

  private Page decodePage(KeyTable table, Page page) {
    long[] ids = ((LongColumn) page.getColumn(partitionColumns.getFirst())).values();
    groupIds = Columns.ensureLength(groupIds, page.rowCount());
    for (int i = 0; i < page.rowCount(); i++) {
      groupIds[i] = (int) ids[i];
    }
    Column[] columns = page.columns().clone();
    for (int i = 0; i < partitionColumns.size(); i++) {
      columns[partitionColumns.get(i)] =
          ColumnViews.createView(table.getKeys().getColumn(i), groupIds, page.rowCount());
    }
    return new Page(page.rowCount(), columns);
  }
}
