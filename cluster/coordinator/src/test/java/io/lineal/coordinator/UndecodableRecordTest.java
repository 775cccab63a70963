package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.storage.file.Directories;
import io.lineal.storage.log.FencedLog;
import io.lineal.storage.log.LogPayload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new leader replays the log of a committed job, in which one type of record is undecodable. */
@Timeout(120)
class UndecodableRecordTest {
  @ParameterizedTest
  @CsvSource({
    // The undecodable type, the first type that the log lacks, the job's query, and its outcome.
    "JobSubmitted, JobEnded, '', SUCCEEDED null 1",
    "JobSubmitted, CommitFinished, '', SUCCEEDED null 1",
    "JobSubmitted, JobEnded, ; SELECT 1, FAILED STORE_UNSUPPORTED 1",
    "BatchAccepted, JobEnded, '', SUCCEEDED null 1",
    "BatchAccepted, CommitStarted, '', SUCCEEDED null 1",
    "TimelineExtended, JobEnded, ; SELECT 1, FAILED STORE_UNSUPPORTED 1",
    "CommitStarted, JobEnded, '', SUCCEEDED null 1",
    "CommitFinished, JobEnded, '', FAILED OUTCOME_UNKNOWN 0",
    "CommitFinished, JobCleaned, '', SUCCEEDED null 1",
    "JobEnded, JobCleaned, ; SELECT 1, SUCCEEDED null 1"
  })
  void affectsOnlyItsJobAndKeepsTheTable(
      String undecodableType,
      String missingType,
      String query,
      String expectedOutcome,
      @TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      String jobId;
      try (Coordinator leader = cluster.startLeader(cluster.createStore())) {
        cluster.startWorker(cluster.createStore(), leader);
        jobId = TestCluster.runJob(leader.getJobService(), TestCluster.WRITE_SQL + query).jobId();
      }
      rewriteLog(cluster, undecodableType, missingType, record -> record);

      Coordinator leader = cluster.startLeader(cluster.createStore());
      JobService service = leader.getJobService();
      JobStatus status = service.waitForJob(jobId, TIMEOUT);

      assertThat(status.state() + " " + status.errorCode() + " " + status.outputs().size())
          .isEqualTo(expectedOutcome);
      cluster.startWorker(cluster.createStore(), leader);
      TestCluster.assertTableComplete(service);
    }
  }

  @ParameterizedTest
  @CsvSource({
    // The undecodable object is the one that has the field in the second column.
    "JobSubmitted, data_location, JobEnded, false, FAILED OUTCOME_UNKNOWN 0",
    "JobSubmitted, data_location, JobCleaned, false, SUCCEEDED null 1",
    "JobEnded, submission_key, JobCleaned, false, SUCCEEDED null 1",
    "JobEnded, submission_key, JobCleaned, true, SUCCEEDED null 1",
    "JobEnded, created, JobCleaned, false, FAILED OUTCOME_UNKNOWN 0",
    "JobEnded, created, JobCleaned, true, SUCCEEDED null 1"
  })
  void undecodableTargetOrStatusKeepsTheKeyTheHistoryAndTheTable(
      String undecodableType,
      String fieldName,
      String missingType,
      boolean hasHistory,
      String expectedOutcome,
      @TempDir Path directory)
      throws Exception {
    JobRequest request = TestCluster.createRequest(TestCluster.WRITE_SQL).withSubmissionKey("key");
    try (TestCluster cluster = new TestCluster(directory)) {
      JobHistory history =
          new JobHistory(cluster.createStore().asStore(), new StateLayout(cluster.getUri("state")));
      String jobId;
      try (Coordinator leader = cluster.startLeader(cluster.createStore())) {
        cluster.startWorker(cluster.createStore(), leader);
        jobId = leader.getJobService().submitJob(request).jobId();
        TestCluster.waitUntil("history has the job", () -> history.findJob(jobId) != null);
      }
      JobRecord original = history.findJob(jobId);
      if (!hasHistory) {
        Directories.deleteRecursively(directory.resolve("state/history-v1"));
        Directories.deleteRecursively(directory.resolve("state/submission-keys-v1"));
      }
      rewriteLog(cluster, undecodableType, missingType, record -> record.findParent(fieldName));

      Coordinator leader = cluster.startLeader(cluster.createStore());
      JobService service = leader.getJobService();
      JobStatus status = service.waitForJob(jobId, TIMEOUT);

      assertThat(status.state() + " " + status.errorCode() + " " + status.outputs().size())
          .isEqualTo(expectedOutcome);
      assertThat(service.submitJob(request).jobId()).isEqualTo(jobId);
      cluster.startWorker(cluster.createStore(), leader);
      TestCluster.assertTableComplete(service);
      if (hasHistory) {
        assertThat(history.findJob(jobId)).isEqualTo(original);
      }
    }
  }

  @Test
  void recordOfAnUnknownTypeAffectsOnlyItsJob(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      String jobId;
      try (Coordinator leader = cluster.startLeader(cluster.createStore())) {
        cluster.startWorker(cluster.createStore(), leader);
        jobId = TestCluster.runJob(leader.getJobService(), TestCluster.WRITE_SQL).jobId();
      }
      rewriteLog(
          cluster, "CommitStarted", "JobEnded", record -> ((ObjectNode) record).put("@type", "X"));

      Coordinator leader = cluster.startLeader(cluster.createStore());

      assertThat(leader.getJobService().waitForJob(jobId, TIMEOUT).errorCode())
          .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
      cluster.startWorker(cluster.createStore(), leader);
      TestCluster.assertTableComplete(leader.getJobService());
    }
  }

  private static void rewriteLog(
      TestCluster cluster,
      String undecodableType,
      String missingType,
      UnaryOperator<JsonNode> objectSelector)
      throws IOException {
    ArrayNode logged = Serialization.BINARY.createArrayNode();
    for (LogPayload payload : openLog(cluster).readUpdate().entries()) {
      byte[] entry = payload.readBytes();
      logged.addAll((ArrayNode) Serialization.BINARY.readTree(entry, 1, entry.length - 1));
    }
    ArrayNode records = Serialization.BINARY.createArrayNode();
    for (JsonNode record : logged) {
      String type = record.get("@type").asText();
      if (type.equals(missingType)) {
        break;
      }
      if (type.equals(undecodableType)) {
        ((ObjectNode) objectSelector.apply(record)).put("unknown_field", 1);
      }
      records.add(record);
    }
    assertThat(records.findValues("unknown_field")).isNotEmpty();
    ByteArrayOutputStream payload = new ByteArrayOutputStream();
    payload.write(LogRecord.FORMAT_VERSION);
    Serialization.BINARY.writeValue(payload, records);
    // The counters name the entries of the replaced log.
    for (String path : List.of("state/log", "state/counters-v1", "warehouse/.lineal-counters")) {
      Directories.deleteRecursively(cluster.directory.resolve(path));
    }
    FencedLog log = openLog(cluster);
    assertThat(log.takeOver(new byte[0])).isTrue();
    log.appendEntry(payload.toByteArray());
  }

  private static FencedLog openLog(TestCluster cluster) {
    return new FencedLog(cluster.createStore().asStore(), cluster.getUri("state/log"), "test");
  }
}
