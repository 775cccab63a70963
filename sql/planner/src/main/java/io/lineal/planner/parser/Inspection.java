package io.lineal.planner.parser;

import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * What SHOW or DESCRIBE asks for. A null {@code namespace} is the current one. In a {@code
 * pattern}, {@code *} matches any text and {@code |} separates alternatives.
 */
public sealed interface Inspection {
  record Catalogs(String pattern) implements Inspection {}

  record CurrentNamespace() implements Inspection {}

  /** A null {@code parent} is the catalog. */
  record Namespaces(@Nullable SqlIdentifier parent, String pattern) implements Inspection {}

  record NamespaceDetails(SqlIdentifier name, boolean isExtended) implements Inspection {}

  record Tables(@Nullable SqlIdentifier namespace, String pattern, boolean isExtended)
      implements Inspection {}

  record Views(@Nullable SqlIdentifier namespace, String pattern) implements Inspection {}

  record Functions(boolean includesBuiltIn, boolean includesUser, String pattern)
      implements Inspection {}

  record FunctionDetails(SqlIdentifier name) implements Inspection {}

  record Columns(SqlIdentifier name) implements Inspection {}

  record Properties(SqlIdentifier name, @Nullable String key) implements Inspection {}

  record CreateStatement(SqlIdentifier name) implements Inspection {}

  record RelationDetails(SqlIdentifier name, boolean isExtended) implements Inspection {}

  record ColumnDetails(SqlIdentifier name, String columnName) implements Inspection {}

  record QueryColumns(SqlNode query) implements Inspection {}
}
