package io.lineal.testing.faults.check;

import io.lineal.testing.faults.history.History;
import io.lineal.testing.faults.history.HistoryEvent.*;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tests that the commits to a partitioned table are serial: each version is the previous one with
 * the whole output of one more job.
 */
final class PartitionChecker {
  private record PartitionKey(String partition, long marker) {}

  private PartitionChecker() {}

  /** {@code reads} are those of {@code table}, and must include every version. */
  static List<String> findViolations(History history, String table, List<TableRead> reads) {
    List<String> violations = new ArrayList<>();
    Map<Long, TableRead> readsByVersion = new TreeMap<>();
    reads.forEach(read -> readsByVersion.put(read.version(), read));
    readsByVersion.remove(0L);
    Map<Long, Long> versionsByMarker = new HashMap<>();
    Map<PartitionKey, String> previous = Map.of();
    for (TableRead read : readsByVersion.values()) {
      List<Long> newMarkers =
          read.jobRows().stream()
              .map(JobRows::marker)
              .filter(marker -> !versionsByMarker.containsKey(marker))
              .toList();
      newMarkers.forEach(marker -> versionsByMarker.put(marker, read.version()));
      Map<PartitionKey, String> actual = new HashMap<>();
      read.jobRows().forEach(rows -> addPartitions(actual, rows.marker(), rows.partitions()));
      ExpectedOutput output =
          newMarkers.size() == 1 ? history.findExpectedOutput(newMarkers.getFirst(), table) : null;
      if (output == null || !actual.equals(applyOutput(previous, newMarkers.getFirst(), output))) {
        violations.add(
            "P3: version %d of %s is not one commit after its predecessor: %s after %s"
                .formatted(read.version(), table, actual, previous));
      }
      previous = actual;
    }
    for (Submission job : history.getSubmissions()) {
      long publishedMillis = history.getPublishedMillis(job.marker(), table);
      long version = versionsByMarker.getOrDefault(job.marker(), Long.MAX_VALUE);
      if (reads.stream()
          .anyMatch(read -> read.startMillis() > publishedMillis && read.version() < version)) {
        violations.add(
            "P3: a read of %s lacks the earlier commit of job %d".formatted(table, job.marker()));
      }
    }
    return violations;
  }

  private static Map<PartitionKey, String> applyOutput(
      Map<PartitionKey, String> previous, long marker, ExpectedOutput output) {
    Map<PartitionKey, String> next = new HashMap<>(previous);
    if (!output.append()) {
      next.keySet().removeIf(key -> output.partitions().containsKey(key.partition()));
    }
    addPartitions(next, marker, output.partitions());
    return next;
  }

  private static void addPartitions(
      Map<PartitionKey, String> content, long marker, Map<String, String> partitions) {
    partitions.forEach((name, summary) -> content.put(new PartitionKey(name, marker), summary));
  }
}
