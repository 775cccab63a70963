package io.lineal.coordinator.mismatch;

import io.lineal.core.Digests;
import java.util.Collection;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One value of a cluster's counter. Its name has all fields, so that one listing reads the counter.
 *
 * @param epoch the term that has written it; {@code index} counts within the term
 * @param logSequence the last entry that the job log had at that time
 * @param termId random, because a restored log repeats epochs
 * @param ownerId a digest of the state's id and the warehouse; the same after a move of the state
 * @param pathId a digest of the state's URI and the warehouse; the same for a new, empty state
 * @param jobId the job whose change or end it follows; empty for an operator's decision
 */
record CounterMark(
    long epoch,
    long index,
    long logSequence,
    String termId,
    String ownerId,
    String pathId,
    String jobId)
    implements Comparable<CounterMark> {
  private static final Pattern NAME =
      Pattern.compile(
          "(\\d{1,18})_(\\d{1,18})_(\\d{1,18})_(\\p{XDigit}+)_(\\p{XDigit}+)_(\\p{XDigit}+)_([\\w-]*)");
  private static final Comparator<CounterMark> ORDER =
      Comparator.comparingLong(CounterMark::epoch)
          .thenComparingLong(CounterMark::index)
          .thenComparing(CounterMark::formatName);

  /** Ignores other names, such as those of temporary files. */
  static NavigableSet<CounterMark> parseNames(Collection<String> names) {
    return names.stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(
            name ->
                new CounterMark(
                    Long.parseLong(name.group(1)),
                    Long.parseLong(name.group(2)),
                    Long.parseLong(name.group(3)),
                    name.group(4),
                    name.group(5),
                    name.group(6),
                    name.group(7)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  static String computeId(String text) {
    return Digests.computeDigest(text).substring(0, 12);
  }

  String formatName() {
    return epoch
        + "_"
        + index
        + "_"
        + logSequence
        + "_"
        + String.join("_", termId, ownerId, pathId, jobId);
  }

  @Override
  public int compareTo(CounterMark other) {
    return ORDER.compare(this, other);
  }
}
