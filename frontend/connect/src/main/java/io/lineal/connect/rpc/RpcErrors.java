package io.lineal.connect.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.Any;
import com.google.rpc.ErrorInfo;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.lineal.connect.execution.JobFailedException;
import io.lineal.connect.session.ConnectException;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.PythonFunction;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.spark.connect.proto.FetchErrorDetailsRequest;
import org.apache.spark.connect.proto.FetchErrorDetailsResponse;
import org.jspecify.annotations.Nullable;

/** Converts a failure to the status from which a client builds Spark's exception, or retries. */
final class RpcErrors {
  private static final Metadata.Key<byte[]> DETAILS_KEY =
      Metadata.Key.of("grpc-status-details-bin", Metadata.BINARY_BYTE_MARSHALLER);
  private static final Set<ErrorCode> RETRIED_CODES =
      Set.of(
          ErrorCode.NOT_LEADER,
          ErrorCode.COORDINATOR_UNAVAILABLE,
          ErrorCode.OUTCOME_UNKNOWN,
          ErrorCode.TOO_MANY_JOBS);

  /** The trailers have the message twice, escaped, and clients accept 8 KiB of them. */
  private static final int MAX_MESSAGE_BYTES = 1500;

  private static final String ANALYSIS_EXCEPTION = "org.apache.spark.sql.AnalysisException";
  private static final String RUNTIME_EXCEPTION = "org.apache.spark.SparkRuntimeException";
  private static final String SPARK_EXCEPTION = "org.apache.spark.SparkException";

  private static final String PARSE_EXCEPTION =
      "org.apache.spark.sql.catalyst.parser.ParseException";
  private static final String MISSING_ELEMENT_EXCEPTION =
      "org.apache.spark.SparkNoSuchElementException";

  /** The JVM client gets no condition, without which it cannot construct these classes. */
  private static final Map<String, String> JVM_SUBSTITUTES =
      Map.of(
          PARSE_EXCEPTION,
          ANALYSIS_EXCEPTION,
          RUNTIME_EXCEPTION,
          SPARK_EXCEPTION,
          MISSING_ELEMENT_EXCEPTION,
          SPARK_EXCEPTION);

  private static final int MAX_FETCHED_LENGTH = 16_000;

  /** By a random id. PySpark fetches one at once, and otherwise keeps the abbreviation. */
  private static final Cache<String, String> LONG_MESSAGES =
      CacheBuilder.newBuilder().maximumSize(100).build();

  private record SparkError(String className, String condition) {}

  private RpcErrors() {}

  static StatusRuntimeException convertFailure(Throwable failure) {
    return switch (failure) {
      case StatusRuntimeException status -> status;
      case ConnectException e ->
          createStatus(
              new SparkError(
                  e.getCondition().equals(ConnectException.PROPERTY_NOT_FOUND)
                      ? MISSING_ELEMENT_EXCEPTION
                      : SPARK_EXCEPTION,
                  e.getCondition()),
              e.getMessage());
      case LinealException e
          when RETRIED_CODES.contains(e.getCode()) && !(e instanceof JobFailedException) ->
          Status.UNAVAILABLE
              .withDescription(abbreviateMessage(e.getCode() + ": " + e.getMessage()))
              .asRuntimeException();
      case LinealException e
          when e.getCode() == ErrorCode.USER_FUNCTION_FAILED
              && String.valueOf(e.getMessage()).contains(PythonFunction.FAILURE_PREFIX) ->
          createStatus(
              new SparkError("org.apache.spark.api.python.PythonException", e.getCode().name()),
              // The position would quote the definition of the function.
              String.valueOf(e.getMessage())
                  .substring(
                      String.valueOf(e.getMessage()).indexOf(PythonFunction.FAILURE_PREFIX)));
      case LinealException e -> createStatus(classifyCode(e.getCode()), e.getMessage());
      case StackOverflowError _ ->
          createStatus(classifyCode(ErrorCode.SQL_UNSUPPORTED), "The plan nests too deeply");
      default -> {
        System.getLogger(RpcErrors.class.getName())
            .log(System.Logger.Level.ERROR, "A Spark Connect request failed", failure);
        yield createStatus(classifyCode(ErrorCode.INTERNAL), failure.toString());
      }
    };
  }

  static FetchErrorDetailsResponse fetchDetails(FetchErrorDetailsRequest request) {
    var response = FetchErrorDetailsResponse.newBuilder().setSessionId(request.getSessionId());
    String message = LONG_MESSAGES.getIfPresent(request.getErrorId());
    if (message != null) {
      response
          .setRootErrorIdx(0)
          .addErrors(
              FetchErrorDetailsResponse.Error.newBuilder()
                  .setMessage(message)
                  .addErrorTypeHierarchy(SPARK_EXCEPTION));
    }
    return response.build();
  }

  private static SparkError classifyCode(ErrorCode code) {
    return switch (code) {
      case SQL_SYNTAX -> new SparkError(PARSE_EXCEPTION, "PARSE_SYNTAX_ERROR");
      case TABLE_NOT_FOUND -> new SparkError(ANALYSIS_EXCEPTION, "TABLE_OR_VIEW_NOT_FOUND");
      case SQL_INVALID, SQL_UNSUPPORTED, TABLE_UNSUPPORTED ->
          new SparkError(ANALYSIS_EXCEPTION, code.name());
      case INVALID_ARGUMENT -> new SparkError("java.lang.IllegalArgumentException", code.name());
      case ARITHMETIC_OVERFLOW, DIVIDE_BY_ZERO ->
          new SparkError("java.lang.ArithmeticException", code.name());
      case INVALID_CAST -> new SparkError("java.lang.NumberFormatException", "CAST_INVALID_INPUT");
      case SUBQUERY_MULTIPLE_ROWS ->
          new SparkError(RUNTIME_EXCEPTION, "SCALAR_SUBQUERY_TOO_MANY_ROWS");
      case INVALID_FUNCTION_ARGUMENT, MERGE_CARDINALITY_VIOLATION ->
          new SparkError(RUNTIME_EXCEPTION, code.name());
      case CANCELLED -> new SparkError(SPARK_EXCEPTION, "OPERATION_CANCELED");
      default -> new SparkError(SPARK_EXCEPTION, code.name());
    };
  }

  private static StatusRuntimeException createStatus(SparkError error, @Nullable String problem) {
    String fullMessage = ("[" + error.condition() + "] " + problem).strip();
    String message = abbreviateMessage(fullMessage);
    String className =
        TokenCheck.isPythonClient()
            ? error.className()
            : JVM_SUBSTITUTES.getOrDefault(error.className(), error.className());
    ErrorInfo.Builder info =
        ErrorInfo.newBuilder()
            .setReason(className)
            .setDomain("org.apache.spark")
            .putMetadata("classes", "[\"" + className + "\"]");
    // Given a condition, the JVM client would replace the message by Spark's template for it.
    if (TokenCheck.isPythonClient()) {
      info.putMetadata("errorClass", error.condition());
    }
    if (!message.equals(fullMessage) && TokenCheck.isPythonClient()) {
      String errorId = UUID.randomUUID().toString();
      LONG_MESSAGES.put(
          errorId, fullMessage.substring(0, Math.min(fullMessage.length(), MAX_FETCHED_LENGTH)));
      info.putMetadata("errorId", errorId);
    }
    Metadata trailers = new Metadata();
    trailers.put(
        DETAILS_KEY,
        com.google.rpc.Status.newBuilder()
            .setCode(Status.Code.INTERNAL.value())
            .setMessage(message)
            .addDetails(
                Any.newBuilder()
                    .setTypeUrl("type.googleapis.com/google.rpc.ErrorInfo")
                    .setValue(info.build().toByteString()))
            .build()
            .toByteArray());
    return Status.INTERNAL.withDescription(message).asRuntimeException(trailers);
  }

  /** Keeps the end too, where a traceback has its exception. */
  private static String abbreviateMessage(String message) {
    byte[] bytes = message.strip().getBytes(UTF_8);
    return bytes.length <= MAX_MESSAGE_BYTES
        ? new String(bytes, UTF_8)
        : new String(bytes, 0, MAX_MESSAGE_BYTES / 2, UTF_8)
            + " ... "
            + new String(bytes, bytes.length - MAX_MESSAGE_BYTES / 2, MAX_MESSAGE_BYTES / 2, UTF_8);
  }
}
