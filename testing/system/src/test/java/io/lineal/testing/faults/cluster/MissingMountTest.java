package io.lineal.testing.faults.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker with another working directory sees other files below {@code /proc/self/cwd}. */
class MissingMountTest {
  private static final String MOUNT_URI = "file:///proc/self/cwd/";

  @TempDir Path directory;
  @TempDir Path emptyMountPoint;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWorkerWithoutTheMountWritesNothing(boolean isStateOnTheMount) throws Exception {
    String stateUri =
        isStateOnTheMount ? MOUNT_URI + "state" : Uris.convertToUri(directory.resolve("state"));
    try (ProxiedCluster cluster = new ProxiedCluster(directory, stateUri, null, 2, "256m")) {
      removeMount(cluster.getWorkers().getFirst());
      JobStatus withOneMount = runJob(cluster);
      assertThat(withOneMount.state())
          .as(withOneMount.errorMessage())
          .isEqualTo(JobState.SUCCEEDED);
      assertThat(withOneMount.timeline())
          .anyMatch(
              event ->
                  event.kind().equals("WORKER_EXCLUDED")
                      && event.message().contains("Mount that file system"));

      removeMount(cluster.getWorkers().getLast());
      JobStatus withoutMounts = runJob(cluster);
      assertThat(withoutMounts.errorCode()).isEqualTo(ErrorCode.ACCESS_DENIED);
      assertThat(withoutMounts.errorMessage()).contains("Mount that file system");
      assertThat(emptyMountPoint).isEmptyDirectory();
    }
  }

  private void removeMount(ClusterProcess worker) throws IOException {
    worker.killProcess();
    worker.getCommand().directory(emptyMountPoint.toFile());
    worker.startIfStopped();
  }

  private static JobStatus runJob(ProxiedCluster cluster) throws InterruptedException {
    cluster.waitForWorkers();
    JobService client = cluster.createClient();
    JobRequest request =
        new JobRequest(
                "INSERT OVERWRITE t SELECT id FROM range(100000)",
                Map.of(),
                MOUNT_URI + "warehouse")
            .withSettings(Map.of("scan.tasks", "16"));
    return client.waitForJob(client.submitJob(request).jobId(), Duration.ofMinutes(2));
  }
}
