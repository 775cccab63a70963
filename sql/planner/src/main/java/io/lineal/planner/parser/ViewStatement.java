package io.lineal.planner.parser;

import io.lineal.core.table.PropertyChange;
import java.util.Map;
import org.apache.calcite.sql.SqlIdentifier;

/** A statement on a view of the catalog. DROP VIEW also removes a temporary one. */
public sealed interface ViewStatement extends Statement.Definition {
  /** {@code comments} has those of the column list, by column name. */
  record Create(
      Statement.CreateView view,
      boolean ifNotExists,
      Map<String, String> comments,
      Map<String, String> properties)
      implements ViewStatement {
    @Override
    public SqlIdentifier name() {
      return view.name();
    }
  }

  record Alter(SqlIdentifier name, PropertyChange properties) implements ViewStatement {}

  record Rename(SqlIdentifier name, SqlIdentifier newName) implements ViewStatement {}

  record Drop(SqlIdentifier name, boolean ifExists) implements ViewStatement {}
}
