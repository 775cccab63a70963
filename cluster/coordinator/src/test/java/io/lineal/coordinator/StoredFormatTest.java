package io.lineal.coordinator;

import static io.lineal.coordinator.StoredFormatSample.ROOT_URI;
import static io.lineal.coordinator.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.JobSummary;
import io.lineal.coordinator.log.LogCodec;
import io.lineal.core.error.ErrorCode;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.storage.log.FencedLog;
import io.lineal.table.maintenance.TableMaintenance;
import io.lineal.table.maintenance.Verification;
import io.lineal.worker.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens the job log, history and table that each release wrote. Never change a released sample. To
 * add one, copy {@code target/stored-formats} to {@code src/test/resources/stored-formats/VERSION}.
 */
@Timeout(120)
class StoredFormatTest {
  private static final Path MODULE =
      Path.of(System.getProperty("lineal.home"), "cluster/coordinator");

  /** The sample of an earlier release has a prefix of these jobs. */
  private static final List<JobRequest> JOBS =
      List.of(
          StoredFormatSample.PENDING_JOB,
          StoredFormatSample.COMMITTING_JOB,
          StoredFormatSample.ENDED_JOB,
          StoredFormatSample.VIEW_JOB,
          StoredFormatSample.NAMESPACE_JOB);

  @TempDir Path scratchDirectory;

  @ParameterizedTest
  @CsvSource({"0.1.0, 3", "0.2.0, 3", "ac5a70b3, 3", "0.3.0, 3", "0.4.0, 4", "0.4.1, 5"})
  void resumesFromTheObjectsOfARelease(String version, int jobCount) throws Exception {
    assertResumes(
        loadSample(MODULE.resolve("src/test/resources/stored-formats").resolve(version)), jobCount);
  }

  /** Entry 2 of the sample submits a job with a second plan, to which entry 5 switches. */
  @ParameterizedTest
  @CsvSource({"4, 1", "5, 4", "6, 4"})
  void resumesAJobWithAFallbackPlan(int entryCount, int expectedFirstStageId) throws Exception {
    Store store = loadSample(MODULE.resolve("src/test/resources/stored-formats/0.4.1-fallback"));
    store.deleteObjects(
        store.listObjects(ROOT_URI + "/state/log/entries").stream()
            .map(Store.ObjectInfo::uri)
            .skip(entryCount)
            .toList());

    try (Coordinator leader = StoredFormatSample.startLeader(store);
        Worker _ = StoredFormatSample.startWorker(store, leader, scratchDirectory)) {
      JobService service = leader.getJobService();
      JobStatus status = service.waitForJob(service.listJobs(1, null).getFirst().jobId(), TIMEOUT);
      List<List<Object>> rows = new ArrayList<>();
      service.readResult(status.jobId(), 0, rows::add);

      assertThat(rows).hasToString("[[19999, 199990000]]");
      assertThat(status.stages().getFirst().id()).isEqualTo(expectedFirstStageId);
    }
  }

  @Test
  void resumesFromTheObjectsOfThisBuild() throws Exception {
    Path directory = MODULE.resolve("target/stored-formats");
    saveSample(StoredFormatSample.createSample(scratchDirectory), directory);

    assertResumes(loadSample(directory), JOBS.size());
  }

  @Test
  void keepsTheKeyOfAnEarlierReleasesJobWhoseCommitTheLogLacks() throws Exception {
    Path sample = MODULE.resolve("src/test/resources/stored-formats/0.3.0");
    Store store = loadSample(sample);
    try (Coordinator leader = StoredFormatSample.startLeader(store)) {
      JobService service = leader.getJobService();
      service.waitForJob(service.submitJob(StoredFormatSample.COMMITTING_JOB).jobId(), TIMEOUT);
    }
    // The backup's log ends before entry 13, which has the job's intent.
    Store restored = loadSample(sample);
    restored.deleteObjects(
        Stream.of(13, 14).map((ROOT_URI + "/state/log/entries/%019d")::formatted).toList());
    copyObjects(store, ROOT_URI + "/warehouse", restored, ROOT_URI + "/warehouse");

    try (Coordinator leader = StoredFormatSample.startLeader(restored);
        Worker _ = StoredFormatSample.startWorker(restored, leader, scratchDirectory)) {
      JobService service = leader.getJobService();
      String jobId = service.submitJob(StoredFormatSample.COMMITTING_JOB).jobId();

      assertThat(service.waitForJob(jobId, TIMEOUT).errorCode())
          .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
      assertThat(service.submitJob(StoredFormatSample.COMMITTING_JOB).jobId()).isEqualTo(jobId);
      assertThat(TestCluster.queryRows(service, "SELECT COUNT(*), SUM(id) FROM t"))
          .hasToString("[[6, 31]]");
    }
  }

  @Test
  void keyOfAnEarlierReleaseReportsAnExpiredCommit() throws Exception {
    Store store = loadSample(MODULE.resolve("src/test/resources/stored-formats/0.3.0"));
    try (Coordinator leader = StoredFormatSample.startLeader(store);
        Worker _ = StoredFormatSample.startWorker(store, leader, scratchDirectory)) {
      JobService service = leader.getJobService();
      service.waitForJob(service.submitJob(StoredFormatSample.COMMITTING_JOB).jobId(), TIMEOUT);
      TestCluster.queryRows(
          service,
          "CALL system.expire_snapshots(table => 't', older_than => TIMESTAMP '2100-01-01 00:00:00')");
      assertThat(
              TestCluster.queryRows(
                  service, "SELECT count(*) FROM t.snapshots WHERE parent_id IS NULL"))
          .hasToString("[[0]]");

      assertThat(service.submitJob(StoredFormatSample.ENDED_JOB).attached()).isTrue();
    }
  }

  @Test
  void keyOfAnEarlierReleaseReportsNoCommitThatARestoreHasUndone() throws Exception {
    Store store = loadSample(MODULE.resolve("src/test/resources/stored-formats/0.3.0"));
    store.deleteObjects(
        store.listObjects(ROOT_URI + "/warehouse").stream().map(Store.ObjectInfo::uri).toList());

    try (Coordinator leader = StoredFormatSample.startLeader(store)) {
      assertThatThrownBy(() -> leader.getJobService().submitJob(StoredFormatSample.ENDED_JOB))
          .hasMessageContaining("lacks its commit");
    }
  }

  @Test
  void resolvesTheIntentOfAPlanThatItCannotDecode() throws Exception {
    Store store = StoredFormatSample.createSample(scratchDirectory);
    FencedLog log = new FencedLog(store, ROOT_URI + "/state/log", "test");
    FencedLog.Update update = log.readUpdate();
    List<LogRecord> records = new ArrayList<>(LogCodec.decodeRecords(update.snapshot()));
    update.entries().forEach(entry -> records.addAll(LogCodec.decodeRecords(entry)));
    String payload = new String(LogCodec.encodeRecords(records), StandardCharsets.ISO_8859_1);
    assertThat(log.takeOver(new byte[0])).isTrue();
    // A field name of the same length keeps the Smile valid.
    log.writeSnapshot(
            payload
                .replace("submit_time_micros", "unknown_field_name")
                .getBytes(StandardCharsets.ISO_8859_1))
        .run();

    try (Coordinator leader = StoredFormatSample.startLeader(store);
        Worker _ = StoredFormatSample.startWorker(store, leader, scratchDirectory)) {
      JobService service = leader.getJobService();
      String jobId = service.submitJob(StoredFormatSample.COMMITTING_JOB).jobId();

      JobStatus status = service.waitForJob(jobId, TIMEOUT);
      assertThat(status.state()).isEqualTo(JobState.SUCCEEDED);
      assertThat(status.outputs()).extracting(JobStatus.Output::table).containsExactly("t");
      // Only an outline has no accepted task.
      assertThat(status.stages()).allMatch(stage -> stage.completedTaskCount() == 0);
      assertThat(TestCluster.queryRows(service, "SELECT COUNT(*), SUM(id) FROM t"))
          .hasToString("[[6, 31]]");
    }
  }

  private void assertResumes(Store store, int jobCount) throws InterruptedException {
    List<JobRequest> jobs = JOBS.subList(0, jobCount);
    String checkpointUri = ROOT_URI + "/state/checkpoints";
    assertThat(store.listObjects(checkpointUri)).isNotEmpty();
    try (Coordinator leader = StoredFormatSample.startLeader(store);
        Worker _ = StoredFormatSample.startWorker(store, leader, scratchDirectory)) {
      JobService service = leader.getJobService();
      List<String> jobIds = service.listJobs(10, null).stream().map(JobSummary::jobId).toList();

      assertThat(jobs.stream().map(request -> service.submitJob(request).jobId()))
          .containsExactlyInAnyOrderElementsOf(jobIds);
      assertThat(jobIds)
          .allSatisfy(
              jobId ->
                  assertThat(service.waitForJob(jobId, TIMEOUT).state())
                      .isEqualTo(JobState.SUCCEEDED));
      List<List<Object>> rows = new ArrayList<>();
      service.readResult(service.submitJob(StoredFormatSample.PENDING_JOB).jobId(), 0, rows::add);
      assertThat(rows).hasToString("[[null, 6], [x, 6]]");
      assertThat(
              TestCluster.queryRows(
                  service,
                  "SELECT COUNT(*), SUM(id), SUM(amount), MAX(day), MAX(tags[0]), SUM(detail.a) FROM t"))
          .hasToString("[[6, 31, 1.50, 2027-01-02, 3, 6]]");
      if (jobs.contains(StoredFormatSample.VIEW_JOB)) {
        assertThat(TestCluster.queryRows(service, "SELECT largest_id FROM v"))
            .hasToString("[[13]]");
      }
      if (jobs.contains(StoredFormatSample.NAMESPACE_JOB)) {
        assertThat(TestCluster.queryRows(service, "DESCRIBE NAMESPACE shop"))
            .contains(List.of("Comment", "A sample"));
      }
      TestCluster.waitUntil(
          "the sample's checkpoints are deleted", () -> store.listObjects(checkpointUri).isEmpty());
    }
    assertThat(
            new TableMaintenance(store, "t", Map.of(), ROOT_URI + "/warehouse")
                .verifySnapshot(null))
        .returns(List.of(), Verification::problems)
        .returns(0, Verification::unrecordedFileCount);
  }

  private static Store loadSample(Path directory) {
    Store sample = new MemoryStore();
    try (Stores files = Stores.create()) {
      copyObjects(files, Uris.convertToUri(directory), sample, ROOT_URI);
    }
    return sample;
  }

  private static void saveSample(Store sample, Path directory) throws IOException {
    Directories.deleteRecursively(directory);
    try (Stores files = Stores.create()) {
      copyObjects(sample, ROOT_URI, files, Uris.convertToUri(directory));
    }
  }

  private static void copyObjects(Store source, String sourceUri, Store target, String targetUri) {
    for (Store.ObjectInfo object : source.listObjects(sourceUri)) {
      target.putObject(
          targetUri + object.uri().substring(sourceUri.length()),
          List.of(ByteBuffer.wrap(source.readObject(object.uri()))));
    }
  }
}
