package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.createRequest;
import static io.lineal.coordinator.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobService;
import io.lineal.client.JobState;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnmountedWarehouseTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void creationWaitsAndWritesNothingBelowTheMountPoint(
      boolean changesLeader, @TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      Coordinator leader = cluster.startLeader(cluster.createStore());
      String jobId =
          cluster
              .createClient(leader)
              .submitJob(createRequest("CREATE TABLE t AS SELECT 1L AS id"))
              .jobId();
      Path warehouse = directory.resolve("warehouse");
      Path disk = Files.move(warehouse, directory.resolve("disk"));
      Files.createDirectory(warehouse);
      Files.setLastModifiedTime(warehouse, FileTime.fromMillis(0));
      if (changesLeader) {
        leader.close();
        leader = cluster.startLeader(cluster.createStore());
      }
      cluster.startWorker(cluster.createStore(), leader);
      JobService service = cluster.createClient(leader);

      assertThat(service.waitForJob(jobId, Duration.ofSeconds(3)).state().isTerminal()).isFalse();
      assertThat(warehouse).isEmptyDirectory();
      assertThat(Files.getLastModifiedTime(warehouse).toMillis()).isZero();

      Files.move(disk, warehouse, StandardCopyOption.ATOMIC_MOVE);
      assertThat(service.waitForJob(jobId, TestCluster.TIMEOUT).state())
          .isEqualTo(JobState.SUCCEEDED);
      assertThat(queryRows(service, "SELECT id FROM t")).containsExactly(List.of(1L));
    }
  }
}
