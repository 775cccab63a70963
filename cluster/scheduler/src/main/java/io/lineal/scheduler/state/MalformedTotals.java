package io.lineal.scheduler.state;

import io.lineal.core.task.MalformedCounts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The malformed rows in the accepted tasks of one scan of one stage attempt. */
public final class MalformedTotals {
  private final String tableName;
  private final long maxRowCount;
  private final Map<Long, Long> rowCountsByFile = new HashMap<>();
  private long rowCount;

  MalformedTotals(MalformedCounts first) {
    tableName = first.tableName();
    maxRowCount = first.maxRowCount();
  }

  void addBatch(MalformedCounts counts) {
    counts
        .rowCountsByFile()
        .forEach(
            (file, count) -> {
              rowCountsByFile.merge(file, count, Long::sum);
              rowCount += count;
            });
  }

  public boolean exceedsMaximum() {
    return rowCount > maxRowCount;
  }

  /** Returns the count of each table that tolerates malformed rows, over the current attempts. */
  public static Map<String, Long> countRowsByTable(DurableJob job) {
    Map<String, Long> rowCounts = new TreeMap<>();
    groupScansByTable(job).forEach((name, scans) -> rowCounts.put(name, countRows(scans)));
    return rowCounts;
  }

  /** Returns the error of a table that has more malformed rows than it allows, or null. */
  public static @Nullable String findExcess(DurableJob job) {
    for (List<MalformedTotals> scans : groupScansByTable(job).values()) {
      MalformedTotals first = scans.getFirst();
      long rowCount = first.maxRowCount == Long.MAX_VALUE ? 0 : countRows(scans);
      if (rowCount > first.maxRowCount) {
        return "Table %s has at least %d malformed rows, more than its option max_malformed_rows=%d. To see them, set mode=PERMISSIVE without a maximum and select _corrupt_record."
            .formatted(first.tableName, rowCount, first.maxRowCount);
      }
    }
    return null;
  }

  private static Map<String, List<MalformedTotals>> groupScansByTable(DurableJob job) {
    return job.getStages().stream()
        .filter(stage -> stage.findAttempt() != null)
        .flatMap(stage -> stage.getAttempt().getMalformedTotals().stream())
        .collect(Collectors.groupingBy(scan -> scan.tableName));
  }

  /** Scans can read different files of a table, but find the same malformed rows in a file. */
  private static long countRows(List<MalformedTotals> scans) {
    if (scans.size() == 1) {
      return scans.getFirst().rowCount;
    }
    Map<Long, Long> merged = new HashMap<>();
    scans.forEach(
        scan ->
            scan.rowCountsByFile.forEach((file, count) -> merged.merge(file, count, Math::max)));
    return merged.values().stream().mapToLong(Long::longValue).sum();
  }
}
