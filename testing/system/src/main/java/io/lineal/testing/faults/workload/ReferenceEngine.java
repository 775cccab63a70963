package io.lineal.testing.faults.workload;

import io.lineal.testing.faults.history.HistoryEvent.JobRows;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.duckdb.DuckDBConnection;

/**
 * DuckDB, which generates the input, computes the expected rows and reads the outputs. Thread-safe.
 */
public final class ReferenceEngine implements AutoCloseable {
  private static final Pattern VARYING_COLUMN =
      Pattern.compile("job_marker|salt|random_value|.*attempt_tag");

  private final DuckDBConnection database;

  public ReferenceEngine() throws SQLException {
    database = DriverManager.getConnection("jdbc:duckdb:").unwrap(DuckDBConnection.class);
    executeScript(
        """
        SET autoinstall_known_extensions = false; SET autoload_known_extensions = false;
        SET threads = 2; SET enable_external_file_cache = false;
        CREATE MACRO delay_row(key) AS true""");
  }

  void executeScript(String script) throws SQLException {
    try (Connection connection = database.duplicate();
        Statement statement = connection.createStatement()) {
      statement.execute(script);
    }
  }

  /** Returns the count and checksum of the rows of {@code query} for each {@code job_marker}. */
  public List<JobRows> summarizeRows(String query) throws SQLException {
    try (Connection connection = database.duplicate();
        Statement statement = connection.createStatement()) {
      List<String> columns = new ArrayList<>();
      try (ResultSet result = statement.executeQuery("DESCRIBE " + query)) {
        while (result.next()) {
          columns.add(result.getString(1));
        }
      }
      Map<Long, Map<String, String>> partitions =
          columns.contains("partition_key")
              ? summarizePartitions(statement, query, columns)
              : Map.of();
      List<JobRows> jobRows = new ArrayList<>();
      try (ResultSet result = statement.executeQuery(createSummaryQuery(query, columns))) {
        while (result.next()) {
          List<Long> tags =
              Arrays.stream((Object[]) result.getArray(4).getArray())
                  .map(Long.class::cast)
                  .toList();
          jobRows.add(
              new JobRows(
                  result.getLong(1),
                  result.getLong(2),
                  result.getString(3),
                  tags,
                  result.getString(5),
                  partitions.getOrDefault(result.getLong(1), Map.of())));
        }
      }
      return jobRows;
    }
  }

  public static String quoteLiteral(Path path) {
    return "'" + path.toString().replace("'", "''") + "'";
  }

  @Override
  public void close() throws SQLException {
    database.close();
  }

  private static Map<Long, Map<String, String>> summarizePartitions(
      Statement statement, String query, List<String> columns) throws SQLException {
    Map<Long, Map<String, String>> partitionsByMarker = new HashMap<>();
    try (ResultSet result =
        statement.executeQuery(
            "SELECT job_marker, partition_key, COUNT(*) || ':' || %s FROM (%s) GROUP BY 1, 2"
                .formatted(createChecksumExpression(columns), query))) {
      while (result.next()) {
        partitionsByMarker
            .computeIfAbsent(result.getLong(1), _ -> new TreeMap<>())
            .put(String.valueOf(result.getString(2)), result.getString(3));
      }
    }
    return partitionsByMarker;
  }

  /** Values are hashed as text, because the engines give sums different integer types. */
  private static String createChecksumExpression(List<String> columns) {
    return columns.stream()
        .filter(column -> !VARYING_COLUMN.matcher(column).matches())
        .map(column -> "COALESCE(%s::VARCHAR, '<null>')".formatted(column))
        .collect(Collectors.joining(", ", "SUM(hash(concat_ws('|', ", ")))"));
  }

  private static String createSummaryQuery(String query, List<String> columns) {
    String tagBounds =
        columns.stream()
            .filter(column -> column.endsWith("attempt_tag"))
            .map(column -> "MIN(%1$s), MAX(%1$s)".formatted(column))
            .collect(Collectors.joining(", "));
    return """
        SELECT job_marker, COUNT(*), %s::VARCHAR,
               list_sort(list_distinct([%s]::BIGINT[])), %s::VARCHAR
        FROM (%s) GROUP BY job_marker ORDER BY job_marker"""
        .formatted(
            createChecksumExpression(columns),
            tagBounds,
            columns.contains("random_value") ? "SUM(random_value)" : "NULL",
            query);
  }
}
