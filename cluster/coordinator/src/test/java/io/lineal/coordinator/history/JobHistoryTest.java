package io.lineal.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobFilter;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.JobSummary;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobHistoryTest {
  private final Store store = Stores.create();
  private StateLayout layout;

  @BeforeEach
  void createLayout(@TempDir Path directory) {
    layout = new StateLayout(Uris.convertToUri(directory));
  }

  @Test
  void expiryRemovesOnlyOldJobsAndTheirKeys() throws IOException {
    String oldJobId = storeJob(1, "old");
    for (Store.ObjectInfo object : store.listObjects(layout.rootUri())) {
      Files.setLastModifiedTime(
          Uris.convertToPath(object.uri()), FileTime.from(Instant.now().minus(Duration.ofDays(2))));
    }
    String newJobId = storeJob(2, "new");
    JobHistory history = new JobHistory(store, layout);
    assertThat(history.searchJobs(JobFilter.ALL, 10, null, _ -> true).jobs())
        .extracting(JobSummary::jobId)
        .containsExactly(newJobId, oldJobId);

    history.expireObjects(Duration.ofDays(1), CoordinatorClock.SYSTEM);

    assertThat(history.searchJobs(JobFilter.ALL, 10, null, _ -> true).jobs())
        .extracting(JobSummary::jobId)
        .containsExactly(newJobId);
    assertThat(history.findJobByKey("old")).isNull();
    assertThat(history.findJobByKey("new").status().jobId()).isEqualTo(newJobId);
    assertThat(store.listObjects(layout.rootUri())).hasSize(2);
  }

  @Test
  void restoresAKeyThatABackupHasMissed() {
    String jobId = storeJob(1, "nightly");
    store.deleteObjects(
        List.of(store.listObjects(layout.getSubmissionKeyDirectory()).getFirst().uri()));
    JobHistory history = new JobHistory(store, layout);

    history.persistJob(history.findJob(jobId));

    assertThat(history.findJobByKey("nightly")).isEqualTo(history.findJob(jobId));
  }

  @Test
  void damagedJobIsReportedAndDoesNotHideTheOthers() throws IOException {
    String damagedJobId = storeJob(1, "damaged");
    Files.writeString(
        Uris.convertToPath(store.listObjects(layout.getHistoryDirectory()).getFirst().uri()), "{");
    String jobId = storeJob(2, null);
    JobHistory history = new JobHistory(store, layout);

    assertThat(history.searchJobs(JobFilter.ALL, 10, null, _ -> true).jobs())
        .extracting(JobSummary::jobId)
        .containsExactly(jobId);
    assertThatThrownBy(() -> history.findJobByKey("damaged")).hasMessageContaining(damagedJobId);
  }

  @Test
  void expiryKeepsTheUsersOwnJarDirectory() {
    Store sharedStore = new MemoryStore();
    sharedStore.putObject("s3://bucket/jars/functions.jar", List.of());

    new JobHistory(sharedStore, new StateLayout("s3://bucket"))
        .expireObjects(Duration.ZERO, CoordinatorClock.SYSTEM);

    assertThat(sharedStore.listObjects("s3://bucket")).hasSize(1);
  }

  @Test
  void everyFlippedBitIsDetected() throws IOException {
    storeJob(1, "key");
    JobHistory history = new JobHistory(store, layout);
    for (Store.ObjectInfo object : store.listObjects(layout.rootUri())) {
      Path path = Uris.convertToPath(object.uri());
      byte[] content = Files.readAllBytes(path);
      for (int bit = 0; bit < 8 * content.length; bit++) {
        byte[] damaged = content.clone();
        damaged[bit / 8] ^= (byte) (1 << (bit % 8));
        Files.write(path, damaged);
        assertThatThrownBy(() -> history.findJobByKey("key")).hasMessageContaining(object.uri());
      }
      Files.write(path, content);
    }
    assertThat(history.findJobByKey("key")).isNotNull();
  }

  @Test
  void jobThatEndsAgainAfterARestoreReplacesItsOutcome() {
    String jobId = JobIds.generateJobId(Instant.EPOCH);
    JobHistory history = new JobHistory(store, layout);
    history.persistJob(createRecord(jobId, JobState.CANCELLED, "key"));
    assertThat(history.searchJobs(JobFilter.ALL, 1, null, _ -> true).jobs().getFirst().state())
        .isEqualTo(JobState.CANCELLED);

    history.persistJob(createRecord(jobId, JobState.SUCCEEDED, "key"));

    assertThat(history.searchJobs(JobFilter.ALL, 1, null, _ -> true).jobs().getFirst().state())
        .isEqualTo(JobState.SUCCEEDED);
    assertThat(new JobHistory(store, layout).findJobByKey("key").status().state())
        .isEqualTo(JobState.SUCCEEDED);
  }

  private String storeJob(long submitSeconds, String submissionKey) {
    String jobId = JobIds.generateJobId(Instant.ofEpochSecond(submitSeconds));
    new JobHistory(store, layout)
        .persistJob(createRecord(jobId, JobState.SUCCEEDED, submissionKey));
    return jobId;
  }

  private static JobRecord createRecord(String jobId, JobState state, String submissionKey) {
    JobStatus status =
        new JobStatus(
            jobId,
            state,
            null,
            null,
            "SELECT 1",
            submissionKey,
            0,
            0,
            0,
            0,
            List.of(),
            List.of(),
            List.of(),
            Map.of(),
            null,
            false);
    return new JobRecord(status, "", List.of());
  }
}
