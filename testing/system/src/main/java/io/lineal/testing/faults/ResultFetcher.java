package io.lineal.testing.faults;

import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.Field;
import io.lineal.testing.faults.history.HistoryEvent.JobRows;
import io.lineal.testing.faults.history.HistoryEvent.ResultRead;
import io.lineal.testing.faults.history.HistoryFile;
import io.lineal.testing.faults.workload.ReferenceEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Fetches query results in pages, and slowly, so that faults hit the transfers. Thread-safe. */
record ResultFetcher(ReferenceEngine reference, HistoryFile history, Path scratchDirectory) {
  private static final int MAX_PAGE_DELAY_MILLIS = 1000;
  private static final int ROWS_PER_DELAY = 100;
  private static final Duration ROW_DELAY = Duration.ofMillis(1);

  /** The rows of a {@code sorted} result get their position as the column {@code row_index}. */
  void recordRead(
      JobService service, JobStatus status, long marker, boolean sorted, SplittableRandom random)
      throws IOException, InterruptedException, SQLException {
    long startMillis = history.getTimeMillis();
    List<String> lines = new ArrayList<>();
    LinealException failure = null;
    while (true) {
      Thread.sleep(random.nextInt(MAX_PAGE_DELAY_MILLIS));
      // Pages grow, so that a result of any size has a few.
      long endOffset = lines.size() + 1 + random.nextLong(400 + 30L * lines.size());
      try {
        service.readResult(
            status.jobId(),
            lines.size(),
            row -> {
              lines.add(formatLine(row) + (sorted ? "," + lines.size() : ""));
              if (lines.size() == endOffset) {
                throw new CancellationException();
              } else if (lines.size() % ROWS_PER_DELAY == 0) {
                LockSupport.parkNanos(ROW_DELAY.toNanos());
              }
            });
        break;
      } catch (CancellationException _) {
        // The next request starts at endOffset.
      } catch (LinealException e) {
        if (e.getCode() != ErrorCode.COORDINATOR_UNAVAILABLE
            || history.getTimeMillis() > startMillis + JobClient.JOB_TIMEOUT.toMillis()) {
          failure = e;
          break;
        }
      }
    }
    history.recordEvent(
        new ResultRead(
            startMillis,
            history.getTimeMillis(),
            marker,
            lines.isEmpty() ? List.of() : summarizeLines(status, lines, sorted),
            failure == null ? null : failure.getCode(),
            failure == null ? null : failure.getMessage()));
  }

  private List<JobRows> summarizeLines(JobStatus status, List<String> lines, boolean sorted)
      throws IOException, SQLException {
    List<String> names =
        Objects.requireNonNull(status.resultSchema()).stream().map(Field::name).toList();
    lines.addFirst(formatLine(names) + (sorted ? ",row_index" : ""));
    Path file = Files.write(Files.createTempFile(scratchDirectory, "result", ".csv"), lines);
    try {
      return reference.summarizeRows(
          "FROM read_csv(%s, header = true)".formatted(ReferenceEngine.quoteLiteral(file)));
    } finally {
      Files.delete(file);
    }
  }

  /** No value of a workload needs quotes. */
  private static String formatLine(List<?> values) {
    return values.stream()
        .map(value -> Objects.toString(value, ""))
        .collect(Collectors.joining(","));
  }
}
