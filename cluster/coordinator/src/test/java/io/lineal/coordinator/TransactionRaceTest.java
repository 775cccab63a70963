package io.lineal.coordinator;

import static io.lineal.coordinator.TransactionFixture.SWAP_SQL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.coordinator.TransactionFixture.CatalogKind;
import io.lineal.core.error.ErrorCode;
import io.lineal.storage.JsonEnvelope;
import io.lineal.storage.Uris;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests whose tables, or whose estimate of an owner's liveness, hide a transaction. */
@Timeout(120)
class TransactionRaceTest {
  private static final String CREATION_SQL = "INSERT INTO n SELECT 1 id";

  @TempDir private Path directory;
  private TransactionFixture fixture;

  @BeforeEach
  void createTables() throws Exception {
    fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY);
  }

  @AfterEach
  void closeFixture() throws Exception {
    fixture.close();
  }

  @Test
  void rerunIsRefusedOnceAfterItHasCreatedTheKilledRunsTable() {
    killCreationAfterDecision();

    assertThat(fixture.runScript(CREATION_SQL, null)).isEqualTo("TRANSACTION_RECOVERED");
    assertThat(fixture.readRows(fixture.cluster.createStore(), "n")).isEqualTo("n1");
    assertThat(fixture.runScript(CREATION_SQL, null)).isEqualTo("SUCCEEDED");
  }

  @Test
  void rerunAfterAKillBeforeTheCommitOfAnExistingTableAppendsOnce() {
    String sql = "INSERT INTO a SELECT 4";
    FaultyStore store = fixture.cluster.createStore();
    store.crashAfterWriteTo("/decision.json");
    fixture.runRequest(store, fixture.createRequest(sql, null));
    assertThat(store.hasCrashed()).isTrue();

    assertThat(fixture.runScript(sql, null)).isEqualTo("SUCCEEDED");
    assertThat(fixture.readRows()).isEqualTo("a1 a2 a4 b3");
  }

  /** Another machine ignores the killed run until its heartbeat has expired. */
  @Test
  void lateCleanupOfAKilledRunDoesNotAppendToTheTableOfItsRerun() throws IOException {
    killCreationAfterDecision();
    Path runs = directory.resolve("warehouse/_lineal");
    Path hiddenRuns = Files.move(runs, directory.resolve("hidden"));
    assertThat(fixture.runScript(CREATION_SQL, null)).isEqualTo("SUCCEEDED");
    Files.move(hiddenRuns, runs);

    assertThat(fixture.readRows(fixture.cluster.createStore(), "n")).isEqualTo("n1");
    assertThat(fixture.cluster.listFiles("warehouse/n/data")).hasSize(1);
  }

  /** The blocked owner stands for a killed one whose heartbeat has not expired. */
  @Test
  void rerunIsRefusedAfterItHasPublishedForAnOwnerThatSeemsAlive() throws Exception {
    FaultyStore store = fixture.cluster.createStore();
    store.blockWritesTo("/b/metadata/v3.metadata.json");
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      Future<String> owner =
          executor.submit(() -> fixture.runRequest(store, fixture.createRequest(SWAP_SQL, null)));
      store.awaitBlockedWrite();
      try {
        backdateRecord("s");
        assertThat(fixture.runScript(SWAP_SQL, null)).isEqualTo("TRANSACTION_RECOVERED");
      } finally {
        store.releaseWrites();
      }
      assertThat(owner.get()).isEqualTo("SUCCEEDED");
    }
    assertThat(fixture.readRows()).isEqualTo("a3 b1 b2");
  }

  /** The record names a state directory that this machine lacks, as another machine's would. */
  @Test
  void queryWaitsForAnOwnerWhoseStateIsOnAnotherMachine() throws Exception {
    FaultyStore ownerStore = fixture.cluster.createStore();
    ownerStore.blockWritesTo("/decision.json");
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      Future<String> owner =
          executor.submit(
              () ->
                  fixture.runRequest(
                      ownerStore, fixture.createRequest(TransactionFixture.MOVE_SQL, null)));
      ownerStore.awaitBlockedWrite();
      editRecord(
          "b", "(\"state_uri\": ?)\"[^\"]+\"", "$1\"" + fixture.cluster.getUri("missing") + "\"");
      FaultyStore store = fixture.cluster.createStore();
      AtomicInteger requestCount = new AtomicInteger();
      store.setRequestListener(
          uri -> {
            if (uri.endsWith("/outcome.json") && requestCount.incrementAndGet() == 5) {
              ownerStore.releaseWrites();
            }
          });
      try {
        assertThat(fixture.readRows(store, "a", "b")).isEqualTo("a2 b1 b3");
      } finally {
        ownerStore.releaseWrites();
      }
      assertThat(owner.get()).isEqualTo("SUCCEEDED");
    }
  }

  @Test
  void queryReadsAllTablesOfATransactionThatRunsBetweenTheirLoads() {
    Supplier<String> swap = Suppliers.memoize(() -> fixture.runScript(SWAP_SQL, null));
    FaultyStore store = fixture.cluster.createStore();
    store.setRequestListener(
        uri -> {
          if (uri.contains("/warehouse/b/metadata")) {
            assertThat(swap.get()).isEqualTo("SUCCEEDED");
          }
        });

    assertThat(fixture.readRows(store, "a", "b")).isEqualTo("a3 b1 b2");
  }

  @Test
  void jobThatAnotherTransactionBlocksFreesItsKey() throws Exception {

    Coordinator leader = fixture.cluster.startLeader(fixture.cluster.createStore());
    JobService service = leader.getJobService();
    JobRequest request = fixture.createRequest("INSERT INTO a SELECT 7", "nightly");
    // Without a worker, the job is planned and does not yet commit.
    String jobId = service.submitJob(request).jobId();
    fixture.killRun(TransactionFixture.MOVE_SQL, null, "/decision.json");
    Path hidden = Files.move(directory.resolve("warehouse/b"), directory.resolve("hidden"));
    fixture.cluster.startWorker(fixture.cluster.createStore(), leader);
    assertThat(service.waitForJob(jobId, TestCluster.TIMEOUT).errorCode())
        .isEqualTo(ErrorCode.TRANSACTION_BLOCKED);
    Files.move(hidden, directory.resolve("warehouse/b"));

    service.waitForJob(service.submitJob(request).jobId(), TestCluster.TIMEOUT);

    assertThat(fixture.readRows()).isEqualTo("a2 a7 b1 b3");
  }

  @Test
  void rerunIsRefusedAfterAKillInTheLastCommitGroup() {
    String sql = "INSERT INTO a SELECT 4; COMMIT; INSERT INTO b SELECT 5";
    FaultyStore store = fixture.cluster.createStore();
    store.crashAfterWriteTo("/b/metadata/v2.metadata.json");
    fixture.runRequest(store, fixture.createRequest(sql, null));

    assertThat(fixture.runScript(sql, null)).isEqualTo("TRANSACTION_RECOVERED");
    assertThat(fixture.readRows()).isEqualTo("a1 a2 a4 b3 b5");
  }

  @Test
  void queryOfARestTableThatIsNotYetCreatedFinishesItsTransaction() throws Exception {
    try (TransactionFixture rest =
        new TransactionFixture(directory.resolve("rest"), CatalogKind.REST)) {
      rest.killRun("INSERT INTO m SELECT 2 id; " + CREATION_SQL, null, "/start.json");

      assertThat(rest.readRows(rest.cluster.createStore(), "n")).isEqualTo("n1");
    }
  }

  @Test
  void readOnlyQueryDoesNotReportATableOfADecidedTransactionAsMissing() throws Exception {
    try (TransactionFixture rest =
        new TransactionFixture(directory.resolve("rest"), CatalogKind.REST)) {
      rest.killRun("INSERT INTO m SELECT 2 id; " + CREATION_SQL, null, "/start.json");
      rest.isCatalogReadOnly = true;

      assertThat(rest.runScript("TABLE n", null)).isEqualTo("TRANSACTION_BLOCKED");
      assertThat(rest.runScript("TABLE m", null)).isEqualTo("TRANSACTION_BLOCKED");
      assertThat(rest.runScript("TABLE other", null)).isEqualTo("TABLE_NOT_FOUND");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"n", "N"})
  void newViewConflictsWithAStagedTable(String viewName) throws Exception {
    FaultyStore store = fixture.cluster.createStore();
    store.blockWritesTo("/n/metadata/v1.metadata.json");
    Future<String> table = startBlockedRun(store, CREATION_SQL);

    String viewResult = fixture.runScript("CREATE VIEW " + viewName + " AS SELECT 2 id", null);
    store.releaseWrites();

    assertThat(List.of(table.get(), viewResult)).containsExactly("SUCCEEDED", "COMMIT_CONFLICT");
    assertThat(fixture.readRows(fixture.cluster.createStore(), "n")).isEqualTo("n1");
  }

  @Test
  void newViewIsWithdrawnIfATableWasCreatedDuringItsWrite() throws Exception {
    FaultyStore store = fixture.cluster.createStore();
    store.blockWritesTo("/_view-n.v1.json");
    Future<String> view = startBlockedRun(store, "CREATE VIEW n AS SELECT 2 id");

    String tableResult = fixture.runScript(CREATION_SQL, null);
    store.releaseWrites();

    assertThat(List.of(tableResult, view.get())).containsExactly("SUCCEEDED", "COMMIT_CONFLICT");
    assertThat(fixture.runScript("DROP TABLE n", null)).isEqualTo("SUCCEEDED");
    assertThat(fixture.runScript("TABLE n", null)).isEqualTo("TABLE_NOT_FOUND");
  }

  private Future<String> startBlockedRun(FaultyStore store, String sql) throws Exception {
    FutureTask<String> run =
        new FutureTask<>(() -> fixture.runRequest(store, fixture.createRequest(sql, null)));
    Thread.startVirtualThread(run);
    store.awaitBlockedWrite();
    return run;
  }

  @Test
  void queryOfATableThatIsNotYetCreatedFinishesItsTransaction() {
    fixture.killRun(
        "INSERT INTO m SELECT 2 id; " + CREATION_SQL, null, "/m/metadata/v1.metadata.json");

    assertThat(fixture.readRows(fixture.cluster.createStore(), "n")).isEqualTo("n1");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A script with `COMMIT` has succeeded, another program deletes the directory of a later group's first table, and the script runs again without a key",
      effect =
          "`TRANSACTION_RECOVERED`, although no job was interrupted. Give a submission key, or set `restart=true`")
  @ExpectedToFail(
      value = "A deleted transaction looks like one that has not started",
      withExceptions = AssertionError.class)
  void scriptRunsAgainAfterTheDirectoryOfItsLastTableIsDeleted() {
    String sql = "INSERT INTO a SELECT 4; COMMIT; " + CREATION_SQL;
    fixture.runScript(sql, null);
    fixture.deleteDirectory("warehouse/n");

    assertThat(fixture.runScript(sql, null)).isEqualTo("SUCCEEDED");
  }

  private void killCreationAfterDecision() {
    FaultyStore store = fixture.cluster.createStore();
    store.crashAfterWriteTo("/decision.json");
    fixture.runRequest(store, fixture.createRequest(CREATION_SQL, null));
    assertThat(store.hasCrashed()).isTrue();
  }

  /** Ends the time that other jobs wait for the transaction whose record is in {@code table}. */
  private void backdateRecord(String table) throws IOException {
    editRecord(table, "(\"start_time_millis\": ?)\\d+", "$1 0");
  }

  private void editRecord(String table, String pattern, String replacement) throws IOException {
    for (String uri : fixture.cluster.listFiles("warehouse/" + table)) {
      if (uri.endsWith("/record.json")) {
        Path path = Uris.convertToPath(uri);
        String json =
            new String(JsonEnvelope.unwrapValue(3, Files.readAllBytes(path)), UTF_8)
                .replaceFirst(pattern, replacement);
        Files.write(path, JsonEnvelope.wrapValue(3, json.getBytes(UTF_8)));
      }
    }
  }
}
