package io.lineal.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DrainTimeoutTest {
  @Test
  @Timeout(300)
  void drainCanOutlastTheExitTimeoutOfOtherCommands(@TempDir Path directory) throws Exception {
    LinealCommand lineal =
        new LinealCommand(
            Map.of(
                "LINEAL_WORKER_SECRET", "0123456789abcdef-test",
                "LINEAL_JAVA_OPTIONS", "-Xmx512m -Dlineal.exit_timeout_seconds=8"));
    try (ProcessCluster cluster =
        new ProcessCluster(
            lineal, directory.resolve("cluster"), "--workers=1", "--worker-cores=1")) {
      long coordinatorPid = cluster.getStatus().coordinators().getFirst().pid();
      String addressOption =
          Stream.of(ProcessHandle.of(coordinatorPid).orElseThrow().info().arguments().orElseThrow())
              .filter(argument -> argument.startsWith("--control-address="))
              .findAny()
              .orElseThrow()
              .replace("control", "coordinator");
      LinealCommand.Execution worker =
          lineal.startCommand(
              List.of(
                  "worker",
                  addressOption,
                  "--data-directory=" + directory.resolve("worker"),
                  "--cores=1",
                  "--drain-timeout=10s"));
      try {
        JobService service = cluster.createClient();
        // A worker without a job has nothing to drain.
        service.submitJob(
            new JobRequest("SELECT sum(hash(id)) FROM range(10000000000000)", Map.of(), null)
                .withSettings(Map.of("scan.tasks", "100")));
        while (worker.process().isAlive()
            && service.getClusterStatus().workers().stream()
                    .filter(status -> status.runningBatchCount() > 0)
                    .count()
                < 2) {
          Thread.sleep(20);
        }
        Thread.sleep(1000);
        // The paused leader never ends the drain.
        LinealCommand.sendSignal("STOP", List.of(coordinatorPid));
        long startNanos = System.nanoTime();
        worker.process().toHandle().destroy();

        assertThat(worker.waitForExit().exitCode()).isZero();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isGreaterThan(Duration.ofSeconds(9));
      } finally {
        worker.process().destroyForcibly();
      }
    }
  }
}
