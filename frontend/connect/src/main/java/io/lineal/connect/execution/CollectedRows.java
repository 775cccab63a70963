package io.lineal.connect.execution;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Charges the rows that one operation reads into the coordinator's heap, such as those of {@code
 * show} or a pivot's values, to a limit of its own and to one that all operations share.
 */
final class CollectedRows {
  private static final int MAX_VALUE_COUNT = 2_000_000;

  /** The values are then copied into SQL, which the lexer holds ten times. */
  private static final long MAX_BYTES = Math.max(8 << 20, Runtime.getRuntime().maxMemory() / 64);

  private static final long MAX_SHARED_BYTES = 2 * MAX_BYTES;
  private static final AtomicLong SHARED_BYTES = new AtomicLong();

  private long chargedBytes;

  /** Adds {@code row} to the rows of one read. */
  void addRow(List<List<@Nullable Object>> rows, List<@Nullable Object> row) {
    if ((rows.size() + 1L) * Math.max(row.size(), 1) > MAX_VALUE_COUNT) {
      throw createRefusal(MAX_VALUE_COUNT + " values");
    }
    long byteCount = row.stream().mapToLong(CollectedRows::measureValue).sum();
    chargedBytes += byteCount;
    long sharedBytes = SHARED_BYTES.addAndGet(byteCount);
    if (chargedBytes > MAX_BYTES) {
      throw createRefusal((MAX_BYTES >> 20) + " MiB of values");
    }
    // Small reads go on, so that a few large ones stop no other client.
    if (sharedBytes > MAX_SHARED_BYTES && chargedBytes > MAX_BYTES / 64) {
      throw new LinealException(
          ErrorCode.COORDINATOR_UNAVAILABLE,
          "Operations already hold %d MiB of values on the coordinator"
              .formatted(MAX_SHARED_BYTES >> 20));
    }
    rows.add(row);
  }

  void releaseBytes() {
    SHARED_BYTES.addAndGet(-chargedBytes);
    chargedBytes = 0;
  }

  /** Returns the size beyond what the limit on the number of values bounds. */
  private static long measureValue(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length();
      case byte[] bytes -> bytes.length;
      case List<?> elements ->
          elements.stream().mapToLong(element -> Long.BYTES + measureValue(element)).sum();
      case null, default -> 0;
    };
  }

  private static LinealException createRefusal(String limit) {
    return new LinealException(
        ErrorCode.SQL_UNSUPPORTED,
        "The operation needs over %s on the coordinator; select fewer rows, or shorter values"
            .formatted(limit));
  }
}
