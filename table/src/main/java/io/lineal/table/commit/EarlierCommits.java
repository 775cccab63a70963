package io.lineal.table.commit;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * The summary property that lists Lineal's previous commits to a table as SEQUENCE_NUMBER:JOB_HASH,
 * newest first. It shows a resumed job that an expired snapshot was not its own.
 */
public final class EarlierCommits {
  public static final String PROPERTY = "lineal.earlier-commits";

  private static final int MAX_ENTRY_COUNT = 16;

  private EarlierCommits() {}

  /** Returns the property's value for the next snapshot of {@code table}. */
  static String formatEntries(TableMetadata table) {
    return table.snapshots().stream()
        .sorted(Comparator.comparingLong(Snapshot::sequenceNumber).reversed())
        .flatMap(EarlierCommits::streamEntries)
        .distinct()
        .limit(MAX_ENTRY_COUNT)
        .collect(Collectors.joining(","));
  }

  /** Returns sequence numbers of other jobs than {@code jobId}. A hash collision only omits one. */
  public static Set<Long> listOtherJobsNumbers(TableMetadata table, String jobId) {
    return table.snapshots().stream()
        .flatMap(EarlierCommits::streamEntries)
        .filter(entry -> !entry.endsWith(hashJobId(jobId)))
        .map(entry -> Long.valueOf(entry.substring(0, entry.indexOf(':'))))
        .collect(Collectors.toSet());
  }

  private static Stream<String> streamEntries(Snapshot snapshot) {
    String jobId =
        snapshot.summary() == null
            ? null
            : snapshot.summary().get(ConsistencyRecord.JOB_ID_PROPERTY);
    return jobId == null
        ? Stream.empty()
        : Stream.concat(
            Stream.of(snapshot.sequenceNumber() + ":" + hashJobId(jobId)),
            Stream.of(snapshot.summary().getOrDefault(PROPERTY, "").split(",", -1))
                .filter(entry -> entry.matches("\\d{1,18}:\\p{XDigit}{8}")));
  }

  private static String hashJobId(String jobId) {
    return HexFormat.of().toHexDigits(jobId.hashCode());
  }
}
