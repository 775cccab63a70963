package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import io.lineal.planner.session.PythonState;
import java.util.List;
import java.util.StringJoiner;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Analyzes the calls of Python functions. */
public final class PythonCalls {
  private PythonCalls() {}

  /** Returns the function that {@code call} has as its first argument, or null. */
  private static @Nullable PythonFunction findInlineFunction(Syntax.FunctionCall call) {
    if (!call.name().equals(PythonFunction.CALL_NAME)) {
      return null;
    }
    return PythonFunction.parseArguments(
        !call.arguments().isEmpty()
                && Syntax.unwrap(call.arguments().getFirst())
                    instanceof Syntax.Constant(Expression.Literal json)
            ? List.of(json)
            : List.of());
  }

  /** Returns the inline or registered function of {@code call}, or null. */
  static @Nullable PythonFunction findFunction(Syntax.FunctionCall call, QueryContext context) {
    PythonFunction inline = findInlineFunction(call);
    if (inline != null) {
      return inline;
    }
    PythonState python = context.namespace().getPython();
    View reader = context.namespace().getViews().findOpenView();
    return reader == null
        ? python.functions().get(call.name())
        : reader.findFunction(call.name(), python);
  }

  /** Returns those of {@code items}, one per argument of {@code call}, that the function gets. */
  static <T> List<T> skipDefinition(Syntax.FunctionCall call, List<T> items) {
    return items.subList(call.name().equals(PythonFunction.CALL_NAME) ? 1 : 0, items.size());
  }

  /** Returns Spark's name for the column of a call whose arguments have {@code texts}. */
  static String formatName(PythonFunction function, List<String> texts) {
    StringJoiner name = new StringJoiner(", ", function.name() + "(", ")");
    for (int i = 0; i < texts.size(); i++) {
      String keyword = i < function.argumentNames().size() ? function.argumentNames().get(i) : "";
      name.add((keyword.isEmpty() ? "" : keyword + " => ") + texts.get(i));
    }
    return name.toString();
  }

  static Expression analyzeCall(FunctionAnalyzer site, PythonFunction function) {
    Syntax.FunctionCall call = site.call();
    ExpressionAnalyzer analyzer = site.analyzer();
    List<SqlNode> nodes = skipDefinition(call, call.arguments());
    List<Expression> arguments;
    if (function.findKind() == PythonFunction.Kind.AGGREGATE && !call.ignoreNulls()) {
      // The function gets each group, or each frame of a window, as one array.
      SqlNode row = Syntax.wrap(Syntax.FunctionCall.create("struct", nodes), site.node());
      Syntax.FunctionCall rows =
          new Syntax.FunctionCall(
              "collect_list", List.of(row), call.distinct(), false, call.filter(), call.window());
      arguments = List.of(new FunctionAnalyzer(analyzer, rows, site.node()).analyzeCall());
    } else if (function.findKind() == PythonFunction.Kind.SCALAR && call.isPlain()) {
      arguments =
          new FunctionAnalyzer(
                  analyzer, Syntax.FunctionCall.create(call.name(), nodes), site.node())
              .analyzeArguments(analyzer);
    } else {
      throw SqlErrors.createInvalid(
          site.node(),
          "The Python function '%s' cannot be called in this form".formatted(function.name()));
    }
    return createCall(
        function, !call.name().equals(PythonFunction.CALL_NAME), arguments, site.node(), analyzer);
  }

  /**
   * Returns the column of the select item whose movable calls {@code key} repeats, or else the key.
   */
  static Expression findEqualItem(
      Expression key, List<Expression> items, List<ColumnReference> columns) {
    if (!Expression.hasVolatileCall(key) || PythonFunction.hasImmovableCall(key)) {
      return key;
    }
    int index = Lists.map(items, PythonCalls::removeCallIds).indexOf(removeCallIds(key));
    return index < 0 ? key : columns.get(index);
  }

  private static Expression removeCallIds(Expression expression) {
    return expression instanceof Expression.Call call
        ? new Expression.Call(
            call.function(),
            Lists.map(call.arguments(), PythonCalls::removeCallIds),
            call.type(),
            null)
        : expression;
  }

  private static boolean containsMonths(DataType type) {
    return type.kind() == TypeKind.INTERVAL_YEAR_MONTH
        || type.children().stream().anyMatch(field -> containsMonths(field.type()));
  }

  public static Expression createCall(
      PythonFunction function,
      boolean isRegistered,
      List<Expression> arguments,
      SqlNode node,
      ExpressionAnalyzer analyzer) {
    if (containsMonths(function.resultType())
        || arguments.stream().anyMatch(argument -> containsMonths(argument.type()))) {
      throw SqlErrors.createUnsupported(
          node, "INTERVAL YEAR TO MONTH, which pyarrow lacks, in a Python function");
    }
    PythonState session = analyzer.context().namespace().getPython();
    if (!session.ownsCode(function)) {
      throw SqlErrors.createInvalid(
          node,
          "The Python function '%s' does not belong to this session".formatted(function.name()));
    }
    Expression call =
        analyzer.createCall(
            node,
            PythonFunction.CALL_NAME,
            Lists.concat(
                List.of(function.withModuleUris(session.listModuleUris()).createLiteral()),
                arguments));
    analyzer.context().namespace().getCaches().drawInputs.addCall(function, isRegistered, call);
    return call;
  }
}
