package io.lineal.table;

import io.lineal.core.table.TableCommit;
import io.lineal.transaction.Marker;
import java.util.List;
import java.util.Map;

/**
 * The transaction markers and last sequence numbers that a job's tables had when it pinned them.
 *
 * @param missingLocations the directories that had no table
 */
public record PinnedVersions(
    List<Marker> markers, Map<String, Long> sequenceNumbersByUuid, List<String> missingLocations) {
  public static final PinnedVersions NONE = new PinnedVersions(List.of(), Map.of(), List.of());

  /** Returns whether the table of {@code commit} was pinned before it got that commit. */
  public boolean precedesCommit(TableCommit commit) {
    return commit.tableUuid() != null
        && sequenceNumbersByUuid.getOrDefault(commit.tableUuid(), Long.MAX_VALUE)
            < commit.sequenceNumber();
  }
}
