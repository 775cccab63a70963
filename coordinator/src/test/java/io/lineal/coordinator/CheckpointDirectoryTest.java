package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.storage.file.Directories;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointDirectoryTest {
  @TempDir Path directory;

  @Test
  void jobsRunAfterTheDirectoryIsEmptied() throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      Coordinator leader =
          cluster.startWithCheckpointUri(cluster.createStore(), cluster.getUri("checkpoints"));
      TestCluster.waitUntil("the coordinator leads", leader::isLeader);
      cluster.startWorker(cluster.createStore(), leader);

      Directories.deleteRecursively(directory.resolve("checkpoints"));

      assertThat(
              TestCluster.queryRows(cluster.createClient(leader), "SELECT sum(id) FROM range(4)"))
          .containsExactly(List.of(6L));
    }
  }
}
