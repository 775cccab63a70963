package io.lineal.testing.tpch;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** TPC-H tables as Parquet files that DuckDB writes, and the 22 queries. */
public final class TpchFiles {
  public static final int QUERY_COUNT = 22;

  private static final int FILES_PER_SCALE_UNIT = 2;

  private TpchFiles() {}

  /** Arguments: the scale factor, the data directory and the query directory. */
  public static void main(String[] arguments) throws IOException {
    double scaleFactor = Double.parseDouble(arguments[0]);
    writeTables(scaleFactor, Path.of(arguments[1]));
    Path queryDirectory = Files.createDirectories(Path.of(arguments[2]));
    for (int number = 1; number <= QUERY_COUNT; number++) {
      Files.writeString(
          queryDirectory.resolve("q%02d.sql".formatted(number)), getQuery(number, scaleFactor));
    }
  }

  /** Writes one directory per table. */
  public static void writeTables(double scaleFactor, Path directory) throws IOException {
    for (TpchTable<?> table : TpchTable.getTables()) {
      Path tableDirectory = Files.createDirectories(directory.resolve(table.getTableName()));
      boolean fixedSize = table.equals(TpchTable.NATION) || table.equals(TpchTable.REGION);
      int fileCount = fixedSize ? 1 : (int) Math.ceil(scaleFactor * FILES_PER_SCALE_UNIT);
      IntStream.rangeClosed(1, fileCount)
          .parallel()
          .forEach(part -> writeFile(table, scaleFactor, part, fileCount, tableDirectory));
    }
  }

  /** Returns a query as one statement without a semicolon. */
  public static String getQuery(int number, double scaleFactor) throws IOException {
    try (InputStream input =
        Objects.requireNonNull(
            TpchTable.class.getResourceAsStream("queries/q" + number + ".sql"))) {
      String sql =
          new String(input.readAllBytes(), StandardCharsets.UTF_8).replaceAll("(?m)^--.*", "");
      // The specification divides query 11's fraction by the scale factor.
      String fraction =
          BigDecimal.valueOf(0.0001)
              .divide(BigDecimal.valueOf(scaleFactor), MathContext.DECIMAL32)
              .stripTrailingZeros()
              .toPlainString();
      return sql.replaceFirst("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)")
          .replaceAll("decimal '(.*?)'", "$1")
          .replace("0.0001", fraction)
          .replace(";", "")
          .strip();
    }
  }

  private static <E extends TpchEntity> void writeFile(
      TpchTable<E> table, double scaleFactor, int part, int partCount, Path directory) {
    String columns =
        table.getColumns().stream()
            .map(column -> column.getColumnName() + " " + getSqlType(column))
            .collect(Collectors.joining(", "));
    try (DuckDBConnection connection =
            (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE t (" + columns + ")");
      try (DuckDBAppender appender = connection.createAppender("t")) {
        for (E row : table.createGenerator(scaleFactor, part, partCount)) {
          appender.beginRow();
          for (TpchColumn<E> column : table.getColumns()) {
            appendValue(appender, column, row);
          }
          appender.endRow();
        }
      }
      statement.execute(
          "COPY t TO '%s/part-%05d.parquet' (COMPRESSION zstd)".formatted(directory, part));
    } catch (SQLException e) {
      throw new IllegalStateException(
          "Cannot write part " + part + " of " + table.getTableName(), e);
    }
  }

  private static String getSqlType(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> "BIGINT";
      case INTEGER -> "INT";
      case DATE -> "DATE";
      case DOUBLE -> "DECIMAL(12, 2)";
      case VARCHAR -> "VARCHAR";
    };
  }

  private static <E extends TpchEntity> void appendValue(
      DuckDBAppender appender, TpchColumn<E> column, E row) throws SQLException {
    var _ =
        switch (column.getType().getBase()) {
          case IDENTIFIER -> appender.append(column.getIdentifier(row));
          case INTEGER -> appender.append(column.getInteger(row));
          case DATE -> appender.appendEpochDays(column.getDate(row));
          case DOUBLE -> appender.appendDecimal(Math.round(column.getDouble(row) * 100));
          case VARCHAR -> appender.append(column.getString(row));
        };
  }
}
