package io.lineal.planner.logical;

import io.lineal.core.error.ErrorSite;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.task.Cancellation;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.functions.FunctionRegistry;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Structural operations on expressions, which need no type resolution. */
public final class Expressions {
  public static final Literal TRUE = new Literal("1", DataType.BOOLEAN);
  public static final Literal FALSE = new Literal("0", DataType.BOOLEAN);

  private static final Set<String> COMMUTATIVE =
      Set.of("+", "*", "=", "<>", "<=>", "&", "|", "^", "and", "or");

  /** A smaller expression is copied, which lets filters and group keys match it. */
  private static final int MAX_COPIED_SIZE = 100;

  private Expressions() {}

  /** Creates a deterministic call whose arguments already have the function's parameter types. */
  public static Call createCall(String function, DataType type, Expression... arguments) {
    return new Call(function, List.of(arguments), type, null);
  }

  public static Call createPredicate(String function, Expression... arguments) {
    return createCall(function, DataType.BOOLEAN, arguments);
  }

  /** Returns {@code value} where {@code condition} is true, and NULL elsewhere. */
  public static Call createIf(Expression condition, Expression value) {
    return createCall("case", value.type(), condition, value, createNull(value.type()));
  }

  /** Returns two BIGINT hashes of {@code values}, under the job's random key. */
  public static List<Expression> createDigest(List<? extends Expression> values) {
    Expression key = new Literal(DigestKey.getCurrent().digits(), DataType.STRING);
    DataType type =
        DataType.createStruct(
            List.of(new Field("first", DataType.BIGINT), new Field("second", DataType.BIGINT)));
    Call digest = new Call("keyed_hash", Lists.concat(List.of(key), values), type, null);
    return Lists.map(
        List.of(0, 1), field -> createCall("get_field", DataType.BIGINT, digest, createInt(field)));
  }

  public static Literal createInt(int value) {
    return new Literal(Integer.toString(value), DataType.INT);
  }

  /** Returns a struct of {@code values}, whose fields are named by their indexes. */
  public static Expression createStruct(List<? extends Expression> values) {
    List<Field> fields = new ArrayList<>();
    List<Expression> arguments = new ArrayList<>();
    for (Expression value : values) {
      fields.add(new Field("_" + fields.size(), value.type()));
      arguments.add(new Literal(fields.getLast().name(), DataType.STRING));
      arguments.add(value);
    }
    return createCall(
        "named_struct", DataType.createStruct(fields), arguments.toArray(Expression[]::new));
  }

  public static Expression createFieldAccess(Expression struct, int index) {
    return createCall(
        "get_field", struct.type().children().get(index).type(), struct, createInt(index));
  }

  public static Literal createBigint(long value) {
    return new Literal(Long.toString(value), DataType.BIGINT);
  }

  public static Literal createNull(DataType type) {
    return new Literal(null, type);
  }

  public static boolean isNull(Expression expression) {
    return expression instanceof Literal literal && literal.value() == null;
  }

  public static boolean isCall(Expression expression, String function) {
    return expression instanceof Call call && call.function().equals(function);
  }

  public static boolean hasTrait(Expression expression, Trait trait) {
    return expression instanceof Call call && FunctionRegistry.getProperties(call).hasTrait(trait);
  }

  public static List<Expression> getArguments(Expression expression) {
    return expression instanceof Call call ? call.arguments() : List.of();
  }

  /** Returns {@code left[i] <=> right[i]} for each index. */
  public static List<Expression> matchNullSafely(
      List<? extends Expression> left, List<? extends Expression> right) {
    return IntStream.range(0, left.size())
        .<Expression>mapToObj(i -> createPredicate("<=>", left.get(i), right.get(i)))
        .toList();
  }

  public static Expression combineConjuncts(List<Expression> conjuncts) {
    return conjuncts.isEmpty() ? TRUE : combineBalanced("and", conjuncts);
  }

  public static Expression combineDisjuncts(List<Expression> disjuncts) {
    return disjuncts.isEmpty() ? FALSE : combineBalanced("or", disjuncts);
  }

  /** Keeps the order of evaluation, at logarithmic depth. */
  private static Expression combineBalanced(String operator, List<Expression> operands) {
    int middle = (operands.size() + 1) / 2;
    return operands.size() == 1
        ? operands.getFirst()
        : createPredicate(
            operator,
            combineBalanced(operator, operands.subList(0, middle)),
            combineBalanced(operator, operands.subList(middle, operands.size())));
  }

  public static List<Expression> splitConjuncts(Expression expression) {
    return expression.equals(TRUE) ? List.of() : splitOperands("and", expression);
  }

  public static List<Expression> splitDisjuncts(Expression expression) {
    return splitOperands("or", expression);
  }

  private static List<Expression> splitOperands(String operator, Expression expression) {
    return isCall(expression, operator)
        ? Lists.flatMap(getArguments(expression), operand -> splitOperands(operator, operand))
        : List.of(expression);
  }

  /** Visits {@code expression} and all its subexpressions, each before its arguments. */
  public static void visitParts(Expression expression, Consumer<Expression> visitor) {
    Cancellation.checkCancelled();
    visitor.accept(expression);
    for (Expression argument : getArguments(expression)) {
      visitParts(argument, visitor);
    }
  }

  public static Set<ColumnReference> getColumns(Expression expression) {
    return getColumns(List.of(expression));
  }

  public static Set<ColumnReference> getColumns(Collection<? extends Expression> expressions) {
    Set<ColumnReference> columns = new LinkedHashSet<>();
    for (Expression expression : expressions) {
      visitParts(
          expression,
          part -> {
            if (part instanceof ColumnReference column) {
              columns.add(column);
            }
          });
    }
    return columns;
  }

  public static boolean usesOnly(Expression expression, Collection<ColumnReference> columns) {
    return columns.containsAll(getColumns(expression));
  }

  public static boolean usesAny(Expression expression, Collection<ColumnReference> columns) {
    return getColumns(expression).stream().anyMatch(columns::contains);
  }

  public static List<Call> findVolatileCalls(Collection<? extends Expression> expressions) {
    List<Call> calls = new ArrayList<>();
    for (Expression expression : expressions) {
      visitParts(
          expression,
          part -> {
            if (part instanceof Call call && call.callId() != null) {
              calls.add(call);
            }
          });
    }
    return calls;
  }

  /**
   * Returns whether a rewrite must not copy {@code expression}. Unlike {@link
   * Expression#hasVolatileCall}, this includes user functions that declare themselves
   * deterministic.
   */
  public static boolean isVolatile(Expression expression) {
    return FunctionRegistry.hasUnrepeatableCall(expression);
  }

  /**
   * Returns whether a second use of {@code expression} must refer to its value. Copies of copies
   * would otherwise grow exponentially with the SQL text.
   */
  public static boolean isLarge(Expression expression) {
    return countNodes(expression) > MAX_COPIED_SIZE;
  }

  public static int countNodes(Expression expression) {
    int count = 1;
    for (Expression argument : getArguments(expression)) {
      count += countNodes(argument);
    }
    return count;
  }

  public static Expression mapArguments(Expression expression, UnaryOperator<Expression> mapping) {
    return expression instanceof Call call
        ? call.withArguments(Lists.map(call.arguments(), mapping))
        : expression;
  }

  /**
   * Gives {@code site} to the outermost calls that have none, such as an operator's implicit casts.
   */
  public static Expression attributeCalls(Expression expression, ErrorSite site) {
    return expression instanceof Call call && site.isKnown() && !call.site().isKnown()
        ? new Call(
            call.function(),
            Lists.map(call.arguments(), argument -> attributeCalls(argument, site)),
            call.type(),
            call.callId(),
            site)
        : expression;
  }

  /** Replaces each column that is a key of {@code replacements}. */
  public static Expression substituteColumns(
      Expression expression, Map<ColumnReference, ? extends Expression> replacements) {
    if (expression instanceof ColumnReference column) {
      Expression replacement = replacements.get(column);
      return replacement == null ? column : replacement;
    }
    return mapArguments(expression, argument -> substituteColumns(argument, replacements));
  }

  /**
   * Returns the candidate that differs at most in the order of commutative operands, or else {@code
   * expression}.
   */
  public static Expression findEquivalent(
      Expression expression, Collection<Expression> candidates) {
    return expression instanceof Call && !candidates.contains(expression)
        ? candidates.stream()
            .filter(candidate -> areEquivalent(expression, candidate))
            .findFirst()
            .orElse(expression)
        : expression;
  }

  private static boolean areEquivalent(Expression left, Expression right) {
    if (!(left instanceof Call first && right instanceof Call second) || first.callId() != null) {
      return left.equals(right);
    }
    return first.function().equals(second.function())
        && first.type().equals(second.type())
        && (areEquivalent(first.arguments(), second.arguments())
            || (COMMUTATIVE.contains(first.function())
                && areEquivalent(first.arguments(), second.arguments().reversed())));
  }

  private static boolean areEquivalent(List<Expression> left, List<Expression> right) {
    return left.size() == right.size()
        && IntStream.range(0, left.size()).allMatch(i -> areEquivalent(left.get(i), right.get(i)));
  }

  /** Replaces each largest subexpression that is a key of {@code replacements}. */
  public static Expression replaceSubexpressions(
      Expression expression, Map<Expression, ? extends Expression> replacements) {
    Expression replacement =
        expression instanceof Literal
            ? null
            : replacements.get(findEquivalent(expression, replacements.keySet()));
    return replacement != null
        ? replacement
        : mapArguments(expression, argument -> replaceSubexpressions(argument, replacements));
  }
}
