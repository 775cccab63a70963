package io.lineal.format.scan;

import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.PageFile;
import java.util.function.Supplier;

/**
 * What a scan may hold.
 *
 * @param limitBytes the size of a Parquet reader's pages and dictionaries from which it spills
 * @param spillFiles creates files, which the reader deletes
 * @param readAheadBudget bounds the remote files that are opened before their turn
 */
public record ScanMemory(
    long limitBytes, Supplier<PageFile> spillFiles, MemoryBudget readAheadBudget) {
  /** For a process without a spill directory. */
  public static final ScanMemory UNLIMITED =
      new ScanMemory(
          Long.MAX_VALUE,
          () -> {
            throw new IllegalStateException("A scan without a memory limit cannot spill");
          },
          new MemoryBudget(Long.MAX_VALUE));
}
