package io.lineal.functions.user;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.task.Cancellation;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.FunctionProperties;
import io.lineal.functions.catalog.Overload;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A validated {@link UserFunction} method. */
record UserMethod(Method method, List<JavaType> parameterTypes, JavaType resultType) {
  private static final Pattern NAME = Pattern.compile("[a-z_][a-z0-9_]*");

  static void defineFunction(FunctionFamily family, Method method) {
    UserFunction annotation = method.getAnnotation(UserFunction.class);
    String name =
        (annotation.name().isEmpty() ? method.getName() : annotation.name())
            .toLowerCase(Locale.ROOT);
    if (!Modifier.isStatic(method.getModifiers())
        || !Modifier.isPublic(method.getModifiers() & method.getDeclaringClass().getModifiers())) {
      throw createError(method, "it must be a public static method of a public class");
    }
    if (!NAME.matcher(name).matches()) {
      throw createError(
          method, "the name '" + name + "' must consist of letters, digits and underscores");
    }
    if (annotation.acceptsNulls()
        && Arrays.stream(method.getParameterTypes()).anyMatch(Class::isPrimitive)) {
      throw createError(
          method, "with acceptsNulls, the parameters must be boxed types such as Long");
    }
    UserMethod userMethod =
        new UserMethod(
            method,
            Arrays.stream(method.getGenericParameterTypes())
                .map(type -> requireType(method, type))
                .toList(),
            requireType(method, method.getGenericReturnType()));
    String parameters =
        userMethod.parameterTypes().stream()
            .map(type -> type.sqlType().toString())
            .collect(Collectors.joining(", "));
    Overload overload =
        family
            .define(
                name + "(" + parameters + ") -> " + userMethod.resultType().sqlType(),
                FunctionProperties.createFallible(annotation.determinism()))
            .resolveWith(userMethod::bindArguments);
    (annotation.acceptsNulls() ? overload.acceptNulls() : overload)
        .implementKernel(Kernels.computeObject(userMethod::invokeMethod));
  }

  private @Nullable Binding bindArguments(List<Expression> arguments) {
    if (arguments.size() != parameterTypes.size()) {
      return null;
    }
    return new Binding(
        IntStream.range(0, arguments.size())
            .mapToObj(
                i ->
                    JavaType.widenParameter(
                        parameterTypes.get(i).sqlType(), arguments.get(i).type()))
            .toList(),
        resultType.sqlType());
  }

  private @Nullable Object invokeMethod(Arguments row) {
    @Nullable Object[] values = new Object[parameterTypes.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = parameterTypes.get(i).convertArgument(row.getValue(i));
    }
    checkRefusal(row);
    // ServiceLoader and many libraries find classes and resources through the context loader.
    Thread thread = Thread.currentThread();
    ClassLoader engineLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(method.getDeclaringClass().getClassLoader());
    try {
      Object result = method.invoke(null, values);
      checkRefusal(row);
      // A batch that was cancelled during a long call may already be reported, and must not go on.
      Cancellation.checkCancelled();
      Object value = JavaType.convertResult(resultType.sqlType(), result);
      // A list that the method returns can run user code as it is read.
      checkRefusal(row);
      return value;
    } catch (ReflectiveOperationException | LinkageError e) {
      checkRefusal(row);
      Throwable cause =
          e instanceof InvocationTargetException || e instanceof ExceptionInInitializerError
              ? e.getCause()
              : e;
      if (cause instanceof OutOfMemoryError error) {
        throw error;
      }
      String hint =
          cause != null && cause.getCause() instanceof ClassNotFoundException
              ? ". Pass each dependency with --jar"
              : "";
      throw new LinealException(
          ErrorCode.USER_FUNCTION_FAILED,
          "User function " + RowErrors.formatCall(row) + " threw " + cause + hint,
          cause);
    } finally {
      thread.setContextClassLoader(engineLoader);
      // An interrupt flag that the method leaves set would close the batch's next file channel.
      Thread.interrupted();
    }
  }

  /** After a refusal on any thread, a result could depend on the free memory. */
  private void checkRefusal(Arguments row) {
    if (UserFunctionLoader.hasRefusal(method.getDeclaringClass().getClassLoader())) {
      throw new LinealException(
          ErrorCode.OUT_OF_MEMORY,
          "User function %s was stopped: the allocations of the job's user functions do not fit in the worker's heap of %d MiB"
              .formatted(RowErrors.formatCall(row), Runtime.getRuntime().maxMemory() >> 20));
    }
  }

  private static JavaType requireType(Method method, Type type) {
    JavaType javaType = JavaType.findType(type);
    if (javaType == null) {
      throw createError(
          method,
          "the type "
              + type.getTypeName()
              + " has no SQL equivalent. See docs/reference/functions.md for the supported types");
    }
    return javaType;
  }

  private static LinealException createError(Method method, String reason) {
    return new LinealException(
        ErrorCode.INVALID_ARGUMENT,
        "Invalid user function %s.%s: %s"
            .formatted(method.getDeclaringClass().getName(), method.getName(), reason));
  }
}
