package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.TransactionFixture.CatalogKind;
import io.lineal.core.error.ErrorCode;
import io.lineal.testsupport.KnownIssue;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A script replaces table a by table b, and fails after its decision. */
@Timeout(180)
class DecidedRenameTest {
  private static final String REPLACEMENT_SQL = "DROP TABLE a; ALTER TABLE b RENAME TO a";

  private TransactionFixture fixture;
  private FaultyStore store;
  private JobService service;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    fixture = new TransactionFixture(directory, CatalogKind.REST_WITHOUT_ENDPOINT);
    store = fixture.cluster.createStore();
    Coordinator leader = fixture.cluster.startLeader(store);
    fixture.cluster.startWorker(fixture.cluster.createStore(), leader);
    service = leader.getJobService();
  }

  @AfterEach
  void closeFixture() throws Exception {
    fixture.close();
  }

  @Test
  void refusedExportDoesNotPreventTheRename() {
    store.denyWritesTo("/_attempts/");

    JobStatus status =
        runScript(
            "INSERT OVERWRITE DIRECTORY '%s' USING csv TABLE a; %s"
                .formatted(fixture.cluster.getUri("archive"), REPLACEMENT_SQL));

    assertThat(status.errorCode()).isEqualTo(ErrorCode.ACCESS_DENIED);
    assertThat(fixture.readRows(store, "a")).isEqualTo("a3");
  }

  @Test
  void errorOfABlockedJobListsItsRename() {
    JobStatus status = runBlockedScript();

    assertThat(status.errorCode()).isEqualTo(ErrorCode.TRANSACTION_BLOCKED);
    assertThat(status.errorMessage())
        .containsPattern("will not apply, .*ALTER TABLE \\S*b RENAME TO \\S*a");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A job with `RENAME TO`, or a change of a view or namespace, ends with a [blocked transaction](transactions.md#blocked-transactions), which another job completes",
      effect = "Its writes and drops are published without those changes, which its error lists")
  @ExpectedToFail(
      value = "Nothing would fence another process's rename against the job's leader",
      withExceptions = AssertionError.class)
  void jobThatCompletesABlockedTransactionAppliesItsRename() {
    runBlockedScript();

    runScript("TABLE c");

    assertThat(fixture.runScript("TABLE a", null)).isEqualTo("SUCCEEDED");
  }

  /** The denied outcome leaves a transaction whose tables are all published. */
  private JobStatus runBlockedScript() {
    store.denyWritesTo("/outcome.json");
    JobStatus status = runScript("CREATE TABLE c AS SELECT 1 id; " + REPLACEMENT_SQL);
    store.failWritesTo();
    return status;
  }

  private JobStatus runScript(String sql) {
    String jobId = service.submitJob(fixture.createRequest(sql, null)).jobId();
    return service.waitForJob(jobId, TestCluster.TIMEOUT);
  }
}
