package io.lineal.core.table;

/**
 * A job's read of a view in the catalog.
 *
 * @param queryDigest see {@link ViewDefinition#digestQuery}
 */
public record ViewRead(CatalogChange.ViewVersion version, String queryDigest) {}
