package io.lineal.testing.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import io.lineal.testing.process.SparkClients;
import io.lineal.testsupport.Slow;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The programs in {@code resources/connect} have the assertions. */
@Slow
class SparkConnectTest {
  private static final Path PROGRAMS =
      LinealCommand.HOME.resolve("testing/src/test/resources/connect");

  @TempDir Path directory;

  @Test
  void servesPySparkAndJdbc() {
    try (ProcessCluster cluster = startCluster(1)) {
      SparkClients clients = new SparkClients(cluster, directory);
      clients.runPython(PROGRAMS.resolve("test_sql.py"));
      assertThat(clients.runJdbc(PROGRAMS.resolve("JdbcClient.java")).lines())
          .containsSubsequence(
              "id BIGINT, name STRING, price DECIMAL(5,2), day DATE",
              "1 a 1.50 2026-01-02",
              "2 null null null",
              "rows 300000",
              "error [TABLE_OR_VIEW_NOT_FOUND]");
    }
  }

  @Test
  void hidesFailoversFromPySpark() {
    try (ProcessCluster cluster = startCluster(2)) {
      new SparkClients(cluster, directory).runPython(PROGRAMS.resolve("test_failover.py"));
    }
  }

  private ProcessCluster startCluster(int coordinatorCount) {
    return new ProcessCluster(
        LinealCommand.DEFAULT,
        directory,
        "--coordinators=" + coordinatorCount,
        "--workers=1",
        "--worker-cores=2",
        "--worker-memory=512m",
        "--restart-delay=100ms");
  }
}
