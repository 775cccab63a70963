package io.lineal.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A SQL script and its inputs. Locations are absolute URIs that all processes can read.
 *
 * @param tables the location of each input table, by name
 * @param warehouse the directory of Iceberg tables; null selects the coordinator's default
 * @param jars the archives of user functions
 * @param submissionKey makes a repeated submit attach to the same job, while history retains it
 * @param session the temporary views and namespace from {@link JobService#updateSession}; opaque
 */
public record JobRequest(
    String sql,
    Map<String, String> tables,
    @Nullable String warehouse,
    Map<String, String> settings,
    Map<String, String> parameters,
    List<String> jars,
    @Nullable String submissionKey,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String session) {
  /** The limit on a request in JSON. */
  public static final int MAX_BYTES = 8 << 20;

  /** A JSON request may omit every field but {@code sql}. */
  public JobRequest {
    Objects.requireNonNull(sql, "sql is required");
    tables = Map.copyOf(Objects.requireNonNullElse(tables, Map.of()));
    settings = Map.copyOf(Objects.requireNonNullElse(settings, Map.of()));
    parameters = Map.copyOf(Objects.requireNonNullElse(parameters, Map.of()));
    jars = List.copyOf(Objects.requireNonNullElse(jars, List.of()));
  }

  public JobRequest(
      String sql,
      Map<String, String> tables,
      @Nullable String warehouse,
      Map<String, String> settings,
      Map<String, String> parameters,
      List<String> jars,
      @Nullable String submissionKey) {
    this(sql, tables, warehouse, settings, parameters, jars, submissionKey, null);
  }

  public JobRequest(String sql, Map<String, String> tables, @Nullable String warehouse) {
    this(sql, tables, warehouse, Map.of(), Map.of(), List.of(), null);
  }

  public JobRequest withSettings(Map<String, String> newSettings) {
    return new JobRequest(
        sql, tables, warehouse, newSettings, parameters, jars, submissionKey, session);
  }

  public JobRequest withSql(String newSql) {
    return new JobRequest(
        newSql, tables, warehouse, settings, parameters, jars, submissionKey, session);
  }

  public JobRequest withSession(String newSession) {
    return new JobRequest(
        sql, tables, warehouse, settings, parameters, jars, submissionKey, newSession);
  }

  public JobRequest withSubmissionKey(@Nullable String key) {
    return new JobRequest(sql, tables, warehouse, settings, parameters, jars, key, session);
  }
}
