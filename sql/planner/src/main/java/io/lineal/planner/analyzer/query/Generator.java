package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.type.CastPolicy;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer.NamedValue;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Analyzes a function that returns several rows or columns for one row. */
record Generator(ExpressionAnalyzer analyzer, SqlNode node, String name, boolean outer) {
  private static final Set<String> NAMES =
      Set.of(
          "explode",
          "explode_outer",
          "posexplode",
          "posexplode_outer",
          "inline",
          "inline_outer",
          "json_tuple",
          "stack");

  static Set<String> listFunctions() {
    return NAMES;
  }

  static boolean isCall(SqlNode node) {
    return Syntax.unwrap(node) instanceof Syntax.FunctionCall call && NAMES.contains(call.name());
  }

  /** Returns the generated columns, which the analyzer's plan builder adds on first use. */
  static List<NamedColumn> analyzeCall(
      SqlNode node,
      boolean outer,
      @Nullable String qualifier,
      List<String> aliases,
      ExpressionAnalyzer analyzer) {
    Syntax.FunctionCall call = (Syntax.FunctionCall) Objects.requireNonNull(Syntax.unwrap(node));
    if (!call.isPlain()) {
      throw SqlErrors.createInvalid(
          node, call.name() + " takes no DISTINCT, FILTER, IGNORE NULLS or OVER");
    }
    if (!isCall(node)) {
      throw SqlErrors.createUnsupported(
          node,
          call.name().equals("identifier")
              ? "The IDENTIFIER clause"
              : "A table function other than range or " + new TreeSet<>(NAMES));
    }
    Generator generator =
        new Generator(
            analyzer,
            node,
            call.name().replace("_outer", ""),
            outer || call.name().endsWith("_outer"));
    List<NamedValue> values = generator.generateValues(call.arguments());
    List<String> names = aliases.isEmpty() ? Lists.map(values, NamedValue::name) : aliases;
    if (names.size() != values.size()) {
      throw SqlErrors.createInvalid(
          node,
          "%s returns %d columns, but is named %s".formatted(call.name(), values.size(), names));
    }
    List<NamedColumn> columns = new ArrayList<>();
    for (int i = 0; i < values.size(); i++) {
      Expression value = values.get(i).expression();
      ColumnReference column =
          value instanceof ColumnReference generated
              ? generated
              : analyzer.builder().deferColumn(value);
      columns.add(new NamedColumn(qualifier, names.get(i), column));
    }
    return columns;
  }

  private List<NamedValue> generateValues(List<SqlNode> nodes) {
    List<Expression> arguments = Lists.map(nodes, analyzer::analyzeExpression);
    if (arguments.stream().anyMatch(analyzer.builder()::usesWindow)) {
      throw SqlErrors.createUnsupported(node, "A window function in the arguments of " + name);
    }
    if (name.equals("json_tuple") || name.equals("stack")) {
      if (arguments.size() < 2) {
        throw SqlErrors.createInvalid(node, name + " takes at least two arguments");
      }
      return name.equals("stack")
          ? expandStructs(
              stackRows(
                  analyzer.context().evaluateCount(nodes.getFirst(), name),
                  arguments.subList(1, arguments.size())))
          : extractJsonFields(
              analyzer.builder().evaluateOnce(arguments.getFirst()),
              nodes.subList(1, nodes.size()));
    }
    if (arguments.size() == 1
        && arguments.getFirst().type().kind() == TypeKind.MAP
        && !name.equals("inline")) {
      Deferred.Elements entries = explodeArray(analyzer.createCall(node, "map_entries", arguments));
      List<NamedValue> fields = ExpressionAnalyzer.listFields(entries.element());
      return name.equals("posexplode")
          ? Lists.concat(List.of(new NamedValue("pos", entries.index())), fields)
          : fields;
    }
    if (arguments.size() != 1 || arguments.getFirst().type().kind() != TypeKind.ARRAY) {
      throw SqlErrors.createInvalid(
          node, name + " takes one array, not " + Lists.map(arguments, Expression::type));
    }
    if (name.equals("inline")) {
      return expandStructs(arguments.getFirst());
    }
    Deferred.Elements elements = explodeArray(arguments.getFirst());
    NamedValue element = new NamedValue("col", elements.element());
    return name.equals("posexplode")
        ? List.of(new NamedValue("pos", elements.index()), element)
        : List.of(element);
  }

  Deferred.Elements explodeArray(Expression array) {
    ColumnRegistry registry = analyzer.context().registry();
    Deferred.Elements elements =
        new Deferred.Elements(
            array,
            outer,
            registry.createColumn("", DataType.INT, List.of(array)),
            registry.createColumn("", array.type().getElementType(), List.of(array)));
    analyzer.builder().deferOperator(elements);
    return elements;
  }

  List<NamedValue> expandStructs(Expression array) {
    if (array.type().getElementType().kind() != TypeKind.STRUCT) {
      throw SqlErrors.createInvalid(node, name + " takes an array of structs, not " + array.type());
    }
    return ExpressionAnalyzer.listFields(explodeArray(array).element());
  }

  /** Returns an array of {@code rowCount} structs, filled row by row and padded with NULL. */
  private Expression stackRows(long rowCount, List<Expression> values) {
    if (rowCount < 1 || rowCount > Math.max(values.size(), 1000)) {
      throw SqlErrors.createInvalid(
          node,
          "stack needs a row count of 1 to %d, not %d"
              .formatted(Math.max(values.size(), 1000), rowCount));
    }
    int width = Math.ceilDiv(values.size(), (int) rowCount);
    List<Expression> rows = new ArrayList<>();
    for (int start = 0; rows.size() < rowCount; start += width) {
      List<NamedValue> fields = new ArrayList<>();
      for (int i = 0; i < width; i++) {
        fields.add(
            new NamedValue(
                "col" + i,
                start + i < values.size()
                    ? values.get(start + i)
                    : Expressions.createNull(DataType.NULL)));
      }
      rows.add(analyzer.createStruct(node, fields));
    }
    Expression array = analyzer.createCall(node, "array", rows);
    DataType rowType = array.type().getElementType();
    for (Expression row : rows) {
      if (!CastPolicy.LOSSLESS.permitsWithoutParsing(row.type(), rowType)) {
        throw SqlErrors.createInvalid(
            node,
            "stack cannot convert a row of %s to %s without changing values. Cast the values of each column to one type"
                .formatted(row.type(), rowType));
      }
    }
    return array;
  }

  private List<NamedValue> extractJsonFields(Expression json, List<SqlNode> keys) {
    List<NamedValue> values = new ArrayList<>();
    for (SqlNode keyNode : keys) {
      DataType keyType = analyzer.analyzeExpression(keyNode).type();
      if (!keyType.equals(DataType.STRING)) {
        throw SqlErrors.createInvalid(
            keyNode, "A key of json_tuple must be STRING, not " + keyType);
      }
      String key = (String) analyzer.context().evaluateConstant(keyNode, DataType.STRING, name);
      values.add(
          new NamedValue(
              "c" + values.size(),
              analyzer.createCall(node, "json_tuple", json, new Literal(key, DataType.STRING))));
    }
    return values;
  }
}
