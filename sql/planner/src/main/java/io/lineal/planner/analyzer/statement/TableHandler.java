package io.lineal.planner.analyzer.statement;

import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.DefinitionChange;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.SnapshotOperation;
import io.lineal.core.table.TableBase;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.analyzer.query.NameResolver;
import io.lineal.planner.analyzer.query.Namespace;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import io.lineal.planner.parser.TableStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.SqlIdentifier;

/**
 * Plans ALTER, DROP and TRUNCATE TABLE, and the operations of procedures. All statements of a
 * commit group on one table become one commit, so {@code DROP TABLE t; CREATE TABLE t AS ...} never
 * shows a missing or empty table.
 */
final class TableHandler {
  private record Alteration(int commitGroup, TableTarget target) {}

  record Rename(int commitGroup, SqlIdentifier name) {}

  private final QueryContext context;
  private final NameResolver names;
  private final WriteAnalyzer writes;
  private final CacheAnalyzer caches;
  private final List<Alteration> alterations = new ArrayList<>();
  private final List<Rename> renames = new ArrayList<>();
  private int validatedRenameCount;

  TableHandler(QueryContext context, WriteAnalyzer writes, CacheAnalyzer caches) {
    this.context = context;
    this.names = context.namespace().getNames();
    this.writes = writes;
    this.caches = caches;
  }

  void handleStatement(TableStatement statement, int commitGroup) {
    switch (statement) {
      case TableStatement.Alter alter -> alterTable(alter, commitGroup);
      case TableStatement.ChangeRef change ->
          applyOperation(resolveTable(change.name()), change.operation());
      case TableStatement.Rename rename -> renameTable(rename, commitGroup);
      case TableStatement.Drop drop -> dropTable(drop, commitGroup);
      case TableStatement.Truncate truncate -> truncateTable(truncate, commitGroup);
    }
  }

  List<Rename> getRenames() {
    return renames;
  }

  /**
   * Makes this group's commit validate the reads of the renamed tables. A copy that takes the name
   * of its source would otherwise lack the rows that arrive during the job.
   */
  void validateRenamedTables() {
    renames.stream()
        .skip(validatedRenameCount)
        .map(rename -> rename.name().getSimple())
        .filter(writes::isEverRead)
        .forEach(name -> getTables().validateReads(name));
    validatedRenameCount = renames.size();
  }

  /** Renames follow the script's last commit. */
  void addRenameTargets() {
    renames.forEach(rename -> getTables().addRenameTarget(rename.name().getSimple()));
  }

  /** Returns whether the group alters or drops a table. */
  boolean finishGroup(Metastore.Tables tables, int commitGroup) {
    List<TableTarget> targets = tables.finishGroup();
    targets.forEach(target -> alterations.add(new Alteration(commitGroup, target)));
    return targets.stream().anyMatch(TableHandler::needsCommit);
  }

  /**
   * Adds each alteration to its group's write of the table, or else makes it a write of no rows.
   */
  List<QueryOutput> addAlterations(List<QueryOutput> writeOutputs) {
    List<QueryOutput> outputs = new ArrayList<>(writeOutputs);
    for (Alteration alteration : alterations) {
      if (!tryAddToWrite(alteration, outputs) && needsCommit(alteration.target())) {
        ColumnReference column = context.registry().createColumn("none", DataType.INT, List.of());
        outputs.add(
            new QueryOutput(
                new LogicalNode.Values(List.of(), List.of(column)),
                List.of(column),
                new StageOutput.TableWrite(
                    alteration.target().hasOperations()
                        ? addResetBranches(writes.addRefReads(alteration.target()), alteration)
                        : alteration.target()),
                alteration.commitGroup()));
      }
    }
    return outputs;
  }

  /** A rollback depends on its branch, even if the script reads no row of the table. */
  private static TableTarget addResetBranches(TableTarget target, Alteration alteration) {
    TableBase base = target.base();
    TableBase alteredBase = alteration.target().base();
    return base == null || alteredBase == null
        ? target
        : target.withBase(
            base.addReadRefs(
                alteredBase, Objects.requireNonNull(target.change()).listResetBranches()));
  }

  private static boolean needsCommit(TableTarget target) {
    return target.readByJob() || !Objects.requireNonNull(target.change()).changesNothing();
  }

  private static boolean tryAddToWrite(Alteration alteration, List<QueryOutput> outputs) {
    DefinitionChange change = Objects.requireNonNull(alteration.target().change());
    for (int i = 0; i < outputs.size(); i++) {
      QueryOutput output = outputs.get(i);
      if (output.commitGroup() == alteration.commitGroup()
          && output.destination() instanceof StageOutput.TableWrite(TableTarget target)
          && target.name().equalsIgnoreCase(alteration.target().name())) {
        TableTarget changed =
            target
                .withChange(change)
                .withMode(
                    change.discardsHistory() ? TableTarget.WriteMode.REPLACE : target.mode(),
                    target.readByJob());
        outputs.set(
            i,
            new QueryOutput(
                output.plan(),
                output.columns(),
                new StageOutput.TableWrite(addResetBranches(changed, alteration)),
                output.commitGroup()));
        return true;
      }
    }
    return false;
  }

  private void alterTable(TableStatement.Alter statement, int commitGroup) {
    SqlIdentifier name = resolveTable(statement.name());
    statement
        .alterations()
        .forEach(alteration -> getTables().alterTable(name.getSimple(), alteration));
    context.namespace().reloadDefinition(name);
    writes.adaptToAlteration(name, commitGroup);
  }

  /** Later statements read the branches that the operation has moved from their new snapshots. */
  void applyOperation(SqlIdentifier name, SnapshotOperation operation) {
    Namespace namespace = context.namespace();
    Set<String> movedRefs =
        names.getMetastore().getSnapshots().applyOperation(name.getSimple(), operation);
    if (!movedRefs.isEmpty()) {
      namespace.reloadDefinition(name);
    }
    Relation sourceRows =
        operation instanceof SnapshotOperation.FastForward forward
            ? namespace.findWrittenRows(
                NameResolver.createBranchName(name, forward.to()), context.registry())
            : null;
    for (String refName : movedRefs) {
      SqlIdentifier branch = NameResolver.createBranchName(name, refName);
      namespace.removeTableContent(branch);

      if (sourceRows != null
          && operation instanceof SnapshotOperation.FastForward forward
          && forward.branch().equals(refName)) {
        namespace.setTableContent(branch, sourceRows);
      }
    }
  }

  /** As in Spark, a new name without a namespace keeps the table's. */
  private void renameTable(TableStatement.Rename statement, int commitGroup) {
    SqlIdentifier name = resolveTable(statement.name());
    SqlIdentifier newName = statement.newName();
    List<String> parts = names.getMetastore().getNames().qualifyName(name.getSimple());
    getTables()
        .renameTable(
            name.getSimple(),
            newName.isSimple()
                ? parts.subList(0, parts.size() - 1)
                : names.resolveExistingNamespace(newName.skipLast(1)),
            newName.names.getLast());
    renames.add(new Rename(commitGroup, name));
    context.namespace().reloadDefinition(name);
  }

  private void dropTable(TableStatement.Drop statement, int commitGroup) {
    Namespace namespace = context.namespace();
    if (namespace.getViews().isView(statement.name())) {
      namespace.getViews().dropView(statement.name());
      return;
    }
    SqlIdentifier name = names.resolveName(statement.name());
    if (!hasIcebergTable(name)) {
      if (!statement.ifExists()) {
        throw createMissingTableError(name);
      }
      names.checkKnownPrefix(statement.name());
    }
    getTables().dropTable(name.getSimple(), statement.purges());
    Relation unpublishedRows = writes.removeWrite(name, commitGroup);
    if (unpublishedRows != null) {
      caches.addEvaluation(unpublishedRows, commitGroup);
    }
    namespace.removeTableContent(name);
  }

  private void truncateTable(TableStatement.Truncate statement, int commitGroup) {
    SqlIdentifier name =
        names.applyAuditBranch(context.namespace().resolveTarget(statement.name()));
    SqlIdentifier table = new SqlIdentifier(names.removeBranch(name), name.getParserPosition());
    checkIcebergTable(table);
    List<Field> fields =
        Lists.map(
            Objects.requireNonNull(getTables().describeTable(table.getSimple())).columns(),
            column -> new Field(column.name(), column.type()));
    writes.addTruncation(name, Syntax.wrap(new Syntax.EmptyRelation(fields), name), commitGroup);
  }

  SqlIdentifier resolveTable(SqlIdentifier givenName) {
    SqlIdentifier name = context.namespace().resolveTarget(givenName);
    checkIcebergTable(name);
    return name;
  }

  private void checkIcebergTable(SqlIdentifier name) {
    if (!hasIcebergTable(name)) {
      throw createMissingTableError(name);
    }
  }

  /** Throws for a table of another kind. */
  private boolean hasIcebergTable(SqlIdentifier name) {
    if (getTables().isIcebergTable(name.getSimple())) {
      return true;
    }
    if (context.namespace().isStored(name)) {
      throw SqlErrors.createUnsupported(
          name,
          "ALTER, DROP, TRUNCATE or CALL for '%s', which is not an Iceberg table,".formatted(name));
    }
    return false;
  }

  private LinealException createMissingTableError(SqlIdentifier name) {
    return names.findView(name) == null
        ? NameResolver.createTableNotFoundError(name)
        : SqlErrors.createInvalid(name, "'%s' is a view, not a table".formatted(name));
  }

  private Metastore.Tables getTables() {
    return names.getMetastore().getTables();
  }
}
