package io.lineal.format.scan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The bytes of a file from {@code start} up to, but not including, {@code end}. */
public record FileRange(long start, long end) {
  public long getLength() {
    return end - start;
  }

  public static long sumLengths(List<FileRange> ranges) {
    return ranges.stream().mapToLong(FileRange::getLength).sum();
  }

  /** Returns the same bytes in ascending ranges that neither touch nor overlap. */
  public static List<FileRange> mergeRanges(List<FileRange> ranges) {
    List<FileRange> merged = new ArrayList<>();
    for (FileRange range : sortRanges(ranges)) {
      if (merged.isEmpty() || range.start() > merged.getLast().end()) {
        merged.add(range);
      } else {
        FileRange last = merged.removeLast();
        merged.add(new FileRange(last.start(), Math.max(last.end(), range.end())));
      }
    }
    return merged;
  }

  static List<FileRange> sortRanges(List<FileRange> ranges) {
    return ranges.stream().sorted(Comparator.comparingLong(FileRange::start)).toList();
  }
}
