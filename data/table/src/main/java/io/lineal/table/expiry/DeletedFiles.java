package io.lineal.table.expiry;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The numbers of files that an expiry has deleted. {@code totalCount} includes Lineal's records.
 */
public record DeletedFiles(
    int dataCount,
    int positionDeleteCount,
    int equalityDeleteCount,
    int manifestCount,
    int manifestListCount,
    int statisticsCount,
    int totalCount) {
  public static final DeletedFiles NONE = new DeletedFiles(0, 0, 0, 0, 0, 0, 0);

  /** Returns the result row of {@code expire_snapshots}. */
  public List<@Nullable String> formatRow() {
    return IntStream.of(
            dataCount,
            positionDeleteCount,
            equalityDeleteCount,
            manifestCount,
            manifestListCount,
            statisticsCount)
        .<@Nullable String>mapToObj(Integer::toString)
        .toList();
  }
}
