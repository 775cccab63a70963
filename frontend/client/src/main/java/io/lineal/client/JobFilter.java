package io.lineal.client;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Selects the jobs that meet every condition that is not null.
 *
 * @param table the name of a table that the job reads or writes, with or without its namespace, in
 *     any case
 * @param text a part of the job's id, name, SQL, parameters, labels, key or error, in any case
 * @param label {@code KEY=VALUE}, or {@code KEY} for any value
 */
public record JobFilter(
    @Nullable JobState state,
    @Nullable String table,
    @Nullable String text,
    @Nullable String label,
    @Nullable String pool,
    @Nullable String submitter) {

  public static final JobFilter ALL = new JobFilter(null, null, null, null, null, null);

  /** Reads the query parameters of a request. An empty one is no condition. */
  public static JobFilter parseParameters(Function<String, @Nullable String> parameters) {
    Function<String, @Nullable String> values =
        name -> {
          String value = parameters.apply(name);
          return value == null || value.isBlank() ? null : value.strip();
        };
    return new JobFilter(
        parseState(values.apply("state")),
        values.apply("table"),
        values.apply("text"),
        values.apply("label"),
        values.apply("pool"),
        values.apply("submitter"));
  }

  public static @Nullable JobState parseState(@Nullable String text) {
    try {
      return text == null ? null : JobState.valueOf(text.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The state is '%s'; expected one of %s"
              .formatted(text, Arrays.toString(JobState.values())),
          e);
    }
  }

  Map<String, @Nullable Object> formatParameters() {
    Map<String, @Nullable Object> parameters = new LinkedHashMap<>();
    parameters.put("state", state);
    parameters.put("table", table);
    parameters.put("text", text);
    parameters.put("label", label);
    parameters.put("pool", pool);
    parameters.put("submitter", submitter);
    return parameters;
  }
}
