package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.TIMEOUT;
import static io.lineal.coordinator.TestCluster.createRequest;
import static io.lineal.coordinator.TestCluster.queryRows;
import static io.lineal.coordinator.TestCluster.runJob;
import static io.lineal.coordinator.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.ExplainFormat;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.storage.Uris;
import io.lineal.table.maintenance.TableMaintenance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Jobs whose file lists are too large for their plan. */
@Timeout(120)
class SplitManifestTest {
  private static final int FILE_COUNT = 1500;
  private static final List<Object> ALL_ROWS = List.of(1500L, 1500L * 1499 / 2);
  private static final String COPY_SQL = "INSERT OVERWRITE t SELECT * FROM logs";

  private TestCluster cluster;
  private FaultyStore leaderStore;

  @BeforeEach
  void writeInput(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    leaderStore = cluster.createStore();
    for (int id = 0; id < FILE_COUNT; id++) {
      Path partition = Files.createDirectories(directory.resolve("warehouse/logs/day=" + id % 10));
      Files.writeString(partition.resolve(id + "-".repeat(200) + ".jsonl"), "{\"id\":" + id + "}");
    }
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void survivesAFailoverAndIsDeletedWithItsJob() throws InterruptedException {
    Coordinator leader = cluster.startLeader(leaderStore);
    String jobId = leader.getJobService().submitJob(createRequest(COPY_SQL)).jobId();
    assertThat(cluster.listFiles("state/splits")).hasSize(1);
    assertThat(cluster.listFiles("state/log")).allMatch(uri -> getSize(uri) < 20_000);
    leader.close();

    JobService service = startLeaderAndWorker();

    assertThat(service.waitForJob(jobId, TIMEOUT).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(queryRows(service, "SELECT count(*), sum(id) FROM t WHERE day = id % 10"))
        .containsExactly(ALL_ROWS);
    waitUntil(
        "the owner record is deleted", () -> cluster.listFiles("state/split-owners-v1").isEmpty());
    assertThat(cluster.listFiles("state/splits")).isEmpty();
  }

  @Test
  void successorDeletesTheManifestOfAJobThatWasNeverLogged() throws InterruptedException {
    Coordinator leader = cluster.startWithCheckpointUri(leaderStore, cluster.getUri("shared"));
    waitUntil("the coordinator leads", leader::isLeader);
    leaderStore.crashAfterWriteTo("/shared/splits/");
    assertThatThrownBy(() -> leader.getJobService().submitJob(createRequest(COPY_SQL)))
        .hasMessage("Simulated crash");
    leader.close();
    assertThat(cluster.listFiles("shared/splits")).hasSize(1);

    cluster.startLeader(cluster.createStore());

    waitUntil("the manifest is deleted", () -> cluster.listFiles("shared/splits").isEmpty());
  }

  @Test
  void explainAndSmallQueriesWriteNoManifest() throws InterruptedException {
    leaderStore.denyWritesTo("/state/split");
    Coordinator leader = cluster.startLeader(leaderStore);
    cluster.startWorker(cluster.createStore(), leader);
    JobService service = leader.getJobService();

    assertThat(service.explainJob(createRequest(COPY_SQL), ExplainFormat.TEXT))
        .contains("file count 1500");
    assertThat(queryRows(service, "SELECT count(id) FROM logs WHERE day = 3"))
        .containsExactly(List.of(150L));
    assertThatThrownBy(() -> service.submitJob(createRequest(COPY_SQL)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ACCESS_DENIED);
  }

  @Test
  void damagedManifestFailsTheJob() throws InterruptedException, IOException {
    Coordinator leader = cluster.startLeader(leaderStore);
    String jobId = leader.getJobService().submitJob(createRequest(COPY_SQL)).jobId();
    Path manifest = Uris.convertToPath(cluster.listFiles("state/splits").getFirst());
    byte[] content = Files.readAllBytes(manifest);
    content[content.length / 2] ^= 1;
    Files.write(manifest, content);
    cluster.startWorker(cluster.createStore(), leader);

    JobStatus status = leader.getJobService().waitForJob(jobId, TIMEOUT);

    assertThat(status.errorCode()).isEqualTo(ErrorCode.CORRUPT_INPUT);
    assertThat(status.errorMessage()).contains("split manifest", "CRC32C");
  }

  @Test
  void joinsAndFileNamesSeeThePartitionValues() throws InterruptedException {
    JobService service = startLeaderAndWorker();

    assertThat(
            queryRows(service, "SELECT count(*) FROM logs JOIN range(3, 5) days ON day = days.id"))
        .containsExactly(List.of(300L));
    assertThat(
            queryRows(
                service,
                "SELECT count(*), sum(id) FROM logs WHERE contains(input_file_name(), concat('day=', day, '/', id, '-'))"))
        .containsExactly(ALL_ROWS);
  }

  @Test
  void consistencyRecordNamesAListOfTheInputFiles() throws InterruptedException, IOException {
    JobService service = startLeaderAndWorker();
    assertThat(runJob(service, COPY_SQL).state()).isEqualTo(JobState.SUCCEEDED);

    String listUri = findTableFiles("/inputs-").getFirst();
    assertThat(Files.readString(Uris.convertToPath(findTableFiles("/consistency-").getFirst())))
        .contains(listUri)
        .hasSizeLessThan(10_000);
    Files.copy(Uris.convertToPath(listUri), cluster.directory.resolve("warehouse/list.jsonl.zst"));
    assertThat(
            queryRows(service, "SELECT count(DISTINCT uri), count(version) FROM `list.jsonl.zst`"))
        .containsExactly(List.of(1500L, 1500L));

    runJob(service, "INSERT OVERWRITE t VALUES (1, 1)");
    new TableMaintenance(leaderStore.asStore(), "t", Map.of(), cluster.getUri("warehouse"))
        .expireSnapshots(Instant.now().plusSeconds(3600), 1);
    assertThat(findTableFiles("/inputs-")).isEmpty();
  }

  @Test
  void updateRewritesTheFilesOfItsRows() throws InterruptedException {
    JobService service = startLeaderAndWorker();
    JobStatus creation =
        runJob(
            service,
            "CREATE TABLE t PARTITIONED BY (name) AS SELECT id, concat(id, repeat('-', 600)) AS name FROM range(500)");
    assertThat(creation.state()).as(creation.errorMessage()).isEqualTo(JobState.SUCCEEDED);

    String jobId =
        service.submitJob(createRequest("UPDATE t SET id = -id WHERE id % 100 = 7")).jobId();

    assertThat(service.waitForJob(jobId, TIMEOUT).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(cluster.directory.resolve("state/splits")).exists();
    assertThat(queryRows(service, "SELECT count(*), sum(id) FROM t"))
        .containsExactly(List.of(500L, 500L * 499 / 2 - 2 * 1035));
  }

  private JobService startLeaderAndWorker() throws InterruptedException {
    Coordinator leader = cluster.startLeader(cluster.createStore());
    cluster.startWorker(cluster.createStore(), leader);
    return leader.getJobService();
  }

  private List<String> findTableFiles(String namePart) {
    return cluster.listFiles("warehouse/t").stream().filter(uri -> uri.contains(namePart)).toList();
  }

  private static long getSize(String uri) {
    return Uris.convertToPath(uri).toFile().length();
  }
}
