package io.lineal.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cli.launch.Engine;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.JobSummary;
import io.lineal.core.Serialization;
import io.lineal.testing.client.FaultyGateway.Fault;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compares the exit code and the report of a command with what happened to its table. */
@Timeout(600)
class CommandOutcomeTest {
  private static final LinealCommand LINEAL =
      new LinealCommand(Map.of("LINEAL_TOKEN", "0123456789abcdef-test"));
  private static final Duration JOB_TIMEOUT = Duration.ofMinutes(2);
  private static final Set<Fault> PERMANENT_FAULTS =
      Set.of(Fault.OUTAGE, Fault.REVOKED_TOKEN, Fault.SIGNAL);
  private static final Map<Integer, Set<String>> REPORT_STATES_BY_EXIT_CODE =
      Map.of(
          0, Set.of("SUCCEEDED"),
          1, Set.of("FAILED"),
          2, Set.of("FAILED"),
          3, Set.of("CANCELLED"),
          4, Set.of("UNKNOWN", "SUCCEEDED"));

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static JobService service;
  private static String warehouse;

  @BeforeAll
  static void startCluster() {
    cluster =
        new ProcessCluster(LINEAL, directory.resolve("cluster"), "--workers=1", "--worker-cores=4");
    service = cluster.createClient();
    warehouse = directory.resolve("warehouse").toString();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void runAgreesWithItsTableAfterAFaultAtEachRequest() {
    injectFaults(
        (fault, index) -> {
          String table = "t_" + fault.ordinal() + "_" + index;
          Path report = directory.resolve(table + ".json");
          String script = writeScript("INSERT INTO " + table + " SELECT 1 AS a; SELECT 42 AS n");
          LinealCommand.Result result =
              runThroughGateway(
                  fault, index, "run", script, "--warehouse=" + warehouse, "--report=" + report);
          if (result == null) {
            return false;
          }
          String description = fault + " at request " + index + ": " + result;
          assertThat(readState(report))
              .as(description)
              .isIn(REPORT_STATES_BY_EXIT_CODE.get(result.exitCode()));
          long rowCount = countRows(table);
          if (result.exitCode() == 0) {
            assertThat(result.output()).as(description).endsWith("42\n");
          } else {
            assertThat(fault).as(description).isIn(PERMANENT_FAULTS);
          }
          switch (readState(report)) {
            case "SUCCEEDED" -> assertThat(rowCount).as(description).isEqualTo(1);
            case "UNKNOWN" -> assertThat(rowCount).as(description).isLessThanOrEqualTo(1);
            default -> assertThat(rowCount).as(description).isZero();
          }
          return true;
        });
  }

  @Test
  void querySucceedsOnlyWithAllRowsAfterAFaultAtEachRequest() {
    injectFaults(
        (fault, index) -> {
          LinealCommand.Result result =
              runThroughGateway(
                  fault, index, "query", "SELECT id FROM range(3) ORDER BY id", "--format=csv");
          if (result == null) {
            return false;
          }
          String description = fault + " at request " + index + ": " + result;
          if (result.exitCode() == 0) {
            assertThat(result.output()).as(description).isEqualTo("id\n0\n1\n2\n");
          } else {
            assertThat(fault).as(description).isIn(PERMANENT_FAULTS);
            assertThat(result.exitCode()).as(description).isBetween(1, 4);
          }
          return true;
        });
  }

  @Test
  void lostOutputOfACommittedJobIsAnErrorButNoFailure() {
    String script = writeScript("INSERT INTO lost SELECT 1 AS a; SELECT 1");
    List<String> options = List.of("--coordinator=" + cluster.getUrl(), "--warehouse=" + warehouse);

    assertThat(runWithFullOutput(options, "run", script)).isEqualTo(4);
    assertThat(runWithFullOutput(options, "job", "submit", script)).isEqualTo(4);
    assertThat(LINEAL.runCommand(joinArguments(options, "run", script, "--report=/dev/full")))
        .satisfies(result -> assertThat(result.exitCode()).isEqualTo(4))
        .satisfies(result -> assertThat(result.errorOutput()).contains("has committed"));

    assertThat(countRows("lost")).isEqualTo(3);
    assertThat(runWithFullOutput(options, "query", "SELECT 1")).isEqualTo(1);
    assertThat(runWithFullOutput(options, "explain", script)).isEqualTo(1);
    assertThat(runWithFullOutput(options.subList(0, 1), "job", "list")).isEqualTo(1);
  }

  @Test
  void repeatedStandaloneRunSucceedsWithoutTheRowsOfItsQuery() {
    String[] arguments = {
      "run",
      writeScript("INSERT INTO t SELECT 1 AS a; SELECT 1"),
      "--warehouse=" + directory.resolve("standalone"),
      "--worker-cores=1",
      "--submission-key=night-1"
    };
    LINEAL.runCommand(arguments).getCheckedOutput();

    assertThat(LINEAL.runCommand(arguments).exitCode()).isZero();
  }

  @Test
  void failureToStopTheEngineKeepsTheExitCode() {
    Engine engine =
        new Engine() {
          @Override
          public JobService getJobService() {
            return service;
          }

          @Override
          public void close() throws IOException {
            throw new IOException("Read-only file system");
          }
        };

    assertThat(engine.runAndClose(_ -> 0)).isZero();
  }

  @Test
  void hangupLeavesTheJobOfAClusterRunning() throws InterruptedException {
    Path report = directory.resolve("hangup.json");
    String script = writeScript("SELECT sum(hash(id)) AS hangup FROM range(10000000000000)");
    // A test that runs under nohup would pass the ignored signal on.
    LinealCommand.Execution run =
        LINEAL.startProgram(
            "env",
            List.of(
                "--default-signal=HUP",
                LinealCommand.HOME.resolve("bin/lineal").toString(),
                "run",
                script,
                "--coordinator=" + cluster.getUrl(),
                "--report=" + report));
    while (listJobIds("hangup").isEmpty()) {
      Thread.sleep(20);
    }
    String jobId = listJobIds("hangup").getFirst();
    try {
      LinealCommand.sendSignal("HUP", List.of(run.process().pid()));

      assertThat(run.waitForExit().exitCode()).isEqualTo(4);
      assertThat(readState(report)).isEqualTo("UNKNOWN");
      assertThat(service.getJobStatus(jobId).state()).isEqualTo(JobState.RUNNING);
    } finally {
      service.cancelJob(jobId);
    }
  }

  @Test
  void signalEndsTheSearchForALeader() throws IOException {
    Path report = directory.resolve("search.json");
    try (ServerSocket silentLeader = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
      LinealCommand.Execution run =
          LINEAL.startCommand(
              List.of(
                  "run",
                  writeScript("SELECT 1"),
                  "--coordinator=http://127.0.0.1:" + silentLeader.getLocalPort(),
                  "--report=" + report));
      try (Socket _ = silentLeader.accept()) {
        run.process().toHandle().destroy();

        assertThat(run.waitForExit().exitCode()).isEqualTo(3);
      }
    }
    assertThat(readState(report)).isEqualTo("CANCELLED");
  }

  @Test
  void signalBeforeTheScriptIsReadCancelsTheRun() throws Exception {
    Path report = directory.resolve("early.json");
    Process run =
        new ProcessBuilder(
                LinealCommand.HOME.resolve("bin/lineal").toString(),
                "run",
                "-",
                "--report=" + report)
            .start();
    try {
      while (run.isAlive() && !Files.exists(report)) {
        Thread.sleep(20);
      }
      run.toHandle().destroy();

      assertThat(run.waitFor()).isEqualTo(3);
      assertThat(readState(report)).isEqualTo("CANCELLED");
    } finally {
      run.destroyForcibly();
    }
  }

  @Test
  void usageErrorReplacesAnOldReportButNoScript() throws IOException {
    String script = writeScript("SELECT 1");
    Path report = directory.resolve("usage.json");
    Path configuration = Files.writeString(directory.resolve("usage.conf"), "report = " + report);
    for (List<String> options :
        List.of(
            List.of("--workers=", "--report=" + report),
            List.of("--workrs", "2", "--report", report.toString()),
            List.of("--config=" + directory.resolve("missing"), "--report=" + report),
            List.of("--config=" + configuration, "--workers=0"))) {
      Files.writeString(report, "{\n  \"state\" : \"SUCCEEDED\"\n}");

      assertThat(LINEAL.runCommand(joinArguments(options, "run", script)).exitCode()).isEqualTo(2);
      assertThat(Files.readString(report)).as("%s", options).doesNotContain("SUCCEEDED");
    }
    assertThat(LINEAL.runCommand("run", "--report", script).exitCode()).isEqualTo(2);
    assertThat(Path.of(script)).hasContent("SELECT 1");
  }

  @Test
  void reportReplacesNoInput(@TempDir Path inputDirectory) throws IOException {
    Path script = Path.of(writeScript("SELECT * FROM t"));
    Path configuration = Files.writeString(directory.resolve("input.conf"), "worker-cores = 1");
    Path rows = Files.writeString(inputDirectory.resolve("t.jsonl"), "{\"state\": \"FAILED\"}\n");
    List<String> options =
        List.of(
            script.toString(),
            "--config=" + configuration,
            "--table=t=" + inputDirectory + "/*.jsonl");
    for (Path input : List.of(script, configuration, rows)) {
      String content = Files.readString(input);

      assertThat(LINEAL.runCommand(joinArguments(options, "run", "--report=" + input)).exitCode())
          .isEqualTo(2);
      assertThat(input).hasContent(content);
    }
    Path other = Files.writeString(directory.resolve("other.json"), "{}");
    LINEAL.runCommand(joinArguments(options, "run", "--report=" + other)).getCheckedOutput();
    assertThat(readState(other)).isEqualTo("SUCCEEDED");
  }

  /** {@code check} returns false once the command ends before the request with the index. */
  private static void injectFaults(BiPredicate<Fault, Integer> check) {
    List<Integer> requestCounts =
        Stream.of(Fault.values())
            .gather(
                Gatherers.mapConcurrent(
                    Fault.values().length,
                    fault -> {
                      int index = 0;
                      while (check.test(fault, index)) {
                        index++;
                      }
                      return index;
                    }))
            .toList();
    // The probe, the submit, the status and the result.
    assertThat(requestCounts).allMatch(count -> count >= 4);
  }

  /** Returns null if the command sent too few requests to meet the fault. */
  private static LinealCommand.Result runThroughGateway(
      Fault fault, int index, String... arguments) {
    try (FaultyGateway gateway = new FaultyGateway(cluster.getUrl(), fault, index)) {
      List<String> options =
          List.of(
              "--coordinator=" + gateway.getUrl(),
              "--retry-timeout=" + (fault == Fault.OUTAGE ? "200ms" : "60s"));
      LinealCommand.Execution execution = LINEAL.startCommand(joinArguments(options, arguments));
      gateway.setCommand(execution.process().toHandle());
      LinealCommand.Result result = execution.waitForExit();
      return gateway.hasInjectedFault() ? result : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int runWithFullOutput(List<String> options, String... arguments) {
    List<String> command =
        joinArguments(
            joinArguments(options, arguments),
            "-c",
            "exec \"$0\" \"$@\" >/dev/full",
            LinealCommand.HOME.resolve("bin/lineal").toString());
    return LINEAL.startProgram("sh", command).waitForExit().exitCode();
  }

  /** Waits for the jobs that write {@code table}, and returns 0 if none has created it. */
  private static long countRows(String table) {
    if (listJobIds(table + " ").stream()
        .map(jobId -> service.waitForJob(jobId, JOB_TIMEOUT))
        .toList()
        .stream()
        .allMatch(status -> status.outputs().isEmpty())) {
      assertThat(Path.of(warehouse, table, "metadata", "v1.metadata.json")).doesNotExist();
      return 0;
    }
    JobStatus count =
        service.submitJob(new JobRequest("SELECT count(*) FROM " + table, Map.of(), warehouse));
    service.waitForJob(count.jobId(), JOB_TIMEOUT);
    List<Object> values = new ArrayList<>();
    service.readResult(count.jobId(), 0, values::addAll);
    return (Long) values.getFirst();
  }

  private static List<String> listJobIds(String sqlPart) {
    return service.listJobs(1000, null).stream()
        .map(JobSummary::jobId)
        .filter(jobId -> service.getJobStatus(jobId).sql().contains(sqlPart))
        .toList();
  }

  private static List<String> joinArguments(List<String> options, String... arguments) {
    return Stream.concat(Stream.of(arguments), options.stream()).toList();
  }

  private static String writeScript(String sql) {
    try {
      return Files.writeString(Files.createTempFile(directory, "job", ".sql"), sql).toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String readState(Path report) {
    try {
      return Serialization.JSON.readTree(report.toFile()).path("state").asText();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
