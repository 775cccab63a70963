package io.lineal.connect.execution;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.connect.session.CacheEntry;
import io.lineal.connect.session.Listings;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.planner.ScriptAnalysis;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.parser.TableStatement;
import io.lineal.planner.parser.ViewStatement;
import io.lineal.planner.session.CacheUsage;
import io.lineal.storage.Uris;
import io.lineal.table.location.Globs;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * As in Spark, a session's own write or REFRESH discards the cached rows that derive from its
 * target, and the next read computes them again. Other changes of a source have no effect.
 */
record CacheInvalidation(Operation operation) {
  private static final Pattern VIEW_REPLACEMENT =
      Pattern.compile(
          "(?i)^[\\s?]*CREATE\\s+OR\\s+REPLACE\\s+VIEW\\s+((?:`[^`]*`|[\\p{L}\\p{N}_.])+)");

  /** A write outlives its client's connection, so a later action may have to handle its end. */
  JobStatus trackSubmit(String key, Supplier<JobStatus> submit) {
    if (OperationKeys.isCommand(key) && !operation.listCacheKeys().isEmpty()) {
      operation.session.updatePendingWrites(keys -> keys.add(key));
    }
    try {
      return submit.get();
    } catch (LinealException e) {
      // After any other error the job may exist.
      if (e.getCode().getCategory() == ErrorCode.Category.USAGE) {
        forgetWrite(key);
      }
      throw e;
    }
  }

  /** Finds the writes that started when the session had no cache. */
  void trackRunningWrites() {
    String prefix = OperationKeys.formatPrefix(operation.session);
    for (JobStatus job : operation.jobs.listRunningJobs()) {
      String key = job.submissionKey();
      if (key != null && key.startsWith(prefix) && OperationKeys.isCommand(key)) {
        operation.session.updatePendingWrites(keys -> keys.add(key));
      }
    }
  }

  void handleEndedWrites() {
    for (String key : operation.session.getRecord().pendingWriteKeys()) {
      JobStatus job = operation.findJob(key);
      if (job != null && job.state().isTerminal()) {
        handleJob(job);
      }
    }
  }

  /** Call it before the client learns of the job's success. */
  void handleJob(JobStatus job) {
    String key = Objects.requireNonNull(job.submissionKey());
    if (!operation.listCacheKeys().isEmpty()) {
      discardDerivedRows(job, OperationKeys.getOperationId(key));
    }
    forgetWrite(key);
  }

  private void forgetWrite(String key) {
    if (operation.session.getRecord().pendingWriteKeys().contains(key)) {
      operation.session.updatePendingWrites(keys -> keys.remove(key));
    }
  }

  private void discardDerivedRows(JobStatus job, String operationId) {
    Set<String> changed = new HashSet<>();
    Set<String> removed = new HashSet<>();
    for (JobStatus.Output output : job.outputs()) {
      changed.add(output.location());
      // The name of an export is its directory.
      changed.add(output.table());
    }
    for (Statement statement : parseDefinitions(job)) {
      boolean removes =
          statement instanceof TableStatement.Drop
              || statement instanceof TableStatement.Rename
              || statement instanceof ViewStatement.Drop
              || statement instanceof ViewStatement.Rename
              || (statement instanceof ViewStatement.Create create && create.view().replace());
      if (removes && statement instanceof Statement.Definition definition) {
        String name =
            new Caching(operation)
                .resolveName(CatalogRequests.quoteName(definition.name().names))
                .name();
        removed.add(CacheUsage.TABLE_PREFIX + name);
        changed.addAll(listSources(name));
      }
    }
    // Cached rows must come from the written files.
    Set<String> cachedSources = new HashSet<>();
    operation.session.getRecord().caches().values().stream()
        .filter(entry -> entry.kind() == CacheEntry.Kind.CACHE && readsAny(entry, changed))
        .forEach(entry -> cachedSources.addAll(entry.sources()));
    new Listings(operation.session).refreshReaders(cachedSources, changed);
    discardRows(operationId, changed, removed);
  }

  /** The parser accepts no masked literal, and the names in a statement do not depend on them. */
  private static List<Statement> parseDefinitions(JobStatus job) {
    if (job.state() != JobState.SUCCEEDED) {
      return List.of();
    }
    if (!job.metadata().redacted()) {
      return ScriptAnalysis.parseScript(job.sql());
    }
    Matcher replacement = VIEW_REPLACEMENT.matcher(job.sql());
    try {
      return ScriptAnalysis.parseScript(
          replacement.find() ? "DROP VIEW " + replacement.group(1) : job.sql().replace('?', ' '));
    } catch (LinealException _) {
      // DROP and RENAME have no literal, and the job's outputs name what it has written.
      return List.of();
    }
  }

  /** The DataFrame that defines a view shares the view's cache, so its readers list again too. */
  void refreshRelation(String quotedName) {
    Caching caching = new Caching(operation);
    CacheUsage.Name name = caching.resolveName(quotedName);
    Set<String> sources = new HashSet<>(caching.listNameSources(quotedName));
    CacheEntry entry = operation.session.getRecord().caches().get(name.key());
    // The new files may have made the view's own query invalid.
    sources.addAll(entry == null ? Set.of() : entry.sources());
    new Listings(operation.session).refreshReaders(sources);
    discardRows(operation.getId(), listSources(name.name()), Set.of(), name.key());
  }

  void refreshPath(String path) {
    String directory = Uris.normalizeUri(path);
    new Listings(operation.session).refreshPath(directory);
    discardRows(operation.getId(), Set.of(directory), Set.of());
  }

  private static Set<String> listSources(String name) {
    return Set.of(CacheUsage.TABLE_PREFIX + name, CacheUsage.VIEW_PREFIX + name);
  }

  /** A resent request must not discard the rows that a later action has stored. */
  private void discardRows(
      String operationId, Set<String> changed, Set<String> removedOwners, String... keys) {
    operation.session.updateOnce(
        operationId + "/invalidation",
        record ->
            record.updateCaches(
                entries -> {
                  entries
                      .values()
                      .removeIf(
                          entry ->
                              entry.ownerName() != null
                                  && removedOwners.contains(entry.ownerName()));
                  entries.replaceAll(
                      (key, entry) ->
                          Set.of(keys).contains(key) || readsAny(entry, changed)
                              ? entry.handleSourceChange()
                              : entry);
                }));
  }

  private static boolean readsAny(CacheEntry entry, Set<String> changed) {
    return entry.sources().stream()
        .anyMatch(source -> changed.stream().anyMatch(target -> Globs.mayBeWithin(source, target)));
  }
}
