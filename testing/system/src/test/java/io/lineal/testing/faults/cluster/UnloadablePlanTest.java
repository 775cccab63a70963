package io.lineal.testing.faults.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.log.FencedLog;
import io.lineal.storage.log.LogPayload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replaces two plans in the job log while no coordinator runs. */
@Timeout(180)
class UnloadablePlanTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  @Test
  void onlyTheJobsThatANewLeaderCannotLoadFail() throws Exception {
    String stateUri = Uris.convertToUri(directory.resolve("state"));
    try (ProxiedCluster cluster = new ProxiedCluster(directory, stateUri, null, 1, "256m")) {
      JobService client = cluster.createClient();
      String undecodableId =
          submitJob(
              client,
              """
              INSERT OVERWRITE published SELECT id FROM range(7);
              COMMIT;
              INSERT OVERWRITE endless
              SELECT repeat('word ', 30) || id || '!' RLIKE r'^(\\w+\\s*){1,40}$' matches FROM range(1)
              """);
      while (client.getJobStatus(undecodableId).timeline().stream()
          .noneMatch(event -> event.kind().equals("COMMIT"))) {
        Thread.sleep(50);
      }
      cluster.getWorkers().getFirst().killProcess();
      String oversizedId = submitJob(client, "SELECT 1");
      String intactId = submitJob(client, "SELECT sum(id) FROM range(5)");
      cluster.getNodes().forEach(ClusterProcess::killProcess);

      replacePlans(
          stateUri + "/log",
          Map.of(
              undecodableId,
              Serialization.BINARY.createObjectNode().put("@type", "RemovedOperator"),
              oversizedId,
              createOversizedNode()));
      for (ClusterProcess node : cluster.getNodes()) {
        node.getCommand().environment().put("LINEAL_JAVA_OPTIONS", "-Xmx192m");
        node.startIfStopped();
      }

      assertThat(client.waitForJob(intactId, TIMEOUT).state()).isEqualTo(JobState.SUCCEEDED);
      JobStatus oversized = client.waitForJob(oversizedId, TIMEOUT);
      assertThat(oversized.errorCode()).isEqualTo(ErrorCode.OUT_OF_MEMORY);
      assertThat(oversized.errorMessage()).contains("cannot load", "192 MiB");
      JobStatus undecodable = client.waitForJob(undecodableId, TIMEOUT);
      assertThat(undecodable.errorCode()).isEqualTo(ErrorCode.STORE_UNSUPPORTED);
      assertThat(undecodable.errorMessage())
          .contains("cannot load", "RemovedOperator", "already published: published");
      while (Files.exists(directory.resolve("warehouse/endless"))) {
        Thread.sleep(50);
      }
      String readerId = submitJob(client, "SELECT sum(id) FROM published");
      client.waitForJob(readerId, TIMEOUT);
      List<Object> rows = new ArrayList<>();
      client.readResult(readerId, 0, rows::add);
      assertThat(rows).containsExactly(List.of(21L));
      assertThat(cluster.listExitedNodes()).isEmpty();
    }
  }

  private String submitJob(JobService client, String sql) {
    String warehouse = Uris.convertToUri(directory.resolve("warehouse"));
    return client.submitJob(new JobRequest(sql, Map.of(), warehouse)).jobId();
  }

  /** Its rows are one object here, and take more than the heap once each is decoded. */
  private static JsonNode createOversizedNode() {
    List<Expression> row = List.of(new Expression.Literal("1", DataType.BIGINT));
    return Serialization.BINARY
        .createObjectNode()
        .pojoNode(
            new PlanNode.Values(Collections.nCopies(1_500_000, row), List.of(DataType.BIGINT)));
  }

  /** Writes a snapshot in which the first stage of each of these jobs has the given root. */
  private static void replacePlans(String logUri, Map<String, JsonNode> rootsByJobId)
      throws IOException {
    try (Stores store = Stores.create()) {
      FencedLog log = new FencedLog(store, logUri, "test");
      ArrayNode records = Serialization.BINARY.createArrayNode();
      for (LogPayload logged : log.readUpdate().entries()) {
        byte[] entry = logged.readBytes();
        records.addAll((ArrayNode) Serialization.BINARY.readTree(entry, 1, entry.length - 1));
      }
      for (JsonNode record : records) {
        JsonNode root = rootsByJobId.get(record.get("job_id").asText());
        if (root != null && record.has("submission")) {
          ((ObjectNode) record.at("/submission/plan/stages/0")).set("root", root);
        }
      }
      ByteArrayOutputStream payload = new ByteArrayOutputStream();
      payload.write(LogRecord.FORMAT_VERSION);
      Serialization.BINARY.writeValue(payload, records);
      assertThat(log.takeOver(new byte[0])).isTrue();
      log.writeSnapshot(payload.toByteArray()).run();
    }
  }
}
