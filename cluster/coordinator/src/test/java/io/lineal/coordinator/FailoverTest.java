package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.TIMEOUT;
import static io.lineal.coordinator.TestCluster.WRITE_SQL;
import static io.lineal.coordinator.TestCluster.assertTableComplete;
import static io.lineal.coordinator.TestCluster.createRequest;
import static io.lineal.coordinator.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.ExplainFormat;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.JobSummary;
import io.lineal.client.LinealClient;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.JobLayout;
import io.lineal.storage.log.FencedLog;
import io.lineal.table.maintenance.JobCleaner;
import io.lineal.worker.Worker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class FailoverTest {
  private TestCluster cluster;
  private FaultyStore leaderStore;
  private Coordinator leader;

  @BeforeEach
  void startLeader(@TempDir Path directory) throws InterruptedException {
    cluster = new TestCluster(directory);
    leaderStore = cluster.createStore();
    leader = cluster.startLeader(leaderStore);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void standbyAdoptsTheSegmentsOfACrashedLeader() throws InterruptedException {
    Coordinator standby = cluster.startCoordinator(cluster.createStore());
    FaultyStore workerStore = cluster.createStore();
    workerStore.blockWritesTo("/warehouse/");
    cluster.startWorker(workerStore, leader, standby);
    LinealClient client = cluster.createClient(leader, standby);
    String jobId = client.submitJob(createRequest(WRITE_SQL)).jobId();
    workerStore.awaitBlockedWrite();

    crashLeader();
    waitUntil("the standby leads", standby::isLeader);
    workerStore.releaseWrites();

    JobStatus status = client.waitForJob(jobId, TIMEOUT);
    assertThat(status.state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(status.stages())
        .allMatch(stage -> stage.attemptCount() == 1 && stage.recomputedTaskCount() == 0);
    assertThat(client.getClusterStatus().epoch()).isEqualTo(2);
    assertTableComplete(client);
  }

  @Test
  void nextLeaderResolvesACommitWhoseOutcomeWasNotLogged() throws InterruptedException {
    leaderStore.crashAfterWriteTo("v1.metadata.json");
    String jobId = leader.getJobService().submitJob(createRequest(WRITE_SQL)).jobId();
    cluster.startWorker(cluster.createStore(), leader);
    waitUntil("the leader crashes", leaderStore::hasCrashed);
    leader.close();

    Coordinator successor = cluster.startLeader(cluster.createStore());
    successor.getJobService().cancelJob(jobId);

    assertThat(successor.getJobService().waitForJob(jobId, TIMEOUT).state())
        .isEqualTo(JobState.SUCCEEDED);
    assertThat(cluster.listFiles("warehouse/t/metadata"))
        .filteredOn(uri -> uri.endsWith(".metadata.json"))
        .hasSize(1);
    cluster.startWorker(cluster.createStore(), successor);
    assertTableComplete(successor.getJobService());
  }

  @Test
  void standbyReplacesALeaderWhoseLogEntriesAreDenied() throws InterruptedException {
    Coordinator standby = cluster.startCoordinator(cluster.createStore());
    leaderStore.denyWritesTo("/log/");

    assertThatThrownBy(() -> leader.getJobService().submitJob(createRequest(WRITE_SQL)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_LEADER);

    waitUntil("the standby leads", standby::isLeader);
  }

  @Test
  void refusesASubmitWhoseLogEntryTheStoreRejects() {
    LinealClient client = cluster.createClient(leader);
    JobRequest request = createRequest(WRITE_SQL).withSubmissionKey("nightly");
    leaderStore.setMaxEntryBytes(500);

    assertThatThrownBy(() -> client.submitJob(request))
        .hasMessageContainingAll("STORE_UNSUPPORTED", "Simulated size limit");

    leaderStore.setMaxEntryBytes(Integer.MAX_VALUE);
    assertThat(client.submitJob(request).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void failsAJobWhoseLogEntryTheStoreRejects() throws InterruptedException {
    LinealClient client = cluster.createClient(leader);
    String columns =
        IntStream.range(0, 400).mapToObj(i -> "1 c" + i).collect(Collectors.joining(", "));
    String jobId = client.submitJob(createRequest("CREATE TABLE t AS SELECT " + columns)).jobId();
    // Only a batch's report names a manifest.
    leaderStore.rejectEntriesContaining("-m0.avro");

    cluster.startWorker(cluster.createStore(), leader);

    assertThat(client.waitForJob(jobId, TIMEOUT).errorMessage()).contains("Simulated size limit");
    leaderStore.setMaxEntryBytes(20_000);
    String nextJobId = client.submitJob(createRequest(WRITE_SQL)).jobId();
    assertThat(client.waitForJob(nextJobId, TIMEOUT).state()).isEqualTo(JobState.SUCCEEDED);
    assertTableComplete(client);
  }

  @Test
  void endsAJobWhoseEndRecordTheStoreRejects() throws InterruptedException {
    JobRequest request = createRequest("SELECT 1 -- " + "c".repeat(30_000));
    String jobId = cluster.createClient(leader).submitJob(request).jobId();
    leaderStore.setMaxEntryBytes(20_000);

    cluster.startWorker(cluster.createStore(), leader);

    waitUntil(
        "the job ends, or a stop request has not helped",
        () ->
            leaderStore.getRejectedEntryCount() > 4
                || cluster.listFiles("state/history-v1").stream()
                    .anyMatch(StoredJson::isJsonObject));
    assertThat(leaderStore.getRejectedEntryCount()).isBetween(1, 4);
    leader.close();
    JobService successor = cluster.startLeader(cluster.createStore()).getJobService();
    assertThat(successor.waitForJob(jobId, TIMEOUT).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void nextLeaderRefusesOnceAScriptWhosePlanningEndedInAFullHeap() throws InterruptedException {
    JobRequest request = createRequest(WRITE_SQL);
    leader.close();
    String markerName = "state/planning-markers-v1/" + JobAttachment.digestRequest(request);
    cluster.createStore().asStore().putObject(cluster.getUri(markerName), List.of());
    LinealClient client = cluster.createClient(cluster.startLeader(cluster.createStore()));

    assertThat(client.submitJob(createRequest("SELECT 1")).state()).isEqualTo(JobState.RUNNING);
    assertThatThrownBy(() -> client.submitJob(request)).hasMessageContaining("full heap");
    assertThat(client.submitJob(request).state()).isEqualTo(JobState.RUNNING);
    assertThat(cluster.listFiles("state/planning-markers-v1")).isEmpty();
  }

  @Test
  void nextLeaderRefusesOnceToExplainSuchAScript() throws InterruptedException {
    JobRequest request = createRequest(WRITE_SQL);
    leader.close();
    String markerName = "state/planning-markers-v1/" + JobAttachment.digestRequest(request);
    cluster.createStore().asStore().putObject(cluster.getUri(markerName), List.of());
    JobService successor = cluster.startLeader(cluster.createStore()).getJobService();

    assertThatThrownBy(() -> successor.explainJob(request, ExplainFormat.TEXT))
        .hasMessageContaining("full heap");
    assertThat(successor.explainJob(request, ExplainFormat.TEXT)).isNotEmpty();
  }

  /** The markers are those that {@code HeapExhaustionGuard} leaves when a leader dies. */
  @ParameterizedTest
  @CsvSource({"commit, OUT_OF_MEMORY", "commit revocation, OUTCOME_UNKNOWN"})
  void nextLeaderDoesNotRepeatACommitThatEndedInAFullHeap(String stepNames, ErrorCode expectedCode)
      throws InterruptedException {
    cluster.startWorker(cluster.createStore(), leader);
    TestCluster.runJob(leader.getJobService(), "INSERT INTO t SELECT 1 id");
    leaderStore.crashAfterWriteTo("decision.json");
    String jobId =
        leader.getJobService().submitJob(createRequest("INSERT INTO t SELECT 2 id")).jobId();
    waitUntil("the leader crashes", leaderStore::hasCrashed);
    leader.close();
    String directoryUri =
        JobLayout.listCheckpointDirectories(cluster.getUri("state"), jobId).getFirst();
    for (String stepName : stepNames.split(" ", -1)) {
      String markerUri = "%s/%s-0-full-heap".formatted(directoryUri, stepName);
      cluster.createStore().asStore().putObject(markerUri, List.of());
    }

    Coordinator successor = cluster.startLeader(cluster.createStore());
    JobStatus status = successor.getJobService().waitForJob(jobId, TIMEOUT);

    assertThat(status.errorCode()).isEqualTo(expectedCode);
    assertThat(status.errorMessage()).contains("full heap");
    if (expectedCode == ErrorCode.OUT_OF_MEMORY) {
      cluster.startWorker(cluster.createStore(), successor);
      assertThat(TestCluster.queryRows(successor.getJobService(), "SELECT count(*) FROM t"))
          .containsExactly(List.of(1L));
    }
  }

  @Test
  void fencedLeaderAcknowledgesNothingAndStepsDown() throws Exception {
    leaderStore.blockWritesTo("/log/");
    CompletableFuture<JobStatus> submit =
        CompletableFuture.supplyAsync(
            () -> leader.getJobService().submitJob(createRequest(WRITE_SQL)),
            Thread::startVirtualThread);
    leaderStore.awaitBlockedWrite();
    FencedLog otherWriter =
        new FencedLog(cluster.createStore().asStore(), cluster.getUri("state/log"), "other");
    otherWriter.readUpdate();
    assertThat(otherWriter.takeOver(new byte[0])).isTrue();
    assertThat(submit).isNotDone();

    leaderStore.releaseWrites();

    assertThatThrownBy(submit::get)
        .cause()
        .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_LEADER);
    LinealClient client = cluster.createClient(leader);
    assertThat(client.getClusterStatus().epoch()).isEqualTo(3);
    assertThat(client.listJobs(10, null)).isEmpty();
  }

  @Test
  void jobsAndKeysSurviveLogTruncationAndARestartOfEveryProcess() throws InterruptedException {
    JobService service = leader.getJobService();
    JobRequest request = createRequest(WRITE_SQL).withSubmissionKey("nightly");
    String jobId = service.submitJob(request).jobId();
    int cancelledCount = 0;
    while (cluster.listFiles("state/log/snapshots").isEmpty()) {
      service.cancelJob(service.submitJob(createRequest("SELECT 1")).jobId());
      cancelledCount++;
    }
    waitUntil("the log is truncated", () -> cluster.listFiles("state/log/entries").size() < 100);
    leader.close();

    Coordinator successor = cluster.startLeader(cluster.createStore());
    cluster.startWorker(cluster.createStore(), successor);
    LinealClient client = cluster.createClient(successor);

    assertThat(client.submitJob(request).jobId()).isEqualTo(jobId);
    assertThat(client.waitForJob(jobId, TIMEOUT).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(client.listJobs(1000, null)).hasSize(cancelledCount + 1);
    assertTableComplete(client);
  }

  @Test
  void historyAnswersForJobsThatTheLogNoLongerHas() throws InterruptedException {
    Worker worker = cluster.startWorker(cluster.createStore(), leader);
    JobRequest request = createRequest(WRITE_SQL).withSubmissionKey("nightly");
    JobStatus status =
        leader
            .getJobService()
            .waitForJob(leader.getJobService().submitJob(request).jobId(), TIMEOUT);
    waitUntil(
        "history is written",
        () -> cluster.listFiles("state/history-v1").stream().anyMatch(StoredJson::isJsonObject));
    worker.close();
    leader.close();
    new JobCleaner(cluster.createStore().asStore()).deleteDirectory(cluster.getUri("state/log"));

    LinealClient client = cluster.createClient(cluster.startLeader(cluster.createStore()));

    assertThat(client.submitJob(request)).isEqualTo(status.markAttached());
    assertThat(client.listJobs(10, null))
        .extracting(JobSummary::jobId)
        .containsExactly(status.jobId());
  }

  @Test
  void fileThatAPausedWorkerWritesAfterCancellationIsDeleted() throws InterruptedException {
    FaultyStore workerStore = cluster.createStore();
    workerStore.blockWritesTo("/warehouse/");
    workerStore.crashAfterWriteTo("/warehouse/");
    cluster.startWorker(workerStore, leader);
    JobService service = leader.getJobService();
    String jobId = service.submitJob(createRequest(WRITE_SQL)).jobId();
    workerStore.awaitBlockedWrite();
    service.cancelJob(jobId);
    assertThat(service.waitForJob(jobId, TIMEOUT).state()).isEqualTo(JobState.CANCELLED);
    waitUntil("the first cleanup has run", () -> !cluster.listFiles("state/history-v1").isEmpty());

    workerStore.releaseWrites();

    waitUntil("the late file is written", workerStore::hasCrashed);
    waitUntil("the late file is deleted", () -> cluster.listFiles("warehouse").isEmpty());
  }

  @Test
  void clientsLeaveALeaderThatIsCutOffFromTheStore() throws InterruptedException {
    Coordinator standby = cluster.startCoordinator(cluster.createStore());
    LinealClient client = cluster.createClient(leader, standby);
    String jobId = client.submitJob(createRequest(WRITE_SQL)).jobId();

    leaderStore.setUnavailable(true);
    cluster.startWorker(cluster.createStore(), leader, standby);

    assertThat(client.waitForJob(jobId, TIMEOUT).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(List.of(leader.isLeader(), standby.isLeader())).containsExactly(false, true);
    leaderStore.setUnavailable(false);
    standby.close();
    assertTableComplete(client);
  }

  @Test
  void jobWaitsOutAStoreOutage() throws InterruptedException {
    LinealClient client = cluster.createClient(leader);
    String jobId = client.submitJob(createRequest(WRITE_SQL)).jobId();
    leaderStore.setUnavailable(true);
    cluster.startWorker(cluster.createStore(), leader);
    assertThat(client.waitForJob(jobId, Duration.ofSeconds(1)).state()).isEqualTo(JobState.RUNNING);

    leaderStore.setUnavailable(false);

    assertThat(client.waitForJob(jobId, TIMEOUT).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(client.getClusterStatus().epoch()).isEqualTo(1);
    waitUntil(
        "history is written",
        () -> cluster.listFiles("state/history-v1").stream().anyMatch(StoredJson::isJsonObject));
    leaderStore.setUnavailable(true);
    assertThat(client.getJobStatus(jobId).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void deepestAcceptedPlanCanBeReplayed() throws InterruptedException {
    String sql =
        "SELECT " + String.join(" + ", Collections.nCopies(395, "id")) + " FROM range(1, 2)";
    String jobId = cluster.createClient(leader).submitJob(createRequest(sql)).jobId();
    leader.close();

    Coordinator successor = cluster.startLeader(cluster.createStore());
    cluster.startWorker(cluster.createStore(), successor);

    assertThat(successor.getJobService().waitForJob(jobId, TIMEOUT).state())
        .isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void refusesJobsBeyondTheLimitUntilOneEnds() {
    JobService service = leader.getJobService();
    JobRequest request = createRequest("SELECT 1");
    List<String> jobIds =
        IntStream.range(0, 1000)
            .boxed()
            .gather(Gatherers.mapConcurrent(8, _ -> service.submitJob(request).jobId()))
            .toList();
    assertThatThrownBy(() -> service.submitJob(request))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_MANY_JOBS);

    service.cancelJob(jobIds.getFirst());
    service.waitForJob(jobIds.getFirst(), TIMEOUT);

    assertThat(service.submitJob(request).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void jobWithALongColumnNameAndAnUnpairedSurrogateCanBeReplayed() throws InterruptedException {
    String sql =
        "INSERT OVERWRITE t SELECT CONCAT('%s', id) FROM range(1) -- \ud800"
            .formatted("a".repeat(60_000));
    String jobId = cluster.createClient(leader).submitJob(createRequest(sql)).jobId();
    leader.close();

    Coordinator successor = cluster.startLeader(cluster.createStore());
    cluster.startWorker(cluster.createStore(), successor);

    assertThat(successor.getJobService().waitForJob(jobId, TIMEOUT).state())
        .isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void planThatIsTooDeepToDecodeIsRefusedBeforeItIsLogged() {
    String sql =
        "SELECT HASH(%s id %s) %s FROM range(1)"
            .formatted("ARRAY(".repeat(90), ")".repeat(90), " + id".repeat(300));

    assertThatThrownBy(() -> leader.getJobService().submitJob(createRequest(sql)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.SQL_UNSUPPORTED)
        .hasMessageContaining("when encoded");
    assertThat(leader.getJobService().listJobs(10, null)).isEmpty();
  }

  private void crashLeader() {
    leaderStore.crashNow();
    leader.close();
  }
}
