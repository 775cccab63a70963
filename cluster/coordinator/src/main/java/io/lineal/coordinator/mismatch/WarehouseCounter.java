package io.lineal.coordinator.mismatch;

import io.lineal.client.Mismatch;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CounterMarks;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The counter that one cluster keeps in one warehouse. An increment adds a mark to the warehouse,
 * and then confirms it in the state directory. So, whenever the processes crash:
 *
 * <ul>
 *   <li>The warehouse has each confirmed mark, unless it was restored to an earlier time.
 *   <li>The log has the entry that each mark names, unless it was restored or replaced.
 * </ul>
 *
 * <p>Thread-safe, and every call blocks. See journal/restore-counter.md.
 */
final class WarehouseCounter {
  /**
   * @param ownMarks this cluster's marks in the warehouse
   * @param unknownMarks those that another history of this state directory has written
   */
  private record Comparison(
      NavigableSet<CounterMark> ownMarks,
      List<CounterMark> unknownMarks,
      List<CounterMark> lostMarks) {}

  private final String warehouse;
  private final StateCounters state;
  private final CounterMarks marks;
  private final int retainedCount;

  /** The latest confirmed marks, of which the warehouse keeps {@link #retainedCount}. */
  private final NavigableSet<CounterMark> confirmedMarks = new ConcurrentSkipListSet<>();

  private final AtomicLong incrementCount = new AtomicLong();
  private volatile boolean isMatching;

  WarehouseCounter(String warehouse, StateCounters state, CounterMarks marks) {
    this.warehouse = warehouse;
    this.state = state;
    this.marks = marks;
    this.retainedCount = marks.getRetainedCount();
    confirmedMarks.addAll(selectLatest(state.listConfirmedMarks(warehouse), retainedCount));
  }

  List<Mismatch> findMismatches() {
    return describeMismatches(compareMarks());
  }

  /** Does nothing during a mismatch, whose evidence must stay until it is accepted. */
  void incrementCounter(String jobId) {
    // A restore beside a running leader leaves a gap in the marks, which a later comparison finds.
    boolean isComparisonDue = incrementCount.getAndIncrement() % (retainedCount / 4) == 0;
    List<CounterMark> obsoleteMarks = List.of();
    if (isComparisonDue || !isMatching || Uris.isLocal(warehouse)) {
      Comparison comparison = compareMarks();
      if (comparison == null) {
        forgetDroppedNamespace();
        return;
      }
      List<Mismatch> mismatches = describeMismatches(comparison);
      if (!mismatches.isEmpty()) {
        Mismatches.logMismatch(mismatches.getFirst());
        return;
      }
      List<CounterMark> retainedMarks = selectLatest(confirmedMarks, retainedCount);
      if (isComparisonDue && retainedMarks.size() == retainedCount) {
        obsoleteMarks = List.copyOf(comparison.ownMarks().headSet(retainedMarks.getLast()));
        confirmedMarks.headSet(retainedMarks.getLast()).clear();
      }
    }
    addMark(jobId, obsoleteMarks);
  }

  /**
   * Makes both sides agree, and returns the mismatches that this has ended.
   *
   * @param lossListener gets each job with a lost mark, before that evidence is deleted
   */
  synchronized List<Mismatch> acceptMismatches(Consumer<String> lossListener) {
    Comparison comparison = compareMarks();
    List<Mismatch> mismatches = describeMismatches(comparison);
    if (comparison == null || mismatches.isEmpty()) {
      return List.of();
    }
    NavigableSet<CounterMark> missingMarks = state.listConfirmedMarks(warehouse);
    missingMarks.removeAll(comparison.ownMarks());
    listJobIds(selectLost(missingMarks, comparison.ownMarks())).forEach(lossListener);
    state.deleteConfirmedMarks(warehouse, missingMarks);
    confirmedMarks.removeAll(missingMarks);
    // The marks of another id may be those of a cluster that has the same path on other machines.
    addMark(
        "", comparison.unknownMarks().stream().filter(comparison.ownMarks()::contains).toList());
    return mismatches;
  }

  void expireMarks(long limitMillis) {
    state.expireMarks(warehouse, limitMillis, retainedCount);
  }

  private void addMark(String jobId, List<CounterMark> removedMarks) {
    if (confirmedMarks.isEmpty()) {
      state.addWarehouse(warehouse);
    }
    CounterMark mark = state.createMark(warehouse, jobId);
    marks.updateNames(
        List.of(mark.formatName()), removedMarks.stream().map(CounterMark::formatName).toList());
    state.confirmMark(warehouse, mark);
    confirmedMarks.add(mark);
  }

  /** A job that drops the default namespace of a catalog service drops the marks too. */
  private void forgetDroppedNamespace() {
    if (CatalogRegistry.isCatalogUrl(warehouse) && !confirmedMarks.isEmpty()) {
      state.deleteConfirmedMarks(warehouse, state.listConfirmedMarks(warehouse));
      confirmedMarks.clear();
    }
  }

  /** Returns null if the warehouse is missing, or may be an empty mount point. */
  private @Nullable Comparison compareMarks() {
    // A concurrent increment may be deleting the older ones.
    List<CounterMark> expectedMarks = selectLatest(confirmedMarks, retainedCount / 2);
    Set<String> names = marks.listNames();
    if (names == null) {
      isMatching = false;
      return null;
    }
    NavigableSet<CounterMark> allMarks = CounterMark.parseNames(names);
    String ownerId = state.findOwnerId(warehouse);
    NavigableSet<CounterMark> ownMarks = new TreeSet<>(allMarks);
    ownMarks.removeIf(mark -> !mark.ownerId().equals(ownerId));
    String pathId = state.getPathId(warehouse);
    List<CounterMark> unknownMarks =
        allMarks.stream()
            .filter(
                mark ->
                    ownMarks.contains(mark)
                        ? !state.isInHistory(mark)
                        : confirmedMarks.isEmpty() && mark.pathId().equals(pathId))
            .toList();
    List<CounterMark> lostMarks = selectLost(expectedMarks, ownMarks);
    isMatching = unknownMarks.isEmpty() && lostMarks.isEmpty();
    return new Comparison(ownMarks, unknownMarks, lostMarks);
  }

  /** A mark before the first one of a full warehouse was deleted as obsolete, and is not lost. */
  private List<CounterMark> selectLost(
      Collection<CounterMark> confirmed, NavigableSet<CounterMark> ownMarks) {
    return confirmed.stream()
        .filter(mark -> !ownMarks.contains(mark))
        .filter(mark -> ownMarks.size() < retainedCount || mark.compareTo(ownMarks.first()) > 0)
        .sorted()
        .toList();
  }

  private List<Mismatch> describeMismatches(@Nullable Comparison comparison) {
    return comparison == null
        ? List.of()
        : Stream.concat(
                describeMarks(Mismatch.Kind.OLDER_STATE, comparison.unknownMarks()),
                describeMarks(Mismatch.Kind.OLDER_WAREHOUSE, comparison.lostMarks()))
            .toList();
  }

  private Stream<Mismatch> describeMarks(Mismatch.Kind kind, List<CounterMark> evidence) {
    return evidence.isEmpty()
        ? Stream.empty()
        : Stream.of(new Mismatch(kind, warehouse, listJobIds(evidence), List.of()));
  }

  private static List<String> listJobIds(List<CounterMark> jobMarks) {
    return jobMarks.stream()
        .map(CounterMark::jobId)
        .filter(id -> !id.isEmpty())
        .distinct()
        .toList();
  }

  /** Returns the latest mark first. */
  private static List<CounterMark> selectLatest(NavigableSet<CounterMark> all, int count) {
    return all.descendingSet().stream().limit(count).toList();
  }
}
