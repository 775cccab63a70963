package io.lineal.connect.execution;

import com.google.protobuf.InvalidProtocolBufferException;
import io.lineal.connect.session.CacheEntry;
import io.lineal.connect.session.CacheEntry.Kind;
import io.lineal.connect.session.QueryScope;
import io.lineal.connect.translation.CacheKeys;
import io.lineal.connect.translation.PlanTranslator;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.planner.session.CacheUsage;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.spark.connect.proto.CachedRemoteRelation;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.StorageLevel;
import org.jspecify.annotations.Nullable;

/** The requests that add and remove cache entries. {@link CacheFiller} stores their rows. */
record Caching(Operation operation) {
  private static final StorageLevel DEFAULT_LEVEL =
      StorageLevel.newBuilder()
          .setUseDisk(true)
          .setUseMemory(true)
          .setDeserialized(true)
          .setReplication(1)
          .build();
  private static final StorageLevel NO_LEVEL = StorageLevel.newBuilder().setReplication(1).build();

  void cacheRelation(Relation relation, StorageLevel level) {
    String name = CacheKeys.findQuotedTableName(relation);
    if (name != null) {
      cacheTable(name, level);
      return;
    }
    if (!relation.getCommon().hasPlanId()) {
      throw new LinealException(ErrorCode.INVALID_ARGUMENT, "A cached relation needs a plan_id");
    }
    Set<String> sources = listSources(new PlanTranslator(operation).translateRelation(relation));
    addEntry(CacheKeys.formatFrameKey(relation), level, null, sources);
  }

  void cacheTable(String quotedName, StorageLevel level) {
    CacheUsage.Name name = resolveExistingName(quotedName);
    addEntry(
        name.key(),
        level,
        (name.isTemporaryView() ? CacheUsage.VIEW_PREFIX : CacheUsage.TABLE_PREFIX) + name.name(),
        listNameSources(quotedName));
  }

  /** Returns the sources of a table or view, or none while a query of it is invalid. */
  Set<String> listNameSources(String quotedName) {
    try {
      return listSources("TABLE " + quotedName);
    } catch (LinealException e) {
      if (e.getCode().getCategory() == ErrorCode.Category.TRANSIENT) {
        throw e;
      }
      return Set.of();
    }
  }

  private Set<String> listSources(String query) {
    return operation.analyzeScript(query).cacheUsage().resultSources();
  }

  void uncacheRelation(Relation relation) {
    removeEntry(findKey(relation));
  }

  void removeEntry(String key) {
    operation.session.updateCaches(entries -> entries.remove(key));
  }

  void clearCache() {
    operation.session.updateCaches(
        entries -> entries.values().removeIf(entry -> entry.kind() == Kind.CACHE));
  }

  StorageLevel getStorageLevel(Relation relation) {
    CacheEntry entry = operation.session.getRecord().caches().get(findKey(relation));
    try {
      return entry == null
          ? NO_LEVEL
          : StorageLevel.parseFrom(HexFormat.of().parseHex(entry.storageLevel()));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Invalid storage level in " + entry, e);
    }
  }

  /** Stores the rows at once, also for a lazy checkpoint, so that it needs no definition. */
  CachedRemoteRelation createCheckpoint(Relation relation) {
    String key = CacheKeys.formatCheckpointKey(operation.getId());
    operation.session.updateCaches(
        entries -> entries.putIfAbsent(key, CacheEntry.createEmpty(Kind.CHECKPOINT, "", null)));
    try {
      new CacheFiller(operation)
          .fillCaches(new PlanTranslator(operation).translateKeyed(relation, key));
    } catch (LinealException e) {
      // After any other error the client may send the request again.
      if (e instanceof JobFailedException
          || e.getCode().getCategory() == ErrorCode.Category.USAGE) {
        removeEntry(key);
      }
      throw e;
    }
    return CachedRemoteRelation.newBuilder().setRelationId(operation.getId()).build();
  }

  void releaseCheckpoint(CachedRemoteRelation relation) {
    operation.session.updateCaches(
        entries ->
            entries.computeIfPresent(
                CacheKeys.formatCheckpointKey(relation.getRelationId()),
                (_, entry) ->
                    entry.kind() == Kind.CHECKPOINT
                        ? entry.withKind(Kind.RELEASED_CHECKPOINT)
                        : entry));
  }

  /** Keeps the checkpoints whose keys are in {@code text} until the session ends. */
  void pinCheckpoints(String text) {
    List<String> keys = QueryScope.streamCheckpointKeys(text).toList();
    if (!keys.isEmpty()) {
      operation.session.updateCaches(
          entries ->
              keys.forEach(
                  key ->
                      entries.computeIfPresent(
                          key, (_, entry) -> entry.withKind(Kind.PINNED_CHECKPOINT))));
    }
  }

  /**
   * The parts of one call must share their rows, and a call after a change of a source needs new
   * ones. Only plan ids tell equal calls apart: those of one call are consecutive, with rising
   * bounds, and the request for the change takes at least one more.
   */
  String registerSplitPart(String prefix, long planId, double lowerBound, double upperBound) {
    for (int generation = 0; ; generation++) {
      String key = prefix + generation;
      CacheEntry known = operation.session.getRecord().caches().get(key);
      if (known == null || known.kind() == Kind.SPLIT || planId <= known.maxPartId()) {
        boolean isLast = upperBound == 1;
        long maxPartId = planId + (isLast ? 1 : 2);
        operation.session.updateCaches(
            entries -> {
              CacheEntry entry =
                  entries.getOrDefault(key, CacheEntry.createEmpty(Kind.SPLIT, "", null));
              boolean extendsParts =
                  maxPartId > entry.maxPartId()
                      && (entry.kind() == Kind.SPLIT || entry.openBound() > 0);
              entries.put(
                  key, extendsParts ? entry.withParts(maxPartId, isLast ? 0 : upperBound) : entry);
            });
        return key;
      }
      if (known.openBound() > 0 && lowerBound > known.openBound()) {
        throw new LinealException(
            ErrorCode.SQL_UNSUPPORTED,
            "The session has changed a source of randomSplit, and the part from %s may belong to the call before or after that change. Read the parts in their order, or give the later call another seed"
                .formatted(lowerBound));
      }
    }
  }

  /** A DataFrame with {@code planId} exists, and is no part. So all earlier calls have ended. */
  void closeSplits(long planId) {
    Predicate<CacheEntry> isClosed =
        entry -> entry.kind() == Kind.SPLIT && entry.openBound() > 0 && planId > entry.maxPartId();
    if (operation.session.getRecord().caches().values().stream().anyMatch(isClosed)) {
      operation.session.updateCaches(
          entries ->
              entries.replaceAll(
                  (_, entry) -> isClosed.test(entry) ? entry.withParts(planId, 0) : entry));
    }
  }

  CacheUsage.Name resolveName(String quotedName) {
    return operation
        .analyzeScript("UNCACHE TABLE IF EXISTS " + quotedName)
        .cacheUsage()
        .names()
        .getFirst();
  }

  CacheUsage.Name resolveExistingName(String quotedName) {
    return operation.analyzeScript("REFRESH TABLE " + quotedName).cacheUsage().names().getFirst();
  }

  private String findKey(Relation relation) {
    String name = CacheKeys.findQuotedTableName(relation);
    return name == null ? CacheKeys.formatFrameKey(relation) : resolveName(name).key();
  }

  private void addEntry(
      String key, StorageLevel level, @Nullable String ownerName, Set<String> sources) {
    String text =
        HexFormat.of()
            .formatHex(
                (level.equals(StorageLevel.getDefaultInstance()) ? DEFAULT_LEVEL : level)
                    .toByteArray());
    operation.session.updateCaches(
        entries ->
            entries.putIfAbsent(
                key,
                CacheEntry.createEmpty(Kind.CACHE, text, ownerName).withContent(sources, null)));
  }
}
