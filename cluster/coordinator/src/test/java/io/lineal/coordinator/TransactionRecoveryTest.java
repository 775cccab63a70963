package io.lineal.coordinator;

import static io.lineal.coordinator.TransactionFixture.MOVE_SQL;
import static io.lineal.coordinator.TransactionFixture.SWAP_SQL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.TransactionFixture.CatalogKind;
import io.lineal.table.catalog.directory.DirectoryTable;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.maintenance.TableTransactions;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What later jobs and operators do with the transactions of others. */
@Timeout(120)
class TransactionRecoveryTest {
  /** Version 2 of a table has the PREPARED marker, and version 3 the new rows. */
  private static final String PUBLISHED_VERSION = "/metadata/v3.metadata.json";

  private TransactionFixture fixture;

  @BeforeEach
  void createTables(@TempDir Path directory) throws Exception {
    fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY);
  }

  @AfterEach
  void closeFixture() throws Exception {
    fixture.close();
  }

  @Test
  void rerunIsRefusedOnceIfTheKilledRunsLogHasFinishedItsTransaction() {
    FaultyStore store = fixture.cluster.createStore();
    store.crashAfterWriteTo("/a" + PUBLISHED_VERSION);
    fixture.runRequest(store, fixture.createRequest(SWAP_SQL, null));

    assertThat(fixture.runScript(SWAP_SQL, null)).isEqualTo("TRANSACTION_RECOVERED");
    assertThat(fixture.readRows()).isEqualTo("a3 b1 b2");
    assertThat(fixture.runScript(SWAP_SQL, null)).isEqualTo("SUCCEEDED");
  }

  @ParameterizedTest
  @CsvSource({
    "tomorrow, SUCCEEDED, a1 a2 b3",
    "lineal-generated-1, TRANSACTION_RECOVERED, a3 b1 b2"
  })
  void onlyAnotherKeyOfTheUserRunsAfterTheRecovery(
      String key, String expectedResult, String expectedRows) {
    fixture.killRun(SWAP_SQL, "today", "/a" + PUBLISHED_VERSION);

    assertThat(fixture.runScript(SWAP_SQL, key)).isEqualTo(expectedResult);
    assertThat(fixture.readRows()).isEqualTo(expectedRows);
  }

  @Test
  void queryFinishesTheTransactionBeforeItReads() {
    fixture.killRun(SWAP_SQL, null, "/a" + PUBLISHED_VERSION);

    assertThat(fixture.readRows()).isEqualTo("a3 b1 b2");
  }

  @Test
  void writeToATableThatIsNotYetCreatedFindsItsTransaction() {
    fixture.killRun(SWAP_SQL, null, "/decision.json");

    assertThat(fixture.runScript("INSERT INTO s SELECT 9L id", null))
        .isEqualTo("TRANSACTION_RECOVERED");
  }

  @Test
  void recoveryReportsNoSuccessWithoutTheViewsOfTheScript() {
    String sql = MOVE_SQL + "; CREATE VIEW v AS SELECT 1 x";
    fixture.killRun(sql, "key", "/b" + PUBLISHED_VERSION);

    assertThat(fixture.runScript(sql, "key")).isEqualTo("TRANSACTION_RECOVERED");
    assertThat(fixture.readRows()).isEqualTo("a2 b1 b3");
  }

  @Test
  void jobWaitsForTheTransactionOfALiveRun() throws Exception {
    FaultyStore store = fixture.cluster.createStore();
    store.blockWritesTo("/b" + PUBLISHED_VERSION);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      Future<String> first =
          executor.submit(() -> fixture.runRequest(store, fixture.createRequest(SWAP_SQL, null)));
      store.awaitBlockedWrite();
      Future<String> second = executor.submit(() -> fixture.runScript(SWAP_SQL, null));
      Throwable earlyResult = catchThrowable(() -> second.get(2, TimeUnit.SECONDS));
      store.releaseWrites();

      assertThat(earlyResult).isInstanceOf(TimeoutException.class);
      assertThat(List.of(first.get(), second.get())).containsOnly("SUCCEEDED");
    }
    assertThat(fixture.readRows()).isEqualTo("a1 a2 b3");
  }

  @Test
  void foreignWriteBeforeTheFirstPublicationAbortsTheTransaction() {
    fixture.killRun(SWAP_SQL, null, "/decision.json");
    fixture.commitForeignSnapshot("b");

    assertThat(fixture.readRows()).isEqualTo("a1 a2 b3 b3");
  }

  @ParameterizedTest
  @CsvSource({"true, COMMITTED, a1 a2 a2 b1 b3", "false, ABANDONED, a1 a1 a2 a2 b1 b3"})
  void foreignWriteBetweenTwoPublicationsBlocksUntilAnOperatorDecides(
      boolean forces, String expectedState, String expectedRows) {
    fixture.killRun(MOVE_SQL, "key", "/b" + PUBLISHED_VERSION);
    fixture.commitForeignSnapshot("a");
    for (String sql : List.of(MOVE_SQL, "TABLE a", "TABLE b", "INSERT INTO b SELECT 4")) {
      assertThat(fixture.runScript(sql, null)).as(sql).isEqualTo("TRANSACTION_BLOCKED");
    }
    assertThat(fixture.runScript(MOVE_SQL, "key")).isEqualTo("TRANSACTION_BLOCKED");
    TableTransactions table = fixture.openTransactions("a");
    TableTransactions.Description blocked = table.listTransactions().getFirst();
    assertThat(blocked.publishedTables()).containsExactly("b");

    TableTransactions.Description resolved =
        forces ? table.forceTransaction(blocked.id()) : table.abandonTransaction(blocked.id());

    assertThat(resolved.state()).isEqualTo(expectedState);
    assertThat(table.listTransactions()).isEmpty();
    assertThat(fixture.readRows()).isEqualTo(expectedRows);
    assertThat(fixture.runScript(SWAP_SQL, null)).isEqualTo("SUCCEEDED");
  }

  @Test
  void missingRecordBlocksAndIsNoAbort() {
    fixture.killRun(SWAP_SQL, null, "/a" + PUBLISHED_VERSION);
    fixture.deleteDirectory("warehouse/s");
    assertThat(fixture.runScript(SWAP_SQL, null)).isEqualTo("TRANSACTION_BLOCKED");

    TableTransactions table = fixture.openTransactions("b");
    table.abandonTransaction(table.listTransactions().getFirst().id());

    assertThat(fixture.readRows()).isEqualTo("a3 b3");
  }

  @Test
  void scriptThatEndedAtACommitStatementRunsAgainOnlyWithRestart() {
    String sql = "INSERT INTO a SELECT 4; COMMIT; INSERT INTO b SELECT 5";
    fixture.killRun(sql, "key", "/outcome.json");

    for (String key : Arrays.asList(null, null, "key")) {
      assertThat(fixture.runScript(sql, key)).isEqualTo("TRANSACTION_RECOVERED");
    }
    assertThat(fixture.readRows()).isEqualTo("a1 a2 a4 b3");

    JobRequest restart = fixture.createRequest(sql, null).withSettings(Map.of("restart", "true"));
    assertThat(fixture.runRequest(fixture.cluster.createStore(), restart)).isEqualTo("SUCCEEDED");
    assertThat(fixture.runScript(sql, null)).isEqualTo("SUCCEEDED");
  }

  @Test
  void keyOfAClusterJobThatPublishedNothingRunsAgain() throws InterruptedException {
    Coordinator leader = fixture.cluster.startLeader(fixture.cluster.createStore());
    JobService service = leader.getJobService();
    JobRequest request = fixture.createRequest(MOVE_SQL, "key");
    String cancelledId = service.submitJob(request).jobId();
    service.cancelJob(cancelledId);
    service.waitForJob(cancelledId, TestCluster.TIMEOUT);
    fixture.cluster.startWorker(fixture.cluster.createStore(), leader);

    JobStatus second = service.waitForJob(service.submitJob(request).jobId(), TestCluster.TIMEOUT);

    assertThat(second.state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(service.submitJob(request).jobId()).isEqualTo(second.jobId());
  }

  @Test
  void writeToOneTableIsOneCommitAndRemovesFinishedMarkers() {
    for (int index = 0; index < 3; index++) {
      assertThat(fixture.runScript("INSERT INTO a SELECT 4", null)).isEqualTo("SUCCEEDED");
    }

    TableMetadata table =
        new DirectoryTable(
                fixture.cluster.createStore().asStore(), fixture.cluster.getUri("warehouse/a"))
            .loadMetadata();
    assertThat(table.metadataFileLocation()).endsWith("/v4.metadata.json");
    assertThat(MarkerProperties.listMarkers(table)).hasSize(1);
  }

  @Test
  void restCatalogGetsOneRequestForAllTables(@TempDir Path directory) throws Exception {
    try (TransactionFixture rest = new TransactionFixture(directory, CatalogKind.REST)) {
      assertThat(rest.runScript(MOVE_SQL, null)).isEqualTo("SUCCEEDED");

      assertThat(rest.endpointRequestCount).hasValue(1);
      assertThat(rest.readRows()).isEqualTo("a2 b1 b3");
    }
  }
}
