package io.lineal.shuffle.format.read;

import io.lineal.core.column.Page;
import io.lineal.core.task.TaskRange;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a few partitions of very many slices. Each partition takes its own passes over the slices,
 * of which a pass opens so few that their cursors stay in the CPU cache and die young.
 */
final class RescanningReader implements PartitionSource {
  /** Returns the passes for some partitions, and opens each when it is requested. */
  private final Function<TaskRange, Iterator<PartitionReader>> scanner;

  private TaskRange scanned = new TaskRange(0, 0);
  private Iterator<PartitionReader> passes = Collections.emptyIterator();
  private @Nullable PartitionReader currentPass;

  RescanningReader(Function<TaskRange, Iterator<PartitionReader>> scanner) {
    this.scanner = scanner;
  }

  @Override
  public @Nullable Page readPage(int partition) {
    return readPasses(new TaskRange(partition, partition + 1), pass -> pass.readPage(partition));
  }

  @Override
  public @Nullable Page readBroadcast() {
    return readPasses(new TaskRange(0, 1), PartitionReader::readBroadcast);
  }

  @Override
  public @Nullable Page readPartitions(int start, int end) {
    return readPasses(new TaskRange(start, end), pass -> pass.readPartitions(start, end));
  }

  @Override
  public long getRetainedBytes() {
    return currentPass == null ? 0 : currentPass.getRetainedBytes();
  }

  private @Nullable Page readPasses(
      TaskRange partitions, Function<PartitionReader, @Nullable Page> read) {
    if (partitions.end() <= scanned.start()) {
      return null;
    }
    if (!partitions.equals(scanned)) {
      if (partitions.start() < scanned.end()) {
        throw new IllegalStateException(
            "The partitions %s overlap the partly read %s".formatted(partitions, scanned));
      }
      scanned = partitions;
      passes = scanner.apply(partitions);
      currentPass = null;
    }
    while (currentPass != null || passes.hasNext()) {
      PartitionReader pass = currentPass != null ? currentPass : passes.next();
      Page page = read.apply(pass);
      currentPass = page == null ? null : pass;
      if (page != null) {
        return page;
      }
    }
    return null;
  }
}
