package io.lineal.core.plan;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A pickled PySpark function. A call names {@link #CALL_NAME}, and has this record's JSON as its
 * first argument, so that views and plans need no further state. Only workers read the code.
 *
 * @param evalType PySpark's {@code PythonEvalType}
 * @param codeUri {@code DIRECTORY/DIGEST/NAME}; the functions of one directory share processes
 * @param pythonVersion the major and minor version that pickled the code
 * @param resultType a struct of the output columns for a function of whole rows
 * @param isMovable false after {@code asNondeterministic}; see {@link #hasImmovableCall}
 * @param argumentNames the keywords, empty for a positional argument; or the input's column names
 * @param properties the Spark properties that affect conversions
 * @param moduleUris the files that the session has added to the import path; the analyzer sets them
 */
public record PythonFunction(
    String name,
    int evalType,
    String codeUri,
    String pythonVersion,
    DataType resultType,
    Determinism determinism,
    boolean isMovable,
    List<String> argumentNames,
    Map<String, String> properties,
    List<String> moduleUris) {
  public static final String CALL_NAME = "python:call";

  /** Precedes the name in the message of a function's failure. */
  public static final String FAILURE_PREFIX = "The Python function";

  /** What one invocation of the function receives. */
  public enum Kind {
    /** The values of a row, or columns of them. It returns one value per row. */
    SCALAR,
    /** The columns of a group, which the call has as one array of structs. */
    AGGREGATE,
    /** The rows of a task. */
    MAP,
    /** The rows of a group, or for a cogroup those of two inputs. */
    GROUPED_MAP;

    public static @Nullable Kind findKind(int evalType) {
      return switch (evalType) {
        case 100, 101, 200, 204, 250, 251 -> SCALAR;
        case 202, 252 -> AGGREGATE;
        case 205, 207 -> MAP;
        case 201, 206, 209, 210, 215, 216 -> GROUPED_MAP;
        default -> null;
      };
    }
  }

  public PythonFunction {
    Objects.requireNonNull(name, "name");
    Objects.requireNonNull(codeUri, "codeUri");
    Objects.requireNonNull(resultType, "resultType");
    Objects.requireNonNull(determinism, "determinism");
    Objects.requireNonNull(Kind.findKind(evalType), "evalType");
    argumentNames = List.copyOf(argumentNames);
    moduleUris = List.copyOf(Objects.requireNonNullElse(moduleUris, List.of()));
    properties = new TreeMap<>(properties);
  }

  /** Returns null unless {@code expression} is the call of a Python function. */
  public static @Nullable PythonFunction findFunction(Expression expression) {
    return expression instanceof Expression.Call call && call.function().equals(CALL_NAME)
        ? parseArguments(call.arguments())
        : null;
  }

  /**
   * Returns whether {@code expression} has a volatile call other than a movable function's. Like a
   * deterministic user function, that can be a join key, and repeat a GROUP BY key.
   */
  public static boolean hasImmovableCall(Expression expression) {
    if (!(expression instanceof Expression.Call call)) {
      return false;
    }
    PythonFunction function = findFunction(call);
    return (call.callId() != null && (function == null || !function.isMovable()))
        || call.arguments().stream().anyMatch(PythonFunction::hasImmovableCall);
  }

  /** Returns the function of a call with {@code arguments}. */
  public static PythonFunction parseArguments(List<Expression> arguments) {
    return parseJson(
        !arguments.isEmpty() && arguments.getFirst() instanceof Expression.Literal literal
            ? Objects.requireNonNullElse(literal.value(), "")
            : "");
  }

  public static PythonFunction parseJson(String json) {
    try {
      PythonFunction function = Serialization.JSON.readValue(json, PythonFunction.class);
      if (function != null) {
        return function;
      }
    } catch (JsonProcessingException _) {
      // Only SQL that a user has written gets here.
    }
    throw new LinealException(
        ErrorCode.SQL_INVALID, CALL_NAME + " is internal; define Python functions through PySpark");
  }

  public String formatJson() {
    return Serialization.JSON.valueToTree(this).toString();
  }

  public Expression.Literal createLiteral() {
    return new Expression.Literal(formatJson(), DataType.STRING);
  }

  /**
   * Returns whether each invocation gets one row, so that the size of a page is invisible to it.
   */
  public boolean takesSingleRows() {
    return evalType == 100 || evalType == 101;
  }

  /** Returns false only if PySpark has declared that equal arguments give equal results. */
  public boolean mayVaryBetweenJobs() {
    return !isMovable || findKind() == Kind.MAP || findKind() == Kind.GROUPED_MAP;
  }

  public Kind findKind() {
    return Objects.requireNonNull(Kind.findKind(evalType));
  }

  public PythonFunction withArgumentNames(List<String> names) {
    return new PythonFunction(
        name,
        evalType,
        codeUri,
        pythonVersion,
        resultType,
        determinism,
        isMovable,
        names,
        properties,
        moduleUris);
  }

  public PythonFunction withModuleUris(List<String> uris) {
    return new PythonFunction(
        name,
        evalType,
        codeUri,
        pythonVersion,
        resultType,
        determinism,
        isMovable,
        argumentNames,
        properties,
        uris);
  }
}
