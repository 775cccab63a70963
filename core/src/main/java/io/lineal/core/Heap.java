package io.lineal.core;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Allocates the arrays whose size a row or a group controls. A large one is reserved first, or
 * refused with {@code OUT_OF_MEMORY}: an {@link OutOfMemoryError} would end the process, with the
 * segments of all its jobs. The collector does the accounting, so nothing is released.
 */
public final class Heap {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory();

  /** The rest of the heap is for small allocations and for the collector. */
  private static final long LIMIT_BYTES = MAX_BYTES / 100 * 85;

  /** Higher than the engine's limit, so that the engine's arrays alone fail no user function. */
  private static final long USER_CODE_LIMIT_BYTES = MAX_BYTES / 100 * 90;

  /** Smaller allocations are not reserved. */
  public static final long LARGE_BYTES = Math.min(MAX_BYTES / 256, 8 << 20);

  /** A UTF-16 string, a builder that has doubled, and the builder's result. */
  private static final int CONVERSION_FACTOR = 8;

  /** Rows with fewer columns need no checks: their pages have about 8 MiB. */
  private static final int MIN_CHECKED_COLUMN_COUNT = 256;

  private static final int COLUMNS_PER_CHECK = 32;

  private Heap() {}

  /**
   * Precedes the allocations for the column or call at {@code index} in a loop. None of them is
   * large enough to be reserved, but thousands together can exhaust the heap.
   */
  public static void checkColumn(int index) {
    if (index % COLUMNS_PER_CHECK == 0) {
      checkColumns(index);
    }
  }

  /** Throws if {@code columnCount} is large and the heap is nearly full. */
  public static void checkColumns(int columnCount) {
    if (columnCount >= MIN_CHECKED_COLUMN_COUNT && !hasBytesForUserCode(LARGE_BYTES)) {
      throw new LinealException(
          ErrorCode.OUT_OF_MEMORY,
          "The heap of %d MiB is full while processing rows with at least %d columns, aggregates or window functions. Use fewer per query"
              .formatted(MAX_BYTES >> 20, columnCount));
    }
  }

  /** Returns whether {@code byteCount} bytes could be reserved now. */
  public static boolean hasAvailableBytes(long byteCount) {
    return Reservations.hasAvailableBytes(byteCount);
  }

  /** Returns whether code without reservations may allocate {@code byteCount} bytes now. */
  public static boolean hasBytesForUserCode(long byteCount) {
    return Reservations.hasBytesForUserCode(byteCount);
  }

  /** Returns a reference whose value yields to reservations. */
  public static <T> SoftReference<T> createSoftReference(T value) {
    SoftReference<T> reference = new SoftReference<>(value);
    SoftReferences.addReference(reference);
    return reference;
  }

  /**
   * Runs {@code conversion}, which turns {@code byteCount} bytes of a column into Java objects. It
   * requires room for what the JDK's string functions and codecs then derive from them.
   */
  public static <T> T convertValue(long byteCount, Supplier<T> conversion) {
    return allocateObject(CONVERSION_FACTOR * byteCount, conversion);
  }

  /** Runs {@code allocation}, which takes at most {@code byteCount} bytes of the heap. */
  public static <T> T allocateObject(long byteCount, Supplier<T> allocation) {
    return allocateObject(
        "A large row or group, such as a SEQUENCE or COLLECT_LIST,", byteCount, allocation);
  }

  /** Throws unless there is room for the small objects, of {@code byteCount}, that follow. */
  public static void checkAvailableBytes(String subject, long byteCount) {
    allocateObject(subject, byteCount, () -> true);
  }

  /** {@code subject} starts the error message, and names what needs the memory. */
  public static <T> T allocateObject(String subject, long byteCount, Supplier<T> allocation) {
    if (byteCount < LARGE_BYTES) {
      return allocation.get();
    }
    Reservations.reserveBytes(subject, byteCount);
    try {
      return allocation.get();
    } finally {
      Reservations.releaseBytes(byteCount);
    }
  }

  public static boolean[] allocateBooleans(int length) {
    return length < LARGE_BYTES
        ? new boolean[length]
        : allocateObject(length, () -> new boolean[length]);
  }

  public static boolean[] copyArray(boolean[] array, int length) {
    return length < LARGE_BYTES
        ? Arrays.copyOf(array, length)
        : allocateObject(length, () -> Arrays.copyOf(array, length));
  }

  public static byte[] allocateBytes(int length) {
    return length < LARGE_BYTES ? new byte[length] : allocateObject(length, () -> new byte[length]);
  }

  public static byte[] copyArray(byte[] array, int length) {
    return length < LARGE_BYTES
        ? Arrays.copyOf(array, length)
        : allocateObject(length, () -> Arrays.copyOf(array, length));
  }

  public static int[] allocateInts(int length) {
    return 4L * length < LARGE_BYTES
        ? new int[length]
        : allocateObject(4L * length, () -> new int[length]);
  }

  /** Returns {@code start, start + 1, ...}, such as the indexes of an array's elements. */
  public static int[] allocateSequence(int start, int length) {
    int[] values = allocateInts(length);
    for (int i = 0; i < length; i++) {
      values[i] = start + i;
    }
    return values;
  }

  public static int[] copyArray(int[] array, int length) {
    return 4L * length < LARGE_BYTES
        ? Arrays.copyOf(array, length)
        : allocateObject(4L * length, () -> Arrays.copyOf(array, length));
  }

  public static long[] allocateLongs(int length) {
    return 8L * length < LARGE_BYTES
        ? new long[length]
        : allocateObject(8L * length, () -> new long[length]);
  }

  public static long[] copyArray(long[] array, int length) {
    return 8L * length < LARGE_BYTES
        ? Arrays.copyOf(array, length)
        : allocateObject(8L * length, () -> Arrays.copyOf(array, length));
  }

  /** A class of its own, so that a process without large arrays loads no management classes. */
  private static final class Reservations {
    /** Only the old generation has a usage threshold. The collector puts large arrays there. */
    private static final List<MemoryPoolMXBean> OLD_POOLS =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .toList();

    private static final HeapSentinel SENTINEL = new HeapSentinel(MAX_BYTES);

    /** The usage at which the collector last found the heap full, until there is room again. */
    private static long exhaustedBytes = Long.MAX_VALUE;

    /** Reserved, but not yet allocated. */
    private static long pendingBytes;

    static synchronized void reserveBytes(String subject, long byteCount) {
      if (!hasAvailableBytes(byteCount)) {
        throw new LinealException(
            ErrorCode.OUT_OF_MEMORY,
            "%s needs another %d MiB, and %d MiB of the heap's %d MiB are available"
                .formatted(
                    subject,
                    Math.ceilDiv(byteCount, 1 << 20),
                    Math.max(LIMIT_BYTES - getUsedBytes(), 0) >> 20,
                    MAX_BYTES >> 20));
      }
      pendingBytes += byteCount;
    }

    static synchronized boolean hasBytesForUserCode(long byteCount) {
      // The collector has cleared the caches too, which alone may have made enough room.
      if (SENTINEL.takeExhaustion() && getUsedBytes() > MAX_BYTES / 2) {
        exhaustedBytes = getUsedBytes();
      }
      long limitBytes = Math.min(USER_CODE_LIMIT_BYTES, exhaustedBytes - SENTINEL.getByteCount());
      if (!makeRoom(byteCount, limitBytes)) {
        return false;
      }
      exhaustedBytes = Long.MAX_VALUE;
      if (getUsedBytes() + byteCount + SENTINEL.getByteCount() <= limitBytes) {
        SENTINEL.allocateIfNeeded();
      }
      return true;
    }

    static synchronized boolean hasAvailableBytes(long byteCount) {
      return makeRoom(byteCount, LIMIT_BYTES)
          || (SENTINEL.releaseMemory() && makeRoom(byteCount, LIMIT_BYTES));
    }

    /** Returns whether the usage plus {@code byteCount} is then within {@code limitBytes}. */
    private static boolean makeRoom(long byteCount, long limitBytes) {
      long maxUsedBytes = limitBytes - byteCount;
      if (maxUsedBytes < 0) {
        return false;
      }
      if (getUsedBytes() > maxUsedBytes) {
        // Garbage counts as used until it is collected.
        System.gc();
        if (getUsedBytes() > maxUsedBytes && SoftReferences.clearReferences()) {
          System.gc();
        }
        if (getUsedBytes() > maxUsedBytes && SoftReferences.hasUserValues()) {
          // The collector would clear the sentinel too, which would look like a full heap.
          SENTINEL.releaseMemory();
          SoftReferences.forceCollection();
          System.gc();
        }
      }
      return getUsedBytes() <= maxUsedBytes;
    }

    static synchronized void releaseBytes(long byteCount) {
      pendingBytes -= byteCount;
    }

    private static long getUsedBytes() {
      long usedBytes = OLD_POOLS.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
      return usedBytes + pendingBytes;
    }
  }
}
