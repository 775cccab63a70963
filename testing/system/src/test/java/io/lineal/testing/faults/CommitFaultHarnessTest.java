package io.lineal.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.testing.faults.history.CommitFaultKind;
import io.lineal.testing.faults.history.History;
import io.lineal.testing.faults.history.HistoryEvent;
import io.lineal.testing.faults.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One round of each commit fault. The runs mostly wait for timeouts, so they overlap. */
class CommitFaultHarnessTest {
  @TempDir Path directory;

  @Test
  void keepsPromisesUnderEachCommitFault() throws Exception {
    List<History> histories = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<History> run :
          List.of(
              threads.submit(
                  () ->
                      runHarness(
                          "log",
                          "--commit-faults=RESTORE_OLD_LOG,RUN_COPIED_LOG,UNMOUNT_STATE,UNMOUNT_WAREHOUSE")),
              threads.submit(
                  () ->
                      runHarness(
                          "catalog",
                          "--rest-catalog",
                          "--commit-faults=REPLACE_COMMIT_REPLIES,DELAY_COMMIT,EXPIRE_SNAPSHOTS,COMPACT_TABLE,COMPACT_AND_EXPIRE")))) {
        histories.add(run.get());
      }
    }

    assertThat(histories)
        .flatMap(history -> history.getEvents(HistoryEvent.CommitFault.class))
        .extracting(HistoryEvent.CommitFault::kind)
        .contains(CommitFaultKind.values());
    assertThat(histories.getLast().getEvents(HistoryEvent.Outcome.class))
        .extracting(HistoryEvent.Outcome::errorCode)
        .containsAnyOf(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.TRANSACTION_BLOCKED);
  }

  private History runHarness(String name, String... options) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--directory=" + directory.resolve(name),
                "--workloads=APPEND,TWO_OUTPUTS,APPEND,EARLY_COMMIT",
                "--jobs=1",
                "--clicks=5000",
                "--workers=2",
                "--fault-interval=P30D",
                "--max-outage=PT3S"));
    arguments.addAll(List.of(options));
    assertThat(FaultTestCommand.runCommand(arguments.toArray(String[]::new))).as(name).isZero();
    return new History(HistoryFile.readEvents(directory.resolve(name).resolve("history.jsonl")));
  }
}
