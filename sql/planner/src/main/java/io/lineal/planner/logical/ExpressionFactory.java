package io.lineal.planner.logical;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.CallId;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.expression.Lambdas;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.expression.ZonedCalls;
import io.lineal.core.plan.Determinism;
import io.lineal.core.type.DataType;
import io.lineal.functions.Functions;
import io.lineal.functions.kernel.Environment;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates typed expressions by the function registry's rules, and folds constants. */
public final class ExpressionFactory {
  private static final Page SINGLE_ROW = new Page(1, new Column[0]);
  private static final Set<String> COMPARISONS =
      Set.of("=", "<>", "<", "<=", ">", ">=", "<=>", "in");
  private static final Set<String> TRY_OPERATORS =
      Set.of("try_add", "try_subtract", "try_multiply", "try_divide", "try_mod");
  private static final Set<String> DAY_SHIFTS = Set.of("date_add", "dateadd", "date_sub");
  private static final int MAX_FOLDED_LENGTH = 1 << 16;

  /** Compiling a call copies each argument, although a variable's uses share one value. */
  private static final long MAX_COMPILED_LENGTH = 16 << 20;

  private final Functions functions;
  private final Environment environment;
  private final ZoneId jobZone;
  private final Predicate<Literal> isComparedWithCast;

  public ExpressionFactory(Functions functions, Environment environment) {
    this(functions, environment, environment.timeZone(), _ -> true);
  }

  private ExpressionFactory(
      Functions functions,
      Environment environment,
      ZoneId jobZone,
      Predicate<Literal> isComparedWithCast) {
    this.jobZone = jobZone;
    this.isComparedWithCast = isComparedWithCast;
    this.functions = functions;
    this.environment = environment;
  }

  /**
   * Returns a factory for optimizing {@code outputs}, which must not be rewritten yet. It accepts a
   * comparison at a clock change that meets a cast only by moving into the plan of an earlier
   * write.
   */
  public ExpressionFactory withScript(List<QueryOutput> outputs) {
    Set<Literal> constants =
        CastComparisons.findAmbiguousConstants(
            Lists.map(outputs, QueryOutput::plan), environment.timeZone());
    return new ExpressionFactory(functions, environment, jobZone, constants::contains);
  }

  /** Returns a factory whose calls use {@code zone} instead of the job's time zone. */
  public ExpressionFactory withTimeZone(ZoneId zone) {
    return new ExpressionFactory(
        functions, environment.withTimeZone(zone), jobZone, isComparedWithCast);
  }

  public ZoneId getTimeZone() {
    return environment.timeZone();
  }

  public Environment getEnvironment() {
    return environment;
  }

  public Functions getFunctions() {
    return functions;
  }

  /** Creates a call of a deterministic function. */
  public Expression createCall(String function, Expression... arguments) {
    return createCall(function, List.of(arguments), null);
  }

  /** Creates a call; {@code callId} identifies it if the function is volatile (F39). */
  public Expression createCall(
      String function, List<Expression> arguments, @Nullable CallId callId) {
    Functions.Signature signature = functions.resolveFunction(function, arguments);
    // Only in these functions, Spark skips the argument beside a column of untyped NULLs.
    if (DAY_SHIFTS.contains(signature.name())
        && arguments.size() == 2
        && Lists.map(arguments, Expression::type).contains(DataType.NULL)
        && arguments.stream().noneMatch(Expressions::isVolatile)) {
      return Expressions.createNull(signature.resultType());
    }
    boolean deterministic = signature.determinism() == Determinism.DETERMINISTIC;
    Call call =
        new Call(
            signature.name(),
            castArguments(arguments, signature),
            signature.resultType(),
            deterministic ? null : Objects.requireNonNull(callId));
    if (SeededCalls.isSeeded(call) && !SeededCalls.hasConstantSeed(call)) {
      throw new LinealException(
          ErrorCode.SQL_INVALID, "The seed of " + call.function() + " must be a constant");
    }
    return foldConstants(compareLocalTimes(call));
  }

  /**
   * As Spark does, compares a TIMESTAMP_NTZ with the local time of a TIMESTAMP constant, which
   * affects only local times that do not exist.
   */
  private Call compareLocalTimes(Call call) {
    Literal constant = ClockChanges.findAmbiguousConstant(call, environment.timeZone());
    return constant != null && constant.type().equals(DataType.TIMESTAMP)
        ? unwrapCast(call, ClockChanges::isZoneCast)
        : call;
  }

  private void checkClockChange(Call call) {
    Literal constant = ClockChanges.findAmbiguousConstant(call, environment.timeZone());
    if (constant != null && isComparedWithCast.test(constant)) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "A cast between TIMESTAMP and TIMESTAMP_NTZ is compared with %s, which is ambiguous because time zone %s changes its clocks then. Compare the value without the cast, with a constant of its own type"
              .formatted(JavaValues.getValue(constant), environment.timeZone()));
    }
  }

  /** Creates a deterministic call that {@link Functions#resolveInternalCall} permits. */
  public Expression createInternalCall(String function, List<Expression> arguments) {
    Functions.Signature signature = functions.resolveInternalCall(function, arguments);
    return new Call(
        signature.name(), castArguments(arguments, signature), signature.resultType(), null);
  }

  /** Returns {@code expression}, or throws SQL_INVALID if its function rejects a string literal. */
  public Expression checkLiterals(Expression expression) {
    if (expression instanceof Call call
        && !COMPARISONS.contains(call.function())
        && isCompilable(call)
        && call.arguments().stream().noneMatch(Lambdas::isLambda)
        && call.arguments().stream()
            .anyMatch(
                argument ->
                    argument instanceof Literal && argument.type().equals(DataType.STRING))) {
      // Compiling a call parses its patterns, units and time zones.
      functions.compileExpression(
          Expressions.mapArguments(
              call,
              argument ->
                  argument instanceof Literal ? argument : new ColumnReference(0, argument.type())),
          environment);
    }
    return expression;
  }

  public List<Expression> castArguments(List<Expression> arguments, Functions.Signature signature) {
    return IntStream.range(0, arguments.size())
        .mapToObj(
            i ->
                absorbsCastError(signature, arguments, i)
                    ? foldConstants(
                        Expressions.createCall(
                            "try_cast", signature.argumentTypes().get(i), arguments.get(i)))
                    : castArgument(arguments.get(i), signature.argumentTypes().get(i)))
        .toList();
  }

  /** As in Spark, a malformed string gives NULL, unless it is a literal beside a variable. */
  private static boolean absorbsCastError(
      Functions.Signature signature, List<Expression> arguments, int index) {
    return TRY_OPERATORS.contains(signature.name())
        && arguments.get(index).type().equals(DataType.STRING)
        && !signature.argumentTypes().get(index).equals(DataType.STRING)
        // Spark refuses a string as days, so this cast must keep the value or fail.
        && !signature.argumentTypes().containsAll(List.of(DataType.DATE, DataType.INT))
        && (!(arguments.get(index) instanceof Literal)
            || Expressions.getColumns(arguments).isEmpty());
  }

  /** BINARY counts as text only if it is valid UTF-8, because other bytes have no characters. */
  private Expression castArgument(Expression argument, DataType type) {
    return argument.type().equals(DataType.BINARY)
            && type.equals(DataType.STRING)
            && !Lambdas.isLambda(argument)
        ? createCall("decode", argument, new Literal("UTF-8", DataType.STRING))
        : createCast(argument, type);
  }

  public Expression createCast(Expression operand, DataType type) {
    if (operand.type().equals(type)) {
      return operand;
    }
    if (Lambdas.isLambda(operand)) {
      return Lambdas.createLambda(
          Lambdas.getParameters(operand), createCast(Lambdas.getBody(operand), type));
    }
    return Expressions.isNull(operand)
        ? Expressions.createNull(type)
        : foldConstants(Expressions.createCall("cast", type, operand));
  }

  /**
   * Returns {@code body} applied to expressions that have the {@code values} and may be used
   * repeatedly. A volatile or large value becomes, in a call of {@code let}, a lambda parameter.
   * Unlike a column, it is then evaluated only for the rows, pairs or elements that reach it.
   */
  public Expression bindValues(
      List<Expression> values, Function<List<Expression>, Expression> body) {
    List<Expression> operands = new ArrayList<>();
    for (Expression value : values) {
      // The script's own parameters have ids from 0.
      operands.add(
          Expressions.isVolatile(value) || Expressions.isLarge(value)
              ? Lambdas.createParameter(-1 - operands.size(), value.type())
              : value);
    }
    Expression result = body.apply(operands);
    for (int i = values.size() - 1; i >= 0; i--) {
      if (!operands.get(i).equals(values.get(i))) {
        Expression lambda = Lambdas.createLambda(List.of(operands.get(i)), result);
        result = Expressions.createCall("let", result.type(), values.get(i), lambda);
      }
    }
    return result;
  }

  public Expression bindValue(Expression value, UnaryOperator<Expression> body) {
    return bindValues(List.of(value), operands -> body.apply(operands.getFirst()));
  }

  /** Returns the least common type of {@code types}, or throws SQL_INVALID. */
  public DataType findCommonType(List<DataType> types) {
    DataType result = DataType.NULL;
    for (DataType type : types) {
      DataType common = result.equals(type) ? type : functions.findCommonType(result, type);
      if (common == null) {
        throw new LinealException(
            ErrorCode.SQL_INVALID,
            "Types " + result + " and " + type + " are incompatible; add a CAST");
      }
      result = common;
    }
    return result;
  }

  /** Creates an aggregate call that a rewrite introduces. */
  public Aggregation createAggregation(
      ColumnRegistry registry,
      String function,
      List<ColumnReference> arguments,
      @Nullable ColumnReference filter,
      SourcePosition position) {
    Functions.Signature signature = functions.resolveInternalCall(function, List.copyOf(arguments));
    ColumnReference column = registry.createColumn("", signature.resultType(), arguments);
    return new Aggregation(column, signature, arguments, filter, false, position);
  }

  public Expression simplifyExpression(Expression expression) {
    if (!(Expressions.mapArguments(expression, this::simplifyExpression) instanceof Call call)) {
      return expression;
    }
    Expression folded = foldConstants(call);
    if (!(folded instanceof Call remaining)) {
      return folded;
    }
    // A rewrite must not choose a meaning, because another plan of the same rows may not apply it.
    checkClockChange(remaining);
    return Simplifications.simplifyCall(
        COMPARISONS.contains(call.function())
            ? unwrapCast(remaining, CastProperties::isLossless)
            : remaining);
  }

  /** Compares with constants in the operand's own type, in which statistics can prune files. */
  private Call unwrapCast(Call call, Predicate<Expression> isRemovableCast) {
    List<Expression> variables =
        Lists.filter(call.arguments(), argument -> !(argument instanceof Literal));
    if (variables.size() != 1 || !isRemovableCast.test(variables.getFirst())) {
      return call;
    }
    Expression operand = Expressions.getArguments(variables.getFirst()).getFirst();
    List<Expression> arguments = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      Expression narrowed =
          argument instanceof Literal ? createCast(argument, operand.type()) : operand;
      if (!createCast(narrowed, argument.type()).equals(argument)) {
        return call;
      }
      arguments.add(narrowed);
    }
    return new Call(call.function(), arguments, call.type(), null);
  }

  private Expression foldConstants(Call call) {
    boolean constant =
        !Lambdas.isParameter(call) && call.arguments().stream().allMatch(Literal.class::isInstance);
    Expression folded =
        constant
                && !Expressions.isVolatile(call)
                && call.type().children().isEmpty()
                && isCompilable(call)
            ? evaluateConstant(call)
            : call;
    return folded instanceof Call remaining && !getTimeZone().equals(jobZone)
        ? ZonedCalls.bindZone(remaining, getTimeZone())
        : folded;
  }

  private static boolean isCompilable(Call call) {
    long length = 0;
    for (Expression argument : call.arguments()) {
      if (argument instanceof Literal literal && literal.value() != null) {
        length += literal.value().length();
      }
    }
    return length <= MAX_COMPILED_LENGTH;
  }

  private Expression evaluateConstant(Call call) {
    try {
      Column result = functions.compileExpression(call, environment).evaluate(SINGLE_ROW);
      if (result.getRetainedBytes() > MAX_FOLDED_LENGTH) {
        return call;
      }
      Object value = JavaValues.getValue(call.type(), result, 0);
      // A literal is Java text, which cannot hold invalid UTF-8.
      return value instanceof String text && text.contains("\uFFFD")
          ? call
          : JavaValues.createLiteral(call.type(), value);
    } catch (LinealException e) {
      if (e.getCode().getCategory() != ErrorCode.Category.DATA
          && e.getCode() != ErrorCode.OUT_OF_MEMORY) {
        throw e;
      }
      // The error belongs to the run, and only if a row reaches the call.
      return call;
    }
  }
}
