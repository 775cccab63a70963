package io.lineal.planner.analyzer.dataframe;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Lambdas;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer.NamedValue;
import io.lineal.planner.analyzer.query.FrameRows;
import io.lineal.planner.analyzer.query.NamedColumn;
import io.lineal.planner.analyzer.query.Namespace;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.analyzer.query.StoreAssignment;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;

/** Matches columns and struct fields by name, for {@code unionByName} and {@code to}. */
record FrameSchemas(FrameStep step, ExpressionAnalyzer analyzer, boolean permitsMissing) {
  /** Analyzes {@code to_schema(input)(typed NULL AS name, ...)}. A missing column is NULL. */
  static FrameRows convertColumns(FrameStep step) {
    FrameRows input = step.readInput();
    FrameSchemas schemas = new FrameSchemas(step, input.createAnalyzer("to", step.context()), true);
    Relation output = schemas.selectFields(input.relation(), step.getFields(1), true);
    return input.project(output.plan(), output.namedColumns());
  }

  /** Analyzes {@code complete(input)(table)}. Unlike SQL, a writer must give every column. */
  static FrameRows checkComplete(FrameStep step) {
    FrameRows input = step.readInput();
    if (!(step.getExpression(1, 0) instanceof SqlIdentifier name)) {
      throw SqlErrors.createInvalid(step.getNode(), "The name of a table is expected");
    }
    Namespace namespace = step.context().namespace();
    Relation table = namespace.findTarget(namespace.resolveTarget(name), step.context().registry());
    List<String> given = input.relation().getNames();
    List<String> missing =
        table == null
            ? List.of()
            : Lists.filter(
                table.getNames(), column -> given.stream().noneMatch(column::equalsIgnoreCase));
    if (!missing.isEmpty()) {
      throw SqlErrors.createInvalid(
          name, "The DataFrame lacks the columns %s of table '%s'".formatted(missing, name));
    }
    return input;
  }

  /** Returns both relations with the names and the order of {@code left}, then of {@code right}. */
  static List<Relation> alignColumns(
      FrameStep step, Relation left, Relation right, boolean permitsMissing) {
    FrameSchemas schemas =
        new FrameSchemas(
            step,
            new FrameRows(left).createAnalyzer("unionByName", step.context()),
            permitsMissing);
    List<Field> fields = mergeFields(listFields(left), listFields(right));
    return List.of(
        schemas.selectFields(left, fields, false), schemas.selectFields(right, fields, false));
  }

  private static List<Field> listFields(Relation relation) {
    return Lists.map(
        relation.getVisibleColumns(), column -> new Field(column.name(), column.column().type()));
  }

  private static List<Field> mergeFields(List<Field> left, List<Field> right) {
    List<Field> merged = new ArrayList<>(left);
    for (Field field : right) {
      List<Integer> indexes =
          Lists.findIndexes(left, other -> other.name().equalsIgnoreCase(field.name()));
      if (indexes.isEmpty()) {
        merged.add(field);
      }
      for (int index : indexes) {
        Field first = left.get(index);
        merged.set(index, new Field(first.name(), mergeTypes(first.type(), field.type())));
      }
    }
    return merged;
  }

  private static DataType mergeTypes(DataType left, DataType right) {
    if (left.kind() != right.kind()) {
      return left;
    }
    return switch (left.kind()) {
      case STRUCT -> DataType.createStruct(mergeFields(left.children(), right.children()));
      case ARRAY -> DataType.createArray(mergeTypes(left.getElementType(), right.getElementType()));
      default -> left;
    };
  }

  private Relation selectFields(Relation input, List<Field> fields, boolean casts) {
    List<NamedColumn> inputColumns = input.getVisibleColumns();
    step.context().addAbsences(Lists.map(fields, Field::name), inputColumns);
    List<NamedValue> sources =
        Lists.map(inputColumns, column -> new NamedValue(column.name(), column.column()));
    List<Assignment> assignments = new ArrayList<>();
    List<NamedColumn> columns = new ArrayList<>();
    for (Field field : fields) {
      Expression value = selectField(sources, field, casts, 0);
      int index = sources.indexOf(new NamedValue(field.name(), value));
      columns.add(
          index >= 0
              ? inputColumns.get(index)
              : new NamedColumn(
                  null,
                  field.name(),
                  step.context().registry().assignColumn(field.name(), value, assignments)));
    }
    return new Relation(Plans.addColumns(input.plan(), assignments), columns);
  }

  /** {@code depth} counts the enclosing lambdas. */
  private Expression selectField(List<NamedValue> sources, Field field, boolean casts, int depth) {
    List<NamedValue> matches =
        Lists.filter(sources, source -> source.name().equalsIgnoreCase(field.name()));
    if (matches.isEmpty() && permitsMissing) {
      return Expressions.createNull(field.type());
    }
    if (matches.size() != 1) {
      throw SqlErrors.createInvalid(
          step.getNode(),
          "Column '%s' %s among %s"
              .formatted(
                  field.name(),
                  matches.isEmpty() ? "does not exist" : "is ambiguous",
                  Lists.map(sources, NamedValue::name)));
    }
    return convertValue(matches.getFirst().expression(), field, casts, depth);
  }

  private Expression convertValue(Expression value, Field target, boolean casts, int depth) {
    DataType type = target.type();
    SqlNode node = step.getNode();
    if (value.type().equals(type)) {
      return value;
    }
    if (type.kind() == TypeKind.STRUCT && value.type().kind() == TypeKind.STRUCT) {
      List<NamedValue> sources = ExpressionAnalyzer.listFields(value);
      return Expressions.createIf(
          Expressions.createPredicate("is_not_null", value),
          analyzer.createStruct(
              node,
              Lists.map(
                  type.children(),
                  field ->
                      new NamedValue(field.name(), selectField(sources, field, casts, depth)))));
    }
    if (type.kind() == TypeKind.ARRAY && value.type().kind() == TypeKind.ARRAY) {
      Expression element = Lambdas.createParameter(depth, value.type().getElementType());
      Expression body =
          convertValue(element, new Field(target.name(), type.getElementType()), casts, depth + 1);
      return body.equals(element)
          ? value
          : analyzer.createCall(
              node, "transform", value, Lambdas.createLambda(List.of(element), body));
    }
    if (casts && type.kind() == TypeKind.MAP && value.type().kind() == TypeKind.MAP) {
      Expression entries =
          convertValue(
              analyzer.createCall(node, "map_entries", value),
              new Field(
                  target.name(),
                  DataType.createArray(
                      DataType.createStruct(
                          List.of(
                              new Field("key", type.getKeyType()),
                              new Field("value", type.getValueType()))))),
              casts,
              depth);
      return analyzer.createCall(node, "map_from_entries", entries);
    }
    if (casts && !StoreAssignment.canAssign(value.type(), type)) {
      throw SqlErrors.createInvalid(
          node,
          "Column '%s' has type %s, but %s is required"
              .formatted(target.name(), value.type(), type));
    }
    return casts ? analyzer.createCast(value, type, node) : value;
  }
}
