package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WideFileTest {
  @TempDir Path directory;

  /** DuckDB writes one page per chunk, so a page of each column takes 288 MB in all. */
  @Test
  void copiesFileWhosePagesExceedTheHeap() throws IOException, SQLException {
    Path input = directory.resolve("wide.parquet");
    Path warehouse = directory.resolve("warehouse");
    Path script =
        Files.writeString(
            directory.resolve("copy.sql"), "INSERT OVERWRITE copied SELECT * FROM wide");
    String columns =
        IntStream.range(0, 600)
            .mapToObj(i -> "range + %d AS c%d".formatted(i, i))
            .collect(Collectors.joining(","));
    try (var connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT %s FROM range(60000)) TO '%s' (COMPRESSION zstd)"
              .formatted(columns, input));

      LinealCommand.DEFAULT
          .runCommand(
              "run",
              script.toString(),
              "--table=wide=" + input,
              "--warehouse=" + warehouse,
              "--workers=1",
              "--worker-cores=2",
              "--worker-memory=256m",
              "--set=scan.tasks=2")
          .getCheckedOutput();

      assertThat(computeChecksum(statement, warehouse.resolve("**/*.parquet")))
          .isEqualTo(computeChecksum(statement, input));
    }
  }

  private static String computeChecksum(Statement statement, Path files) throws SQLException {
    try (ResultSet result =
        statement.executeQuery("SELECT sum(hash(*COLUMNS(*))) FROM '%s'".formatted(files))) {
      result.next();
      return result.getString(1);
    }
  }
}
