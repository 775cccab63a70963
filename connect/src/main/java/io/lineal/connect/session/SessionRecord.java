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
 * @param operationIds of the latest operations that changed this record, so that each applies once
 */
public record SessionRecord(
    String serverId,
    Map<String, String> properties,
    SessionState sqlState,
    Map<String, CacheEntry> caches,
    Set<String> retiredCacheIds,
    List<String> operationIds) {
  private static final int MAX_OPERATION_COUNT = 1000;

  static SessionRecord createEmpty() {
    return new SessionRecord(
        UUID.randomUUID().toString(),
        Map.of(),
        new SessionState(Settings.DEFAULT),
        Map.of(),
        Set.of(),
        List.of());
  }

  public SessionRecord withProperties(Map<String, String> newProperties) {
    return new SessionRecord(
        serverId, newProperties, sqlState, caches, retiredCacheIds, operationIds);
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
            operationIds)
        .updateCaches(
            entries -> {
              entries.values().removeIf(entry -> changedViews.contains(entry.ownerName()));
              entries.replaceAll(
                  (key, entry) ->
                      key.startsWith(CacheUsage.VIEW_PREFIX)
                              && entry.sources().stream().anyMatch(changedViews::contains)
                          ? entry.discardRows()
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
                    && !hasViewWith(entry.getKey()));
    Set<String> retiredIds = listCacheIds();
    entries.values().forEach(entry -> retiredIds.remove(entry.id()));
    return new SessionRecord(serverId, properties, sqlState, entries, retiredIds, operationIds);
  }

  /** Returns whether the query of a temporary view contains {@code text}. */
  public boolean hasViewWith(String text) {
    return hasViewWith(text, sqlState.temporaryViews());
  }

  /** Returns a mutable set of the ids of the current and retired entries. */
  Set<String> listCacheIds() {
    return Stream.concat(retiredCacheIds.stream(), caches.values().stream().map(CacheEntry::id))
        .collect(Collectors.toCollection(HashSet::new));
  }

  SessionRecord removeRetiredCaches(Set<String> deletedIds) {
    Set<String> retiredIds = new HashSet<>(retiredCacheIds);
    retiredIds.removeAll(deletedIds);
    return new SessionRecord(serverId, properties, sqlState, caches, retiredIds, operationIds);
  }

  SessionRecord addOperation(String operationId) {
    return new SessionRecord(
        serverId,
        properties,
        sqlState,
        caches,
        retiredCacheIds,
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
