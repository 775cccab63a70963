package io.lineal.testing.sql;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** DuckDB, as the independent reference for query results. */
final class ReferenceDatabase implements AutoCloseable {
  private final Connection connection;

  ReferenceDatabase() throws SQLException {
    connection = DriverManager.getConnection("jdbc:duckdb:");
    execute(
        "SET autoinstall_known_extensions = false; SET threads = 1; SET default_null_order = 'nulls_first_on_asc_last_on_desc'");
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  List<List<Object>> runQuery(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<List<Object>> rows = new ArrayList<>();
      while (result.next()) {
        List<Object> row = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getObject(column));
        }
        rows.add(row);
      }
      return rows;
    }
  }

  /**
   * Writes each table to a subdirectory of {@code directory}, as {@code fileCount} Parquet files.
   */
  void exportTables(Path directory, int fileCount) throws SQLException, IOException {
    for (List<Object> row : runQuery("SHOW TABLES")) {
      Path tableDirectory = Files.createDirectories(directory.resolve(row.getFirst().toString()));
      for (int i = 0; i < fileCount; i++) {
        execute(
            "COPY (FROM %s WHERE rowid %% %d = %d) TO '%s/%d.parquet'"
                .formatted(row.getFirst(), fileCount, i, tableDirectory, i));
      }
    }
  }

  /** Returns one line per row. Numbers have four decimal places at most, whatever their type. */
  static List<String> formatRows(List<List<Object>> rows) {
    return rows.stream()
        .map(
            row ->
                row.stream().map(ReferenceDatabase::formatValue).collect(Collectors.joining("|")))
        .toList();
  }

  private static String formatValue(Object value) {
    return value instanceof Number
        ? new BigDecimal(value.toString())
            .setScale(6, RoundingMode.HALF_UP)
            .setScale(4, RoundingMode.HALF_UP)
            .stripTrailingZeros()
            .toPlainString()
        : String.valueOf(value);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
