package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobSummary;
import io.lineal.testing.faults.CrashFunctions;
import io.lineal.testing.faults.workload.FunctionJars;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the task of deploy/airflow_dag.py on a local cluster. */
class AirflowDagTest {
  private static final Path HOME = LinealCommand.HOME.toAbsolutePath();
  private static final String SUM_QUERY =
      "SELECT day, sum(revenue) FROM daily_attributed_clicks GROUP BY day";
  private static final String DAY = "2027-01-07";
  private static final String RUN_ID = "scheduled__2027-01-08T02:00:00+00:00";

  @TempDir Path directory;

  @Test
  void onlyAnotherRunOfTheSameDayCancelsTheJobOfAKilledTry() throws Exception {
    writeLogs(DAY, 20, 1);
    Path jar =
        Files.write(directory.resolve("a.jar"), FunctionJars.createJar(CrashFunctions.class));
    Path blockedSql =
        Files.writeString(
            directory.resolve("blocked.sql"),
            "INSERT OVERWRITE t SELECT wait_for_file(id, '%s') id FROM range(1)"
                .formatted(directory.resolve("release")));
    try (ProcessCluster cluster = startCluster()) {
      // Like a killed client, `job submit` leaves its job running.
      String killedTry =
          renderTask(cluster, RUN_ID, 0)
              .replace(" run - ", " job submit '%s' --jar '%s' ".formatted(blockedSql, jar));
      runScript(killedTry.replace(":attribution:", ":other:")).getCheckedOutput();
      runScript(killedTry.replace("DAY=" + DAY, "DAY=2027-01-04")).getCheckedOutput();
      runScript(killedTry).getCheckedOutput();

      // A retry attaches to the running job, and a cleared run replaces it.
      runScript(killedTry).getCheckedOutput();
      runScript(renderTask(cluster, RUN_ID, 1)).getCheckedOutput();

      assertThat(cluster.createClient().listJobs(10, null))
          .extracting(JobSummary::state)
          .containsExactly(
              JobState.SUCCEEDED, JobState.CANCELLED, JobState.RUNNING, JobState.RUNNING);
      Files.createFile(directory.resolve("release"));
    }
  }

  @Test
  void retryOfAFailedJobReadsTheCurrentInput() throws Exception {
    try (LinealWarehouse warehouse = new LinealWarehouse(directory);
        ProcessCluster cluster = startCluster()) {
      String script = renderTask(cluster, RUN_ID, 0);

      writeLogs(DAY, Long.MAX_VALUE, 1);
      assertThat(runScript(script).errorOutput()).contains("ARITHMETIC_OVERFLOW");

      writeLogs(DAY, 20, 1);
      assertThat(runScript(script).exitCode()).isZero();
      assertThat(warehouse.readRows(SUM_QUERY)).containsExactly(DAY + "|21");
    }
  }

  @Test
  void eachRunReplacesOnlyThePreviousDay() throws Exception {
    try (LinealWarehouse warehouse = new LinealWarehouse(directory);
        ProcessCluster cluster = startCluster()) {
      writeLogs(DAY, 20, 1);
      runScript(renderTask(cluster, RUN_ID, 0)).getCheckedOutput();
      writeLogs(DAY, 20, 1, 300);
      runScript(renderTask(cluster, RUN_ID, 0)).getCheckedOutput();
      assertThat(warehouse.readRows(SUM_QUERY)).containsExactly(DAY + "|21");

      writeLogs("2027-01-04", 4);
      writeLogs("2027-01-08", 8);
      runScript(renderTask(cluster, "scheduled__2027-01-05T02:00:00+00:00", 0)).getCheckedOutput();
      runScript(renderTask(cluster, "manual__2027-01-09T15:30:00+00:00", 0)).getCheckedOutput();
      runScript(renderTask(cluster, RUN_ID, 1)).getCheckedOutput();

      assertThat(warehouse.readRows(SUM_QUERY))
          .containsExactly("2027-01-04|4", DAY + "|321", "2027-01-08|8");
    }
  }

  private ProcessCluster startCluster() {
    return new ProcessCluster(
        LinealCommand.DEFAULT,
        directory.resolve("cluster"),
        "--workers=1",
        "--worker-cores=4",
        "--worker-memory=512m");
  }

  private String renderTask(ProcessCluster cluster, String runId, int clearNumber)
      throws Exception {
    Path warehouse = directory.resolve("warehouse");
    String renderer = Path.of(getClass().getResource("/render_airflow_task.py").toURI()).toString();
    String python = runProgram(HOME.resolve("bin/tools").toString(), "python").strip();
    String script =
        runProgram(
                python,
                renderer,
                HOME.resolve("deploy/airflow_dag.py").toString(),
                runId,
                Integer.toString(clearNumber))
            .replace("/opt/lineal", "'" + HOME + "'")
            .replace("lineal run", "'" + HOME.resolve("bin/lineal") + "' run")
            .replace("lineal job", "'" + HOME.resolve("bin/lineal") + "' job")
            .replace("--table clicks", "--warehouse '" + warehouse + "' --table clicks")
            .replace(
                "--coordinator https://lineal:7400 --tls-key-store /etc/lineal/client.p12",
                "--coordinator " + cluster.getUrl())
            .replace("s3://example-bucket", "'" + directory + "'");
    // The script must not run with an address that this test does not own.
    assertThat(script.replace("--coordinator " + cluster.getUrl(), ""))
        .doesNotContain("--coordinator", "s3://", "http");
    return script;
  }

  private static String runProgram(String program, String... arguments) {
    return LinealCommand.DEFAULT
        .startProgram(program, List.of(arguments))
        .waitForExit()
        .getCheckedOutput();
  }

  private static LinealCommand.Result runScript(String script) {
    return LinealCommand.DEFAULT.startProgram("bash", List.of("-c", script)).waitForExit();
  }

  private void writeLogs(String day, long... revenues) throws IOException {
    writeTable(
        day + "/clicks",
        "click_id,visitor_id,campaign_id,channel,country,landing_url,cost_micros,click_ts,is_valid",
        "1,1,1,search,DE,/shoes,10,%s 01:00:00,true".formatted(day));
    writeTable(day + "/hot_visitors", "visitor_id", "2");
    writeTable(day + "/salts", "salt", "0");
    String[] lines = new String[revenues.length + 1];
    lines[0] = "order_id,visitor_id,order_ts,revenue,status";
    for (int i = 0; i < revenues.length; i++) {
      lines[i + 1] = "%d,1,%s 02:00:00,%d,completed".formatted(i, day, revenues[i]);
    }
    writeTable(day + "/orders", lines);
  }

  private void writeTable(String relativePath, String... lines) throws IOException {
    Path tableDirectory = Files.createDirectories(directory.resolve("logs/" + relativePath));
    Files.write(tableDirectory.resolve("part.csv"), List.of(lines));
  }
}
