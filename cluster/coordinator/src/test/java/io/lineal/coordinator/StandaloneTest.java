package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.TIMEOUT;
import static io.lineal.coordinator.TestCluster.WRITE_SQL;
import static io.lineal.coordinator.TestCluster.assertTableComplete;
import static io.lineal.coordinator.TestCluster.createRequest;
import static io.lineal.coordinator.TestCluster.runJob;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.leader.Leader;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import io.lineal.table.maintenance.SnapshotInfo;
import io.lineal.table.maintenance.TableMaintenance;
import io.lineal.worker.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class StandaloneTest {
  private static final int MAX_WRITE_COUNT = 200;

  private static final String TWO_APPENDS_SQL =
      "INSERT INTO u SELECT 1 a; INSERT INTO t SELECT 1 a";

  @TempDir private Path directory;

  @Test
  void normalRunLeavesOnlyTheTable() throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      Coordinator coordinator = cluster.startStandalone(cluster.createStore());
      cluster.startWorker(cluster.createStore(), coordinator);
      JobStatus status = runJob(coordinator.getJobService(), WRITE_SQL);
      assertThat(status.outputs()).extracting(JobStatus.Output::rowCount).containsExactly(50L);
      assertThat(status.cpuSeconds()).isPositive();
      assertTableComplete(coordinator.getJobService());
    }
    try (Stream<Path> children = Files.list(directory.resolve("warehouse"))) {
      assertThat(children)
          .containsExactlyInAnyOrder(
              directory.resolve("warehouse/t"), directory.resolve("warehouse/.lineal-volume"));
    }
  }

  /** Covers every write from the first heartbeat to the deletion of the run's own directory. */
  @TestFactory
  Stream<DynamicTest> nextRunCleansUpAfterACrashAtEveryWrite() {
    Set<Boolean> commitOutcomes = new HashSet<>();
    return createCrashTests(
        (cluster, store) -> {
          boolean acknowledged = runUntilCrash(cluster, store);
          if (store.hasCrashed()) {
            commitOutcomes.add(recoverAndCheck(cluster, acknowledged));
          }
        },
        () -> assertThat(commitOutcomes).containsExactlyInAnyOrder(true, false));
  }

  /**
   * Returns one test for each write count from 1, whose store crashes after that many writes, up to
   * the first whose store does not crash. {@code finalCheck} follows. JUnit runs each test before
   * it asks for the next.
   */
  private Stream<DynamicTest> createCrashTests(
      BiConsumer<TestCluster, FaultyStore> testBody, Executable finalCheck) {
    AtomicBoolean hasNextCrashPoint = new AtomicBoolean(true);
    Stream<DynamicTest> crashTests =
        Stream.iterate(1, _ -> hasNextCrashPoint.getAndSet(false), writeCount -> writeCount + 1)
            .map(
                writeCount ->
                    DynamicTest.dynamicTest(
                        "after " + writeCount + " writes",
                        () -> hasNextCrashPoint.set(runCrashTest(writeCount, testBody))));
    return Stream.concat(crashTests, Stream.of(DynamicTest.dynamicTest("outcomes", finalCheck)));
  }

  /** Returns whether the store has crashed. {@code @Timeout} does not apply to a dynamic test. */
  private boolean runCrashTest(int writeCount, BiConsumer<TestCluster, FaultyStore> testBody) {
    assertThat(writeCount).as("writes of one run").isLessThan(MAX_WRITE_COUNT);
    return assertTimeoutPreemptively(
        TIMEOUT,
        () -> {
          try (TestCluster cluster = new TestCluster(directory.resolve("crash-" + writeCount))) {
            FaultyStore store = cluster.createStore();
            store.crashAfterWrites(writeCount);
            testBody.accept(cluster, store);
            return store.hasCrashed();
          }
        });
  }

  @Test
  void nextRunPublishesTheRemainingTablesOfAKilledRun() {
    try (TestCluster cluster = new TestCluster(directory)) {
      FaultyStore store = cluster.createStore();
      store.crashAfterWriteTo("u/metadata/v1.metadata.json");
      runAppend(cluster, store, TWO_APPENDS_SQL);

      cluster.startStandalone(cluster.createStore()).close();

      assertThat(cluster.listFiles("warehouse/u/data")).hasSize(1);
      assertThat(listHistory(cluster)).hasSize(1);
      assertThat(cluster.listFiles("warehouse/_lineal")).isEmpty();
    }
  }

  @TestFactory
  Stream<DynamicTest> appendThatIsMissingAfterACrashAtAnyWriteStaysMissing() {
    String sql = "INSERT INTO t SELECT 1 a";
    Set<Integer> snapshotCounts = new HashSet<>();
    return createCrashTests(
        (cluster, store) -> {
          runAppend(cluster, cluster.createStore(), sql);
          runAppend(cluster, store, sql);
          List<SnapshotInfo> history = listHistory(cluster);

          cluster.startStandalone(cluster.createStore()).close();

          assertThat(listHistory(cluster)).isEqualTo(history);
          assertThat(cluster.listFiles("warehouse/_lineal")).isEmpty();
          assertThat(cluster.listFiles("warehouse/t/data")).hasSameSizeAs(history);
          snapshotCounts.add(history.size());
        },
        () -> assertThat(snapshotCounts).containsExactlyInAnyOrder(1, 2));
  }

  private static void runAppend(TestCluster cluster, FaultyStore store, String sql) {
    try (Coordinator coordinator = cluster.startStandalone(store);
        Worker _ = cluster.startWorker(cluster.createStore(), coordinator)) {
      runJob(coordinator.getJobService(), sql);
    } catch (RuntimeException e) {
      assertThat(store.hasCrashed()).as("Failure without a crash: " + e).isTrue();
    }
  }

  private static List<SnapshotInfo> listHistory(TestCluster cluster) {
    return new TableMaintenance(
            cluster.createStore().asStore(), "t", Map.of(), cluster.getUri("warehouse"))
        .listHistory();
  }

  @TestFactory
  Stream<DynamicTest> repeatedSubmissionKeyNeverAppendsTwiceAfterACrashAtAnyWrite() {
    Set<String> outcomes = new HashSet<>();
    return createCrashTests(
        (cluster, store) -> {
          runKeyedAppend(cluster, store);
          String outcome = runKeyedAppend(cluster, cluster.createStore());
          outcomes.add(outcome);
          assertThat(
                  cluster.listFiles("warehouse/t").stream()
                      .filter(uri -> uri.endsWith(".metadata.json")))
              .as(outcome)
              .hasSize(outcome.endsWith("SUCCEEDED") ? 1 : 0);
        },
        () ->
            assertThat(outcomes).containsExactlyInAnyOrder("new SUCCEEDED", "attached SUCCEEDED"));
  }

  private static String runKeyedAppend(TestCluster cluster, FaultyStore store) {
    try (Coordinator coordinator = cluster.startStandalone(store);
        Worker _ = cluster.startWorker(cluster.createStore(), coordinator)) {
      JobService service = coordinator.getJobService();
      JobStatus status =
          service.submitJob(createRequest("INSERT INTO t SELECT 1 a").withSubmissionKey("key"));
      return (status.attached() ? "attached " : "new ")
          + service.waitForJob(status.jobId(), TIMEOUT).state();
    } catch (RuntimeException e) {
      return e instanceof LinealException failure ? failure.getCode().name() : e.toString();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO t SELECT 3", "CREATE OR REPLACE TABLE t AS SELECT 'x' a"})
  void swapWhoseLastTableConflictsPublishesNothing(String concurrentSql) {
    try (TestCluster cluster = new TestCluster(directory)) {
      Coordinator other = cluster.startStandalone(cluster.createStore());
      cluster.startWorker(cluster.createStore(), other);
      runJob(other.getJobService(), "CREATE TABLE u AS SELECT 1 a; CREATE TABLE t AS SELECT 2 a");
      Coordinator coordinator = cluster.startStandalone(cluster.createStore());
      JobService service = coordinator.getJobService();
      String sql =
          "INSERT OVERWRITE s TABLE u; INSERT OVERWRITE u TABLE t; INSERT OVERWRITE t TABLE s";
      String jobId = service.submitJob(createRequest(sql)).jobId();
      runJob(other.getJobService(), concurrentSql);

      cluster.startWorker(cluster.createStore(), coordinator);

      JobStatus status = service.waitForJob(jobId, TIMEOUT);
      assertThat(status.errorCode()).isEqualTo(ErrorCode.COMMIT_CONFLICT);
      assertThat(status.outputs()).isEmpty();
      coordinator.close();
      assertThat(cluster.listFiles("warehouse")).noneMatch(uri -> uri.contains(jobId));
    }
  }

  @Test
  void checkOfALaterCommitLeavesNoManifest() {
    try (TestCluster cluster = new TestCluster(directory)) {
      try (Coordinator coordinator = cluster.startStandalone(cluster.createStore());
          Worker _ = cluster.startWorker(cluster.createStore(), coordinator)) {
        runJob(coordinator.getJobService(), TWO_APPENDS_SQL);
      }

      assertThat(cluster.listFiles("warehouse/t"))
          .filteredOn(uri -> uri.endsWith(".avro"))
          .hasSize(2);
    }
  }

  @Test
  void closingDuringACommitsPreparationLeavesNoFile() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(directory)) {
      FaultyStore store = cluster.createStore();
      store.blockWritesTo("-m0.avro");
      Coordinator coordinator = cluster.startStandalone(store);
      cluster.startWorker(cluster.createStore(), coordinator);
      coordinator.getJobService().submitJob(createRequest(WRITE_SQL));
      store.awaitBlockedWrite();

      Thread closer = Thread.ofPlatform().start(coordinator::close);
      while (closer.isAlive() && !isClosingLeader(closer)) {
        Thread.sleep(10);
      }
      store.releaseWrites();
      closer.join();

      assertThat(cluster.listFiles("warehouse")).isEmpty();
    }
  }

  private static boolean isClosingLeader(Thread thread) {
    return Stream.of(thread.getStackTrace())
        .anyMatch(
            frame ->
                frame.getClassName().equals(Leader.class.getName())
                    && frame.getMethodName().equals("close"));
  }

  @Test
  void liveRunIsNotDisturbedByAnotherRun() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(directory)) {
      Coordinator first = cluster.startStandalone(cluster.createStore());
      String jobId = first.getJobService().submitJob(createRequest(WRITE_SQL)).jobId();

      cluster.startStandalone(cluster.createStore()).close();

      cluster.startWorker(cluster.createStore(), first);
      assertThat(first.getJobService().waitForJob(jobId, TIMEOUT).state())
          .isEqualTo(JobState.SUCCEEDED);
    }
  }

  @Test
  void runInACopyOfTheWarehouseLeavesTheOriginalsLiveRunAlone() throws Exception {
    try (TestCluster original = new TestCluster(directory.resolve("original"));
        TestCluster copy = new TestCluster(directory.resolve("copy"))) {
      FaultyStore store = original.createStore();
      store.blockWritesTo("-m0.avro");
      Coordinator coordinator = original.startStandalone(store);
      original.startWorker(original.createStore(), coordinator);
      JobService service = coordinator.getJobService();
      String jobId = service.submitJob(createRequest(WRITE_SQL)).jobId();
      store.awaitBlockedWrite();
      for (String uri : original.listFiles("warehouse")) {
        Path source = Uris.convertToPath(uri);
        // Another name, because one process never opens two lock files of the same name.
        Path target =
            copy.directory.resolve(
                original
                    .directory
                    .relativize(source)
                    .toString()
                    .replaceAll("(runs/|-run-)", "$1x"));
        Files.createDirectories(target.getParent());
        Files.copy(source, target);
      }

      copy.startStandalone(copy.createStore()).close();

      store.releaseWrites();
      assertThat(service.waitForJob(jobId, TIMEOUT).state()).isEqualTo(JobState.SUCCEEDED);
      assertTableComplete(service);
    }
  }

  @Test
  void runOfAnotherMachineIsFencedOnlyOnceItsHeartbeatHasExpired() throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      JobService remote = cluster.startStandalone(cluster.createStore()).getJobService();
      String jobId = remote.submitJob(createRequest(WRITE_SQL)).jobId();
      Files.delete(findFile(cluster, ".lock"));
      cluster.startStandalone(cluster.createStore()).close();
      remote.submitJob(createRequest("SELECT 1"));

      Files.setLastModifiedTime(findFile(cluster, "/heartbeat"), FileTime.fromMillis(0));
      cluster.startStandalone(cluster.createStore()).close();
      cluster.startStandalone(cluster.createStore()).close();

      assertThatThrownBy(() -> remote.waitForJob(jobId, TIMEOUT))
          .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN)
          .hasMessageContaining("fenced");
    }
  }

  private static Path findFile(TestCluster cluster, String suffix) {
    return Uris.convertToPath(
        cluster.listFiles("warehouse").stream()
            .filter(uri -> uri.endsWith(suffix))
            .findFirst()
            .orElseThrow());
  }

  private static boolean runUntilCrash(TestCluster cluster, FaultyStore store) {
    try (Coordinator coordinator = cluster.startStandalone(store);
        Worker _ = cluster.startWorker(cluster.createStore(), coordinator)) {
      return runJob(coordinator.getJobService(), WRITE_SQL).state() == JobState.SUCCEEDED;
    } catch (RuntimeException e) {
      assertThat(store.hasCrashed()).as("Failure without a crash: " + e).isTrue();
      return false;
    }
  }

  /** Returns whether the table was committed. */
  private static boolean recoverAndCheck(TestCluster cluster, boolean acknowledged) {
    boolean committed;
    try (Coordinator coordinator = cluster.startStandalone(cluster.createStore());
        Worker _ = cluster.startWorker(cluster.createStore(), coordinator)) {
      committed = Files.exists(cluster.directory.resolve("warehouse/t/metadata/v1.metadata.json"));
      if (committed || acknowledged) {
        assertTableComplete(coordinator.getJobService());
      }
    }
    assertThat(cluster.listFiles(committed ? "warehouse/_lineal" : "warehouse")).isEmpty();
    return committed;
  }
}
