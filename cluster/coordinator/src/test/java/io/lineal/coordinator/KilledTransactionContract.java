package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.coordinator.TransactionFixture.CatalogKind;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills a swap and a move after each write, deletes the job log, and runs the script again. */
@Timeout(1200)
abstract class KilledTransactionContract {
  private static final int CONCURRENT_RUN_COUNT = 6;

  enum Script {
    SWAP(TransactionFixture.SWAP_SQL, "a3 b1 b2", "a1 a2 b3"),
    MOVE(TransactionFixture.MOVE_SQL, "a2 b1 b3", "a2 b1 b3");

    private final String sql;
    private final String rowsAfterOneRun;
    private final String rowsAfterTwoRuns;

    Script(String sql, String rowsAfterOneRun, String rowsAfterTwoRuns) {
      this.sql = sql;
      this.rowsAfterOneRun = rowsAfterOneRun;
      this.rowsAfterTwoRuns = rowsAfterTwoRuns;
    }
  }

  @TempDir private Path directory;

  abstract CatalogKind getCatalogKind(Script script, boolean hasKey);

  // Each case is a method, so that it can run in a JVM of its own.
  @Test
  void rerunOfASwapAfterAKillAtAnyWriteLosesAndRepeatsNothing() {
    checkEveryWrite(Script.SWAP, null, "_lineal");
  }

  @Test
  void keyedRerunOfASwapAfterAKillAtAnyWriteLosesAndRepeatsNothing() {
    checkEveryWrite(Script.SWAP, "key", "_lineal");
  }

  @Test
  void rerunOfAMoveAfterAKillAtAnyWriteLosesAndRepeatsNothing() {
    checkEveryWrite(Script.MOVE, null, "_lineal");
  }

  @Test
  void keyedRerunOfAMoveAfterAKillAtAnyWriteLosesAndRepeatsNothing() {
    checkEveryWrite(Script.MOVE, "key", "_lineal/runs");
  }

  /** The directory {@code _lineal} also has the submission keys. */
  private void checkEveryWrite(Script script, String key, String deletedDirectory) {
    List<String> results =
        IntStream.iterate(1, writeCount -> writeCount + 1)
            .boxed()
            .gather(Gatherers.windowFixed(CONCURRENT_RUN_COUNT))
            .flatMap(
                writeCounts ->
                    writeCounts.stream()
                        .gather(
                            Gatherers.mapConcurrent(
                                CONCURRENT_RUN_COUNT,
                                count -> killAndRerun(script, key, deletedDirectory, count)))
                        .toList()
                        .stream())
            .takeWhile(result -> !result.isEmpty())
            .toList();

    assertThat(results)
        .containsOnly("SUCCEEDED", key == null ? "TRANSACTION_RECOVERED" : "ATTACHED");
  }

  /** Returns the result of the rerun, or "" if the first run makes fewer writes. */
  private String killAndRerun(Script script, String key, String deletedDirectory, int writeCount) {
    try (TransactionFixture fixture =
        new TransactionFixture(
            directory.resolve("crash-" + writeCount), getCatalogKind(script, key != null))) {
      FaultyStore store = fixture.cluster.createStore();
      store.crashAfterWrites(writeCount);
      fixture.runRequest(store, fixture.createRequest(script.sql, key));
      if (!store.hasCrashed()) {
        return "";
      }
      fixture.deleteDirectory("warehouse/" + deletedDirectory);
      boolean wasDecided = fixture.countFiles("/decision.json") == 2;
      boolean runsTwice = key == null && fixture.countFiles("/outcome.json") == 2;

      String result = fixture.runScript(script.sql, key);

      String expectedResult =
          !wasDecided || runsTwice
              ? "SUCCEEDED"
              : key == null ? "TRANSACTION_RECOVERED" : "ATTACHED";
      assertThat(List.of(result, fixture.readRows()))
          .as("after %d writes", writeCount)
          .containsExactly(
              expectedResult, runsTwice ? script.rowsAfterTwoRuns : script.rowsAfterOneRun);
      return result;
    } catch (Exception e) {
      throw new AssertionError("After " + writeCount + " writes", e);
    }
  }
}
