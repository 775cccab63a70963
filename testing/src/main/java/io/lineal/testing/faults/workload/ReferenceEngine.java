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
import java.util.List;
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
                  result.getString(5)));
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

  /** Values are hashed as text, because the engines give sums different integer types. */
  private static String createSummaryQuery(String query, List<String> columns) {
    String rowText =
        columns.stream()
            .filter(column -> !VARYING_COLUMN.matcher(column).matches())
            .map(column -> "COALESCE(%s::VARCHAR, '<null>')".formatted(column))
            .collect(Collectors.joining(", "));
    String tagBounds =
        columns.stream()
            .filter(column -> column.endsWith("attempt_tag"))
            .map(column -> "MIN(%1$s), MAX(%1$s)".formatted(column))
            .collect(Collectors.joining(", "));
    return """
        SELECT job_marker, COUNT(*), SUM(hash(concat_ws('|', %s)))::VARCHAR,
               list_sort(list_distinct([%s]::BIGINT[])), %s::VARCHAR
        FROM (%s) GROUP BY job_marker ORDER BY job_marker"""
        .formatted(
            rowText,
            tagBounds,
            columns.contains("random_value") ? "SUM(random_value)" : "NULL",
            query);
  }
}
