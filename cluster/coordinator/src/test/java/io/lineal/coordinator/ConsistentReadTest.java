package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.coordinator.TransactionFixture.CatalogKind;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Queries of the tables a and b, between whose loads other jobs commit. */
@Timeout(120)
class ConsistentReadTest {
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
  void queryReadsAWholeTransactionWhoseMarkerALaterCommitHasRemoved() {
    assertThat(readRowsAround(TransactionFixture.MOVE_SQL, "INSERT INTO b SELECT 4"))
        .isEqualTo("a2 b1 b3 b4");
  }

  @Test
  void queryReadsAWholeTransactionThatAddsNoSnapshot() {
    for (String table : new String[] {"a", "b"}) {
      runScript(
          "ALTER TABLE %1$s CREATE BRANCH audit; INSERT INTO %1$s.branch_audit SELECT 9"
              .formatted(table));
    }

    assertThat(
            readRowsAround(
                "CALL system.fast_forward('a', 'main', 'audit'); CALL system.fast_forward('b', 'main', 'audit')"))
        .isEqualTo("a1 a2 a9 b3 b9");
  }

  @Test
  void queryReadsNoLaterJobWithoutAnEarlierOne() {
    assertThat(readRowsAround("INSERT INTO a SELECT 8", "INSERT INTO b SELECT 9"))
        .isEqualTo("a1 a2 a8 b3 b9");
  }

  @Test
  void queryEndsAlthoughATransactionRunsDuringEachLoad() {
    FaultyStore store = fixture.cluster.createStore();
    AtomicInteger transactionCount = new AtomicInteger();
    store.setRequestListener(
        uri -> {
          if (uri.endsWith("/warehouse/b/metadata")) {
            runScript("INSERT INTO a SELECT 9; INSERT INTO b SELECT 9");
            transactionCount.incrementAndGet();
          }
        });

    String[] rows = fixture.readRows(store, "a", "b").split(" ");

    assertThat(transactionCount).hasValueGreaterThan(5);
    assertThat(Stream.of(rows).filter("a9"::equals).count())
        .isPositive()
        .isEqualTo(Stream.of(rows).filter("b9"::equals).count());
  }

  @Test
  void queryRunsAfterTheTransactionInItsTableHasDroppedAnother() throws Exception {
    FaultyStore ownerStore = fixture.cluster.createStore();
    ownerStore.blockWritesTo("/decision.json");
    String sql = "INSERT INTO a TABLE b; DROP TABLE b";
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      Future<String> owner =
          executor.submit(() -> fixture.runRequest(ownerStore, fixture.createRequest(sql, null)));
      ownerStore.awaitBlockedWrite();
      FaultyStore store = fixture.cluster.createStore();
      store.setRequestListener(
          uri -> {
            if (uri.endsWith("/outcome.json")) {
              ownerStore.releaseWrites();
              assertThat(owner).succeedsWithin(TestCluster.TIMEOUT).isEqualTo("SUCCEEDED");
            }
          });

      assertThat(fixture.readRows(store, "a")).isEqualTo("a1 a2 a3");
    }
  }

  @Test
  void standaloneRunsHaveNoWriteSkew() {
    FaultyStore store = fixture.cluster.createStore();
    AtomicBoolean hasRun = new AtomicBoolean();
    store.setRequestListener(
        uri -> {
          if (uri.endsWith("/record.json") && !hasRun.getAndSet(true)) {
            fixture.runScript("INSERT OVERWRITE b TABLE a", null);
          }
        });

    fixture.runRequest(store, fixture.createRequest("INSERT OVERWRITE a TABLE b", null));

    assertThat(fixture.readRows()).isIn("a1 a2 b1 b2", "a3 b3");
  }

  /** Runs the scripts after the query has first loaded a, and before it loads b. */
  private String readRowsAround(String... scripts) {
    FaultyStore store = fixture.cluster.createStore();
    AtomicBoolean hasRun = new AtomicBoolean();
    store.setRequestListener(
        uri -> {
          if (uri.contains("/warehouse/b/metadata") && !hasRun.getAndSet(true)) {
            Stream.of(scripts).forEach(this::runScript);
          }
        });
    return fixture.readRows(store, "a", "b");
  }

  private void runScript(String sql) {
    assertThat(fixture.runScript(sql, null)).isEqualTo("SUCCEEDED");
  }
}
