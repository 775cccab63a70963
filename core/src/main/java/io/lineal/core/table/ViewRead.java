package io.lineal.core.table;

import org.jspecify.annotations.Nullable;

/**
 * A job's read of a view in the catalog.
 *
 * @param queryDigest see {@link ViewDefinition#digestQuery}
 * @param announcementRoot the directory in which the view's writers announce themselves; null if
 *     the catalog gives no access to the view's location
 */
public record ViewRead(
    CatalogChange.ViewVersion version, String queryDigest, @Nullable String announcementRoot) {}
