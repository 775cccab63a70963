package io.lineal.format.scan;

import io.lineal.core.task.PageFile;
import java.util.function.Supplier;

/**
 * What a scan may hold.
 *
 * @param limitBytes the size of a Parquet reader's pages and dictionaries from which it spills
 * @param spillFiles creates files, which the reader deletes
 */
public record ScanMemory(long limitBytes, Supplier<PageFile> spillFiles) {
  /** For a process without a spill directory. */
  public static final ScanMemory UNLIMITED =
      new ScanMemory(
          Long.MAX_VALUE,
          () -> {
            throw new IllegalStateException("A scan without a memory limit cannot spill");
          });
}
