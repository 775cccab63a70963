package io.lineal.planner.analyzer.query;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.type.DataType;
import io.lineal.functions.Functions;
import io.lineal.planner.analyzer.query.Grouping.AggregateValue;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.WindowFunction;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@code first}, {@code collect_list} and the like follow the ORDER BY of a subquery. A
 * shuffle loses that order, so they become aggregates of each row's number.
 */
final class SortedInput {
  private static final Set<String> FUNCTIONS =
      Set.of("first", "last", "collect_list", "string_agg");

  private final QueryContext context;
  private final PlanBuilder builder;
  private @Nullable WindowFunction rowNumber;

  SortedInput(QueryContext context, PlanBuilder builder) {
    this.context = context;
    this.builder = builder;
  }

  boolean isObservedBy(AggregateValue call) {
    return !builder.getInputOrder().isEmpty()
        && !call.distinct()
        && FUNCTIONS.contains(call.signature().name());
  }

  boolean needsRowNumbers() {
    return rowNumber != null;
  }

  /** Numbers the rows within {@code keys}, which all grouping sets must contain. */
  void addRowNumbers(List<ColumnReference> keys) {
    builder.setPlan(
        new Window(
            builder.getPlan(),
            Lists.removeDuplicates(keys),
            builder.getInputOrder(),
            List.of(Objects.requireNonNull(rowNumber))));
  }

  /** Returns the value of {@code call}; {@code results} registers the call that replaces it. */
  Expression rewriteCall(
      AggregateValue call, SourcePosition position, Function<AggregateValue, Expression> results) {
    if (rowNumber == null) {
      rowNumber = WindowFunction.createRowNumber(context.registry(), position);
    }
    ExpressionFactory factory = context.factory();
    String name = call.signature().name();
    Expression value = builder.evaluateOnce(call.arguments().getFirst());
    Expression option = call.arguments().size() > 1 ? call.arguments().get(1) : null;
    Expression isPresent = Expressions.createPredicate("is_not_null", value);
    if (name.equals("first") || name.equals("last")) {
      Expression isCandidate =
          option == null
              ? Expressions.TRUE
              : Expressions.combineDisjuncts(List.of(isPresent, factory.createCall("not", option)));
      return results.apply(
          createCall(
              name.equals("first") ? "min_by" : "max_by",
              List.of(value, rowNumber.column()),
              call.filter(),
              isCandidate));
    }
    Expression entry =
        factory.createCall(
            "named_struct",
            createString("index"),
            rowNumber.column(),
            createString("value"),
            value);
    Expression entries =
        results.apply(createCall("collect_list", List.of(entry), call.filter(), isPresent));
    Expression values =
        factory.createCall(
            "get_field",
            factory.createInternalCall("sort_array", List.of(entries)),
            Expressions.createInt(1));
    return name.equals("collect_list")
        ? values
        : joinValues(
            factory,
            values,
            option == null || Expressions.isNull(option) ? createString("") : option);
  }

  /** Returns what {@code listagg} makes of {@code values}, an array without NULL. */
  static Expression joinValues(ExpressionFactory factory, Expression values, Expression delimiter) {
    DataType type = values.type().getElementType();
    if (type.equals(DataType.BINARY) || !type.children().isEmpty()) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED, "An ordered listagg of " + type + " is not supported");
    }
    return Expressions.createIf(
        factory.createCall(">", factory.createCall("size", values), Expressions.createInt(0)),
        factory.createCall(
            "array_join",
            factory.createCast(values, DataType.createArray(DataType.STRING)),
            delimiter));
  }

  private AggregateValue createCall(
      String name, List<Expression> arguments, @Nullable Expression filter, Expression condition) {
    Functions.Signature signature =
        context.factory().getFunctions().resolveFunction(name, arguments);
    return new AggregateValue(
        signature,
        arguments,
        Expressions.combineConjuncts(
            Stream.of(filter, condition).filter(Objects::nonNull).toList()),
        false);
  }

  private static Literal createString(String value) {
    return new Literal(value, DataType.STRING);
  }
}
