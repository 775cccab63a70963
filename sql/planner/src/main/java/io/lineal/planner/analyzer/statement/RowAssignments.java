package io.lineal.planner.analyzer.statement;

import io.lineal.core.expression.Expression;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer.NamedValue;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.analyzer.query.Scope;
import io.lineal.planner.analyzer.query.StoreAssignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.RowChange;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Computes the row that an UPDATE or INSERT clause adds. */
record RowAssignments(
    Statement.ChangeRows statement, TableTarget table, ExpressionAnalyzer analyzer) {

  /** Sets the field at {@code path}, which starts with a column of the table. */
  private record FieldValue(List<String> path, Expression value, SqlNode node) {}

  List<Expression> computeRow(RowChange clause, Relation target, @Nullable Relation source) {
    boolean inserts = clause.match() == RowChange.Match.SOURCE_ONLY;
    List<FieldValue> values =
        clause.assignments().isEmpty()
            ? expandStar(Objects.requireNonNull(source))
            : Lists.map(clause.assignments(), assignment -> analyzeAssignment(assignment, inserts));
    List<NamedValue> oldRow =
        Lists.map(
            target.namedColumns(),
            column ->
                new NamedValue(
                    column.name(),
                    inserts ? Expressions.createNull(column.column().type()) : column.column()));
    List<Expression> row = Lists.map(assignFields(oldRow, values, 0), NamedValue::expression);
    for (int i = 0; i < row.size(); i++) {
      Field column = table.schema().get(i);
      if (!selectValues(values, 0, column.name()).isEmpty()) {
        row.set(
            i,
            StoreAssignment.convertValue(row.get(i), column, table, analyzer.context().factory()));
      } else if (inserts && table.getDeclaration(column.name()).isNotNull()) {
        throw SqlErrors.createInvalid(
            statement.table(),
            "Column '%s' is NOT NULL, so INSERT cannot omit it".formatted(column.name()));
      }
    }
    return row;
  }

  private List<FieldValue> expandStar(Relation source) {
    SqlNode node = Objects.requireNonNull(statement.source());
    Scope scope = analyzer.context().createScope(source);
    List<FieldValue> values = new ArrayList<>();
    for (Field column : table.schema()) {
      Expression value = scope.findColumn(null, column.name(), node);
      if (value == null) {
        throw SqlErrors.createInvalid(
            node,
            "UPDATE SET * and INSERT * need column '%s' in the source, whose columns are %s"
                .formatted(column.name(), source.getNames()));
      }
      values.add(new FieldValue(List.of(column.name()), value, node));
    }
    return values;
  }

  private FieldValue analyzeAssignment(RowChange.Assignment assignment, boolean inserts) {
    List<String> path = assignment.column().names;
    if (path.size() > 1
        && path.getFirst().equalsIgnoreCase(statement.alias())
        && table.schema().stream()
            .map(Field::name)
            .anyMatch(assignment.column().names.get(1)::equalsIgnoreCase)) {
      path = path.subList(1, path.size());
    }
    if (inserts && path.size() > 1) {
      throw SqlErrors.createInvalid(
          assignment.column(), "INSERT assigns whole columns of the table, not " + path);
    }
    return new FieldValue(
        path, analyzer.analyzeExpression(assignment.value()), assignment.column());
  }

  /** Applies {@code values} to the fields that element {@code depth} of their paths names. */
  private List<NamedValue> assignFields(
      List<NamedValue> fields, List<FieldValue> values, int depth) {
    List<String> names = Lists.map(fields, NamedValue::name);
    for (FieldValue value : values) {
      if (Lists.findIndexes(names, value.path().get(depth)::equalsIgnoreCase).size() != 1) {
        throw SqlErrors.createInvalid(
            value.node(),
            "Table '%s' has no column or struct field '%s'; the names at that level are %s"
                .formatted(table.name(), String.join(".", value.path()), names));
      }
    }
    return Lists.map(
        fields,
        field ->
            new NamedValue(
                field.name(),
                assignField(field.expression(), selectValues(values, depth, field.name()), depth)));
  }

  private Expression assignField(Expression oldValue, List<FieldValue> values, int depth) {
    if (values.isEmpty()) {
      return oldValue;
    }
    FieldValue last = values.getLast();
    DataType type = oldValue.type();
    if (values.stream().allMatch(value -> value.path().size() > depth + 1)) {
      return analyzer.createStruct(
          last.node(), assignFields(ExpressionAnalyzer.listFields(oldValue), values, depth + 1));
    }
    String name = String.join(".", last.path().subList(0, depth + 1));
    if (values.size() > 1) {
      throw SqlErrors.createInvalid(last.node(), "Column '" + name + "' is assigned twice");
    }
    DataType valueType = last.value().type();
    if (!StoreAssignment.canAssign(valueType, type)) {
      throw SqlErrors.createInvalid(
          last.node(),
          "Column '%s' has type %s and cannot store %s; add a CAST"
              .formatted(name, type, valueType));
    }
    // Spark matches the fields of an assigned struct by name.
    if (!InsertColumns.hasSameFieldNames(valueType, type)) {
      throw SqlErrors.createUnsupported(
          last.node(),
          "Assigning %s to column '%s' of type %s, whose fields have other names or another order,"
              .formatted(valueType, name, type));
    }
    return last.value();
  }

  private static List<FieldValue> selectValues(List<FieldValue> values, int depth, String name) {
    return Lists.filter(values, value -> value.path().get(depth).equalsIgnoreCase(name));
  }
}
