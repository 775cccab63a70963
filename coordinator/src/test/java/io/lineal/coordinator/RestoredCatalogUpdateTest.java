package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.coordinator.TransactionFixture.CatalogKind;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The state lacks the end of a job that has created the view or namespace v, which a later job has
 * dropped.
 */
@Timeout(120)
class RestoredCatalogUpdateTest {
  private static final String VIEW_SQL = "CREATE VIEW v AS SELECT 1 id";

  @TempDir private Path directory;

  @Test
  void jobWithATableCommitDoesNotRepeatItsChanges() throws Exception {
    checkViewStaysDropped("INSERT INTO a SELECT 4; " + VIEW_SQL, "/catalog.json", true);
  }

  @Test
  void jobWithoutATableCommitDoesNotRepeatItsChangeOfANamespace() throws Exception {
    checkNamespaceStaysDropped("/catalog/0", true);
  }

  @Test
  void jobWithoutATableCommitDoesNotRepeatItsChanges() throws Exception {
    checkViewStaysDropped(VIEW_SQL, "/catalog/0", true);
  }

  @Test
  void nextLeaderDoesNotRepeatAChangeOfANamespaceThatHasNoRecord() throws Exception {
    checkNamespaceStaysDropped("/_namespace.v1.json", false);
  }

  @Test
  void nextLeaderDoesNotRepeatAChangeThatHasNoRecord() throws Exception {
    checkViewStaysDropped(VIEW_SQL, "/_view-v.v1.json", false);
  }

  private void checkViewStaysDropped(String sql, String lastUriPart, boolean isRestored)
      throws Exception {
    checkStaysDropped(sql, "VIEW", lastUriPart, isRestored);
  }

  private void checkNamespaceStaysDropped(String lastUriPart, boolean isRestored) throws Exception {
    checkStaysDropped("CREATE NAMESPACE v", "NAMESPACE", lastUriPart, isRestored);
  }

  private void checkStaysDropped(String sql, String kind, String lastUriPart, boolean isRestored)
      throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      FaultyStore store = fixture.cluster.createStore();
      store.crashAfterWriteTo(lastUriPart);
      Coordinator first = fixture.cluster.startLeader(store);
      fixture.cluster.startWorker(fixture.cluster.createStore(), first);
      String jobId = first.getJobService().submitJob(fixture.createRequest(sql, null)).jobId();
      TestCluster.waitUntil("the leader has crashed", store::hasCrashed);
      first.close();
      if (isRestored) {
        fixture.deleteDirectory("state/checkpoints");
      }
      assertThat(fixture.runScript("DROP %s v".formatted(kind), null)).isEqualTo("SUCCEEDED");

      Coordinator second = fixture.cluster.startLeader(fixture.cluster.createStore());
      fixture.cluster.startWorker(fixture.cluster.createStore(), second);
      JobService service = second.getJobService();

      assertThat(service.waitForJob(jobId, TestCluster.TIMEOUT).state())
          .isEqualTo(JobState.SUCCEEDED);
      assertThat(TestCluster.queryRows(service, "SHOW %sS LIKE 'v'".formatted(kind))).isEmpty();
    }
  }
}
