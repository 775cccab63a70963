package io.lineal.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.faults.history.History;
import io.lineal.testing.faults.history.HistoryEvent;
import io.lineal.testing.faults.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A short run of {@code bin/fault-test} on MinIO, and on the file store with a REST catalog. */
class FaultHarnessTest {
  @ParameterizedTest
  @ValueSource(strings = {"--store=minio", "--rest-catalog"})
  void keepsPromisesUnderFaults(String storeOption, @TempDir Path directory) throws IOException {
    int exitCode =
        FaultTestCommand.runCommand(
            "--directory=" + directory,
            storeOption,
            "--jobs=9",
            "--await-fault",
            "--clicks=100000",
            "--workers=3",
            "--seed=7");

    assertThat(exitCode).isZero();
    History history = new History(HistoryFile.readEvents(directory.resolve("history.jsonl")));
    assertThat(history.getEvents(HistoryEvent.Fault.class)).isNotEmpty();
    assertThat(history.getEvents(HistoryEvent.Outcome.class))
        .hasSize(9)
        .anyMatch(outcome -> !outcome.publishedTables().isEmpty());
  }

  /** The inputs would fit in memory, so only a reader with several passes spills. */
  @Test
  void keepsPromisesWithPagedIndexesAndBoundedReaders(@TempDir Path directory) throws IOException {
    int exitCode =
        FaultTestCommand.runCommand(
            "--directory=" + directory,
            "--minimal-shuffle-limits",
            "--workloads=ATTRIBUTION,TWO_OUTPUTS,SORTED_QUERY",
            "--jobs=6",
            "--await-fault",
            "--clicks=50000",
            "--workers=3",
            "--max-outage=PT2S");

    assertThat(exitCode).isZero();
    History history = new History(HistoryFile.readEvents(directory.resolve("history.jsonl")));
    assertThat(history.getEvents(HistoryEvent.Fault.class)).isNotEmpty();
    assertThat(history.getEvents(HistoryEvent.Outcome.class))
        .anyMatch(outcome -> outcome.recoveryCounts().containsKey("spilled_bytes"));
  }

  @Test
  void keepsPromisesBesideMaintenance(@TempDir Path directory) {
    assertThat(
            FaultTestCommand.runCommand(
                "--directory=" + directory,
                "--maintenance",
                "--transfers",
                "--workloads=APPEND",
                "--jobs=8",
                "--clicks=5000",
                "--workers=2",
                "--max-outage=PT2S"))
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--fault-interval=PT2S", "--standalone"})
  void keepsPromisesForPartitionsAndResults(String faultOption, @TempDir Path directory) {
    int exitCode =
        FaultTestCommand.runCommand(
            "--directory=" + directory,
            faultOption,
            "--workloads=PARTITION_OVERWRITE,PARTITION_APPEND,STATIC_PARTITION_OVERWRITE,SORTED_QUERY,RANDOM_QUERY",
            "--jobs=5",
            "--clients=5",
            "--clicks=5000",
            "--workers=2",
            "--max-outage=PT2S");

    assertThat(exitCode).isZero();
  }
}
