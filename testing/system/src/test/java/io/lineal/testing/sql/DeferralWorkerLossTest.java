package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.Catalog;
import io.lineal.storage.Uris;
import io.lineal.table.planning.WarehouseCatalog;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import io.lineal.testsupport.ProcessTest;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A script with two outputs and deferred columns writes the tables of the plan without lookups, or
 * raises its error, although workers are killed at a random stage.
 */
@ProcessTest
class DeferralWorkerLossTest {
  private static final int FIRST_SEED = Integer.getInteger("lineal.first_seed", 0);
  private static final int KILL_COUNT = Integer.getInteger("lineal.query_count", 8);

  @TempDir static Path directory;
  private static ProcessCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException, IOException {
    try (ReferenceDatabase database = new ReferenceDatabase()) {
      database.execute(PipelineQueryGenerator.TABLES);
      database.exportTables(directory.resolve("input"), 6);
    }
    cluster =
        new ProcessCluster(
            LinealCommand.DEFAULT,
            directory.resolve("cluster"),
            "--workers=3",
            "--worker-cores=1",
            "--restart-delay=200ms");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void killedJobMatchesThePlanWithoutLookups() throws InterruptedException {
    int killCount = 0;
    int rollbackCount = 0;
    // A job can end before its kill. Its result is checked too, but another seed follows.
    for (int seed = FIRST_SEED; killCount < KILL_COUNT || rollbackCount < KILL_COUNT / 4; seed++) {
      assertThat(seed).isLessThan(FIRST_SEED + 20 * KILL_COUNT);
      Random random = new Random(new Random(seed).nextLong());
      PipelineQueryGenerator generator = new PipelineQueryGenerator(random);
      // The planner refuses some scripts that repeat a seed, and a seeded draw needs no rollback.
      String sql = generator.generateScript().replace("int(rand(7) * 3)", "int(rand() > 2)");
      Map<String, String> settings = new TreeMap<>();
      settings.put("scan.tasks", "6");
      settings.put("shuffle.partitions", "9");
      settings.put("join.broadcast_threshold", generator.chooseText("0", "1k"));
      settings.put("distinct.speculation", generator.chooseText("always", "never"));
      // Without a checkpoint, the loss of draws that a commit has used must fail the job.
      settings.put("checkpoint", sql.contains("COMMIT") ? "always" : "never");
      settings.put("scan.late_materialization", "never");
      JobRequest reference = createRequest(sql, seed + "-expected", settings);
      JobStatus expected = waitForJob(cluster.createClient().submitJob(reference));

      settings.put(
          "scan.late_materialization", generator.chooseText("exceptions", "exceptions", "always"));
      JobRequest request = createRequest(sql, seed + "-actual", settings);
      List<Long> processIds = cluster.waitForWorkers();
      JobStatus atKill = waitForRandomStage(cluster.createClient().submitJob(request), random);
      if (!atKill.state().isTerminal()) {
        List<Long> victims =
            processIds.subList(random.nextInt(processIds.size()), processIds.size());
        victims.forEach(id -> ProcessHandle.of(id).ifPresent(ProcessHandle::destroyForcibly));
        killCount++;
      }
      JobStatus actual = waitForJob(atKill);
      rollbackCount += actual.rollbackCount();

      assertThat(describeOutcome(actual, request))
          .as("seed %d, %s: %s%n%s", seed, settings, actual.errorMessage(), sql)
          .isEqualTo(describeOutcome(expected, reference));
    }
    System.out.printf("%d kills caused %d rollbacks%n", killCount, rollbackCount);
  }

  private static JobRequest createRequest(String sql, String name, Map<String, String> settings) {
    Map<String, String> tables =
        Stream.of("clicks", "app_clicks", "orders", "hot", "channels")
            .collect(
                Collectors.toMap(
                    table -> table,
                    table -> Uris.convertToUri(directory.resolve("input/" + table))));
    return new JobRequest(sql, tables, Uris.convertToUri(directory.resolve(name)))
        .withSettings(Map.copyOf(settings));
  }

  /** Returns once a stage in the later half of the job has completed a task. */
  private static JobStatus waitForRandomStage(JobStatus submitted, Random random) {
    JobService client = cluster.createClient();
    double position = 0.5 + random.nextDouble() * 0.4;
    JobStatus status = submitted;
    while (!status.state().isTerminal()
        && status.stages().stream().filter(stage -> stage.completedTaskCount() > 0).count()
            <= position * status.stages().size()) {
      status = client.waitForJob(status.jobId(), Duration.ofMillis(1));
    }
    return status;
  }

  private static JobStatus waitForJob(JobStatus job) {
    return cluster.createClient().followJob(job.jobId(), Duration.ofSeconds(1), _ -> {});
  }

  /** Returns the job's state and error, and the rows of each table that it has committed. */
  private static List<Object> describeOutcome(JobStatus job, JobRequest request) {
    List<Object> outcome = new ArrayList<>(List.of(job.state(), String.valueOf(job.errorCode())));
    Catalog catalog =
        new WarehouseCatalog(PlanRunner.STORE, Map.of(), request.warehouse(), Settings.DEFAULT);
    for (String table : job.outputs().stream().map(output -> output.table()).sorted().toList()) {
      JobPlan plan = PlanRunner.planQuery("TABLE " + table, catalog, Map.of());
      outcome.add(
          PlanRunner.runPlan(plan, directory).stream().map(Object::toString).sorted().toList());
    }
    return outcome;
  }
}
