package io.lineal.coordinator.mismatch;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.log.FencedLog;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state directory's side of the counters, as one term sees it. Thread-safe. */
public final class StateCounters {
  private final Store store;
  private final StateLayout layout;
  private final LongSupplier logSequence;
  private final List<Long> takeoverSequences;
  private final String termId = CounterMark.computeId(UUID.randomUUID().toString());
  private final Set<String> knownTermIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastIndex = new AtomicLong();
  private volatile @Nullable String stateId;

  StateCounters(Store store, StateLayout layout, FencedLog log) {
    this.store = store;
    this.layout = layout;
    this.logSequence = log::getSequence;
    this.takeoverSequences = log.getTakeoverSequences();
  }

  /** Returns the object by which {@code lineal restore} declares a mismatch for all jobs. */
  public static String getPartialRestoreUri(StateLayout layout) {
    return Uris.resolveUri(layout.getCounterDirectory(), "partial-restore");
  }

  /** Names the jobs that the acceptance marks as lost. A later restore replaces them. */
  public static void recordUncountedLosses(Store store, StateLayout layout, List<String> jobIds) {
    store.putObject(
        getPartialRestoreUri(layout),
        List.of(StandardCharsets.UTF_8.encode(String.join("\n", jobIds))));
  }

  List<String> listUncountedLosses() {
    byte[] content = store.readObject(getPartialRestoreUri(layout));
    return content == null
        ? List.of()
        : new String(content, StandardCharsets.UTF_8).lines().toList();
  }

  /** Returns the jobs that have a confirmed mark in any warehouse. */
  public static Set<String> listCountedJobIds(Store store, StateLayout layout) {
    String directoryUri = Uris.resolveUri(layout.getCounterDirectory(), "marks");
    return parseMarks(store.listObjects(directoryUri).stream()).stream()
        .map(CounterMark::jobId)
        .collect(Collectors.toSet());
  }

  /** Returns the next mark. The state then has all that {@link #isInHistory} needs for it. */
  CounterMark createMark(String warehouse, String jobId) {
    if (findOwnerId(warehouse) == null) {
      store.putIfAbsent(
          formatUri("state-id"), UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8));
    }
    if (!knownTermIds.contains(termId)) {
      store.putObject(formatUri("terms/" + termId), List.of());
      knownTermIds.add(termId);
    }
    return new CounterMark(
        takeoverSequences.size(),
        lastIndex.incrementAndGet(),
        logSequence.getAsLong(),
        termId,
        Objects.requireNonNull(findOwnerId(warehouse)),
        getPathId(warehouse),
        jobId);
  }

  /** Returns null before the state's first mark. */
  @Nullable String findOwnerId(String warehouse) {
    if (stateId == null) {
      byte[] content = store.readObject(formatUri("state-id"));
      if (content == null) {
        return null;
      }
      stateId = new String(content, StandardCharsets.UTF_8);
    }
    return CounterMark.computeId(stateId + warehouse);
  }

  String getPathId(String warehouse) {
    return CounterMark.computeId(layout.rootUri() + "\n" + warehouse);
  }

  /**
   * Returns whether this log has every entry that the writer of {@code mark} had seen. That holds
   * after any failover, also for a mark that arrives late, and not for a log from before the mark.
   */
  boolean isInHistory(CounterMark mark) {
    if (!knownTermIds.contains(mark.termId())) {
      if (store.findObject(formatUri("terms/" + mark.termId())) == null) {
        return false;
      }
      knownTermIds.add(mark.termId());
    }
    // A later epoch is that of this leader's successor.
    return mark.epoch() >= takeoverSequences.size()
        || mark.logSequence() < takeoverSequences.get((int) mark.epoch());
  }

  /** Records that {@code warehouse} has stored {@code mark}. */
  void confirmMark(String warehouse, CounterMark mark) {
    store.putObject(formatMarkUri(warehouse, mark), List.of());
  }

  NavigableSet<CounterMark> listConfirmedMarks(String warehouse) {
    return parseMarks(store.listObjects(getMarkDirectory(warehouse)).stream());
  }

  void deleteConfirmedMarks(String warehouse, Collection<CounterMark> marks) {
    store.deleteObjects(marks.stream().map(mark -> formatMarkUri(warehouse, mark)).toList());
  }

  /**
   * Deletes the marks that are older than {@code limitMillis}, except the last {@code keptCount}.
   */
  void expireMarks(String warehouse, long limitMillis, int keptCount) {
    NavigableSet<CounterMark> marks =
        parseMarks(
            store.listObjects(getMarkDirectory(warehouse)).stream()
                .filter(object -> object.modifiedTimeMillis() < limitMillis));
    deleteConfirmedMarks(warehouse, marks.descendingSet().stream().skip(keptCount).toList());
  }

  void addWarehouse(String warehouse) {
    store.putIfAbsent(
        formatUri("warehouses/" + CounterMark.computeId(warehouse)),
        warehouse.getBytes(StandardCharsets.UTF_8));
  }

  List<String> listWarehouses() {
    return store.listObjects(formatUri("warehouses")).stream()
        .filter(object -> Uris.getFileName(object.uri()).matches("\\p{XDigit}+"))
        .flatMap(object -> Stream.ofNullable(store.readObject(object.uri())))
        .map(content -> new String(content, StandardCharsets.UTF_8))
        .toList();
  }

  private static NavigableSet<CounterMark> parseMarks(Stream<Store.ObjectInfo> objects) {
    return CounterMark.parseNames(objects.map(object -> Uris.getFileName(object.uri())).toList());
  }

  private String formatMarkUri(String warehouse, CounterMark mark) {
    return Uris.resolveUri(getMarkDirectory(warehouse), mark.formatName());
  }

  private String getMarkDirectory(String warehouse) {
    return formatUri("marks/" + CounterMark.computeId(warehouse));
  }

  private String formatUri(String path) {
    return Uris.resolveUri(layout.getCounterDirectory(), path);
  }
}
