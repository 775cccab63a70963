package io.lineal.connect.session;

import io.lineal.planner.logical.Lists;
import io.lineal.planner.session.CacheState.Layout;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A relation whose rows a session keeps.
 *
 * @param id names the table and the job that fills it, so other rows always get another id
 * @param storageLevel in hexadecimal; it is only reported back
 * @param ownerName the view or table by whose name the relation was cached
 * @param sources what the rows derive from, which is known before their job starts, and for a cache
 *     from its creation
 * @param layout null until the table has the rows
 * @param maxPartId of a split: a part with at most this plan id precedes any change of the sources
 * @param openBound of a split: the upper bound of its latest part while parts above {@code
 *     maxPartId} may belong to the same call, and otherwise 0
 */
public record CacheEntry(
    String id,
    Kind kind,
    String storageLevel,
    @Nullable String ownerName,
    Set<String> sources,
    @Nullable Layout layout,
    long maxPartId,
    double openBound) {
  public enum Kind {
    CACHE,
    SPLIT,
    /** A source has changed, so only the existing parts read it. */
    OUTDATED_SPLIT,
    CHECKPOINT,
    /** The client has no DataFrame of it, but a temporary view may read it. */
    RELEASED_CHECKPOINT,
    /** A DataFrame of {@code spark.sql} reads it, and the client never releases one of those. */
    PINNED_CHECKPOINT,
    /** Rows below a seeded draw. The key has their sources' versions, so no write outdates them. */
    DRAW_INPUT
  }

  public static CacheEntry createEmpty(Kind kind, String storageLevel, @Nullable String ownerName) {
    return new CacheEntry(
        UUID.randomUUID().toString(), kind, storageLevel, ownerName, Set.of(), null, 0, 0);
  }

  /** Returns an entry that the next read fills again. */
  public CacheEntry discardRows() {
    return createEmpty(kind, storageLevel, ownerName)
        .withParts(maxPartId, openBound)
        .withContent(kind == Kind.CACHE ? sources : Set.of(), null);
  }

  /** Makes an unread cache without sources a reader of every path, until its first read. */
  CacheEntry completeSources() {
    return kind == Kind.CACHE && layout == null && sources.isEmpty()
        ? withContent(Set.of("**"), null)
        : this;
  }

  /** Up to format version 2, the sources did not name their readers. */
  CacheEntry addUnknownReaders() {
    return kind == Kind.CACHE
        ? withContent(Set.copyOf(Lists.append(List.copyOf(sources), Listings.ANY_READER)), layout)
        : this;
  }

  public CacheEntry handleSourceChange() {
    return switch (kind) {
      case CACHE -> discardRows();
      case SPLIT -> withKind(Kind.OUTDATED_SPLIT);
      case OUTDATED_SPLIT, CHECKPOINT, RELEASED_CHECKPOINT, PINNED_CHECKPOINT, DRAW_INPUT -> this;
    };
  }

  public CacheEntry withParts(long newMaxPartId, double newOpenBound) {
    return new CacheEntry(
        id, kind, storageLevel, ownerName, sources, layout, newMaxPartId, newOpenBound);
  }

  public CacheEntry withKind(Kind newKind) {
    return new CacheEntry(
        id, newKind, storageLevel, ownerName, sources, layout, maxPartId, openBound);
  }

  public CacheEntry withContent(Set<String> newSources, @Nullable Layout newLayout) {
    return new CacheEntry(
        id, kind, storageLevel, ownerName, newSources, newLayout, maxPartId, openBound);
  }
}
