package io.lineal.planner.parser;

import io.lineal.core.table.SnapshotOperation;
import io.lineal.core.table.TableAlteration;
import java.util.List;
import org.apache.calcite.sql.SqlIdentifier;

/** A statement that changes or removes an existing table. */
public sealed interface TableStatement extends Statement.Definition {
  record Alter(SqlIdentifier name, List<TableAlteration> alterations) implements TableStatement {}

  record ChangeRef(SqlIdentifier name, SnapshotOperation operation) implements TableStatement {}

  record Rename(SqlIdentifier name, SqlIdentifier newName) implements TableStatement {}

  record Drop(SqlIdentifier name, boolean ifExists, boolean purges) implements TableStatement {}

  record Truncate(SqlIdentifier name) implements TableStatement {}
}
