package io.lineal.functions;

import io.lineal.core.expression.Expression;
import io.lineal.core.plan.Determinism;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Accumulator;
import io.lineal.functions.catalog.EmptyResult;
import io.lineal.functions.catalog.FunctionProperties;
import io.lineal.functions.expression.PageProjector;
import io.lineal.functions.kernel.Environment;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The built-in functions plus one job's user functions. Thread-safe. */
public interface Functions {
  /**
   * A resolved overload.
   *
   * @param name the canonical name, which a plan stores
   * @param argumentTypes the types to which the planner casts the arguments
   * @param stateTypes the intermediate state columns of an aggregate; empty for a scalar function
   * @param emptyResult null for a scalar function
   */
  record Signature(
      String name,
      List<DataType> argumentTypes,
      DataType resultType,
      FunctionProperties properties,
      List<DataType> stateTypes,
      @Nullable EmptyResult emptyResult) {
    public Determinism determinism() {
      return properties.determinism();
    }
  }

  boolean isAggregate(String name);

  /** Returns the signatures of the built-in or of the user functions, by each of their names. */
  Map<String, List<String>> listSignatures(boolean areUserFunctions);

  /**
   * Resolves a scalar function, operator, special form other than a cast, or aggregate by Spark's
   * ANSI coercion rules. {@code count} without arguments is COUNT(*).
   *
   * @param arguments expressions, because a literal can decide the result type
   * @throws io.lineal.core.error.LinealException SQL_INVALID; the planner adds the position
   */
  Signature resolveFunction(String name, List<Expression> arguments);

  /**
   * Like {@link #resolveFunction}, for a call that the planner adds and whose result does not
   * depend on how maps compare or hash. It therefore accepts maps.
   */
  Signature resolveInternalCall(String name, List<Expression> arguments);

  /** Returns the least common type, or null if there is none. */
  @Nullable DataType findCommonType(DataType left, DataType right);

  boolean canCast(DataType source, DataType target);

  ScalarEvaluator compileExpression(Expression expression, Environment environment);

  /** Compiles a SELECT list, evaluating each common deterministic subexpression once. */
  PageProjector compileProjection(List<Expression> expressions, Environment environment);

  RowSelector compilePredicate(Expression predicate, Environment environment);

  Accumulator createAccumulator(String name, List<DataType> argumentTypes);
}
