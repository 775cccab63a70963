package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.log.LogCodec;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.FullStoreErrors;
import io.lineal.core.error.LinealException;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.storage.Stores;
import io.lineal.storage.log.FencedLog;
import io.lineal.testsupport.Slow;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The checkpoints of a random stage take the space that the job log needs. */
@Slow
@Timeout(240)
class CheckpointRevocationTest {
  private static final long ROW_COUNT = 20_000_000;

  private TestCluster cluster;
  private FaultyStore leaderStore;
  private Coordinator leader;
  private volatile boolean hasOutput;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws InterruptedException {
    cluster = new TestCluster(directory);
    leaderStore = cluster.createStore();
    leader = cluster.startLeader(leaderStore);
    for (int index = 0; index < 2; index++) {
      FaultyStore store = cluster.createStore();
      store.setRequestListener(
          uri -> {
            if (uri.contains(".parquet")) {
              hasOutput = true;
            }
          });
      cluster.startWorker(store, leader);
    }
    TestCluster.waitUntil(
        "both workers have registered",
        () -> leader.getJobService().getClusterStatus().workers().size() == 2);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void jobSucceedsAfterItsCheckpointsHaveBlockedTheLog() throws Exception {
    refuseLogEntries(this::hasCheckpoints);
    JobService service = leader.getJobService();

    JobStatus status = service.waitForJob(submitJob(), TestCluster.TIMEOUT.multipliedBy(2));

    assertThat(status.state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(status.timeline()).anyMatch(event -> event.kind().equals("STORE_FULL"));
    assertThat(TestCluster.queryRows(service, "SELECT SUM(n) FROM t"))
        .containsExactly(List.of(ROW_COUNT));
  }

  @Test
  void successorLogsTheRevocationOfTheDeletedCheckpoints() throws Exception {
    refuseLogEntries(() -> true);
    submitJob();
    TestCluster.waitUntil("the job writes its output", () -> hasOutput);
    assertThat(hasCheckpoints()).isTrue();
    TestCluster.waitUntil("the checkpoints are deleted", () -> !hasCheckpoints());
    leader.close();
    assertThat(readCheckpointChanges())
        .isNotEmpty()
        .allMatch(LogRecord.CheckpointChanged::readable);

    cluster.startLeader(cluster.createStore());

    List<LogRecord.CheckpointChanged> changes = readCheckpointChanges();
    assertThat(changes.stream().filter(change -> !change.readable()))
        .map(LogRecord.CheckpointChanged::segment)
        .containsExactlyInAnyOrderElementsOf(
            changes.stream()
                .filter(LogRecord.CheckpointChanged::readable)
                .map(LogRecord.CheckpointChanged::segment)
                .toList());
  }

  /** Takes effect once the last stage writes. */
  private void refuseLogEntries(BooleanSupplier isFull) {
    leaderStore.setWriteListener(
        uri -> {
          if (hasOutput && uri.contains("/log/entries/") && isFull.getAsBoolean()) {
            throw new LinealException(
                ErrorCode.STORE_UNAVAILABLE, FullStoreErrors.formatMessage(uri));
          }
        });
  }

  /** The job is large enough for {@code checkpoint=auto} to copy its random stage. */
  private String submitJob() {
    String sql =
        "INSERT INTO t SELECT CAST(RAND() * 50 AS INT) + id %% 2 AS k, COUNT(*) AS n FROM range(%d) GROUP BY 1"
            .formatted(ROW_COUNT);
    return leader.getJobService().submitJob(TestCluster.createRequest(sql)).jobId();
  }

  private boolean hasCheckpoints() {
    return !cluster.listFiles("state/checkpoints").isEmpty();
  }

  private List<LogRecord.CheckpointChanged> readCheckpointChanges() {
    List<LogRecord> records = new ArrayList<>();
    try (Stores store = Stores.create()) {
      new FencedLog(store, cluster.getUri("state/log"), "reader")
          .readUpdate()
          .entries()
          .forEach(entry -> LogCodec.decodeRecords(entry, records::add, _ -> {}));
    }
    return records.stream()
        .filter(LogRecord.CheckpointChanged.class::isInstance)
        .map(LogRecord.CheckpointChanged.class::cast)
        .toList();
  }
}
