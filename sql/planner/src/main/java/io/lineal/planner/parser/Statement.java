package io.lineal.planner.parser;

import io.lineal.core.settings.SqlSettings;
import io.lineal.core.table.ColumnDeclaration;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import java.time.ZoneId;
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
      implements Statement {
    public static Write createOverwrite(SqlIdentifier table, SqlNode query) {
      return new Write(
          table,
          TableTarget.WriteMode.OVERWRITE,
          null,
          Map.of(),
          List.of(),
          false,
          false,
          Map.of(),
          Map.of(),
          false,
          query);
    }

    public Write withTable(SqlIdentifier name) {
      return new Write(
          name,
          mode,
          partitionFields,
          partitionValues,
          columns,
          byName,
          ifNotExists,
          declarations,
          properties,
          usesParquet,
          query);
    }
  }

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
      implements Statement {
    public ChangeRows withTable(SqlIdentifier name) {
      return new ChangeRows(withList, name, alias, source, condition, clauses);
    }
  }

  /** INSERT with REPLACE WHERE. Its query sees the table before {@code deletion}. */
  record ReplaceRows(ChangeRows deletion, Write insertion) implements Statement {
    static ReplaceRows create(@Nullable SqlNodeList withList, Write insertion, SqlNode condition) {
      SqlIdentifier table = insertion.table();
      RowChange deletion = new RowChange(RowChange.Match.BOTH, null, true, List.of());
      return new ReplaceRows(
          new ChangeRows(
              withList, table, table.names.getLast(), null, condition, List.of(deletion)),
          insertion);
    }
  }

  /** {@code text} is that of {@code query}, with the values of its parameters. */
  record CreateView(
      SqlIdentifier name, List<String> columns, boolean replace, SqlNode query, String text)
      implements Statement {}

  record Cache(SqlIdentifier name, boolean isLazy) implements Statement {}

  /** UNCACHE TABLE or REFRESH TABLE. */
  record Uncache(SqlIdentifier name, boolean ifExists, boolean isRefresh) implements Statement {}

  /** A change of the catalog other than CREATE TABLE. */
  sealed interface Definition extends Statement
      permits NamespaceStatement, TableStatement, ViewStatement {
    SqlIdentifier name();
  }

  /** SHOW or DESCRIBE. */
  record Inspect(SqlNode keyword, Inspection inspection) implements Statement {}

  record Use(SqlIdentifier namespace) implements Statement {}

  record SetOverwriteMode(SqlSettings.PartitionOverwriteMode mode) implements Statement {}

  record SetTimeZone(SqlNode keyword, ZoneId zone) implements Statement {}

  /**
   * SET or RESET of {@code spark.wap.branch} or {@code spark.wap.id}, or SET of a default of
   * exports. RESET has an empty value.
   */
  record SetAudit(String key, String value) implements Statement {}

  record Call(SqlIdentifier procedure, List<Argument> arguments) implements Statement {
    /** {@code name} is in lower case, or null for a positional argument. */
    public record Argument(@Nullable String name, SqlNode value) {}
  }

  /** INSERT OVERWRITE DIRECTORY. Without {@code path}, an option has it. */
  record Export(
      SqlNode keyword,
      @Nullable String path,
      String format,
      Map<String, String> options,
      List<String> partitionNames,
      SqlNode query)
      implements Statement {}

  /** At most one of {@code type} and {@code value} is null. */
  record DeclareVariable(
      SqlIdentifier name, boolean replace, @Nullable DataType type, @Nullable SqlNode value)
      implements Statement {}

  record SetVariable(SqlIdentifier name, SqlNode value) implements Statement {}

  record Commit() implements Statement {}
}
