package io.lineal.table.catalog;

/** A behavior that only some catalogs have. Callers test for these, never for a catalog's class. */
public enum CatalogCapability {
  /** A table's name is independent of its location, so {@code RENAME TO} can change it. */
  RENAME_TABLES,

  /** The catalog can store views. Without this, {@code CREATE VIEW} is refused during planning. */
  VIEWS,

  /** Creating a table also creates its namespace. */
  IMPLICIT_NAMESPACES,

  /** The catalog itself refuses a table that has the name of a view. */
  UNIQUE_NAMES,

  /** {@link CatalogTable#sendTogether} can commit to several tables in one request. */
  MULTI_TABLE_COMMIT,

  /**
   * A commit applies only if the table's whole metadata is still its base. Without this, the
   * catalog checks a list of requirements, so a commit can overlap one that changes other fields.
   */
  COMPARE_AND_SWAP
}
