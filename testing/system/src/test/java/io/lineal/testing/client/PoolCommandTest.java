package io.lineal.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobFilter;
import io.lineal.client.JobService;
import io.lineal.client.Pool;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import io.lineal.testing.process.SparkClients;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pools, names, labels, progress and search, through the command line and PySpark. */
class PoolCommandTest {
  @TempDir static Path directory;
  private static ProcessCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    Path configuration =
        Files.writeString(
            directory.resolve("lineal.properties"),
            "define-pool = nightly=weight:3, min-share:80%\n");
    cluster =
        new ProcessCluster(
            new LinealCommand(Map.of("LINEAL_CONFIG", configuration.toString())),
            directory,
            "--workers=1",
            "--worker-cores=1",
            "--define-pool=adhoc=timeout:1s");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void statusAndListShowThePoolParametersAndRunningTasks() throws Exception {
    Path script =
        Files.writeString(
            directory.resolve("job.sql"), "SELECT max(rand()), '${ds}' FROM range(10000000000000)");
    String jobId =
        runJobCommand(
                "submit",
                script.toString(),
                "--pool=nightly",
                "--name=Backfill",
                "--label=team=data",
                "--param=ds=2027-01-05")
            .strip();
    JobService client = cluster.createClient();
    try {
      while (client.waitForJob(jobId, Duration.ofMillis(50)).progress().remainingSeconds()
          == null) {
        Thread.onSpinWait();
      }

      assertThat(client.getJobStatus(jobId).metadata().pool())
          .isEqualTo(new Pool("nightly", 3, 0.8, null));
      assertThat(runJobCommand("status", jobId))
          .contains(
              "Name: Backfill",
              "Pool: nightly",
              "Labels: team=data",
              "Parameters: ds=2027-01-05",
              "Rows read",
              client.getClusterStatus().workers().getFirst().address())
          .containsPattern("Progress: 0%, about .* left");
      assertThat(
              runJobCommand(
                  "list", "--state=running", "--with-label=team=data", "--with-text=backfill"))
          .contains(jobId, "ds=2027-01-05");
      assertThat(runJobCommand("list", "--state=FAILED")).doesNotContain(jobId);
    } finally {
      client.cancelJob(jobId);
    }
  }

  @Test
  void sparkSessionSelectsItsPoolAndMeetsItsTimeout() {
    new SparkClients(cluster, directory)
        .runPython(
            LinealCommand.HOME.resolve("testing/system/src/test/resources/connect/test_pools.py"));

    assertThat(
            cluster
                .createClient()
                .listJobs(new JobFilter(null, null, null, "team=ads", null, null), 9, null))
        .map(
            job ->
                "%s %s %s"
                    .formatted(
                        job.metadata().name(), job.metadata().pool().name(), job.errorCode()))
        .containsExactly("notebook adhoc TIME_LIMIT_EXCEEDED", "notebook nightly null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a=weight:0 | weight 0.0 is invalid",
        "a=min-share:80 | min-share 80.0 is invalid; expected 0% to 100%",
        "a=min-share:60% | add up to 110.0%",
        "a=priority:3 | has the property 'priority:3'",
        "a b=weight:1 | its name is invalid"
      })
  void invalidDefinitionIsRefused(String definition, String message) {
    LinealCommand.Result result =
        LinealCommand.DEFAULT.runCommand(
            "cluster",
            "start",
            "--directory=" + directory.resolve("refused"),
            "--define-pool=other=min-share:50%",
            "--define-pool=" + definition);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errorOutput()).contains(message);
  }

  private static String runJobCommand(String... arguments) {
    List<String> command =
        Stream.of(
                Stream.of("job"),
                Stream.of(arguments),
                Stream.of("--coordinator=" + cluster.getUrl()))
            .flatMap(part -> part)
            .toList();
    return LinealCommand.DEFAULT.runCommand(command).getCheckedOutput();
  }
}
