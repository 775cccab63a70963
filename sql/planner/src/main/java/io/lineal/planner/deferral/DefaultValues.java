package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.expression.Lambdas;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates expressions symbolically for an inactive row. For a click without a hot visitor, {@code
 * CASE WHEN h.id IS NULL THEN 0 ELSE rand() END} is 0, because {@code h.id} is NULL.
 */
final class DefaultValues {
  private final ExpressionFactory factory;
  private final Map<ColumnReference, Expression> nullRow;
  private final Set<Expression> conditions = new LinkedHashSet<>();
  private final Set<ColumnReference> untrueColumns = new HashSet<>();

  /** The columns that an inactive row gets only from a join that its lookup repeats. */
  private final Set<ColumnReference> repeatedColumns = new HashSet<>();

  DefaultValues(ExpressionFactory factory, List<ColumnReference> tableColumns) {
    this.factory = factory;
    nullRow =
        Lists.zipToMap(
            tableColumns, Lists.map(tableColumns, column -> Expressions.createNull(column.type())));
  }

  /** Returns the predicates that the results so far assume not to be true. */
  List<Expression> getConditions() {
    return List.copyOf(conditions);
  }

  /** Records that {@code column} is FALSE or NULL, as the result of IN is without a match. */
  void addUntrueColumn(ColumnReference column) {
    untrueColumns.add(column);
  }

  /** Records the columns of a repeated join, which pads the default row with NULLs. */
  void addRepeatedColumns(List<ColumnReference> columns, @Nullable ColumnReference mark) {
    columns.forEach(column -> nullRow.put(column, Expressions.createNull(column.type())));
    repeatedColumns.addAll(columns);
    if (mark != null) {
      repeatedColumns.add(mark);
    }
  }

  /**
   * Returns the value of {@code expression}, or null if one evaluation on the default row cannot
   * replace those on the real rows, because it could fail or has a call with an effect. The value
   * can contain a draw, which inactive rows then must not show.
   */
  @Nullable Expression findValue(
      Expression expression, Map<ColumnReference, Expression> inputValues) {
    Expression value =
        RandomDraws.foldConstantDraws(
            removeVolatileBranches(substituteValues(expression, inputValues)), factory);
    return !RandomDraws.hasOnlyDraws(replaceAttemptIds(value))
            || Expressions.isLarge(value)
            || canFailOnDefaultRow(convertBranchesToCase(expression), inputValues)
        ? null
        : value;
  }

  /**
   * The stage evaluates the expression as written, so each call that the default row reaches
   * counts, although {@code to_date(x) > y AND NULL = z} simplifies to a value without it.
   */
  private boolean canFailOnDefaultRow(
      Expression expression, Map<ColumnReference, Expression> inputValues) {
    if (!(expression instanceof Call call) || !Fallibility.canFail(call)) {
      return false;
    }
    UnaryOperator<Expression> evaluate =
        value -> evaluateOnDefaultRow(substituteValues(value, inputValues));
    boolean hasLambda = call.arguments().stream().anyMatch(Lambdas::isLambda);
    return listReachedArguments(call, evaluate).stream()
            .anyMatch(argument -> canFailOnDefaultRow(argument, inputValues))
        || ((hasLambda || !Fallibility.isTotal(call))
            && !RandomDraws.isTotal(evaluate.apply(call), factory));
  }

  /**
   * Returns whether the default row's evaluation of {@code expression} could miss an error of an
   * inactive row, in which it has {@code value}.
   */
  boolean canFailOnInactiveRow(Expression expression, Expression value) {
    return Fallibility.canFail(expression)
        && Fallibility.canFail(value)
        && !Expressions.getColumns(value).isEmpty();
  }

  /** Omits lambdas, and the branches of a CASE that the default row is known not to take. */
  private static List<Expression> listReachedArguments(
      Call call, UnaryOperator<Expression> evaluate) {
    List<Expression> arguments = call.arguments();
    if (!call.function().equals("case")) {
      return Lists.filter(arguments, argument -> !Lambdas.isLambda(argument));
    }
    List<Expression> reached = new ArrayList<>();
    for (int i = 0; i + 1 < arguments.size(); i += 2) {
      Expression isTaken =
          evaluate.apply(Expressions.createPredicate("<=>", arguments.get(i), Expressions.TRUE));
      reached.addAll(arguments.subList(i, isTaken.equals(Expressions.FALSE) ? i + 1 : i + 2));
      if (isTaken.equals(Expressions.TRUE)) {
        return reached;
      }
    }
    return Lists.append(reached, arguments.getLast());
  }

  Expression substituteValues(Expression expression, Map<ColumnReference, Expression> inputValues) {
    Expression value = simplifyWith(convertBranchesToCase(expression), inputValues);
    for (ColumnReference column :
        Lists.filter(Expressions.getColumns(value), untrueColumns::contains)) {
      Expression ifFalse = simplifyWith(value, Map.of(column, Expressions.FALSE));
      if (ifFalse.equals(
          simplifyWith(value, Map.of(column, Expressions.createNull(column.type()))))) {
        value = ifFalse;
      }
    }
    return value;
  }

  /** Returns whether {@code value} follows from table columns and columns of other inputs. */
  boolean isKnown(Expression value) {
    return isRepeatable(value) && !Expressions.usesAny(value, repeatedColumns);
  }

  /** Returns whether a lookup can evaluate {@code value}. */
  boolean isRepeatable(Expression value) {
    return !Expressions.isVolatile(value) && !Expressions.usesAny(value, untrueColumns);
  }

  /** Returns whether a lookup can evaluate {@code value}, or copy it from the default row. */
  boolean isRestorable(Expression value) {
    return isRepeatable(value) || (Expressions.getColumns(value).isEmpty() && !hasRowCall(value));
  }

  boolean isNeverTrue(Expression value) {
    return untrueColumns.contains(value)
        || (value instanceof Literal && !value.equals(Expressions.TRUE));
  }

  /** Returns whether {@code value} may be evaluated on any row of the table. */
  boolean isTotal(Expression value) {
    return isKnown(value) && !Fallibility.canFail(value);
  }

  /** The attempt id is never NULL, and its value cannot be known here, so 1 represents it. */
  Expression evaluateOnDefaultRow(Expression value) {
    return simplifyWith(replaceAttemptIds(value), nullRow);
  }

  private Expression simplifyWith(Expression expression, Map<ColumnReference, Expression> values) {
    return factory.simplifyExpression(Expressions.substituteColumns(expression, values));
  }

  /** Makes the rows active that reach a volatile branch, as in {@code if(is_hot, rand(), 0)}. */
  private Expression removeVolatileBranches(Expression value) {
    if (!hasRowCall(value) || Lambdas.isLambda(value)) {
      return value;
    }
    Expression result = Expressions.mapArguments(value, this::removeVolatileBranches);
    if (!Expressions.isCall(result, "case")) {
      return result;
    }
    List<Expression> arguments = new ArrayList<>(Expressions.getArguments(result));
    for (int i = 0; i + 1 < arguments.size(); i += 2) {
      Expression condition = arguments.get(i);
      if (hasRowCall(arguments.get(i + 1))) {
        arguments.set(i, tryExclude(condition) ? Expressions.FALSE : condition);
      } else if (i + 3 == arguments.size() && hasRowCall(arguments.getLast())) {
        Expression isTrue = Expressions.createPredicate("<=>", condition, Expressions.TRUE);
        arguments.set(
            i,
            tryExclude(Expressions.createPredicate("not", isTrue)) ? Expressions.TRUE : condition);
      }
    }
    return factory.simplifyExpression(new Call("case", arguments, value.type(), null));
  }

  private boolean tryExclude(Expression condition) {
    boolean isExcludable =
        isTotal(condition)
            && evaluateOnDefaultRow(condition) instanceof Literal result
            && !result.equals(Expressions.TRUE);
    if (isExcludable) {
      conditions.add(condition);
    }
    return isExcludable;
  }

  /** The attempt id is the only volatile value that all rows of a stage share. */
  static boolean hasRowCall(Expression value) {
    return Expressions.isVolatile(replaceAttemptIds(value));
  }

  private static Expression replaceAttemptIds(Expression value) {
    return Expressions.isCall(value, "stage_attempt_id")
        ? Expressions.createBigint(1)
        : Expressions.mapArguments(value, DefaultValues::replaceAttemptIds);
  }

  private static Expression convertBranchesToCase(Expression expression) {
    Expression result = Expressions.mapArguments(expression, DefaultValues::convertBranchesToCase);
    if (!Expressions.isCall(result, "if") && !Expressions.isCall(result, "nvl2")) {
      return result;
    }
    List<Expression> arguments = new ArrayList<>(Expressions.getArguments(result));
    if (Expressions.isCall(result, "nvl2")) {
      arguments.set(0, Expressions.createPredicate("is_not_null", arguments.getFirst()));
    }
    return new Call("case", arguments, result.type(), null);
  }
}
