package io.lineal.format.output;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableLayout;
import io.lineal.core.type.Field;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Groups the rows of a page by the values of a table's partition fields. */
public final class PartitionSplitter {
  /** A row of the partition columns, which equals any row with the same values. */
  private record RowKey(FlatColumn[] columns, int row) {
    @Override
    public boolean equals(Object other) {
      return other instanceof RowKey key && hasSameValues(columns, row, key.row);
    }

    @Override
    public int hashCode() {
      int hash = 0;
      for (FlatColumn column : columns) {
        hash = 31 * hash + hashValue(column, row);
      }
      return hash;
    }
  }

  private static final int MAX_REPORTED_BYTES = 40;

  private final List<Field> valueFields = new ArrayList<>();
  private final List<Integer> partitionColumns = new ArrayList<>();

  /** The pages have the table's columns, followed by the partition values that are computed. */
  public PartitionSplitter(TableLayout layout) {
    int nextColumn = layout.schema().size();
    for (PartitionField field : layout.partitionFields()) {
      valueFields.add(new Field(field.toString(), layout.getValueType(field)));
      partitionColumns.add(
          field.isColumn() ? layout.findSourceIndexes(field).getFirst() : nextColumn++);
    }
  }

  /** Passes each partition's values and its rows, in their order, to {@code consumer}. */
  public void splitPage(Page page, BiConsumer<List<Expression.Literal>, Page> consumer) {
    if (partitionColumns.isEmpty()) {
      consumer.accept(List.of(), page);
      return;
    }
    FlatColumn[] keys =
        partitionColumns.stream()
            .map(column -> page.getColumn(column).flatten())
            .toArray(FlatColumn[]::new);
    Map<RowKey, IntStream.Builder> groups = new LinkedHashMap<>();
    IntStream.Builder group = IntStream.builder();
    for (int row = 0; row < page.rowCount(); row++) {
      if (row == 0 || !hasSameValues(keys, row - 1, row)) {
        group = groups.computeIfAbsent(new RowKey(keys, row), _ -> IntStream.builder());
      }
      group.add(row);
    }
    groups.forEach(
        (key, builder) -> {
          int[] rows = builder.build().toArray();
          consumer.accept(
              getValues(key),
              rows.length == page.rowCount()
                  ? page
                  : ColumnViews.createViews(page, rows, rows.length));
        });
  }

  private List<Expression.Literal> getValues(RowKey key) {
    List<Expression.Literal> values = new ArrayList<>();
    for (int i = 0; i < partitionColumns.size(); i++) {
      Field field = valueFields.get(i);
      Object value = JavaValues.getValue(field.type(), key.columns()[i], key.row());
      if (value instanceof String text) {
        checkUtf8(field, text, (BytesColumn) key.columns()[i], key.row());
      }
      values.add(JavaValues.createLiteral(field.type(), value));
    }
    return values;
  }

  /** Readers take the value from the manifest, which can hold only the decoded {@code text}. */
  private static void checkUtf8(Field field, String text, BytesColumn column, int row) {
    byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
    int start = column.offsets()[row];
    int end = column.offsets()[row + 1];
    if (!Arrays.equals(encoded, 0, encoded.length, column.bytes(), start, end)) {
      throw new LinealException(
          ErrorCode.INVALID_CAST,
          "Partition column %s has a STRING that is not valid UTF-8 and starts with X'%s'; convert it with decode or make_valid_utf8, or partition by a BINARY column"
              .formatted(
                  field.name(),
                  HexFormat.of()
                      .withUpperCase()
                      .formatHex(
                          column.bytes(), start, Math.min(end, start + MAX_REPORTED_BYTES))));
    }
  }

  private static boolean hasSameValues(FlatColumn[] columns, int left, int right) {
    for (FlatColumn column : columns) {
      boolean isEqual =
          switch (column) {
            case LongColumn longs -> longs.values()[left] == longs.values()[right];
            case Int128Column wide ->
                wide.high()[left] == wide.high()[right] && wide.low()[left] == wide.low()[right];
            case BytesColumn text -> ValueOrder.compareStrings(text, left, text, right) == 0;
            default ->
                throw new IllegalArgumentException(
                    "A partition column cannot be a " + column.getClass());
          };
      if (!isEqual || column.isNull(left) != column.isNull(right)) {
        return false;
      }
    }
    return true;
  }

  private static int hashValue(FlatColumn column, int row) {
    return switch (column) {
      case LongColumn longs -> Long.hashCode(longs.values()[row]);
      case Int128Column wide -> Long.hashCode(wide.low()[row]);
      case BytesColumn text ->
          ByteBuffer.wrap(text.bytes(), text.offsets()[row], text.getLength(row)).hashCode();
      default -> 0;
    };
  }
}
