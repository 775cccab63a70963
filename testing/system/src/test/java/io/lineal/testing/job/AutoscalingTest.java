package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cli.launch.PortReservations;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.LinealClient;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs deploy/autoscale.sh with a command that starts and stops local workers. */
@Timeout(240)
class AutoscalingTest {
  private static final String TOKEN = "autoscaling-token-0123456789";
  private static final String LINEAL = LinealCommand.HOME.resolve("bin/lineal").toString();
  private static final String SCALE_SCRIPT =
      """
      lineal=$1 address=$2 count=$3
      echo "$count" >>counts
      for index in 1 2 3; do
        if ((index <= count)) && [[ ! -f $index.pid ]]; then
          "$lineal" worker --cores=2 --coordinator-address="$address" --data-directory="$PWD/data-$index" &
          echo $! >$index.pid
        elif ((index > count)) && [[ -f $index.pid ]]; then
          kill "$(cat $index.pid)" && rm $index.pid
        fi
      done
      """;

  @TempDir private Path directory;
  @AutoClose private final PortReservations ports = new PortReservations();
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stopProcesses() throws IOException {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    for (String name : List.of("1.pid", "2.pid", "3.pid")) {
      if (Files.exists(directory.resolve(name))) {
        ProcessHandle.of(Long.parseLong(Files.readString(directory.resolve(name)).strip()))
            .ifPresent(worker -> worker.destroyForcibly());
      }
    }
  }

  @Test
  void scalesFromZeroForAJobAndBackToZero() throws Exception {
    String httpAddress = reserveAddress();
    String controlAddress = reserveAddress();
    String url = "http://" + httpAddress;
    startProcess(
        LINEAL,
        "coordinator",
        "--state=" + directory.resolve("state"),
        "--http-address=" + httpAddress,
        "--control-address=" + controlAddress);
    JobService client = new LinealClient(List.of(url), TOKEN);
    JobRequest request =
        new JobRequest("SELECT sum(id) FROM range(1000)", Map.of(), null)
            .withSettings(Map.of("scan.tasks", "3"));
    String jobId = client.submitJob(request).jobId();
    assertThat(readMetrics(url))
        .contains("lineal_pending_tasks{pool=\"default\"} 3\n", "lineal_slots 0\n");

    String script = LinealCommand.HOME.resolve("deploy/autoscale.sh").toString();
    startProcess(
        script, url, "2", "3", "bash", "-c", SCALE_SCRIPT, "scale", LINEAL, controlAddress);

    assertThat(client.waitForJob(jobId, Duration.ofMinutes(2)).state())
        .isEqualTo(JobState.SUCCEEDED);
    List<List<Object>> rows = new ArrayList<>();
    client.readResult(jobId, 0, rows::add);
    assertThat(rows).containsExactly(List.of(499_500L));
    waitUntil(
        () -> readMetrics(url).matches("(?s).*lineal_worker_heap_used_bytes\\{[^}]+} [1-9].*"));
    waitUntil(() -> client.getClusterStatus().workers().isEmpty());
    assertThat(Files.readAllLines(directory.resolve("counts"))).containsExactly("2", "0");
  }

  private void startProcess(String... command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(processes.size() + ".log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "LINEAL_TOKEN", TOKEN,
                "LINEAL_WORKER_SECRET", "autoscaling-secret-0123456789",
                "LINEAL_JAVA_OPTIONS", "-Xmx384m",
                "XDG_STATE_HOME", directory.toString(),
                "no_proxy", "127.0.0.1",
                "POLL_SECONDS", "0.2",
                "SCALE_DOWN_DELAY_SECONDS", "5"));
    processes.add(builder.start());
  }

  private static String readMetrics(String url) throws IOException {
    try (var input = URI.create(url + "/metrics").toURL().openStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(100);
    }
  }

  private String reserveAddress() throws IOException {
    return "127.0.0.1:" + ports.reservePort();
  }
}
