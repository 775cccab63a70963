package io.lineal.connect.session;

import io.lineal.core.plan.Settings;
import io.lineal.planner.session.CacheUsage;
import io.lineal.planner.session.PythonState;
import io.lineal.planner.session.SessionState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of a session.
 *
 * @param serverId tells the client that its session still has its state
 * @param properties the Spark properties that the client has set
 * @param sqlState has no settings or caches, which follow from the other fields
 * @param caches by the planner's key of each relation
 * @param retiredCacheIds of former entries, whose tables running jobs may still read
 * @param pendingWriteKeys of the jobs whose effect on the caches is not yet recorded
 * @param operations the latest first
 * @param listings the latest first
 * @param operationIds of the latest operations that changed this record, so that each applies once
 */
public record SessionRecord(
    String serverId,
    Map<String, String> properties,
    SessionState sqlState,
    Map<String, CacheEntry> caches,
    Set<String> retiredCacheIds,
    Set<String> pendingWriteKeys,
    List<OperationRecord> operations,
    List<ListingEntry> listings,
    List<String> operationIds) {
  private static final int MAX_OPERATION_COUNT = 1000;

  private static final int MAX_ENDED_OPERATION_COUNT = 200;
  private static final int MAX_METRICS_LENGTH = 1 << 20;

  /**
   * A record of format version 1 has no operations and listings, and no sources of an unread cache.
   */
  public SessionRecord {
    if (listings == null) {
      caches = new HashMap<>(caches);
      caches.replaceAll((_, entry) -> entry.completeSources());
    }
    operations = Objects.requireNonNullElse(operations, List.of());
    listings = Objects.requireNonNullElse(listings, List.of());
  }

  static SessionRecord createEmpty() {
    return new SessionRecord(
        UUID.randomUUID().toString(),
        Map.of(),
        new SessionState(Settings.DEFAULT),
        Map.of(),
        Set.of(),
        Set.of(),
        List.of(),
        List.of(),
        List.of());
  }

  public SessionRecord withProperties(Map<String, String> newProperties) {
    return new SessionRecord(
        serverId,
        newProperties,
        sqlState,
        caches,
        retiredCacheIds,
        pendingWriteKeys,
        operations,
        listings,
        operationIds);
  }

  /**
   * A relation that was cached by name ends with its temporary view, and is computed again if a
   * view below it changes. A cached DataFrame keeps its rows.
   */
  public SessionRecord withSqlState(SessionState state) {
    Set<String> changedViews = new HashSet<>();
    sqlState
        .temporaryViews()
        .forEach(
            (name, old) -> {
              SessionState.TemporaryView view = state.temporaryViews().get(name);
              if (view == null || !view.definition().equals(old.definition())) {
                changedViews.add(CacheUsage.VIEW_PREFIX + name);
              }
            });
    return new SessionRecord(
            serverId,
            properties,
            new SessionState(Settings.DEFAULT, state.currentNamespace(), state.temporaryViews())
                .withPython(sqlState.python()),
            caches,
            retiredCacheIds,
            pendingWriteKeys,
            operations,
            listings,
            operationIds)
        .updateCaches(
            entries -> {
              entries.values().removeIf(entry -> changedViews.contains(entry.ownerName()));
              entries.replaceAll(
                  (key, entry) ->
                      (key.startsWith(CacheUsage.VIEW_PREFIX)
                                  || entry.kind() == CacheEntry.Kind.SPLIT)
                              && entry.sources().stream().anyMatch(changedViews::contains)
                          ? entry.handleSourceChange()
                          : entry);
            });
  }

  public SessionRecord updatePython(UnaryOperator<PythonState> change) {
    return new SessionRecord(
        serverId,
        properties,
        sqlState.withPython(change.apply(sqlState.python())),
        caches,
        retiredCacheIds,
        pendingWriteKeys,
        operations,
        listings,
        operationIds);
  }

  /** Retires the tables of the entries that {@code change} removes or replaces. */
  public SessionRecord updateCaches(Consumer<Map<String, CacheEntry>> change) {
    Map<String, CacheEntry> entries = new HashMap<>(caches);
    change.accept(entries);
    entries
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().kind() == CacheEntry.Kind.RELEASED_CHECKPOINT
                    && !hasViewWith(entry.getKey(), sqlState.temporaryViews()));
    Set<String> retiredIds = listCacheIds();
    entries.values().forEach(entry -> retiredIds.remove(entry.id()));
    return new SessionRecord(
        serverId,
        properties,
        sqlState,
        entries,
        retiredIds,
        pendingWriteKeys,
        operations,
        listings,
        operationIds);
  }

  public SessionRecord updatePendingWrites(Consumer<Set<String>> change) {
    Set<String> keys = new HashSet<>(pendingWriteKeys);
    change.accept(keys);
    return new SessionRecord(
        serverId,
        properties,
        sqlState,
        caches,
        retiredCacheIds,
        keys,
        operations,
        listings,
        operationIds);
  }

  public @Nullable OperationRecord findOperation(String id) {
    return operations.stream()
        .filter(operation -> operation.id().equals(id))
        .findAny()
        .orElse(null);
  }

  public List<String> listMetrics(String operationId) {
    OperationRecord operation = findOperation(operationId);
    return operation == null ? List.of() : operation.metrics();
  }

  /** An interruption is final. Forgets the oldest operations that are no longer preparing. */
  public SessionRecord putOperation(OperationRecord added) {
    OperationRecord earlier = findOperation(added.id());
    if (earlier != null && earlier.state() == OperationRecord.State.INTERRUPTED) {
      return this;
    }
    List<OperationRecord> kept = new ArrayList<>(List.of(added));
    long metricsLength = 0;
    for (OperationRecord operation : operations) {
      metricsLength += operation.metrics().stream().mapToLong(String::length).sum();
      boolean isPreparing = operation.state() == OperationRecord.State.PREPARING;
      if (!operation.id().equals(added.id())
          && kept.size() < (isPreparing ? MAX_OPERATION_COUNT : MAX_ENDED_OPERATION_COUNT)
          && (operation.metrics().isEmpty() || metricsLength <= MAX_METRICS_LENGTH)) {
        kept.add(operation);
      }
    }
    return new SessionRecord(
        serverId,
        properties,
        sqlState,
        caches,
        retiredCacheIds,
        pendingWriteKeys,
        kept,
        listings,
        operationIds);
  }

  SessionRecord withListings(List<ListingEntry> newListings) {
    return new SessionRecord(
        serverId,
        properties,
        sqlState,
        caches,
        retiredCacheIds,
        pendingWriteKeys,
        operations,
        newListings,
        operationIds);
  }

  /** Returns a mutable set of the ids of the current and retired entries. */
  Set<String> listCacheIds() {
    return Stream.concat(retiredCacheIds.stream(), caches.values().stream().map(CacheEntry::id))
        .collect(Collectors.toCollection(HashSet::new));
  }

  SessionRecord removeRetiredCaches(Set<String> deletedIds) {
    Set<String> retiredIds = new HashSet<>(retiredCacheIds);
    retiredIds.removeAll(deletedIds);
    return new SessionRecord(
        serverId,
        properties,
        sqlState,
        caches,
        retiredIds,
        pendingWriteKeys,
        operations,
        listings,
        operationIds);
  }

  public SessionRecord addOperation(String operationId) {
    return new SessionRecord(
        serverId,
        properties,
        sqlState,
        caches,
        retiredCacheIds,
        pendingWriteKeys,
        operations,
        listings,
        Stream.concat(Stream.of(operationId), operationIds.stream())
            .limit(MAX_OPERATION_COUNT)
            .toList());
  }

  private static boolean hasViewWith(String text, Map<String, SessionState.TemporaryView> views) {
    return QueryScope.streamTexts(views).anyMatch(sql -> sql.contains(text));
  }
}
