package io.lineal.format.deletes;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.column.StructColumn;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Extracts the key of an equality delete from the pages of a scan, as a value with equals. */
final class EqualityKey {
  /** As in Iceberg's readers, NULL equals NULL, but a NULL struct differs from a NULL in it. */
  private record NullAt(int depth) {}

  /** {@code indexes} are those of a page's column and of the struct fields below it. */
  private record KeyField(int[] indexes, DataType type) {}

  private final List<KeyField> fields = new ArrayList<>();

  /** {@code columns} are the indexes in {@code schema} of a page's columns. */
  EqualityKey(List<Field> schema, List<Integer> columns, List<List<String>> paths) {
    for (List<String> path : paths) {
      int[] indexes = new int[path.size()];
      DataType type = DataType.createStruct(schema);
      for (int depth = 0; depth < indexes.length; depth++) {
        indexes[depth] = findField(type.children(), path.get(depth));
        type = type.children().get(indexes[depth]).type();
      }
      indexes[0] = columns.indexOf(indexes[0]);
      fields.add(new KeyField(indexes, type));
    }
  }

  static int findField(List<Field> fields, String name) {
    return fields.stream().map(Field::name).toList().indexOf(name);
  }

  /** Returns the field ids along {@code paths}. */
  static List<Integer> listFieldIds(TableScan scan, List<List<String>> paths) {
    List<Integer> ids = new ArrayList<>();
    for (List<String> path : paths) {
      for (int length = 1; length <= path.size(); length++) {
        ids.add(
            Objects.requireNonNull(scan.fieldIds().get(String.join(".", path.subList(0, length)))));
      }
    }
    return ids;
  }

  List<DataType> getTypes() {
    return fields.stream().map(KeyField::type).toList();
  }

  Object extractKey(Page page, int row) {
    if (fields.size() == 1) {
      return extractValue(fields.getFirst(), page, row);
    }
    Object[] values = new Object[fields.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = extractValue(fields.get(i), page, row);
    }
    return List.of(values);
  }

  private static Object extractValue(KeyField field, Page page, int pageRow) {
    Column column = page.getColumn(field.indexes()[0]);
    int row = pageRow;
    int depth = 1;
    for (; depth < field.indexes().length && !column.isNull(row); depth++) {
      row = Column.getBaseRow(column, row);
      column = ((StructColumn) Column.getBase(column)).fields().get(field.indexes()[depth]);
    }
    return switch (JavaValues.getValue(field.type(), column, row)) {
      case null -> new NullAt(depth);
      case byte[] bytes -> ByteBuffer.wrap(bytes);
      case Object value -> value;
    };
  }
}
