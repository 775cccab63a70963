package io.lineal.connect.execution;

import com.google.common.collect.Maps;
import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.connect.session.CacheEntry;
import io.lineal.connect.session.Listings;
import io.lineal.connect.session.OperationRecord;
import io.lineal.connect.session.Session;
import io.lineal.connect.session.SessionRecord;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.settings.JobSettings;
import io.lineal.planner.session.CacheUsage;
import io.lineal.planner.session.SessionState;
import io.lineal.table.planning.SharedInputs;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Stores the cached relations that a script reads, each by one job. Its submission key is the
 * entry's id, so concurrent actions and later leaders follow the same job.
 */
record CacheFiller(Operation operation) {
  /** Returns a state in which all cached relations that {@code sql} reads are stored. */
  SessionState fillCaches(String sql) {
    Session session = operation.session;
    Set<String> drawInputKeys = new HashSet<>();
    while (true) {
      operation.checkNotInterrupted();
      SessionRecord record = session.getRecord();
      SessionState state = session.createSqlState(record, sql, drawInputKeys);
      CacheUsage.Missing missing =
          state.caches().entries().values().stream().anyMatch(entry -> entry.layout() == null)
                  || session.mayCallPython(sql, state)
              ? operation
                  .jobs
                  .prepareScript(session.createRequest(sql), state)
                  .cacheUsage()
                  .missing()
              : null;
      if (missing == null) {
        return state.withCaches(state.caches().withFilledKeys(operation.filledCacheKeys));
      }
      // A cache copies the stored draw inputs, so that it changes no draw above it.
      if (!missing.isDrawInput() && drawInputKeys.addAll(listStoredDrawInputs(record))) {
        continue;
      }
      if (missing.isDrawInput() && drawInputKeys.add(missing.key())) {
        if (!record.caches().containsKey(missing.key())) {
          session.updateCaches(
              entries ->
                  entries.putIfAbsent(
                      missing.key(), CacheEntry.createEmpty(CacheEntry.Kind.DRAW_INPUT, "", null)));
        }
      } else {
        operation.filledCacheKeys.add(missing.key());
        fillEntry(
            sql, state, Objects.requireNonNull(record.caches().get(missing.key())).id(), missing);
      }
    }
  }

  private static Set<String> listStoredDrawInputs(SessionRecord record) {
    return Maps.filterValues(
            record.caches(),
            entry -> entry.kind() == CacheEntry.Kind.DRAW_INPUT && entry.layout() != null)
        .keySet();
  }

  /** A write that ends during the job finds the sources, and so gives the entry another id. */
  private void fillEntry(String sql, SessionState state, String id, CacheUsage.Missing missing) {
    if (!updateEntry(
        missing.key(), id, entry -> entry.withContent(missing.sources(), entry.layout()))) {
      return;
    }
    operation.log.beginCacheJob(id);
    new CacheInvalidation(operation).trackRunningWrites();
    Session session = operation.session;
    JobRequest request = session.createRequest(sql);
    // The job has the SQL of its reader, so only its name tells it apart.
    Map<String, String> settings = new HashMap<>(request.settings());
    settings.put(JobSettings.NAME.name(), "cache");
    // The rows of a cache outlast the action, so they must include the session's latest writes.
    // Those of a draw input must have the versions in its key.
    SharedInputs inputs =
        missing.isDrawInput()
            ? operation.inputs.copyInputs()
            : new SharedInputs(new Listings(session));
    JobStatus job =
        operation
            .jobs
            .shareInputs(inputs)
            .submitJob(
                request
                    .withSettings(settings)
                    .withSubmissionKey(OperationKeys.formatCacheKey(session, id)),
                state.withCaches(state.caches().withTarget(missing.key())));
    try {
      operation.waitForSuccess(job, _ -> {});
    } catch (JobFailedException e) {
      updateEntry(missing.key(), id, entry -> entry.layout() == null ? entry.discardRows() : entry);
      // Neither an earlier failure nor another action's interruption is this action's result.
      if ((job.attached() && job.state().isTerminal())
          || (e.getCode() == ErrorCode.CANCELLED
              && (job.attached() || isInterruptedByAnother(id)))) {
        return;
      }
      throw e;
    }
    updateEntry(
        missing.key(),
        id,
        entry ->
            entry.withContent(
                entry.sources(), Objects.requireNonNullElse(entry.layout(), missing.layout())));
  }

  private boolean isInterruptedByAnother(String cacheId) {
    return operation.session.getRecord().operations().stream()
        .anyMatch(
            other ->
                other.state() == OperationRecord.State.INTERRUPTED
                    && cacheId.equals(other.cacheId())
                    && !other.id().equals(operation.getId()));
  }

  /** Returns false if the entry no longer has {@code id}. */
  private boolean updateEntry(String key, String id, UnaryOperator<CacheEntry> change) {
    operation.session.updateCaches(
        entries ->
            entries.computeIfPresent(
                key, (_, entry) -> entry.id().equals(id) ? change.apply(entry) : entry));
    CacheEntry entry = operation.session.getRecord().caches().get(key);
    return entry != null && entry.id().equals(id);
  }
}
