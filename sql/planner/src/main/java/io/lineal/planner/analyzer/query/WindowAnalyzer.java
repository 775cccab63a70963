package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.plan.Determinism;
import io.lineal.core.type.DataType;
import io.lineal.functions.Functions;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.WindowFunction;
import io.lineal.planner.logical.WindowFunction.OrderDependence;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWindow;

/** Analyzes a function call with an OVER clause. */
final class WindowAnalyzer {

  private record Signature(
      String name,
      List<Expression> arguments,
      DataType type,
      boolean ignoreNulls,
      Determinism determinism,
      OrderDependence orderDependence) {}

  /** The functions that need an ORDER BY, with their largest argument counts. */
  private static final Map<String, Integer> ORDERED_FUNCTIONS =
      Map.of(
          "row_number",
          0,
          "rank",
          0,
          "dense_rank",
          0,
          "percent_rank",
          0,
          "cume_dist",
          0,
          "ntile",
          1,
          "lag",
          3,
          "lead",
          3,
          "nth_value",
          2);

  private final FunctionAnalyzer functionAnalyzer;
  private final Syntax.FunctionCall call;
  private final SqlNode node;
  private final ExpressionAnalyzer analyzer;
  private final List<SqlNode> namedWindows;

  WindowAnalyzer(FunctionAnalyzer functionAnalyzer) {
    this.functionAnalyzer = functionAnalyzer;
    call = functionAnalyzer.call();
    node = functionAnalyzer.node();
    Clause clause = functionAnalyzer.analyzer().clause();
    if (clause.windows() == null) {
      throw SqlErrors.createInvalid(node, "A window function is not allowed in " + clause.name());
    }
    namedWindows = clause.windows();
    analyzer =
        functionAnalyzer
            .analyzer()
            .withClause(
                new Clause(
                    "a window function",
                    clause.aggregations(),
                    clause.windows(),
                    clause.aliases(),
                    clause.keyMatcher()));
  }

  static Set<String> listFunctions() {
    return ORDERED_FUNCTIONS.keySet();
  }

  static boolean isWindowFunction(String name) {
    return ORDERED_FUNCTIONS.containsKey(name);
  }

  Expression analyzeCall() {
    if (call.distinct()) {
      throw SqlErrors.createUnsupported(node, "DISTINCT in a window function");
    }
    SqlWindow window =
        NamedWindows.resolveWindow(Objects.requireNonNull(call.window()), namedWindows);
    List<Expression> partitionKeys =
        Lists.map(window.getPartitionList(), analyzer::analyzeExpression);
    List<SortItem> sortItems = Lists.map(window.getOrderList(), SortItem::parse);
    List<Expression> sortKeys =
        Lists.map(sortItems, item -> analyzer.analyzeExpression(unwrapLiteral(item.key())));
    if (sortKeys.isEmpty() && isWindowFunction(call.name())) {
      throw SqlErrors.createInvalid(
          node, "Window function " + call.name() + " needs ORDER BY in its window");
    }
    Grouping.refuseMapKeys(Lists.concat(partitionKeys, sortKeys), node);
    WindowFrame.checkFrameUse(call.name(), window);
    // The argument of count(1) stays a literal, even if 1 is also a key of a grouping set.
    GroupKeyMatcher keyMatcher = analyzer.clause().keyMatcher();
    Signature signature =
        resolveSignature(
            functionAnalyzer.analyzeArguments(
                analyzer.withClause(
                    analyzer
                        .clause()
                        .withKeyMatcher(
                            keyMatcher == null ? null : keyMatcher.excludeConstants()))));
    WindowFrame frame =
        WindowFrame.analyzeFrame(window, sortItems, sortKeys, analyzer)
            .simplifyFor(signature.name(), signature.ignoreNulls());
    List<Expression> operands =
        Lists.flatMap(
            List.of(signature.arguments(), partitionKeys, sortKeys, frame.getOperands()),
            list -> list);
    SourcePosition position = SqlErrors.getPosition(node);
    ColumnReference column =
        analyzer.context().registry().createResult(signature.type(), operands, position);
    List<Boolean> directions =
        Lists.flatMap(sortItems, item -> List.of(item.descending(), item.nullsFirst()));
    return analyzer
        .builder()
        .deferWindow(
            List.of(signature, partitionKeys, sortKeys, directions, frame),
            new Deferred.WindowValue(
                column,
                operands,
                columns ->
                    new WindowOperators.BoundCall(
                        Lists.map(partitionKeys, columns),
                        SortItem.createOrderings(sortItems, Lists.map(sortKeys, columns)),
                        new WindowFunction(
                            column,
                            signature.name(),
                            Lists.map(signature.arguments(), columns),
                            frame.range(),
                            frame.start().bindValue(columns),
                            frame.end().bindValue(columns),
                            signature.ignoreNulls(),
                            signature.determinism(),
                            signature.orderDependence(),
                            position))));
  }

  private Signature resolveSignature(List<Expression> arguments) {
    String name = call.name();
    boolean valueFunction = Set.of("first", "last", "first_value", "last_value").contains(name);
    if (!valueFunction && !isWindowFunction(name)) {
      return resolveAggregate(arguments);
    }
    int maximum = valueFunction ? 2 : ORDERED_FUNCTIONS.getOrDefault(name, 0);
    int minimum = name.equals("nth_value") ? 2 : Math.min(maximum, 1);
    if (arguments.size() < minimum || arguments.size() > maximum || call.filter() != null) {
      throw SqlErrors.createInvalid(
          node, "%s takes %d to %d arguments and no FILTER".formatted(name, minimum, maximum));
    }
    return switch (name) {
      case "row_number" -> createSignature(arguments, DataType.INT, OrderDependence.POSITIONS);
      case "rank", "dense_rank" -> createSignature(arguments, DataType.INT, OrderDependence.PEERS);
      case "percent_rank", "cume_dist" ->
          createSignature(arguments, DataType.DOUBLE, OrderDependence.PEERS);
      case "ntile" ->
          createSignature(List.of(evaluateOffset(0, 1)), DataType.INT, OrderDependence.POSITIONS);
      case "nth_value" ->
          createSignature(
              List.of(arguments.getFirst(), evaluateOffset(1, 1)),
              arguments.getFirst().type(),
              OrderDependence.POSITIONS);
      case "lag", "lead" -> resolveOffsetFunction(arguments);
      default -> {
        boolean ignoreNulls =
            call.ignoreNulls()
                || (arguments.size() > 1
                    && (Boolean)
                        analyzer
                            .context()
                            .evaluateConstant(call.arguments().get(1), DataType.BOOLEAN, name));
        yield new Signature(
            name.startsWith("first") ? "first_value" : "last_value",
            arguments.subList(0, 1),
            arguments.getFirst().type(),
            ignoreNulls,
            Determinism.DETERMINISTIC,
            OrderDependence.POSITIONS);
      }
    };
  }

  private Signature resolveOffsetFunction(List<Expression> arguments) {
    ExpressionFactory factory = analyzer.context().factory();
    Expression value = arguments.getFirst();
    Expression defaultValue =
        arguments.size() > 2 ? arguments.get(2) : Expressions.createNull(value.type());
    DataType type = value.type().equals(DataType.NULL) ? defaultValue.type() : value.type();
    new JsonFieldOrder(analyzer.context().namespace(), node)
        .checkCall("=", List.of(value, defaultValue));
    // Like an implicit cast, the default needs a common type with the value.
    SqlErrors.callAt(node, () -> factory.findCommonType(List.of(type, defaultValue.type())));
    Expression offset =
        arguments.size() > 1 ? evaluateOffset(1, -Integer.MAX_VALUE) : Expressions.createInt(1);
    return createSignature(
        List.of(
            factory.createCast(value, type), offset, analyzer.createCast(defaultValue, type, node)),
        type,
        OrderDependence.POSITIONS);
  }

  private Signature createSignature(
      List<Expression> arguments, DataType type, OrderDependence orderDependence) {
    return new Signature(
        call.name(),
        arguments,
        type,
        call.ignoreNulls(),
        Determinism.DETERMINISTIC,
        orderDependence);
  }

  private Literal evaluateOffset(int argumentIndex, int minimum) {
    SqlNode argument = call.arguments().get(argumentIndex);
    long value = (Long) analyzer.context().evaluateConstant(argument, DataType.INT, call.name());
    if (value < minimum) {
      throw SqlErrors.createInvalid(
          argument,
          "%s needs a value of at least %d, not %d".formatted(call.name(), minimum, value));
    }
    return Expressions.createInt((int) value);
  }

  /** Makes the operands of rejected rows NULL, which aggregates skip. Constant options stay. */
  private static List<Expression> applyFilter(List<Expression> arguments, Expression filter) {
    List<Expression> result = new ArrayList<>();
    for (Expression argument : arguments.isEmpty() ? List.of(Expressions.TRUE) : arguments) {
      result.add(
          !result.isEmpty()
                  && Expressions.getColumns(argument).isEmpty()
                  && !Expressions.isVolatile(argument)
              ? argument
              : Expressions.createIf(filter, argument));
    }
    return result;
  }

  private Signature resolveAggregate(List<Expression> unfiltered) {
    ExpressionFactory factory = analyzer.context().factory();
    if (!factory.getFunctions().isAggregate(call.name())) {
      throw SqlErrors.createInvalid(node, call.name() + " is not a window or aggregate function");
    }
    if (call.ignoreNulls() || (call.filter() != null && call.name().equals("any_value"))) {
      throw SqlErrors.createUnsupported(
          node, "FILTER or IGNORE NULLS on " + call.name() + " over a window");
    }
    List<Expression> arguments =
        call.filter() == null
            ? unfiltered
            : applyFilter(
                unfiltered,
                analyzer.builder().evaluateOnce(analyzer.analyzeBoolean(call.filter())));
    Functions.Signature signature = functionAnalyzer.resolveAggregate(arguments);
    return new Signature(
        signature.name(),
        factory.castArguments(arguments, signature),
        signature.resultType(),
        false,
        signature.determinism(),
        OrderDependence.NONE);
  }

  /** {@code ORDER BY (SELECT NULL)} asks for the source's order, which a subquery's join loses. */
  private static SqlNode unwrapLiteral(SqlNode key) {
    return key instanceof SqlSelect select
            && select.getSelectList().size() == 1
            && Syntax.unwrap(select.getSelectList().getFirst()) instanceof Syntax.SelectItem item
            && Syntax.unwrap(item.expression()) instanceof Syntax.Constant
            && Stream.of(
                    select.getFrom(),
                    select.getWhere(),
                    select.getGroup(),
                    select.getHaving(),
                    select.getQualify(),
                    select.getOffset(),
                    select.getFetch())
                .allMatch(Objects::isNull)
        ? item.expression()
        : key;
  }
}
