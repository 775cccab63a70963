package io.lineal.core.table;

import org.jspecify.annotations.Nullable;

/**
 * A job's replacement or drop of the version {@code base} of a view.
 *
 * @param queryDigest that of the new definition; null for a drop
 * @param announcementRoot see {@link ViewRead}
 */
public record ViewWrite(
    String name,
    CatalogChange.ViewVersion base,
    @Nullable String queryDigest,
    @Nullable String announcementRoot) {
  /** Returns whether {@code read} has preceded this write, and would see another query after it. */
  public boolean changesRead(ViewRead read) {
    return base.uuid().equals(read.version().uuid())
        && base.versionId() >= read.version().versionId()
        && !read.queryDigest().equals(queryDigest);
  }
}
