package io.lineal.connect.session;

import io.lineal.core.plan.Settings;
import io.lineal.planner.session.CacheUsage;
import io.lineal.planner.session.PythonState;
import io.lineal.planner.session.SessionState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The durable state of a session.
 *
 * @param serverId tells the client that its session still has its state
 * @param properties the Spark properties that the client has set
 * @param sqlState has no settings or caches, which follow from the other fields
 * @param caches by the planner's key of each relation
 * @param retiredCacheIds of former entries, whose tables running jobs may still read
 * @param pendingWriteKeys of the jobs whose effect on the caches is not yet recorded
 * @param operationIds of the latest operations that changed this record, so that each applies once
 */
public record SessionRecord(
    String serverId,
    Map<String, String> properties,
    SessionState sqlState,
    Map<String, CacheEntry> caches,
    Set<String> retiredCacheIds,
    Set<String> pendingWriteKeys,
    List<String> operationIds) {
  private static final int MAX_OPERATION_COUNT = 1000;

  static SessionRecord createEmpty() {
    return new SessionRecord(
        UUID.randomUUID().toString(),
        Map.of(),
        new SessionState(Settings.DEFAULT),
        Map.of(),
        Set.of(),
        Set.of(),
        List.of());
  }

  public SessionRecord withProperties(Map<String, String> newProperties) {
    return new SessionRecord(
        serverId, newProperties, sqlState, caches, retiredCacheIds, pendingWriteKeys, operationIds);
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
        serverId, properties, sqlState, entries, retiredIds, pendingWriteKeys, operationIds);
  }

  public SessionRecord updatePendingWrites(Consumer<Set<String>> change) {
    Set<String> keys = new HashSet<>(pendingWriteKeys);
    change.accept(keys);
    return new SessionRecord(
        serverId, properties, sqlState, caches, retiredCacheIds, keys, operationIds);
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
        serverId, properties, sqlState, caches, retiredIds, pendingWriteKeys, operationIds);
  }

  SessionRecord addOperation(String operationId) {
    return new SessionRecord(
        serverId,
        properties,
        sqlState,
        caches,
        retiredCacheIds,
        pendingWriteKeys,
        Stream.concat(Stream.of(operationId), operationIds.stream())
            .limit(MAX_OPERATION_COUNT)
            .toList());
  }

  private static boolean hasViewWith(String text, Map<String, SessionState.TemporaryView> views) {
    return views.values().stream()
        .anyMatch(
            view ->
                view.definition().sql().contains(text) || hasViewWith(text, view.replacedViews()));
  }
}
