package io.lineal.planner.parser;

import io.lineal.core.settings.SqlSettings;
import io.lineal.core.table.ColumnDeclaration;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableTarget;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** One statement of a script. */
public sealed interface Statement {
  record Query(SqlNode query) implements Statement {}

  /**
   * INSERT or CREATE TABLE AS.
   *
   * @param partitionFields null if the statement keeps the table's partitioning
   * @param partitionValues the constants of a PARTITION clause, by column name
   * @param columns the column list of an INSERT, or empty
   * @param declarations of the columns that CREATE TABLE defines, by name
   * @param properties those of TBLPROPERTIES, and the table's comment
   * @param usesParquet whether CREATE TABLE has the clause USING parquet
   */
  record Write(
      SqlIdentifier table,
      TableTarget.WriteMode mode,
      @Nullable List<PartitionField> partitionFields,
      Map<String, SqlNode> partitionValues,
      List<String> columns,
      boolean byName,
      boolean ifNotExists,
      Map<String, ColumnDeclaration> declarations,
      Map<String, String> properties,
      boolean usesParquet,
      SqlNode query)
      implements Statement {}

  /**
   * DELETE, UPDATE or MERGE.
   *
   * @param withList the statement's WITH clause
   * @param source null except in MERGE
   * @param condition of WHERE or ON
   */
  record ChangeRows(
      @Nullable SqlNodeList withList,
      SqlIdentifier table,
      String alias,
      @Nullable SqlNode source,
      @Nullable SqlNode condition,
      List<RowChange> clauses)
      implements Statement {}

  record CreateView(SqlIdentifier name, List<String> columns, boolean replace, SqlNode query)
      implements Statement {}

  record DropView(SqlIdentifier name, boolean ifExists) implements Statement {}

  record Cache(SqlIdentifier name, boolean isLazy) implements Statement {}

  record Uncache(SqlIdentifier name, boolean ifExists) implements Statement {}

  /** The check of DROP TABLE that a table or view has the name. */
  record CheckExists(SqlIdentifier name) implements Statement {}

  record SetOverwriteMode(SqlSettings.PartitionOverwriteMode mode) implements Statement {}

  record Commit() implements Statement {}
}
