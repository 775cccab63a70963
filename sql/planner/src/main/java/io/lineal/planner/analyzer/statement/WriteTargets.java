package io.lineal.planner.analyzer.statement;

import io.lineal.core.table.Catalog;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableDeclaration;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.core.type.Field;
import io.lineal.planner.analyzer.query.Namespace;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.analyzer.query.StoreAssignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.parser.Syntax;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * Plans the target of a statement. A parameter {@code earlier} is that of the script's last write
 * of the table.
 */
record WriteTargets(Catalog catalog, QueryContext context) {
  TableTarget planTarget(Statement.Write statement, Relation query, @Nullable TableTarget earlier) {
    SqlIdentifier name = statement.table();
    if (earlier != null && statement.mode() == WriteMode.CREATE) {
      throw SqlErrors.createInvalid(
          name, "Table '" + Namespace.getKey(name) + "' exists; use CREATE OR REPLACE");
    }
    if (earlier != null && !statement.mode().definesTable()) {
      checkPartitionColumns(statement, earlier);
      return repeatWrite(name, earlier.withMode(statement.mode(), earlier.readByJob()));
    }
    List<Field> schema = WriteAnalyzer.getStorableFields(query);
    // REPLACE keeps a table's properties, also those that the script has yet to commit.
    Map<String, String> properties =
        new TreeMap<>(earlier == null ? Map.of() : earlier.layout().newProperties());
    properties.putAll(statement.properties());
    TableDeclaration declaration =
        new TableDeclaration(
            schema,
            StoreAssignment.createDeclarations(statement, schema),
            statement.partitionFields(),
            properties);
    TableTarget target =
        SqlErrors.callAt(
            name,
            () ->
                catalog.planWrite(
                    String.join(".", name.names),
                    statement.mode(),
                    declaration,
                    earlier != null && earlier.readByJob()));
    Metastore metastore = catalog.findMetastore();
    if (metastore != null
        && statement.mode().definesTable()
        && !(Syntax.unwrap(statement.query()) instanceof Syntax.EmptyRelation)) {
      SqlErrors.runAt(name, () -> metastore.getSnapshots().checkUnaudited(target.name()));
    }
    return target;
  }

  TableTarget planRewrite(
      SqlIdentifier name, @Nullable TableTarget earlier, boolean hasStoredRows) {
    if (earlier != null && !hasStoredRows) {
      // The statement has not seen the rows of a table that another writer creates meanwhile.
      return repeatWrite(
          name,
          earlier.mode() == WriteMode.APPEND ? earlier.withMode(WriteMode.CREATE, true) : earlier);
    }
    TableScan scan =
        context.namespace().getStoredTable(name).planScan(List.of(), Expressions.FALSE);
    if (scan.fieldIds().isEmpty()) {
      throw SqlErrors.createUnsupported(
          name, "DELETE, UPDATE or MERGE on plain files, which are not an Iceberg table,");
    }
    TableTarget target =
        earlier != null
            ? repeatWrite(name, earlier.withMode(WriteMode.REWRITE, true))
            : SqlErrors.callAt(
                name,
                () ->
                    catalog.planWrite(
                        String.join(".", name.names),
                        WriteMode.REWRITE,
                        scan.schema(),
                        null,
                        true));
    if (!scan.schema().equals(target.schema())) {
      throw SqlErrors.createUnsupported(
          name, "DELETE, UPDATE or MERGE on a table with the option exclude_columns");
    }
    return target;
  }

  private TableTarget repeatWrite(SqlIdentifier name, TableTarget target) {
    Metastore metastore = catalog.findMetastore();
    return metastore == null
        ? target
        : SqlErrors.callAt(
            name, () -> metastore.getSnapshots().repeatWrite(name.getSimple(), target));
  }

  /** The catalog checks only a table's first write, and a wrong clause would replace other rows. */
  private static void checkPartitionColumns(Statement.Write statement, TableTarget target) {
    if (statement.partitionFields() == null) {
      return;
    }
    List<String> givenNames = PartitionField.listColumnNames(statement.partitionFields());
    List<String> expectedNames = getPartitionColumnNames(target);
    if (!(givenNames.size() == expectedNames.size()
        && expectedNames.stream()
            .allMatch(name -> givenNames.stream().anyMatch(name::equalsIgnoreCase)))) {
      throw SqlErrors.createInvalid(
          statement.table(),
          "Table %s is partitioned by %s, not by %s; use CREATE OR REPLACE TABLE to change that"
              .formatted(target.name(), target.layout().partitionFields(), givenNames));
    }
  }

  static List<String> getPartitionColumnNames(TableTarget target) {
    return PartitionField.listColumnNames(target.layout().partitionFields());
  }

  static WriteMode mergeModes(WriteMode first, WriteMode second, SqlNode node) {
    if (first.definesTable() || first == second) {
      return first;
    }
    if (!second.keepsRows()) {
      return second;
    }
    if (!first.keepsRows() || (first == WriteMode.REWRITE && second == WriteMode.APPEND)) {
      return first;
    }
    throw SqlErrors.createUnsupported(
        node,
        "An append or a row-level statement and a partition overwrite of one table without a COMMIT between them");
  }
}
