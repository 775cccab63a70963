package io.lineal.format.scan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * One request for ranges that a reader consumes side by side, such as the columns of a row group.
 *
 * @param usedBytes the bytes of {@code range} without the gaps between the reader's ranges
 * @param progress the share of its ranges that the reader has consumed when it needs this request.
 *     If it is positive, the request continues the one that ends where it starts.
 */
record PlannedRequest(FileRange range, long usedBytes, double progress) {
  /** With its header, the array fills eight heap regions. */
  private static final int MAX_REQUEST_BYTES = (8 << 20) - 64;

  /** Unused bytes between two ranges cost less than another request up to this size. */
  private static final int MAX_GAP_BYTES = 256 << 10;

  /** Splits long ranges, merges short ones, and returns the requests in the order of their use. */
  static List<PlannedRequest> planRequests(List<FileRange> ranges) {
    long totalBytes = FileRange.sumLengths(ranges);
    List<PlannedRequest> requests = new ArrayList<>();
    boolean mayExtendLast = false;
    for (FileRange range : FileRange.sortRanges(ranges)) {
      long length = range.getLength();
      long count = Math.ceilDiv(length, computeRequestBytes(length, totalBytes, ranges.size()));
      if (count == 1 && mayExtendLast && requests.getLast().canAppend(range)) {
        PlannedRequest last = requests.removeLast();
        FileRange merged =
            new FileRange(last.range.start(), Math.max(last.range.end(), range.end()));
        requests.add(new PlannedRequest(merged, last.usedBytes + length, 0));
        continue;
      }
      for (long index = 0; index < count; index++) {
        FileRange part =
            new FileRange(
                range.start() + length * index / count,
                range.start() + length * (index + 1) / count);
        requests.add(new PlannedRequest(part, part.getLength(), (double) index / count));
      }
      mayExtendLast = count == 1;
    }
    requests.sort(Comparator.comparingDouble(PlannedRequest::progress));
    return requests;
  }

  /**
   * The reader holds one request of each range at a time. Half of their memory is divided equally,
   * so that short ranges stay whole, and half by length.
   */
  private static long computeRequestBytes(long length, long totalBytes, int rangeCount) {
    if (totalBytes <= PinnedFile.MAX_OPEN_BYTES) {
      return MAX_REQUEST_BYTES;
    }
    double share = ((double) length / totalBytes + 1.0 / rangeCount) / 2;
    return Math.clamp((long) (share * PinnedFile.MAX_OPEN_BYTES), 1, MAX_REQUEST_BYTES);
  }

  private boolean canAppend(FileRange next) {
    return next.start() - range.end() <= MAX_GAP_BYTES
        && next.end() - range.start() <= MAX_REQUEST_BYTES;
  }
}
