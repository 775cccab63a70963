package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.TIMEOUT;
import static io.lineal.coordinator.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.TimelineEvent;
import io.lineal.coordinator.planning.JobPlanner;
import io.lineal.planner.session.SessionState;
import io.lineal.storage.Uris;
import io.lineal.worker.Worker;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A revision reads what the submit has pinned, also on another leader. */
@Timeout(120)
class RevisionInputsTest {
  private static final int ROW_COUNT = 50_000;

  /** The filter keeps every row, and is estimated to keep a two-hundredth. */
  private static final String JOIN =
      """
      SELECT count(*), max(b.url) FROM %1$s a
      JOIN (SELECT * FROM %1$s WHERE url LIKE :pattern AND url LIKE '%%y%%' AND url LIKE '%%z%%') b ON a.id = b.id + 1""";

  private static final List<List<Object>> EXPECTED_ROWS =
      List.of(List.of(ROW_COUNT - 1L, "xyz9999"));

  private TestCluster cluster;
  private FaultyStore leaderStore;
  private Coordinator leader;
  private Path filesDirectory;

  @BeforeEach
  void createInputs(@TempDir Path directory) throws InterruptedException {
    cluster = new TestCluster(directory);
    filesDirectory = directory.resolve("files");
    leaderStore = cluster.createStore();
    leader = cluster.startLeader(leaderStore);
    runWithWorker(
        "CREATE TABLE clicks AS SELECT id, concat('xyz', id) AS url FROM range(%d)"
            .formatted(ROW_COUNT),
        "CREATE VIEW stored AS TABLE clicks",
        "INSERT OVERWRITE DIRECTORY '%s' USING parquet TABLE clicks".formatted(filesDirectory));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresLaterFiles(boolean failsOver) throws Exception {
    String jobId = submitJoin("files", Map.of());
    addFile(Instant.now().plusSeconds(1));
    if (failsOver) {
      replaceLeader();
    }

    assertThat(listPlanEvents(finishJob(jobId))).containsExactly("PLAN_REVISED");
  }

  @Test
  void keepsThePlanIfANewLeaderCannotTellTheLaterFiles() throws Exception {
    String jobId = submitJoin("files", Map.of());
    addFile(Instant.EPOCH);
    replaceLeader();

    JobStatus status = finishJob(jobId);

    assertThat(listPlanEvents(status)).containsExactly("PLAN_KEPT");
    assertThat(status.timeline())
        .anyMatch(event -> event.message().contains("have changed since its submit"));
  }

  @Test
  void readsThePinnedVersionsOfTablesAndViews() throws Exception {
    String jobId = submitJoin("stored", Map.of());
    try (Coordinator other = cluster.startStandalone(cluster.createStore());
        Worker _ = cluster.startWorker(cluster.createStore(), other)) {
      runJobs(
          other,
          "INSERT OVERWRITE clicks VALUES (1, 'xyz')",
          "CREATE OR REPLACE VIEW stored AS SELECT 1L id, 'x' url");
    }
    replaceLeader();

    assertThat(listPlanEvents(finishJob(jobId))).containsExactly("PLAN_REVISED");
  }

  @Test
  void restoresTheTemporaryViewsOfASession() throws Exception {
    SessionState session =
        leader
            .getJobService()
            .analyzeScript(
                new JobRequest("CREATE TEMPORARY VIEW recent AS TABLE clicks", Map.of(), null),
                JobPlanner.NO_SESSION)
            .session();
    String jobId =
        leader
            .getJobService()
            .submitJob(createRequest("recent", Map.of()).withSubmissionKey("key"), session)
            .jobId();
    replaceLeader();

    assertThat(listPlanEvents(finishJob(jobId))).containsExactly("PLAN_REVISED");
  }

  @Test
  void aNewLeaderRepeatsAnInterruptedPlanning() throws Exception {
    String jobId = submitJoin("files", Map.of());
    CountDownLatch crash = new CountDownLatch(1);
    leaderStore.setRequestListener(
        uri -> {
          if (uri.endsWith(".parquet") && uri.contains("/files/")) {
            leaderStore.crashNow();
            crash.countDown();
          }
        });
    try (Worker _ = cluster.startWorker(cluster.createStore(), leader)) {
      crash.await();
    }
    replaceLeader();

    JobStatus status = finishJob(jobId);

    assertThat(status.timeline())
        .extracting(TimelineEvent::kind)
        .containsSubsequence("FAILOVER", "PLAN_REVISED");
    assertThat(leader.getJobService().getAnalyzedPlan(jobId))
        .contains("replace stages", "Stage " + status.stages().getLast().id() + ":");
  }

  @Test
  void aRedactedJobLeavesNoParameterOfItsRequest() throws Exception {
    JobStatus status = finishJob(submitJoin("files", Map.of("redact", "true")));

    assertThat(listPlanEvents(status)).containsExactly("PLAN_REVISED");
    waitUntil(
        "no state file has the parameter",
        () -> cluster.listFiles("state").stream().noneMatch(this::hasParameter));
  }

  private boolean hasParameter(String uri) {
    byte[] content = leaderStore.asStore().readObject(uri);
    return content != null && new String(content, StandardCharsets.ISO_8859_1).contains("secret");
  }

  private JobRequest createRequest(String table, Map<String, String> settings) {
    Map<String, String> allSettings = new HashMap<>(settings);
    allSettings.put("join.broadcast_threshold", "16k");
    return new JobRequest(
        JOIN.formatted(table),
        Map.of("files", cluster.getUri("files")),
        null,
        allSettings,
        Map.of("pattern", "%x%", "unused", "secret"),
        List.of(),
        null);
  }

  /** No worker runs yet, so the revision follows whatever the test does next. */
  private String submitJoin(String table, Map<String, String> settings) {
    return leader.getJobService().submitJob(createRequest(table, settings)).jobId();
  }

  private void addFile(Instant modificationTime) throws IOException {
    String uri =
        cluster.listFiles("files").stream()
            .filter(name -> name.endsWith(".parquet"))
            .findFirst()
            .orElseThrow();
    Files.setLastModifiedTime(
        Files.copy(Uris.convertToPath(uri), filesDirectory.resolve("later.parquet")),
        FileTime.from(modificationTime));
  }

  private void replaceLeader() throws InterruptedException {
    leader.close();
    leaderStore = cluster.createStore();
    leader = cluster.startLeader(leaderStore);
  }

  private JobStatus finishJob(String jobId) {
    cluster.startWorker(cluster.createStore(), leader);
    JobStatus status = leader.getJobService().waitForJob(jobId, TIMEOUT);
    assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
    List<List<Object>> rows = new ArrayList<>();
    leader.getJobService().readResult(jobId, 0, rows::add);
    assertThat(rows).isEqualTo(EXPECTED_ROWS);
    return status;
  }

  private void runWithWorker(String... scripts) {
    try (Worker _ = cluster.startWorker(cluster.createStore(), leader)) {
      runJobs(leader, scripts);
    }
  }

  private static void runJobs(Coordinator coordinator, String... scripts) {
    for (String sql : scripts) {
      JobStatus status = TestCluster.runJob(coordinator.getJobService(), sql);
      assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
    }
  }

  private static List<String> listPlanEvents(JobStatus status) {
    return status.timeline().stream()
        .map(TimelineEvent::kind)
        .filter(kind -> kind.startsWith("PLAN_"))
        .toList();
  }
}
