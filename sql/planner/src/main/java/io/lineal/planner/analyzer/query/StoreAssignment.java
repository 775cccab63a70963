package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.table.ColumnDeclaration;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.type.TypeCoercion;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlNode;

/** Converts a query's columns to those of a table, by Spark's ANSI store assignment policy. */
public final class StoreAssignment {
  private StoreAssignment() {}

  public static Relation convertColumns(
      Relation query, TableTarget target, SqlNode node, QueryContext context) {
    List<Field> schema = target.schema();
    List<ColumnReference> columns = query.getColumns();
    List<String> names = Lists.map(schema, Field::name);
    if (columns.size() != schema.size()) {
      throw SqlErrors.createInvalid(
          node,
          "The query has %d columns, but table '%s' has %s; CREATE OR REPLACE TABLE changes a table's columns"
              .formatted(columns.size(), target.name(), names));
    }
    List<Assignment> assignments = new ArrayList<>();
    for (int i = 0; i < schema.size(); i++) {
      Field field = schema.get(i);
      if (!canAssign(columns.get(i).type(), field.type())) {
        throw SqlErrors.createInvalid(
            node,
            "Column '%s' has type %s and cannot store %s; add a CAST, or check the order of the query's columns"
                .formatted(field.name(), field.type(), columns.get(i).type()));
      }
      if (hasPermutedFields(columns.get(i).type(), field.type(), context)) {
        throw SqlErrors.createInvalid(
            node,
            "Column '%s' has type %s, but the query gives %s, whose fields would be stored by position; list the fields in the table's order"
                .formatted(field.name(), field.type(), columns.get(i).type()));
      }
      Expression value =
          Expressions.attributeCalls(
              convertValue(columns.get(i), field, target, context.factory()),
              context.source().findSite(SqlErrors.getPosition(node)));
      columns.set(i, context.registry().assignColumn(value, assignments));
    }
    return Relation.create(Plans.addColumns(query.plan(), assignments), names, columns);
  }

  /**
   * Returns whether a struct in {@code source} has the field names of its target in another order,
   * and that order comes from an input table, where the script does not show it.
   */
  private static boolean hasPermutedFields(DataType source, DataType target, QueryContext context) {
    List<String> given = listFieldNames(source);
    List<String> expected = listFieldNames(target);
    return (!given.equals(expected)
            && given.containsAll(expected)
            && context.namespace().getPinnedTables().stream()
                .flatMap(table -> table.getSchema().stream())
                .anyMatch(column -> containsStruct(column.type(), given)))
        || JsonFieldOrder.swapsFields(context.namespace(), source, target)
        || IntStream.range(0, Math.min(given.size(), expected.size()))
            .anyMatch(
                i ->
                    hasPermutedFields(
                        source.children().get(i).type(), target.children().get(i).type(), context));
  }

  private static boolean containsStruct(DataType type, List<String> fieldNames) {
    return listFieldNames(type).equals(fieldNames)
        || type.children().stream().anyMatch(child -> containsStruct(child.type(), fieldNames));
  }

  private static List<String> listFieldNames(DataType type) {
    return Lists.map(type.children(), field -> field.name().toLowerCase(Locale.ROOT));
  }

  public static boolean canAssign(DataType source, DataType target) {
    if (source.kind() == TypeKind.NULL) {
      return true;
    }
    if (!source.children().isEmpty()) {
      return source.kind() == target.kind()
          && source.children().size() == target.children().size()
          && IntStream.range(0, source.children().size())
              .allMatch(
                  i -> canAssign(source.children().get(i).type(), target.children().get(i).type()));
    }
    return source.equals(target)
        || target.kind() == TypeKind.STRING
        || (source.isNumeric() && target.isNumeric())
        || (TypeCoercion.isDateTime(source) && TypeCoercion.isDateTime(target));
  }

  public static Expression convertValue(
      Expression value, Field field, TableTarget target, ExpressionFactory factory) {
    ColumnDeclaration declaration = target.getDeclaration(field.name());
    Expression description =
        new Expression.Literal(
            "column '%s' of table '%s'".formatted(field.name(), target.name()), DataType.STRING);
    DataType type = Objects.requireNonNullElse(declaration.narrowType(), field.type());
    Expression converted =
        value.type().equals(type)
            ? value
            : Expressions.createCall("cast", type, value, description);
    if (declaration.maxLength() != null) {
      Expression maxLength = Expressions.createInt(declaration.maxLength());
      // Spaces beyond maxLength pass the check and are stored, as by Spark with Iceberg.
      converted = Expressions.createCall("cast", type, converted, description, maxLength);
    }
    return declaration.isParquetPartition()
        ? Expressions.createCall("cast", type, converted, description, Expressions.TRUE)
        : factory.createCast(converted, field.type());
  }

  /** Returns the limits of the columns that {@code statement} defines. */
  public static Map<String, ColumnDeclaration> createDeclarations(
      Statement.Write statement, List<Field> schema) {
    Map<String, ColumnDeclaration> declarations = new TreeMap<>(statement.declarations());
    for (Field column : schema) {
      if (statement.usesParquet()
          && PartitionField.listColumnNames(Objects.requireNonNull(statement.partitionFields()))
              .stream()
              .anyMatch(column.name()::equalsIgnoreCase)
          && (column.type().equals(DataType.STRING) || column.type().equals(DataType.TIMESTAMP))) {
        declarations.put(
            column.name(),
            declarations
                .getOrDefault(column.name(), ColumnDeclaration.EMPTY)
                .withParquetPartition());
      }
    }
    return declarations;
  }
}
