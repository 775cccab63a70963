package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.Coordinator;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.core.error.LinealException;
import io.lineal.rpc.Secret;
import io.lineal.rpc.TransportSecurity;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.testsupport.Slow;
import io.lineal.worker.Worker;
import io.lineal.worker.WorkerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random queries have the same rows and error codes with and without measurements, on a cluster in
 * this process. {@code -Dlineal.query_count} and {@code -Dlineal.first_seed} widen the test.
 */
@Slow
class MeasurementDifferentialTest {
  private static final int FIRST_SEED = Integer.getInteger("lineal.first_seed", 0);
  private static final int QUERY_COUNT = Integer.getInteger("lineal.query_count", 40);
  private static final int QUERIES_PER_FAULT = 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final TransportSecurity SECURITY =
      new TransportSecurity(Secret.generateRandom(), null);

  @TempDir Path directory;
  private final Stores store = Stores.create();
  private final Deque<Worker> workers = new ArrayDeque<>();
  private Coordinator leader;
  private Coordinator standby;
  private int revisedJobCount;

  @BeforeEach
  void startCluster() throws InterruptedException {
    leader = startCoordinator();
    waitUntil(leader::isLeader);
    standby = startCoordinator();
    startWorkers();
  }

  @AfterEach
  void stopCluster() {
    workers.forEach(Worker::close);
    standby.close();
    leader.close();
    store.close();
  }

  @Test
  void randomQueriesIgnoreMeasurements() throws Exception {
    createTables(RandomQueries.createTables());
    compareQueries(random -> new RandomQueries(random).generateQuery().sql());
  }

  @Test
  void enrichmentJobsIgnoreMeasurements() throws Exception {
    createTables(List.of(EnrichmentQueryGenerator.TABLES));
    compareQueries(random -> new EnrichmentQueryGenerator(random).generateQuery());
  }

  @Test
  void exportBesideTheScannedFilesPreventsNoRevision() throws Exception {
    createTables(List.of("CREATE TABLE t AS SELECT range AS id FROM range(1000)"));
    workers.forEach(Worker::close);
    workers.clear();
    String sql = "SELECT count(*) FROM (SELECT id FROM t GROUP BY id) JOIN t USING (id)";
    JobRequest request =
        new JobRequest(sql, Map.of(), null)
            .withSettings(Map.of("plan.revisions", "always", "join.broadcast_threshold", "64"));
    String jobId = leader.getJobService().submitJob(request).jobId();

    store.putObject(
        Uris.convertToUri(directory.resolve("warehouse/_lineal-export-t/_published/1")), List.of());
    startWorkers();

    JobStatus status = leader.getJobService().waitForJob(jobId, TIMEOUT);
    assertThat(status.state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(status.timeline()).noneMatch(event -> event.message().contains("has failed"));
  }

  /** These defer columns, draw with seeds, and fail on some rows. */
  @Test
  void pipelinesIgnoreMeasurements() throws Exception {
    createTables(List.of(PipelineQueryGenerator.TABLES));
    compareQueries(random -> new PipelineQueryGenerator(random).generateQuery());
  }

  private void createTables(List<String> statements) throws SQLException, IOException {
    try (ReferenceDatabase database = new ReferenceDatabase()) {
      for (String statement : statements) {
        database.execute(statement);
      }
      database.exportTables(directory.resolve("warehouse"), 3);
    }
  }

  private void compareQueries(Function<Random, String> generator) throws InterruptedException {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + QUERY_COUNT; seed++) {
      Random random = new Random(new SplittableRandom(seed).nextLong());
      String sql = generator.apply(random);
      Map<String, String> settings =
          Map.of(
              "join.broadcast_threshold", chooseText(random, "64", "256", "1k", "4k"),
              "scan.late_materialization", chooseText(random, "auto", "always", "exceptions"),
              "distinct.speculation", chooseText(random, "always", "auto"),
              "shuffle.partitions", chooseText(random, "auto", "3"),
              "scan.tasks", chooseText(random, "auto", "3"));
      String context = "seed %d, %s:%n%s".formatted(seed, settings, sql);
      List<String> expected = runQuery(sql, settings, "never", false);

      assertThat(runQuery(sql, settings, "always", seed % QUERIES_PER_FAULT == 0))
          .as(context)
          .isEqualTo(expected);
    }
    assertThat(revisedJobCount).isGreaterThan(QUERY_COUNT / 20);
  }

  /** Returns the sorted rows, or the error code. */
  private List<String> runQuery(
      String sql, Map<String, String> settings, String mode, boolean hasFaults)
      throws InterruptedException {
    Map<String, String> allSettings = new HashMap<>(settings);
    allSettings.put("plan.revisions", mode);
    // Exact estimates would leave little to revise.
    allSettings.put("plan.pilot", sql.length() % 2 == 0 ? mode : "never");
    String jobId;
    try {
      jobId =
          leader
              .getJobService()
              .submitJob(new JobRequest(sql, Map.of(), null).withSettings(allSettings))
              .jobId();
    } catch (LinealException e) {
      return List.of("Refused with " + e.getCode());
    }
    if (hasFaults) {
      // The first sealed stage starts a revision.
      waitUntil(
          () -> {
            JobStatus status = leader.getJobService().waitForJob(jobId, Duration.ZERO);
            return status.state().isTerminal()
                || status.stages().stream().anyMatch(stage -> stage.endSeconds() != null);
          });
      replaceLeaderAndWorkers();
    }
    JobStatus status = leader.getJobService().waitForJob(jobId, TIMEOUT);
    assertThat(status.timeline())
        .as(sql)
        .noneMatch(
            event -> event.message().matches("(?s).*(planning has failed|plan is invalid).*"));
    revisedJobCount +=
        status.timeline().stream().anyMatch(event -> event.kind().equals("PLAN_REVISED")) ? 1 : 0;
    if (status.state() != JobState.SUCCEEDED) {
      return List.of(status.state() + " with " + status.errorCode());
    }
    List<List<Object>> rows = new ArrayList<>();
    leader.getJobService().readResult(jobId, 0, rows::add);
    return ReferenceDatabase.formatRows(rows).stream().sorted().toList();
  }

  /** One worker is lost with the leader, and the other one after the takeover. */
  private void replaceLeaderAndWorkers() throws InterruptedException {
    leader.close();
    workers.removeFirst().close();
    leader = standby;
    waitUntil(leader::isLeader);
    standby = startCoordinator();
    startWorkers();
    workers.removeFirst().close();
  }

  private Coordinator startCoordinator() {
    return Coordinator.start(
        new CoordinatorConfig(
            Uris.convertToUri(directory.resolve("state")),
            null,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            SECURITY,
            null,
            Uris.convertToUri(directory.resolve("warehouse")),
            4,
            Duration.ofDays(1),
            false));
  }

  private void startWorkers() {
    List<InetSocketAddress> addresses =
        List.of(leader.getControlAddress(), standby.getControlAddress());
    for (int i = 0; i < 2; i++) {
      workers.add(
          Worker.startWorker(
              WorkerConfig.createLocal(
                  addresses, directory.resolve("workers"), 2, 256 << 20, SECURITY),
              store));
    }
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
      Thread.sleep(1);
    }
  }

  private static String chooseText(Random random, String... alternatives) {
    return alternatives[random.nextInt(alternatives.length)];
  }
}
