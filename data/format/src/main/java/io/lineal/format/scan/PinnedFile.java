package io.lineal.format.scan;

import io.lineal.core.file.InputFile;
import io.lineal.core.task.MemoryBudget;
import io.lineal.storage.RangeReader;
import io.lineal.storage.StoreErrors;
import io.lineal.storage.StoreWaits;
import io.lineal.storage.Uris;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ranged reads of one version of a file, by one thread. Readers announce their next ranges, so that
 * requests to a remote store overlap with each other and with decoding.
 */
public final class PinnedFile implements AutoCloseable {
  /** Equal identities have equal content. A file without a version is immutable. */
  public record Identity(RangeReader store, String uri, long size, @Nullable String version) {}

  /** The most that a reader holds of the ranges that it consumes side by side. */
  public static final int MAX_OPEN_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 16, 8 << 20, 32 << 20);

  private static final int MAX_TAIL_BYTES = 256 << 10;

  private final RangeReader store;
  private final InputFile file;
  private final RequestQueue requests;

  /** The end of a remote file. The read of a footer also covers the indexes that precede it. */
  private ByteBuffer tail = ByteBuffer.allocate(0);

  private @Nullable Consumer<FileRange> requestVisitor;
  private @Nullable HadoopChecksums checksums;
  private boolean hasSearchedChecksums;

  /** Creates a file with little read-ahead, which need not be closed. */
  public PinnedFile(RangeReader store, InputFile file) {
    this(store, file, new MemoryBudget(0));
  }

  public PinnedFile(RangeReader store, InputFile file, MemoryBudget readAheadBudget) {
    this.store = store;
    this.file = file;
    requests = new RequestQueue(file.uri(), this::fetchRange, readAheadBudget);
  }

  public Identity getIdentity() {
    return new Identity(store, file.uri(), file.size(), file.version());
  }

  public String getUri() {
    return file.uri();
  }

  public long getSize() {
    return file.size();
  }

  /**
   * Returns false for a local file: the kernel reads ahead, and another thread would only add a
   * copy.
   */
  public boolean isRemote() {
    return Uris.isRemote(file.uri());
  }

  /**
   * Announces ranges that the caller will consume side by side, after those announced before.
   *
   * @param expectedShare how much of each range the caller expects to need, from 0 to 1
   */
  public void announceRanges(List<FileRange> ranges, double expectedShare) {
    if (!isRemote()) {
      return;
    }
    List<PlannedRequest> plans =
        PlannedRequest.planRequests(
            ranges.stream()
                .filter(range -> needsRequest(range) && !requests.hasRequest(range.start()))
                .toList());
    if (requestVisitor == null) {
      requests.addRequests(plans, expectedShare);
    } else {
      plans.stream()
          .filter(plan -> plan.progress() <= expectedShare)
          .map(PlannedRequest::range)
          .forEach(requestVisitor);
    }
  }

  /** Gives {@code visitor} the requests for announced ranges, instead of starting them. */
  void redirectRequests(Consumer<FileRange> visitor) {
    requestVisitor = visitor;
  }

  /** Starts to read a range of a remote file now. It is kept until it is read, or discarded. */
  public void prefetchRange(long offset, int length) {
    FileRange range = new FileRange(offset, offset + length);
    if (isRemote() && needsRequest(range)) {
      // A whole file stays, because its footer is read before the rest.
      long usedBytes = length == file.size() ? Long.MAX_VALUE : length;
      requests.addRequests(List.of(new PlannedRequest(range, usedBytes, 0)), 0);
      requests.startRequests(range);
    }
  }

  /** Drops what was announced or prefetched within {@code range}. */
  public void discardRange(FileRange range) {
    if (range.getLength() > 0) {
      requests.discardRequests(range);
    }
  }

  /** Fills {@code target} with the bytes from {@code offset}, and leaves its position unchanged. */
  public void readRange(long offset, ByteBuffer target) {
    ByteBuffer rest = target.slice();
    long end = offset + rest.capacity();
    if (offset >= getTailStart() && end <= file.size()) {
      rest.put(0, tail, (int) (offset - getTailStart()), rest.capacity());
      return;
    }
    while (rest.hasRemaining()) {
      long position = offset + rest.position();
      if (!requests.copyBytes(position, rest)) {
        int length = (int) (Math.min(requests.getNextStart(position), end) - position);
        StoreWaits.runRead(
            file.uri(), () -> fetchRange(position, rest.slice(rest.position(), length)));
        rest.position(rest.position() + length);
      }
    }
    if (isRemote() && end == file.size() && rest.capacity() <= MAX_TAIL_BYTES) {
      tail = ByteBuffer.allocate(rest.capacity()).put(rest.flip());
    }
  }

  /** Like {@link #readRange}, for bytes to which the format may give no checksum. */
  public void readVerifiedRange(long offset, ByteBuffer target) {
    readRange(offset, target);
    if (!hasSearchedChecksums && !isRemote()) {
      checksums = HadoopChecksums.findChecksums(store, this);
      hasSearchedChecksums = true;
    }
    if (checksums != null) {
      checksums.verifyRange(offset, target);
    }
  }

  /** Starts no further request, and cancels the running ones. */
  @Override
  public void close() {
    requests.cancelRequests();
  }

  private boolean needsRequest(FileRange range) {
    return range.start() >= 0
        && range.start() < Math.min(range.end(), getTailStart())
        && range.end() <= file.size();
  }

  private long getTailStart() {
    return file.size() - tail.capacity();
  }

  private void fetchRange(long offset, ByteBuffer target) {
    StoreErrors.runRequest(
        file.uri(), () -> store.readRange(file.uri(), file.version(), offset, target));
  }
}
