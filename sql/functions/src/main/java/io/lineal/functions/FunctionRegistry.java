package io.lineal.functions;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Lambdas;
import io.lineal.core.expression.ZonedCalls;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Accumulator;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionProperties;
import io.lineal.functions.catalog.Overload;
import io.lineal.functions.catalog.SqlFunction;
import io.lineal.functions.expression.PageProjector;
import io.lineal.functions.kernel.Environment;
import io.lineal.functions.type.TypeCoercion;
import io.lineal.functions.user.PythonOverloads;
import io.lineal.functions.user.UserFunctionLoader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The built-in functions plus the user functions of one job's jars. */
public final class FunctionRegistry implements Functions, AutoCloseable {
  /** The calls that {@link ExpressionCompiler} implements without an overload. */
  private static final Set<String> SPECIAL_FORMS =
      Set.of(
          "cast",
          "try_cast",
          "let",
          "prefilter",
          "recheck",
          "keyed_hash",
          "bloom_mask",
          "single_match",
          "first_rank",
          ZonedCalls.FUNCTION);

  private final List<Path> jars;
  private Map<String, SqlFunction> userFunctions = Map.of();
  private @Nullable URLClassLoader classLoader;
  private boolean closed;

  private FunctionRegistry(List<Path> jars) {
    this.jars = List.copyOf(jars);
  }

  /** Returns a registry that keeps {@code jars} open until it is closed. */
  public static FunctionRegistry create(List<Path> jars) {
    FunctionRegistry registry = new FunctionRegistry(jars);
    if (!jars.isEmpty()) {
      registry.loadJars();
    }
    return registry;
  }

  private synchronized void loadJars() {
    URLClassLoader newLoader = UserFunctionLoader.openClassLoader(jars);
    try {
      userFunctions = loadUserFunctions(jars, newLoader);
    } catch (RuntimeException e) {
      closeClassLoader(newLoader);
      throw e;
    }
    URLClassLoader oldLoader = classLoader;
    classLoader = newLoader;
    if (oldLoader != null) {
      closeClassLoader(oldLoader);
    }
  }

  /** Gives a retry new static state after a refused allocation, and frees the incomplete one. */
  private synchronized Map<String, SqlFunction> getUserFunctions() {
    if (!closed && UserFunctionLoader.hasRefusal(classLoader)) {
      loadJars();
    }
    return userFunctions;
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (classLoader != null) {
      closeClassLoader(classLoader);
    }
  }

  private static void closeClassLoader(URLClassLoader classLoader) {
    try {
      classLoader.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Map<String, SqlFunction> loadUserFunctions(
      List<Path> jars, ClassLoader classLoader) {
    Map<String, SqlFunction> userFunctions =
        UserFunctionLoader.loadFunctions(jars, classLoader).indexFunctions();
    for (String name : userFunctions.keySet()) {
      if (BuiltInFunctions.findFunction(name) != null) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "The user function '%s' has the name of a built-in function. Set another name in its annotation"
                .formatted(name));
      }
    }
    return userFunctions;
  }

  @Override
  public boolean isAggregate(String name) {
    SqlFunction function = findFunction(name);
    return function != null && function.isAggregate();
  }

  @Override
  public Map<String, List<String>> listSignatures(boolean areUserFunctions) {
    Map<String, List<String>> signatures = new HashMap<>();
    (areUserFunctions ? getUserFunctions() : BuiltInFunctions.loadAllFunctions())
        .forEach(
            (name, function) ->
                signatures.put(
                    name, function.overloads().stream().map(Overload::getSignature).toList()));
    return signatures;
  }

  @Override
  public Signature resolveFunction(String name, List<Expression> arguments) {
    SqlFunction function = getFunction(name);
    SqlFunction.Resolution resolution = function.resolveOverload(arguments);
    resolution.overload().checkBinding(resolution.binding());
    return createSignature(function, resolution);
  }

  @Override
  public Signature resolveInternalCall(String name, List<Expression> arguments) {
    SqlFunction function = getFunction(name);
    return createSignature(function, function.resolveOverload(arguments));
  }

  private static Signature createSignature(
      SqlFunction function, SqlFunction.Resolution resolution) {
    Overload overload = resolution.overload();
    Binding binding = resolution.binding();
    List<DataType> stateTypes =
        overload.isAggregate()
            ? overload.getAggregateFactory().createAccumulator(binding, false).getStateTypes()
            : List.of();
    return new Signature(
        function.name(),
        binding.argumentTypes(),
        binding.resultType(),
        function.getProperties(overload),
        stateTypes,
        overload.getEmptyResult());
  }

  /**
   * Returns the declared properties of the overload that {@code call} selects. Nothing is assumed
   * about a user function or a special form such as a cast.
   */
  public static FunctionProperties getProperties(Expression.Call call) {
    SqlFunction function =
        isSpecialForm(call) ? null : BuiltInFunctions.findFunction(call.function());
    if (function == null) {
      return FunctionProperties.createFallible(Determinism.RANDOM);
    }
    return function.getProperties(
        function.overloads().size() == 1
            ? function.overloads().getFirst()
            : function.resolveOverload(call.arguments()).overload());
  }

  /**
   * Returns whether {@code expression} contains a call whose evaluation must not be copied, cached
   * or folded: a volatile call, or any call of a user function, because its declaration may be
   * false.
   */
  public static boolean hasUnrepeatableCall(Expression expression) {
    return expression instanceof Expression.Call call
        && (call.callId() != null
            || isUserCall(call)
            || call.arguments().stream().anyMatch(FunctionRegistry::hasUnrepeatableCall));
  }

  static boolean isUserCall(Expression.Call call) {
    if (call.function().equals(ZonedCalls.FUNCTION)) {
      return isUserCall(ZonedCalls.unwrapCall(call));
    }
    return !isSpecialForm(call) && BuiltInFunctions.findFunction(call.function()) == null;
  }

  private static boolean isSpecialForm(Expression.Call call) {
    return SPECIAL_FORMS.contains(call.function())
        || Lambdas.isLambda(call)
        || Lambdas.isParameter(call);
  }

  @Override
  public @Nullable DataType findCommonType(DataType left, DataType right) {
    return TypeCoercion.findCommonType(left, right);
  }

  @Override
  public boolean canCast(DataType source, DataType target) {
    return TypeCoercion.canCast(source, target);
  }

  @Override
  public ScalarEvaluator compileExpression(Expression expression, Environment environment) {
    PageProjector projector = compileProjection(List.of(expression), environment);
    return page -> projector.projectPage(page).getColumn(0);
  }

  @Override
  public PageProjector compileProjection(List<Expression> expressions, Environment environment) {
    return new ExpressionCompiler(this::getFunction, environment).compileProgram(expressions);
  }

  @Override
  public RowSelector compilePredicate(Expression predicate, Environment environment) {
    return new ExpressionCompiler(this::getFunction, environment)
        .compileProgram(List.of(predicate));
  }

  @Override
  public Accumulator createAccumulator(String name, List<DataType> argumentTypes) {
    SqlFunction function = getFunction(name);
    SqlFunction.Resolution resolution =
        function.resolveOverload(
            argumentTypes.stream()
                .<Expression>map(type -> new Expression.ColumnReference(0, type))
                .toList());
    return resolution
        .overload()
        .getAggregateFactory()
        .createAccumulator(resolution.binding(), function.nullOnError());
  }

  private @Nullable SqlFunction findFunction(String name) {
    if (name.equals(PythonFunction.CALL_NAME)) {
      return PythonOverloads.FUNCTION;
    }
    String lowerCaseName = name.toLowerCase(Locale.ROOT);
    SqlFunction function = BuiltInFunctions.findFunction(lowerCaseName);
    return function == null ? getUserFunctions().get(lowerCaseName) : function;
  }

  private SqlFunction getFunction(String name) {
    SqlFunction function = findFunction(name);
    if (function == null) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "Unknown function '%s'. See docs/reference/functions.md for the built-in functions, or pass a user function with --jar"
              .formatted(name));
    }
    return function;
  }
}
