package io.lineal.planner.draw;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.expression.Lambdas;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.GeneratedSeeds;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SeededCalls;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * The calls of one function with one seed, which Spark serves from equal generators.
 *
 * @param isGenerated whether the seed is one of {@link GeneratedSeeds}
 */
record DrawSequence(String function, long seed, boolean isGenerated) {
  /** Contains no call. */
  static final DrawSequence EMPTY = new DrawSequence("", 0, false);

  /** Below the ids of the script's parameters, and of those of {@code let}. */
  private static final int FIRST_INDEX_ID = -1000;

  static DrawSequence create(Call call, GeneratedSeeds generatedSeeds) {
    long seed = SeededCalls.getSeed(call);
    return new DrawSequence(call.function(), seed, generatedSeeds.isGenerated(seed));
  }

  static LinealException createError(Call call, String problem) {
    return new SeedConflict(
        call,
        SqlErrors.create(
            ErrorCode.SQL_UNSUPPORTED,
            Objects.requireNonNull(call.callId()).position(),
            "%s(%d) %s".formatted(call.function(), SeededCalls.getSeed(call), problem)));
  }

  /** Returns whether {@code expression} is a call of this sequence that still has its seed. */
  boolean containsCall(Expression expression) {
    return SeededCalls.isSeeded(expression)
        && SeededCalls.hasConstantSeed((Call) expression)
        && Expressions.isCall(expression, function)
        && SeededCalls.getSeed((Call) expression) == seed;
  }

  List<Call> findCalls(List<Expression> expressions) {
    return Lists.filter(SeededCalls.findCalls(expressions), this::containsCall);
  }

  boolean isBindableIn(LogicalNode node) {
    return (node instanceof LogicalNode.Filter
            || node instanceof LogicalNode.Project
            || (isGenerated && node instanceof LogicalNode.Join))
        && !findCalls(node.getExpressions()).isEmpty();
  }

  /** Replaces the seed by a value for each row. A lambda is skipped if the seed is the user's. */
  Expression bindCalls(Expression expression, Expression rowKey) {
    return bindCalls(expression, rowKey, FIRST_INDEX_ID);
  }

  private Expression bindCalls(Expression expression, Expression key, int indexId) {
    if (containsCall(expression)) {
      Literal salt = Expressions.createBigint(KeyOrigins.hashValues(function, seed));
      return Expressions.mapArguments(
          expression, _ -> Expressions.createCall("^", DataType.BIGINT, key, salt));
    }
    boolean isLet = Expressions.isCall(expression, "let");
    Expression bound =
        Expressions.mapArguments(
            expression,
            argument ->
                Lambdas.isLambda(argument) && !isLet
                    ? argument
                    : bindCalls(argument, key, indexId));
    return isGenerated
            && bound instanceof Call call
            && !findCalls(Lists.filter(call.arguments(), Lambdas::isLambda)).isEmpty()
        ? bindLambdas(call, key, indexId)
        : bound;
  }

  private Expression bindLambdas(Call call, Expression key, int indexId) {
    List<Expression> arguments = new ArrayList<>(call.arguments());
    IndexedElements indexed = new IndexedElements(indexId);
    return switch (call.function()) {
      case "zip_with" -> bindElements(indexed.convertZip(call), key, indexId - 2);
      case "aggregate", "reduce" -> {
        if (arguments.size() == 4) {
          arguments.set(3, bindBody(arguments.get(3), key, indexId));
        }
        arguments.set(0, indexed.addIndexes(arguments.getFirst()));
        arguments.set(2, bindIndexed(arguments.get(2), 1, key, indexId));
        yield call.withArguments(arguments);
      }
      case "array_sort" -> {
        Expression input = indexed.addIndexes(arguments.getFirst());
        Expression comparator = bindIndexed(arguments.getLast(), 0, key, indexId);
        yield indexed.removeIndexes(
            new Call(call.function(), List.of(input, comparator), input.type(), null, call.site()));
      }
      default -> bindElements(call, key, indexId);
    };
  }

  /** The parameters of {@code lambda} from {@code firstElement} on become indexed elements. */
  private Expression bindIndexed(Expression lambda, int firstElement, Expression key, int indexId) {
    Expression adapted = new IndexedElements(indexId).adaptLambda(lambda, firstElement);
    List<Expression> values = new ArrayList<>(List.of(key));
    Lambdas.getParameters(adapted).stream()
        .skip(firstElement)
        .map(IndexedElements::getIndex)
        .forEach(values::add);
    return bindBody(
        adapted,
        Expressions.createCall("xxhash64", DataType.BIGINT, values.toArray(Expression[]::new)),
        indexId - 2);
  }

  private Expression bindBody(Expression lambda, Expression key, int indexId) {
    return Lambdas.createLambda(
        Lambdas.getParameters(lambda), bindCalls(Lambdas.getBody(lambda), key, indexId));
  }

  /** Each element of an array draws by its index, and each entry of a map by its key. */
  private Expression bindElements(Call call, Expression key, int indexId) {
    Expression input = call.arguments().getFirst();
    Expression lambda = call.arguments().getLast();
    List<Expression> parameters = new ArrayList<>(Lambdas.getParameters(lambda));
    switch (call.function()) {
      case "exists", "forall" -> {
        Call tests =
            Expressions.createCall("transform", DataType.createArray(lambda.type()), input, lambda);
        Expression test = Lambdas.createParameter(indexId, lambda.type());
        return call.withArguments(
            List.of(bindElements(tests, key, indexId), Lambdas.createLambda(List.of(test), test)));
      }
      case "transform", "filter" -> {
        if (parameters.size() == 1) {
          parameters.add(Lambdas.createParameter(indexId, DataType.INT));
        }
      }
      case "map_filter", "transform_keys", "transform_values" -> {}
      default -> {
        return call;
      }
    }
    Expression identity =
        input.type().kind() == TypeKind.MAP ? parameters.getFirst() : parameters.getLast();
    Expression elementKey = Expressions.createCall("xxhash64", DataType.BIGINT, key, identity);
    return call.withArguments(
        List.of(
            input,
            Lambdas.createLambda(
                parameters, bindCalls(Lambdas.getBody(lambda), elementKey, indexId - 1))));
  }

  /** Gives {@code target}, if it is in {@code node}, another seed. */
  static LogicalNode replaceSeed(LogicalNode node, Call target, long newSeed) {
    UnaryOperator<List<Expression>> change =
        values -> Lists.map(values, value -> replaceSeed(value, target, newSeed));
    return switch (node) {
      case LogicalNode.Filter filter ->
          new LogicalNode.Filter(filter.input(), change.apply(filter.conjuncts()));
      case LogicalNode.Project project ->
          Plans.renameColumns(
              project.input(), change.apply(project.getExpressions()), project.getColumns());
      case LogicalNode.Join join ->
          join.with(join.left(), join.right(), change.apply(join.conditions()));
      default -> node;
    };
  }

  private static Expression replaceSeed(Expression expression, Call target, long newSeed) {
    return expression.equals(target)
        ? target.withArguments(List.of(Expressions.createBigint(newSeed)))
        : Expressions.mapArguments(expression, argument -> replaceSeed(argument, target, newSeed));
  }
}
