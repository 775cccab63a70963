package io.lineal.planner.parser;

import io.lineal.core.table.PropertyChange;
import java.util.Map;
import org.apache.calcite.sql.SqlIdentifier;

/** A statement on a namespace, which Spark also calls a schema or a database. */
public sealed interface NamespaceStatement extends Statement.Definition {
  record Create(SqlIdentifier name, boolean ifNotExists, Map<String, String> properties)
      implements NamespaceStatement {}

  record Alter(SqlIdentifier name, PropertyChange properties) implements NamespaceStatement {}

  record Drop(SqlIdentifier name, boolean ifExists, boolean cascades)
      implements NamespaceStatement {}
}
