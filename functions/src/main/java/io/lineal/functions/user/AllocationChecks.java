package io.lineal.functions.user;

import com.sun.management.ThreadMXBean;
import io.lineal.core.Heap;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import org.jspecify.annotations.Nullable;

/**
 * Stops user code before it exhausts the heap, which would end the process with the segments of all
 * its jobs. It is public only because {@link AllocationCheckInserter} adds calls to users' classes.
 */
public final class AllocationChecks {
  private static final class ThreadState {
    int remainingPollCount;
    long sampledBytes;
    long checkedBytes;
    long growthBytes;
    @Nullable OutOfMemoryError refusal;
  }

  private static final int POLLS_PER_SAMPLE = 32;
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int REFERENCE_BYTES = 8;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final ThreadLocal<ThreadState> STATE = ThreadLocal.withInitial(ThreadState::new);

  private AllocationChecks() {}

  /** Checks the heap once the thread's small allocations add up to a large one. */
  public static void pollHeap() {
    ThreadState state = STATE.get();
    if (--state.remainingPollCount <= 0) {
      sampleAllocations(state);
    }
  }

  private static void sampleAllocations(ThreadState state) {
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
    boolean allocatesFast =
        allocatedBytes - state.sampledBytes >= Heap.LARGE_BYTES / POLLS_PER_SAMPLE;
    state.remainingPollCount = allocatesFast ? 1 : POLLS_PER_SAMPLE;
    state.sampledBytes = allocatedBytes;
    if (allocatedBytes - state.checkedBytes >= Heap.LARGE_BYTES) {
      state.checkedBytes = allocatedBytes;
      requireBytes(0);
    }
  }

  public static void checkArray(int length, int elementBytes) {
    checkAllocation((long) length * elementBytes);
  }

  public static void checkNestedArrays(int[] lengths, int elementBytes) {
    double byteCount = elementBytes;
    for (int index = lengths.length - 1; index >= 0; index--) {
      byteCount = ARRAY_HEADER_BYTES + REFERENCE_BYTES + lengths[index] * byteCount;
    }
    checkAllocation((long) byteCount);
  }

  public static void checkRepetition(String text, int count) {
    checkAllocation((long) text.length() * count);
  }

  /**
   * Precedes an addition to {@code container}. The JDK's containers grow by one large allocation,
   * in code that has no checks.
   */
  public static void checkGrowth(@Nullable Object container) {
    long byteCount = estimateGrowthBytes(container);
    if (byteCount >= Heap.LARGE_BYTES) {
      ThreadState state = STATE.get();
      // A check takes a lock, so it is repeated only once the size has changed enough to matter.
      if (Math.abs(byteCount - state.growthBytes) >= Heap.LARGE_BYTES / POLLS_PER_SAMPLE) {
        state.growthBytes = byteCount;
        requireBytes(byteCount);
      }
    }
  }

  /** Skips the subclasses of users, whose size method could have effects. */
  private static long estimateGrowthBytes(@Nullable Object container) {
    if (container == null || container.getClass().getClassLoader() != null) {
      return 0;
    }
    return switch (container) {
      case StringBuilder builder -> estimateGrowthBytes(builder.length(), builder.capacity());
      case StringBuffer buffer -> estimateGrowthBytes(buffer.length(), buffer.capacity());
      case ByteArrayOutputStream stream -> 2L * stream.size();
      case ArrayList<?> list -> 3L * REFERENCE_BYTES * list.size() / 2;
      case ArrayDeque<?> deque -> 3L * REFERENCE_BYTES * deque.size() / 2;
      case HashMap<?, ?> map -> 3L * REFERENCE_BYTES * map.size();
      case HashSet<?> set -> 3L * REFERENCE_BYTES * set.size();
      default -> 0;
    };
  }

  private static long estimateGrowthBytes(int length, int capacity) {
    return capacity - length <= Heap.LARGE_BYTES ? 2L * length : 0;
  }

  /** Returns and forgets the error that a check threw on this thread, even if that was caught. */
  static @Nullable OutOfMemoryError takeRefusal() {
    ThreadState state = STATE.get();
    OutOfMemoryError refusal = state.refusal;
    state.refusal = null;
    return refusal;
  }

  private static void checkAllocation(long byteCount) {
    if (byteCount >= Heap.LARGE_BYTES) {
      requireBytes(byteCount);
    }
  }

  /** Throws an error, because user code often catches every exception and carries on. */
  private static void requireBytes(long byteCount) {
    if (!Heap.hasBytesForUserCode(byteCount)) {
      OutOfMemoryError refusal =
          new OutOfMemoryError(
              "its allocations do not fit in the worker's heap of %d MiB"
                  .formatted(Runtime.getRuntime().maxMemory() >> 20));
      STATE.get().refusal = refusal;
      throw refusal;
    }
  }
}
