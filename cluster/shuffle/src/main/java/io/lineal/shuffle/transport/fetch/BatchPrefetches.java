package io.lineal.shuffle.transport.fetch;

import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.routing.PrefetchPart;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The prefetches through which batches read from relays. Inputs that are open at the same time
 * share one if the first has the partitions and all columns of the other, as with two filters of
 * one shuffle. Thread-safe.
 */
final class BatchPrefetches {
  private static final class Entry {
    final PartitionPrefetch prefetch;
    int inputCount;

    Entry(PartitionPrefetch prefetch) {
      this.prefetch = prefetch;
    }
  }

  private final PrefetchEnvironment environment;
  private final Map<Selection, Entry> entries = new HashMap<>();

  BatchPrefetches(PrefetchEnvironment environment) {
    this.environment = environment;
  }

  synchronized ShuffleInput.Part openPart(PrefetchPart part, List<Integer> columns) {
    Selection selection =
        entries.keySet().stream()
            .filter(
                open ->
                    open.partitions().equals(part.partitions())
                        && open.columns().containsAll(columns))
            .findAny()
            .orElse(new Selection(part.partitions(), columns));
    Entry entry =
        entries.computeIfAbsent(
            selection, _ -> new Entry(new PartitionPrefetch(environment, part, columns)));
    entry.inputCount++;
    return new ShuffleInput.Part(
        part.partitions(), entry.prefetch, () -> releaseEntry(selection, entry));
  }

  private synchronized void releaseEntry(Selection selection, Entry entry) {
    if (--entry.inputCount == 0) {
      entries.remove(selection);
      entry.prefetch.close();
    }
  }
}
