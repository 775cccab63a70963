package io.lineal.connect.session;

import io.lineal.client.JobRequest;
import io.lineal.coordinator.access.Caller;
import io.lineal.core.Digests;
import io.lineal.core.plan.PythonFunction;
import io.lineal.planner.session.CacheState;
import io.lineal.planner.session.SessionState;
import io.lineal.planner.session.SessionState.TemporaryView;
import io.lineal.table.location.Globs;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client's session. Each change is durable when its method returns.
 *
 * @param id chosen by the client
 * @param key the name of the session's directory
 */
public record Session(SessionStore store, String id, String key, String serverId, Caller caller) {
  public SessionRecord getRecord() {
    return store.getRecord(this);
  }

  /** Applies a change that has the same effect if a client repeats it. */
  public void updateRecord(UnaryOperator<SessionRecord> change) {
    store.updateRecord(this, change);
  }

  /** Applies {@code change} unless the operation already has. */
  public void updateOnce(String operationId, UnaryOperator<SessionRecord> change) {
    updateRecord(
        record ->
            record.operationIds().contains(operationId)
                ? record
                : change.apply(record).addOperation(operationId));
  }

  public void updateProperties(Consumer<Map<String, String>> change) {
    updateRecord(
        record -> {
          Map<String, String> properties = new HashMap<>(record.properties());
          change.accept(properties);
          return record.withProperties(properties);
        });
  }

  public void updateCaches(Consumer<Map<String, CacheEntry>> change) {
    updateRecord(record -> record.updateCaches(change));
  }

  public void updatePendingWrites(Consumer<Set<String>> change) {
    updateRecord(record -> record.updatePendingWrites(change));
  }

  /** Deletes the tables of the entries with {@code retiredIds}, which no job may read. */
  public void deleteCaches(Set<String> retiredIds) {
    retiredIds.forEach(id -> store.getCacheFiles().deleteTable(key, id));
    updateRecord(record -> record.removeRetiredCaches(retiredIds));
  }

  /** Stores {@code scope} for the rest of the session, and returns its id. */
  public String storeScope(QueryScope scope) {
    return scope.formatId(store.getFrameFiles().writeScope(this, scope));
  }

  /** Returns what the planner needs of {@code record} for {@code sql}. */
  public SessionState createSqlState(SessionRecord record, String sql) {
    return createSqlState(record, sql, Set.of());
  }

  /** Only a script with a seeded draw reads stored draw inputs: those of {@code drawInputKeys}. */
  public SessionState createSqlState(SessionRecord record, String sql, Set<String> drawInputKeys) {
    return createSqlState(record, sql, record.sqlState().temporaryViews(), drawInputKeys);
  }

  /** Returns false only if {@code sql} calls no Python function in {@code state}. */
  public boolean mayCallPython(String sql, SessionState state) {
    return !state.python().functions().isEmpty()
        || Stream.of(
                Stream.of(sql),
                QueryScope.streamTexts(state.temporaryViews()),
                QueryScope.streamTexts(state.scopes()))
            .flatMap(texts -> texts)
            .anyMatch(
                text -> text.contains(PythonFunction.CALL_NAME) || text.contains("python_map("));
  }

  /** For a script that may replace any view, so that no scope can read one by its name. */
  public SessionState createDefinitionState(SessionRecord record, String sql) {
    return createSqlState(record, sql, Map.of(), Set.of());
  }

  private SessionState createSqlState(
      SessionRecord record,
      String sql,
      Map<String, TemporaryView> stableViews,
      Set<String> drawInputKeys) {

    JobRequest request =
        SparkProperties.createRequest("", record.properties(), store.getDefaultWarehouse());
    Map<String, CacheState.Entry> entries = new HashMap<>();
    record
        .caches()
        .forEach(
            (cacheKey, entry) -> {
              boolean isDrawInput = entry.kind() == CacheEntry.Kind.DRAW_INPUT;
              if (isDrawInput && !drawInputKeys.contains(cacheKey)) {
                return;
              }
              String uri = store.getCacheFiles().getTableUri(key, entry.id());
              entries.put(
                  cacheKey,
                  new CacheState.Entry(
                      Globs.escapeText(uri) + "?format=iceberg",
                      entry.layout(),
                      isDrawInput || entry.kind() == CacheEntry.Kind.CACHE));
            });
    return record
        .sqlState()
        .withScopes(
            QueryScope.resolveScopes(
                Stream.concat(
                        Stream.of(sql), QueryScope.streamTexts(record.sqlState().temporaryViews()))
                    .toList(),
                stableViews,
                digest -> store.getFrameFiles().findScope(this, digest)))
        .withPython(record.sqlState().python().withCodeDirectory(store.getCodeDirectory(this)))
        .withCaches(
            new CacheState(
                Digests.computeDigest(request.warehouse() + " " + new TreeMap<>(request.tables())),
                entries,
                null,
                Set.of()));
  }

  /** Returns the defaults, overridden by what the client has set. */
  public Map<String, String> listProperties() {
    return SparkProperties.addDefaults(getRecord().properties(), store.getDefaultWarehouse());
  }

  public @Nullable String findProperty(String name) {
    return listProperties().get(name);
  }

  public JobRequest createRequest(String sql) {
    return SparkProperties.createRequest(
        sql, getRecord().properties(), store.getDefaultWarehouse());
  }
}
