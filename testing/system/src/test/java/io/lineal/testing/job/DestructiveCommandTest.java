package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cli.demo.AttributionWorkload;
import io.lineal.fixtures.MinioServer;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No slip in a command destroys or exposes data. */
class DestructiveCommandTest {
  private static final LinealCommand LINEAL = LinealCommand.DEFAULT;

  @TempDir Path directory;

  @Test
  void ageWithoutAUnitIsRefused() {
    for (List<String> arguments :
        List.of(
            List.of("table", "expire", "t", "--warehouse=" + directory, "--older-than=7"),
            // The invalid option that follows keeps a coordinator from starting in any case.
            List.of("coordinator", "--history-retention=30", "--no-such-option"))) {
      LinealCommand.Result result = LINEAL.runCommand(arguments);
      assertThat(result.errorOutput()).contains("needs a unit");
      assertThat(result.exitCode()).isEqualTo(2);
    }
  }

  @Test
  void generateRefusesATableOnS3() throws IOException, InterruptedException {
    try (MinioServer server = MinioServer.startServer(directory, "lake")) {
      LinealCommand lineal = new LinealCommand(server.getEnvironment());
      String warehouse = "--warehouse=s3://lake/w";
      lineal
          .runCommand("run", writeScript("CREATE TABLE salts AS SELECT -5 AS salt"), warehouse)
          .getCheckedOutput();

      LinealCommand.Result result =
          lineal.runCommand("generate", "--clicks=100", "--output=s3://lake/w");

      assertThat(result.errorOutput()).contains("s3://lake/w/salts exists");
      assertThat(result.exitCode()).isEqualTo(2);
      assertThat(
              lineal
                  .runCommand("query", "SELECT * FROM salts", warehouse, "--format=csv")
                  .getCheckedOutput())
          .isEqualTo("salt\n-5\n");
    }
  }

  @Test
  void generateOnAClusterNeedsNoStoreAccessOnTheClient() throws Exception {
    try (MinioServer server = MinioServer.startServer(directory, "lake");
        ProcessCluster cluster =
            new ProcessCluster(
                new LinealCommand(server.getEnvironment()),
                directory.resolve("cluster"),
                "--workers=1",
                "--worker-cores=1")) {
      Map<String, String> environment = new HashMap<>(server.getEnvironment());
      environment.put("AWS_SECRET_ACCESS_KEY", "invalid-secret");
      LinealCommand client = new LinealCommand(environment);
      List<String> arguments =
          List.of(
              "generate",
              "--clicks=100",
              "--output=s3://lake/w",
              "--coordinator=" + cluster.getStatus().url());

      client.runCommand(arguments).getCheckedOutput();
      LinealCommand.Result repeated = client.runCommand(arguments);

      assertThat(repeated.errorOutput()).contains("s3://lake/w/clicks exists");
      assertThat(repeated.exitCode()).isEqualTo(2);
    }
  }

  @Test
  void generateExportsOnlyCommittedFiles() throws IOException {
    Path warehouse = directory.resolve("warehouse");
    String script =
        writeScript(
            """
            CREATE TABLE clicks AS SELECT 1 AS n; CREATE TABLE orders AS SELECT 1 AS n;
            CREATE TABLE hot_visitors AS SELECT 1 AS n; CREATE TABLE salts AS SELECT 1 AS n""");
    LINEAL.runCommand("run", script, "--warehouse=" + warehouse).getCheckedOutput();
    Files.writeString(warehouse.resolve("clicks/data/failed-attempt.parquet"), "uncommitted");

    AttributionWorkload.exportTables(warehouse, directory);

    assertThat(directory.resolve("clicks").toFile().list()).containsExactly("part-00000.parquet");
    assertThat(directory.resolve("clicks/part-00000.parquet"))
        .binaryContent()
        .startsWith('P', 'A', 'R', '1');
  }

  private String writeScript(String sql) throws IOException {
    return Files.writeString(directory.resolve("job.sql"), sql).toString();
  }
}
