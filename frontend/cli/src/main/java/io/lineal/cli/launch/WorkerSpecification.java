package io.lineal.cli.launch;

import com.sun.management.OperatingSystemMXBean;
import io.lineal.worker.WorkerConfig;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A set of equal workers; {@code coreCount} and {@code memoryBytes} are per worker. */
public record WorkerSpecification(int workerCount, int coreCount, long memoryBytes) {
  private static final long DEFAULT_BYTES_PER_CORE = 2L << 30;
  private static final long MIN_NON_HEAP_BYTES = 128L << 20;

  /** The limit that {@code bin/lineal} applies to the machine's cores. */
  private static final long YOUNG_MEBIBYTES_PER_CORE = 192;

  /** Replaces a null core count or memory size by an equal share of this machine. */
  public static WorkerSpecification divideMachine(
      int workerCount, @Nullable Integer coreCount, @Nullable Long memoryBytes) {
    int cores =
        coreCount != null
            ? coreCount
            : Math.max(1, Runtime.getRuntime().availableProcessors() / workerCount);
    if (memoryBytes != null) {
      return new WorkerSpecification(workerCount, cores, memoryBytes);
    }
    long machineBytes =
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
    return new WorkerSpecification(
        workerCount,
        cores,
        Math.clamp(
            machineBytes * 7 / 10 / workerCount,
            2 * MIN_NON_HEAP_BYTES,
            cores * DEFAULT_BYTES_PER_CORE));
  }

  public int getSlotCount() {
    return workerCount * WorkerConfig.computeSlotCount(coreCount, getHeapBytes());
  }

  /** Leaves a part of the memory for compiled code, class data and native buffers. */
  private long getHeapBytes() {
    return memoryBytes - Math.max(MIN_NON_HEAP_BYTES, memoryBytes / 8);
  }

  List<String> getJvmOptions() {
    long heapMebibytes = getHeapBytes() >> 20;
    return List.of(
        "-Xms" + heapMebibytes + "m",
        "-Xmx" + heapMebibytes + "m",
        "-XX:MaxNewSize=" + YOUNG_MEBIBYTES_PER_CORE * coreCount + "m",
        "-XX:ActiveProcessorCount=" + coreCount);
  }
}
