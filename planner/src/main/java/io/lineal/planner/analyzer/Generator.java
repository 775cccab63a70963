package io.lineal.planner.analyzer;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Analyzes {@code explode}, {@code posexplode} and their outer variants. */
final class Generator {
  private static final Set<String> NAMES =
      Set.of("explode", "explode_outer", "posexplode", "posexplode_outer");

  private Generator() {}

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
    if (!(Syntax.unwrap(node) instanceof Syntax.FunctionCall call) || !isCall(node)) {
      throw SqlErrors.createUnsupported(
          node, "A table function other than range, explode and posexplode");
    }
    List<Expression> arguments = Lists.map(call.arguments(), analyzer::analyzeExpression);
    if (arguments.size() != 1 || arguments.getFirst().type().kind() != TypeKind.ARRAY) {
      throw SqlErrors.createInvalid(
          node, call.name() + " takes one array, not " + Lists.map(arguments, Expression::type));
    }
    boolean hasIndex = call.name().startsWith("pos");
    List<String> defaultNames = hasIndex ? List.of("pos", "col") : List.of("col");
    List<String> names = aliases.isEmpty() ? defaultNames : aliases;
    if (names.size() != defaultNames.size()) {
      throw SqlErrors.createInvalid(
          node,
          "%s returns the columns %s, but is named %s".formatted(call.name(), defaultNames, names));
    }
    ColumnRegistry registry = analyzer.context().registry();
    ColumnReference index = registry.createColumn(names.getFirst(), DataType.INT, arguments);
    ColumnReference element =
        registry.createColumn(
            names.getLast(), arguments.getFirst().type().getElementType(), arguments);
    analyzer
        .builder()
        .defer(
            new Deferred.Elements(
                arguments.getFirst(), outer || call.name().endsWith("outer"), index, element));
    NamedColumn namedElement = new NamedColumn(qualifier, names.getLast(), element);
    return hasIndex
        ? List.of(new NamedColumn(qualifier, names.getFirst(), index), namedElement)
        : List.of(namedElement);
  }
}
