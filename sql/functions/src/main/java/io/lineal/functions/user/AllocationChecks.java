package io.lineal.functions.user;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import io.lineal.core.Heap;
import java.lang.management.ManagementFactory;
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
  }

  private static final int POLLS_PER_SAMPLE = 32;
  private static final int ARRAY_HEADER_BYTES = 16;

  static final int REFERENCE_BYTES =
      Boolean.parseBoolean(
              ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                  .getVMOption("UseCompressedOops")
                  .getValue())
          ? Integer.BYTES
          : Long.BYTES;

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
   * Precedes the addition of {@code addedCount} elements to {@code container}. The JDK's containers
   * grow by one large allocation, in code that has no checks.
   */
  public static void checkGrowth(@Nullable Object container, int addedCount) {
    checkAllocation(ContainerGrowth.estimateBytes(container, addedCount));
  }

  /** Returns a lower bound of the elements that {@code value} adds to a builder or stream. */
  public static int countElements(@Nullable Object value) {
    if (value instanceof String text) {
      return text.length();
    }
    return value instanceof byte[] bytes ? bytes.length : 1;
  }

  private static void checkAllocation(long byteCount) {
    if (byteCount >= Heap.LARGE_BYTES) {
      requireBytes(byteCount);
    }
  }

  /** Throws an error, because user code often catches every exception and carries on. */
  private static void requireBytes(long byteCount) {
    if (!Heap.hasBytesForUserCode(byteCount)) {
      // The stack shows the job on any thread, also on one of a shared pool.
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
          .forEach(
              frame -> {
                if (frame.getDeclaringClass().getClassLoader()
                    instanceof VerifyingClassLoader loader) {
                  loader.recordRefusal();
                }
              });
      throw new OutOfMemoryError("The user function's allocations do not fit in the heap");
    }
  }
}
