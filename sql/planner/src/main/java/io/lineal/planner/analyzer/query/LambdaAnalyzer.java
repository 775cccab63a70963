package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Lambdas;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.apache.calcite.sql.SqlNode;

/** Analyzes a call with lambda arguments, whose parameter types follow from the other arguments. */
record LambdaAnalyzer(ExpressionAnalyzer analyzer, Syntax.FunctionCall call, SqlNode node) {
  private static final Set<String> MAP_FUNCTIONS =
      Set.of("map_filter", "transform_keys", "transform_values");

  static boolean hasLambda(Syntax.FunctionCall call) {
    return call.arguments().stream()
        .anyMatch(argument -> Syntax.unwrap(argument) instanceof Syntax.Lambda);
  }

  Expression analyzeCall() {
    if (call.name().equals("map_zip_with")
        && call.arguments().size() == 3
        && Syntax.unwrap(call.arguments().getLast()) instanceof Syntax.Lambda lambda) {
      return analyzer
          .context()
          .factory()
          .bindValues(
              Lists.map(call.arguments().subList(0, 2), analyzer::analyzeExpression),
              maps -> zipMaps(maps, lambda));
    }
    List<Expression> arguments = new ArrayList<>();
    for (SqlNode argument : call.arguments()) {
      arguments.add(
          Syntax.unwrap(argument) instanceof Syntax.Lambda lambda
              ? analyzeLambda(
                  lambda, getParameterTypes(arguments, lambda.parameters().size()), argument)
              : analyzer.analyzeExpression(argument));
    }
    return analyzer.createCall(node, call.name(), arguments);
  }

  /** Applies a lambda of a key and both values to each key of either map. */
  private Expression zipMaps(List<Expression> maps, Syntax.Lambda lambda) {
    Expression keys =
        analyzer.createCall(
            node,
            "array_union",
            Lists.map(maps, map -> analyzer.createCall(node, "map_keys", map)));
    List<DataType> types =
        Lists.concat(
            List.of(keys.type().getElementType()),
            Lists.map(maps, map -> map.type().getValueType()));
    // The arguments of a lambda are its parameters and its body.
    List<Expression> parts = Expressions.getArguments(analyzeLambda(lambda, types, node));
    Expression key = parts.getFirst();
    Expression body = parts.getLast();
    for (int i = 0; i < maps.size(); i++) {
      body =
          Expressions.createCall(
              "let",
              body.type(),
              analyzer.createCall(node, "get_item", widenKeys(maps.get(i), key.type()), key),
              Lambdas.createLambda(List.of(parts.get(i + 1)), body));
    }
    return analyzer.createCall(
        node,
        "map_from_arrays",
        keys,
        analyzer.createCall(node, "transform", keys, Lambdas.createLambda(List.of(key), body)));
  }

  /** A lookup casts its key to the map's key type, which would round or overflow a wider one. */
  private Expression widenKeys(Expression map, DataType keyType) {
    return analyzer
        .context()
        .factory()
        .createCast(map, DataType.createMap(keyType, map.type().getValueType()));
  }

  private List<DataType> getParameterTypes(List<Expression> preceding, int declaredCount) {
    TypeKind inputKind = MAP_FUNCTIONS.contains(call.name()) ? TypeKind.MAP : TypeKind.ARRAY;
    DataType input = preceding.isEmpty() ? DataType.NULL : preceding.getFirst().type();
    if (input.kind() == inputKind) {
      DataType element = input.getElementType();
      List<DataType> types =
          switch (call.name() + "/" + preceding.size()) {
            case "transform/1", "filter/1" ->
                declaredCount == 1 ? List.of(element) : List.of(element, DataType.INT);
            case "exists/1", "forall/1" -> List.of(element);
            case "zip_with/2" ->
                preceding.get(1).type().kind() == TypeKind.ARRAY
                    ? List.of(element, preceding.get(1).type().getElementType())
                    : List.of();
            case "array_sort/1" -> List.of(element, element);
            case "aggregate/2", "reduce/2" -> List.of(preceding.get(1).type(), element);
            case "aggregate/3", "reduce/3" -> List.of(preceding.get(1).type());
            case "map_filter/1", "transform_keys/1", "transform_values/1" ->
                List.of(input.getKeyType(), input.getValueType());
            default -> List.of();
          };
      if (!types.isEmpty()) {
        return types;
      }
    }
    throw SqlErrors.createInvalid(
        node,
        "%s takes no lambda function after the arguments %s"
            .formatted(call.name(), Lists.map(preceding, Expression::type)));
  }

  /** Omits the constant keys of grouping sets, which read no parameter. */
  private int countDeferredOperators() {
    return Lists.filter(
            analyzer.builder().getDeferredOperators(),
            operator ->
                !(operator instanceof Deferred.Computation computation
                    && computation.assignment().expression() instanceof Expression.Literal))
        .size();
  }

  private Expression analyzeLambda(Syntax.Lambda lambda, List<DataType> types, SqlNode lambdaNode) {
    List<String> names = Lists.map(lambda.parameters(), name -> name.toLowerCase(Locale.ROOT));
    if (names.size() != types.size() || Set.copyOf(names).size() != names.size()) {
      throw SqlErrors.createInvalid(
          lambdaNode,
          "The lambda function of %s needs %d distinct parameters, not %s"
              .formatted(call.name(), types.size(), lambda.parameters()));
    }
    LambdaScope scope = LambdaScope.getScope(analyzer.clause());
    for (int i = 0; i < types.size(); i++) {
      scope = scope.withParameter(names.get(i), types.get(i));
    }
    int deferredCount = countDeferredOperators();
    Expression body =
        analyzer
            .withClause(
                new Clause("a lambda function", null, null, scope, analyzer.clause().keyMatcher()))
            .analyzeExpression(lambda.body());
    // A deferred operator runs once per row, and cannot read the parameters.
    if (countDeferredOperators() != deferredCount) {
      throw SqlErrors.createUnsupported(lambdaNode, "A subquery in a lambda function");
    }
    return Lambdas.createLambda(Lists.map(names, scope.parameters()::get), body);
  }
}
