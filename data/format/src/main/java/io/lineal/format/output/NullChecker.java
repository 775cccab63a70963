package io.lineal.format.output;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.column.StructColumn;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableLayout;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Enforces the NOT NULL constraints of a table's columns and nested fields. */
public final class NullChecker {
  private final String tableName;
  private final List<Field> schema;
  private final Set<String> requiredPaths;

  /** The paths of the fields that contain a required one. */
  private final Set<String> parentPaths = new HashSet<>();

  public NullChecker(String tableName, TableLayout layout) {
    this.tableName = tableName;
    schema = layout.schema();
    requiredPaths = Set.copyOf(layout.requiredPaths());
    for (String path : requiredPaths) {
      for (int end = path.indexOf('.'); end >= 0; end = path.indexOf('.', end + 1)) {
        parentPaths.add(path.substring(0, end));
      }
    }
  }

  public void checkPage(Page page) {
    for (int i = 0; i < schema.size(); i++) {
      checkValues(schema.get(i).name(), schema.get(i).type(), page.getColumn(i));
    }
  }

  private void checkValues(String path, DataType type, Column values) {
    if (requiredPaths.contains(path)
        && values.mayHaveNulls()
        && IntStream.range(0, values.rowCount()).anyMatch(values::isNull)) {
      throw new LinealException(
          ErrorCode.INVALID_CAST,
          "Column %s of table %s is NOT NULL, but the query returned NULL for it; filter or replace those values"
              .formatted(path, tableName));
    }
    if (!parentPaths.contains(path)) {
      return;
    }
    // A field of a NULL struct is NULL too, which its constraint permits.
    IntStream rows =
        IntStream.range(0, values.rowCount())
            .filter(row -> !values.isNull(row))
            .map(row -> Column.getBaseRow(values, row));
    if (Column.getBase(values) instanceof ArrayColumn array) {
      int[] elements =
          rows.flatMap(row -> IntStream.range(array.offsets()[row], array.offsets()[row + 1]))
              .toArray();
      checkValues(
          type.kind() == TypeKind.MAP ? path : path + ".element",
          type.getElementType(),
          array.elements().gatherRows(elements, 0, elements.length));
    } else {
      int[] indexes = rows.toArray();
      List<Column> fields =
          ((StructColumn) Column.getBase(values)).gatherRows(indexes, 0, indexes.length).fields();
      for (int i = 0; i < fields.size(); i++) {
        Field field = type.children().get(i);
        checkValues(path + "." + field.name(), field.type(), fields.get(i));
      }
    }
  }
}
