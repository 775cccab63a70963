package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.TransactionFixture.CatalogKind;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /** The leader dies before it records the applied change. */
  @ParameterizedTest
  @CsvSource({
    "CREATE NAMESPACE v,         /namespaces,  1, DROP NAMESPACE v,          SHOW NAMESPACES",
    "CREATE VIEW v AS SELECT 1,  /views/rename, 1, DROP VIEW v,              SHOW VIEWS",
    "ALTER TABLE a RENAME TO v,  /tables/rename, 2, ALTER TABLE v RENAME TO a, SHOW TABLES"
  })
  void nextLeaderDoesNotRepeatAChangeOfARestCatalog(
      String sql, String lastPath, int requestCount, String undoSql, String listingSql)
      throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.REST)) {
      FaultyStore store = fixture.cluster.createStore();
      AtomicInteger remainingCount = new AtomicInteger(requestCount);
      fixture.catalogListener =
          request -> {
            if (request.method().equals("POST") && request.path().endsWith(lastPath)) {
              remainingCount.decrementAndGet();
            }
          };
      store.setRequestListener(
          uri -> {
            if (remainingCount.get() == 0 && uri.endsWith("/catalog/0")) {
              store.crashNow();
            }
          });

      assertThat(checkStaysUndone(fixture, store, sql, undoSql, listingSql, false).errorCode())
          .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }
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
      String listingSql = "SHOW %sS".formatted(kind);

      assertThat(
              checkStaysUndone(
                  fixture, store, sql, "DROP %s v".formatted(kind), listingSql, isRestored))
          .returns(JobState.SUCCEEDED, JobStatus::state);
    }
  }

  /** Returns the status of the job of {@code sql}, whose first leader crashes with its store. */
  private static JobStatus checkStaysUndone(
      TransactionFixture fixture,
      FaultyStore store,
      String sql,
      String undoSql,
      String listingSql,
      boolean isRestored)
      throws InterruptedException {
    Coordinator first = fixture.cluster.startLeader(store);
    fixture.cluster.startWorker(fixture.cluster.createStore(), first);
    try {
      first.getJobService().submitJob(fixture.createRequest(sql, null));
    } catch (LinealException e) {
      // A job without tasks can reach the crash before its submit has returned.
      assertThat(store.hasCrashed()).as("Failure without a crash: " + e).isTrue();
    }
    TestCluster.waitUntil("the leader has crashed", store::hasCrashed);
    first.close();
    if (isRestored) {
      fixture.deleteDirectory("state/checkpoints");
    }
    assertThat(fixture.runScript(undoSql, null)).isEqualTo("SUCCEEDED");

    Coordinator second = fixture.cluster.startLeader(fixture.cluster.createStore());
    fixture.cluster.startWorker(fixture.cluster.createStore(), second);
    JobService service = second.getJobService();

    String jobId = Iterables.getOnlyElement(service.listJobs(10, null)).jobId();
    JobStatus status = service.waitForJob(jobId, TestCluster.TIMEOUT);
    String listingId =
        service.submitJob(fixture.createRequest(listingSql + " LIKE 'v'", null)).jobId();
    service.waitForJob(listingId, TestCluster.TIMEOUT);
    List<List<Object>> rows = new ArrayList<>();
    service.readResult(listingId, 0, rows::add);
    assertThat(rows).isEmpty();
    return status;
  }
}
