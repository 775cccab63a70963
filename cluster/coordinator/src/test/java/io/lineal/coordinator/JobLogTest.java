package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.TIMEOUT;
import static io.lineal.coordinator.TestCluster.createRequest;
import static io.lineal.coordinator.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.SubmissionKeys;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.coordinator.log.LogCodec;
import io.lineal.core.error.ErrorCode;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.storage.log.FencedLog;
import io.lineal.storage.log.LogPayload;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the state directory holds, and what a coordinator makes of damage to it. */
@Timeout(120)
class JobLogTest {
  private static final JobRequest KEYED_APPEND =
      createRequest("INSERT INTO t SELECT 1 AS id").withSubmissionKey("nightly");

  private TestCluster cluster;
  private FaultyStore leaderStore;
  private Coordinator leader;
  private JobService service;

  /** The short timeouts below bound a takeover, so the loading of classes must precede them. */
  @BeforeAll
  static void warmUpJvm(@TempDir Path warmUpDirectory) throws InterruptedException {
    try (TestCluster warmUpCluster = new TestCluster(warmUpDirectory)) {
      Coordinator coordinator = warmUpCluster.startLeader(warmUpCluster.createStore());
      warmUpCluster.startWorker(warmUpCluster.createStore(), coordinator);
      TestCluster.runJob(warmUpCluster.createClient(coordinator), KEYED_APPEND.sql());
    }
  }

  @BeforeEach
  void startCluster(@TempDir Path directory) throws InterruptedException {
    cluster = new TestCluster(directory);
    startLeader();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void newLeaderWritesTheMissingHistoryOfACleanedJob() throws Exception {
    cluster.startWorker(cluster.createStore(), leader);
    runJob(KEYED_APPEND);
    waitForHistory(1);
    // Its cleanup is logged long before these have run.
    IntStream.range(0, 5).forEach(_ -> runJob(createRequest("SELECT 1")));
    leader.close();
    Directories.deleteRecursively(cluster.directory.resolve("state/history-v1"));
    Directories.deleteRecursively(cluster.directory.resolve("state/submission-keys-v1"));

    startLeader();

    waitForHistory(6);
    assertThat(cluster.listFiles("state/submission-keys-v1")).hasSize(1);
  }

  @Test
  void keyThatNamesAnUnknownJobStartsNoSecondJob() throws Exception {
    cluster.startWorker(cluster.createStore(), leader);
    runJob(KEYED_APPEND);
    waitForHistory(1);
    leader.close();
    Directories.deleteRecursively(cluster.directory.resolve("state/log"));
    Files.writeString(
        Uris.convertToPath(cluster.listFiles("state/submission-keys-v1").getFirst()),
        "\"20270101-000000000-0123456789\"");

    startLeader();

    assertThatThrownBy(() -> service.submitJob(KEYED_APPEND))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CORRUPT_INPUT)
        .hasMessageContaining("'nightly' has been used");
  }

  @Test
  void unmountedStateIsAnOutage() throws Exception {
    Path state = cluster.directory.resolve("state");
    Path disk = cluster.directory.resolve("disk");
    // A write that is in flight would recreate the log's directory.
    waitUntil(
        "the term has reserved its stop record",
        () -> cluster.listFiles("state/log").stream().anyMatch(uri -> uri.endsWith(".record")));
    Files.move(state, disk);

    assertThatThrownBy(() -> service.submitJob(KEYED_APPEND))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);

    // A heartbeat that was being written may have recreated its directory.
    assertThat(state.resolve("log")).doesNotExist();
    waitUntil("the state is mounted again", () -> replaceDirectory(state, disk));
    cluster.startWorker(cluster.createStore(), leader);
    runJob(KEYED_APPEND);
    assertThat(service.getClusterStatus().epoch()).isEqualTo(1);
  }

  @Test
  void logStaysSmallAfterJobsWithLargeScripts() throws InterruptedException {
    List<JobRequest> requests = new ArrayList<>();
    List<String> jobIds = new ArrayList<>();
    String sql = "SELECT 1 -- " + "x".repeat(4_000_000);
    for (int index = 0; index < 20; index++) {
      requests.add(
          createRequest(sql).withSubmissionKey(SubmissionKeys.formatGeneratedKey("key" + index)));
      jobIds.add(service.submitJob(requests.getLast()).jobId());
      service.cancelJob(jobIds.getLast());
      waitForHistory(index + 1);
    }
    leader.close();

    // The jobs have logged 160 MB, and ended jobs alone have 80 MB.
    assertThat(cluster.createStore().asStore().listObjects(cluster.getUri("state/log")))
        .satisfies(
            objects ->
                assertThat(objects.stream().mapToLong(Store.ObjectInfo::size).sum())
                    .isLessThan(130_000_000));
    startLeader();
    JobStatus first = service.submitJob(requests.getFirst());
    assertThat(first.jobId()).isEqualTo(jobIds.getFirst());
    assertThat(first.state()).isEqualTo(JobState.CANCELLED);
    assertThat(first.sql().equals(sql)).isTrue();
  }

  @Test
  void concurrentAppendsToOneTableLoseNoRace() throws InterruptedException {
    int jobCount = 20;
    List<String> jobIds =
        IntStream.range(0, jobCount)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    8,
                    index ->
                        service
                            .submitJob(createRequest("INSERT INTO t SELECT " + index + " AS id"))
                            .jobId()))
            .toList();
    cluster.startWorker(cluster.createStore(), leader);

    assertThat(jobIds)
        .allMatch(jobId -> service.waitForJob(jobId, TIMEOUT).state() == JobState.SUCCEEDED);
    waitForHistory(jobCount);
    assertThat(countStartedCommits()).isEqualTo(jobCount);
    assertThat(TestCluster.queryRows(service, "SELECT COUNT(DISTINCT id), COUNT(*) FROM t"))
        .containsExactly(List.of(20L, 20L));
  }

  @Test
  void standbyReplacesALeaderWhoseLogWritesFail() {
    Coordinator standby = cluster.startCoordinator(cluster.createStore());
    cluster.startWorker(cluster.createStore(), leader, standby);
    leaderStore.failWritesTo("/log/");
    service = cluster.createClient(leader, standby);

    runJob(KEYED_APPEND);

    assertThat(standby.isLeader()).isTrue();
  }

  @Test
  void failedSnapshotDoesNotBlockTheLog() {
    leaderStore.failWritesTo("/snapshots/");

    // Each job takes at least two entries, and a snapshot is due after 500.
    for (int index = 0; index < 260; index++) {
      service.cancelJob(service.submitJob(createRequest("SELECT 1")).jobId());
    }

    assertThat(cluster.listFiles("state/log/entries")).hasSizeGreaterThan(520);
  }

  @Test
  void standbyReplacesALeaderWhoseWarehouseIsReadOnly() throws Exception {
    Files.createDirectories(cluster.directory.resolve("warehouse/other"));
    Coordinator standby = cluster.startCoordinator(cluster.createStore());
    cluster.startWorker(cluster.createStore(), leader, standby);
    leaderStore.denyWritesTo("/warehouse/");
    JobService client = cluster.createClient(leader, standby);

    JobStatus denied =
        client.waitForJob(client.submitJob(KEYED_APPEND).jobId(), Duration.ofSeconds(60));
    TestCluster.waitUntil("the takeover", () -> client.getClusterStatus().epoch() > 1);
    JobStatus retried = TestCluster.runJob(client, "CREATE TABLE u AS SELECT 1 AS a");

    assertThat(denied.errorCode()).isEqualTo(ErrorCode.ACCESS_DENIED);
    assertThat(retried.state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void standbyReplacesALeaderThatAloneCannotWriteTheWarehouse() throws IOException {
    Files.createDirectories(cluster.directory.resolve("warehouse/other"));

    assertJobSucceedsAfterWarehouseWritesFail();
  }

  @Test
  void standbyReplacesALeaderThatAloneCannotWriteAnEmptyWarehouse() {
    assertJobSucceedsAfterWarehouseWritesFail();
  }

  @Test
  void standbyReplacesALeaderWhosePublicationFails() {
    // The manifests of the preparation are still written.
    leaderStore.failWritesTo(".metadata.json", ".lineal-write-probe-");

    assertStandbyFinishesJob();
  }

  @Test
  void standbyReplacesALeaderWhoseWarehouseHangs() throws IOException {
    Files.createDirectories(cluster.directory.resolve("warehouse/t/data"));
    leaderStore.blockWritesTo("/warehouse/");

    assertStandbyFinishesJob();
  }

  @Test
  void replacedLeaderWithAHungThreadCanLeadAgain() throws Exception {
    Files.createDirectories(cluster.directory.resolve("warehouse/t/data"));
    leaderStore.blockWritesTo("/warehouse/");
    service.submitJob(KEYED_APPEND);
    leaderStore.awaitBlockedWrite();

    FencedLog successor =
        new FencedLog(cluster.createStore().asStore(), cluster.getUri("state/log"), "successor");
    do {
      var _ = successor.readUpdate();
    } while (!successor.takeOver(new byte[0]));
    waitUntil("the term has ended", () -> !leader.isLeader());

    waitUntil("the coordinator leads again", leader::isLeader);
    assertThat(service.getClusterStatus().epoch()).isEqualTo(3);
    // Nothing waits for the abandoned thread, so its write would race with the directory's removal.
    leaderStore.failWritesTo("/warehouse/");
  }

  @Test
  @Timeout(45)
  void idleWarehousesKeepNoCommitThreads() throws InterruptedException {
    Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
    cluster.startWorker(cluster.createStore(), leader);
    for (int index = 0; index < 3; index++) {
      runJob(new JobRequest(KEYED_APPEND.sql(), Map.of(), cluster.getUri("warehouse" + index)));
    }

    waitUntil(
        "the commit and cleanup threads have ended",
        () ->
            Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches("(probe|commit|publish|cleanup).*"))
                .allMatch(earlierThreads::contains));
  }

  @Test
  void jobsOfAHungWarehouseBlockNoOtherWarehouse() throws InterruptedException {
    cluster.startWorker(cluster.createStore(), leader);
    leaderStore.blockWritesTo("/hung/");
    for (int index = 0; index < 16; index++) {
      service.submitJob(new JobRequest(KEYED_APPEND.sql(), Map.of(), cluster.getUri("hung")));
    }
    waitUntil("all volume checks hang", () -> leaderStore.getBlockedWriteCount() >= 16);

    runJob(KEYED_APPEND);
  }

  @Test
  void standbyReplacesALeaderThatAloneCannotWriteADataDirectory() {
    Coordinator standby = cluster.startCoordinator(cluster.createStore());
    cluster.startWorker(cluster.createStore(), leader, standby);
    leaderStore.failWritesTo("/external/");
    service = cluster.createClient(leader, standby);
    String definition =
        cluster.getUri("warehouse/t") + "?data_directory=" + cluster.getUri("external/t");

    runJob(new JobRequest(KEYED_APPEND.sql(), Map.of("t", definition), null));

    assertThat(standby.isLeader()).isTrue();
  }

  @Test
  void copyOfTheStateCleansACancelledJobOnlyAfterTheOriginalHasStopped(@TempDir Path copyDirectory)
      throws Exception {
    String jobId = service.submitJob(KEYED_APPEND).jobId();
    cluster.stageFile("t", jobId);
    try (TestCluster copy = new TestCluster(copyDirectory)) {
      JobService copyService = startCopy(copy).getJobService();

      copyService.cancelJob(jobId);

      assertThat(copyService.waitForJob(jobId, TIMEOUT).state()).isEqualTo(JobState.CANCELLED);
      assertThat(service.waitForJob(jobId, Duration.ofSeconds(1)).errorCode()).isNull();
      assertThat(cluster.listFiles("warehouse")).isNotEmpty();
      leader.close();
      waitUntil("the copy has cleaned the job", () -> cluster.listFiles("warehouse").isEmpty());
    }
  }

  @Test
  void copyOfTheStateResumesAJobOfAnExitedCoordinator(@TempDir Path copyDirectory)
      throws Exception {
    String jobId = service.submitJob(KEYED_APPEND).jobId();
    cluster.stageFile("t", jobId);
    leaderStore.crashNow();
    try (TestCluster copy = new TestCluster(copyDirectory)) {
      Coordinator copyLeader = startCopy(copy);
      copy.startWorker(copy.createStore(), copyLeader);

      assertThat(copyLeader.getJobService().waitForJob(jobId, Duration.ofSeconds(10)).state())
          .isEqualTo(JobState.SUCCEEDED);
    }
  }

  @Test
  void movedStateResumesAWriteOnLiveWorkers() throws Exception {
    FaultyStore workerStore = cluster.createStore();
    workerStore.blockWritesTo("/warehouse/");
    cluster.startWorker(workerStore, leader);
    JobRequest request =
        createRequest("INSERT INTO t SELECT id FROM range(0, 64, 1, 64)")
            .withSettings(Map.of("progress.timeout_seconds", "5"));
    String jobId = service.submitJob(request).jobId();
    workerStore.awaitBlockedWrite();

    JobService movedService = moveState();
    workerStore.releaseWrites();

    assertThat(movedService.waitForJob(jobId, TIMEOUT).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void movedStateResumesAWriteWithAJar() throws Exception {
    Path jar = cluster.directory.resolve("library.jar");
    new JarOutputStream(Files.newOutputStream(jar), new Manifest()).close();
    JobRequest request =
        new JobRequest(
            KEYED_APPEND.sql(), Map.of(), null, Map.of(), Map.of(), List.of(jar.toString()), null);
    String jobId = service.submitJob(request).jobId();

    JobService movedService = moveState();
    cluster.startWorker(cluster.createStore(), leader);
    cluster.startWorker(cluster.createStore(), leader);

    assertThat(movedService.waitForJob(jobId, TIMEOUT).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void movedStateKeepsTheAcceptedResultOfAPendingQuery() throws Exception {
    cluster.startWorker(cluster.createStore(), leader);
    leaderStore.blockWritesTo("decision.json");
    String jobId = service.submitJob(createRequest(KEYED_APPEND.sql() + "; SELECT 7L")).jobId();
    leaderStore.awaitBlockedWrite();
    leaderStore.crashNow();
    leaderStore.releaseWrites();

    JobService movedService = moveState();

    assertThat(movedService.waitForJob(jobId, TIMEOUT).state()).isEqualTo(JobState.SUCCEEDED);
    List<Object> values = new ArrayList<>();
    movedService.readResult(jobId, 0, values::addAll);
    assertThat(values).containsExactly(7L);
  }

  private JobService moveState() throws Exception {
    InetSocketAddress address = leader.getControlAddress();
    leader.close();
    Files.move(cluster.directory.resolve("state"), cluster.directory.resolve("moved"));
    leader = cluster.startWithState(cluster.createStore(), "moved", null, address);
    waitUntil("the coordinator leads", leader::isLeader);
    return leader.getJobService();
  }

  @Test
  void movedStateResumesAPendingWrite(@TempDir Path movedDirectory) throws Exception {
    String jobId = service.submitJob(KEYED_APPEND).jobId();
    leader.close();
    Files.move(cluster.directory.resolve("state"), movedDirectory.resolve("state"));
    try (TestCluster moved = new TestCluster(movedDirectory)) {
      Coordinator movedLeader = moved.startLeader(moved.createStore());
      moved.startWorker(moved.createStore(), movedLeader);
      moved.startWorker(moved.createStore(), movedLeader);

      assertThat(movedLeader.getJobService().waitForJob(jobId, TIMEOUT).state())
          .isEqualTo(JobState.SUCCEEDED);
    }
  }

  private Coordinator startCopy(TestCluster copy) throws InterruptedException {
    Store store = copy.createStore().asStore();
    for (String uri : cluster.listFiles("state/log")) {
      store.putIfAbsent(
          uri.replace(cluster.getUri("state"), copy.getUri("state")), store.readObject(uri));
    }
    return copy.startLeader(copy.createStore());
  }

  private void assertStandbyFinishesJob() {
    Coordinator standby = cluster.startCoordinator(cluster.createStore());
    cluster.startWorker(cluster.createStore(), leader, standby);
    service = cluster.createClient(leader, standby);

    runJob(KEYED_APPEND);

    assertThat(standby.isLeader()).isTrue();
  }

  private void assertJobSucceedsAfterWarehouseWritesFail() {
    Coordinator standby = cluster.startCoordinator(cluster.createStore());
    cluster.startWorker(cluster.createStore(), leader, standby);
    leaderStore.failWritesTo("/warehouse/");
    JobService client = cluster.createClient(leader, standby);

    JobStatus status =
        client.waitForJob(client.submitJob(KEYED_APPEND).jobId(), Duration.ofSeconds(15));

    assertThat(status.state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void warehouseThatNoCoordinatorCanWriteCausesNoTakeover() throws IOException {
    Files.createDirectories(cluster.directory.resolve("warehouse/other"));
    FaultyStore standbyStore = cluster.createStore();
    standbyStore.failWritesTo("/warehouse/");
    leaderStore.failWritesTo("/warehouse/");
    cluster.startCoordinator(standbyStore);

    service.waitForJob(service.submitJob(KEYED_APPEND).jobId(), Duration.ofSeconds(8));

    assertThat(service.getClusterStatus().epoch()).isEqualTo(1);
  }

  @Test
  void replayContinuesAfterAnUndecodableRecord() {
    String payload =
        new String(
            LogCodec.encodeRecords(List.of(new LogRecord.IntentResolved("job", true))),
            StandardCharsets.ISO_8859_1);
    // A field name of the same length keeps the Smile valid.
    byte[] undecodable =
        payload.replace("committed", "undefined").getBytes(StandardCharsets.ISO_8859_1);

    assertThatCode(() -> LogCodec.decodeRecords(LogPayload.wrapBytes(undecodable)))
        .doesNotThrowAnyException();
  }

  @Test
  void replayContinuesAfterAnUndecodableStatus() {
    cluster.startWorker(cluster.createStore(), leader);
    runJob(KEYED_APPEND);
    List<LogRecord> records =
        new FencedLog(cluster.createStore().asStore(), cluster.getUri("state/log"), "reader")
            .readUpdate().entries().stream()
                .flatMap(entry -> LogCodec.decodeRecords(entry).stream())
                .toList();
    byte[] undecodable =
        new String(LogCodec.encodeRecords(records), StandardCharsets.ISO_8859_1)
            .replace("wall_seconds", "unknown_name")
            .getBytes(StandardCharsets.ISO_8859_1);

    assertThatCode(() -> LogCodec.decodeRecords(LogPayload.wrapBytes(undecodable)))
        .doesNotThrowAnyException();
  }

  private long countStartedCommits() {
    return new FencedLog(cluster.createStore().asStore(), cluster.getUri("state/log"), "reader")
        .readUpdate().entries().stream()
            .flatMap(entry -> LogCodec.decodeRecords(entry).stream())
            .filter(LogRecord.CommitStarted.class::isInstance)
            .count();
  }

  private static boolean replaceDirectory(Path target, Path source) {
    try {
      Directories.deleteRecursively(target);
      Files.move(source, target);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private void startLeader() throws InterruptedException {
    leaderStore = cluster.createStore();
    leader = cluster.startLeader(leaderStore);
    service = leader.getJobService();
  }

  private void runJob(JobRequest request) {
    assertThat(service.waitForJob(service.submitJob(request).jobId(), TIMEOUT).state())
        .isEqualTo(JobState.SUCCEEDED);
  }

  private void waitForHistory(int jobCount) throws InterruptedException {
    waitUntil(
        "history has " + jobCount + " jobs",
        () ->
            cluster.listFiles("state/history-v1").stream().filter(StoredJson::isJsonObject).count()
                == jobCount);
  }
}
