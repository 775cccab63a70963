package io.lineal.planner.analyzer.statement;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.settings.SqlSettings.PartitionOverwriteMode;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableBase;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.analyzer.query.AddressedTable;
import io.lineal.planner.analyzer.query.FromAnalyzer;
import io.lineal.planner.analyzer.query.Namespace;
import io.lineal.planner.analyzer.query.QueryAnalyzer;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.analyzer.query.RewrittenTable;
import io.lineal.planner.analyzer.query.SharedRelation;
import io.lineal.planner.analyzer.query.StoreAssignment;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.parser.RowChange;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * Analyzes the writes of a script. A later statement reads a written table from the plan that
 * writes it, and several writes of one table between two commits become one atomic write.
 */
final class WriteAnalyzer {
  /**
   * The statements on one table between two commits.
   *
   * @param rewritten null unless the mode is REWRITE, in which {@code rows} are the new rows
   * @param usesDefinition whether the write replaces a definition that an earlier statement used
   */
  private record PendingWrite(
      String key,
      int commitGroup,
      TableTarget target,
      SharedRelation rows,
      @Nullable RewrittenTable rewritten,
      boolean usesDefinition) {}

  private final Catalog catalog;
  private final QueryContext context;
  private final List<PendingWrite> writes = new ArrayList<>();

  /** By key, the last write of each table that exists, with the table's current layout. */
  private final Map<String, PendingWrite> lastWrites = new HashMap<>();

  /** By key and commit group, the table's name in the last statement that writes it. */
  private final Map<List<Object>, SourcePosition> positions = new HashMap<>();

  /** By the name of each table without its branch, the keys that the job has given its files. */
  private final Map<String, Map<String, Integer>> fileKeysByTable =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** By key and commit group, the PARTITION clause of each partition overwrite. */
  private final Map<List<Object>, List<List<Expression.@Nullable Literal>>> clauses =
      new HashMap<>();

  private final Map<String, CombinedWrites> combinations = new HashMap<>();
  private final WriteTargets targets;
  private final TableDependencies dependencies;
  private PartitionOverwriteMode overwriteMode;

  WriteAnalyzer(Catalog catalog, QueryContext context, PartitionOverwriteMode overwriteMode) {
    this.catalog = catalog;
    this.context = context;
    this.targets = new WriteTargets(catalog, context);
    this.dependencies = new TableDependencies(catalog);
    this.overwriteMode = overwriteMode;
  }

  PartitionOverwriteMode getOverwriteMode() {
    return overwriteMode;
  }

  void setOverwriteMode(PartitionOverwriteMode mode) {
    overwriteMode = mode;
  }

  boolean hasWrite(int commitGroup) {
    return writes.stream().anyMatch(write -> write.commitGroup() == commitGroup);
  }

  boolean isEverRead(String tableName) {
    return dependencies.isEverRead(tableName);
  }

  /** Records the reads of the query that was just analyzed. */
  void addQuery(int commitGroup) {
    dependencies.addStatement(commitGroup, context.namespace().getViews().takeReadKeys(), null);
  }

  void addWrite(Statement.Write statement, int commitGroup) {
    addWrite(
        resolveTarget(statement),
        QueryAnalyzer.analyzeQuery(statement.query(), context),
        commitGroup);
  }

  void addReplacement(Statement.ReplaceRows statement, int commitGroup) {
    Relation query = QueryAnalyzer.analyzeQuery(statement.insertion().query(), context);
    addChange(statement.deletion(), commitGroup);
    addWrite(resolveTarget(statement.insertion()), query, commitGroup);
  }

  private Statement.Write resolveTarget(Statement.Write statement) {
    SqlIdentifier name = context.namespace().resolveTarget(statement.table());
    return statement.withTable(
        statement.mode().definesTable()
            ? name
            : context.namespace().getNames().applyAuditBranch(name));
  }

  private void addWrite(Statement.Write statement, Relation rowsOfQuery, int commitGroup) {
    SqlIdentifier name = statement.table();
    Relation query = rowsOfQuery;
    Relation content =
        needsContent(statement) ? context.namespace().findTarget(name, context.registry()) : null;
    if (content != null && statement.ifNotExists() && statement.mode() == WriteMode.CREATE) {
      // The query does not run.
      context.namespace().getViews().takeReadKeys();
      return;
    }
    List<String> queryNames = query.getNames();
    query = InsertColumns.arrangeColumns(statement, query, content, context);
    PendingWrite earlier = lastWrites.get(Namespace.getKey(name));
    TableTarget target = targets.planTarget(statement, query, findTarget(earlier));
    if (statement.mode() == WriteMode.REPLACE) {
      reloadBranches(name, target);
    }
    if (!statement.mode().definesTable()) {
      InsertColumns.checkOmittedColumns(statement, queryNames, target);
      InsertColumns.checkPositions(
          statement,
          queryNames,
          Lists.map(target.schema(), Field::name),
          WriteTargets.getPartitionColumnNames(target));
    }
    target =
        statement.mode() == WriteMode.OVERWRITE
            ? new WriteContents(context).planOverwrite(statement, target, overwriteMode)
            : target.withClearedPartitions(List.of());
    SharedRelation rows =
        new SharedRelation(
            target.name(), StoreAssignment.convertColumns(query, target, name, context));
    if (!statement.mode().definesTable()) {
      context.namespace().getJsonHashCheck().addInsertedColumns(rows.columns());
    }
    rows.source()
        .setWrite(
            new SharedPlan.Write(
                Namespace.getKey(name),
                content != null && target.mode().keepsRows(),
                true,
                !target.mode().keepsRows() || target.mode() == WriteMode.OVERWRITE_PARTITIONS,
                target.mode().keepsRows() ? List.of() : rows.columns(),
                null,
                null));
    setContent(
        commitGroup,
        name,
        target,
        !target.mode().keepsRows(),
        new WriteContents(context)
            .findVisibleContent(content, rows, target, catalog.getExcludedColumns(target.name())));
    boolean isDisjoint =
        target.mode() == WriteMode.OVERWRITE_PARTITIONS
            && addClause(statement, target, commitGroup);
    boolean usesDefinition = false;
    if (earlier != null && earlier.commitGroup() == commitGroup) {
      usesDefinition =
          earlier.usesDefinition()
              || (target.mode().definesTable() && !earlier.target().mode().definesTable());
      writes.remove(earlier);
      // Hundreds of overwrites of different partitions must not each filter all earlier ones.
      TableTarget effect =
          isDisjoint && earlier.target().mode() == WriteMode.OVERWRITE_PARTITIONS
              ? target.withMode(WriteMode.APPEND, false)
              : target;
      rows =
          combinations
              .computeIfAbsent(Namespace.getKey(name), _ -> new CombinedWrites())
              .addWrite(earlier.rows(), rows, effect, context);
      target =
          target
              .withMode(
                  WriteTargets.mergeModes(earlier.target().mode(), target.mode(), name),
                  target.readByJob())
              .withClearedPartitions(
                  Lists.concat(earlier.target().clearedPartitions(), target.clearedPartitions()));
    }
    RewrittenTable rewritten =
        earlier != null && target.mode() == WriteMode.REWRITE ? earlier.rewritten() : null;
    addPendingWrite(
        new PendingWrite(
            Namespace.getKey(name), commitGroup, target, rows, rewritten, usesDefinition));
  }

  /** All branches share the definition, so later statements read them with the new columns. */
  private void reloadBranches(SqlIdentifier name, TableTarget target) {
    context.namespace().getViews().forgetDefinition(name);
    catalog.findAliases(target.name()).stream()
        .filter(alias -> alias.startsWith(Namespace.getKey(name) + "."))
        .forEach(
            alias ->
                context
                    .namespace()
                    .reloadDefinition(new SqlIdentifier(alias, name.getParserPosition())));
  }

  /** Returns whether no earlier partition overwrite of the group shares a partition with it. */
  private boolean addClause(Statement.Write statement, TableTarget target, int commitGroup) {
    var clause = new WriteContents(context).evaluateClause(statement, target);
    var earlierClauses =
        clauses.computeIfAbsent(
            List.of(Namespace.getKey(statement.table()), commitGroup), _ -> new ArrayList<>());
    boolean isDisjoint =
        earlierClauses.stream()
            .allMatch(
                earlier ->
                    earlier.size() == clause.size() && WriteContents.areDisjoint(earlier, clause));
    earlierClauses.add(clause);
    return isDisjoint;
  }

  /** Applies DELETE, UPDATE or MERGE to the stored rows and to those of the pending write. */
  void addChange(Statement.ChangeRows givenStatement, int commitGroup) {
    SqlIdentifier name =
        context
            .namespace()
            .getNames()
            .applyAuditBranch(context.namespace().resolveTarget(givenStatement.table()));
    Statement.ChangeRows statement = givenStatement.withTable(name);
    String key = Namespace.getKey(name);
    QueryContext statementContext =
        statement.withList() == null
            ? context
            : QueryAnalyzer.addCommonTables(statement.withList(), context);
    if (statementContext.commonTables().containsKey(Namespace.getKey(givenStatement.table()))) {
      throw SqlErrors.createInvalid(name, "'" + key + "' is a CTE, not a table");
    }
    Relation source =
        statement.source() == null
            ? null
            : new FromAnalyzer(statementContext, Set.of()).analyzeRelation(statement.source());
    PendingWrite earlier = lastWrites.get(key);
    RewrittenTable stored = findStoredRows(name, earlier, commitGroup);
    if (earlier == null) {
      // Subqueries may read the table, which the catalog no longer permits once it plans the write.
      context.namespace().checkExists(name, context.registry());
    }
    TableTarget target = targets.planRewrite(name, findTarget(earlier), stored != null);
    ChangedTable changed =
        new ChangedTable(stored, earlier == null ? null : earlier.rows())
            .applyStatement(statement, target, source, statementContext);
    setContent(
        commitGroup,
        name,
        target,
        statement.condition() == null && statement.clauses().stream().allMatch(RowChange::deletes),
        WriteContents.hideColumns(
            changed.readRows(context), catalog.getExcludedColumns(target.name())));
    writes.remove(earlier);
    addPendingWrite(
        new PendingWrite(
            key,
            commitGroup,
            target,
            Objects.requireNonNull(changed.newRows()),
            changed.stored(),
            earlier != null && earlier.usesDefinition()));
  }

  /** Overwrites all rows with {@code emptyQuery}, whatever the overwrite mode is. */
  void addTruncation(SqlIdentifier name, SqlNode emptyQuery, int commitGroup) {
    PartitionOverwriteMode mode = overwriteMode;
    overwriteMode = PartitionOverwriteMode.STATIC;
    addWrite(
        Statement.Write.createOverwrite(name, emptyQuery),
        QueryAnalyzer.analyzeQuery(emptyQuery, context),
        commitGroup);
    overwriteMode = mode;
  }

  /** Forgets a dropped table. Returns the rows of its write in this group, if it has one. */
  @Nullable Relation removeWrite(SqlIdentifier name, int commitGroup) {
    PendingWrite last = lastWrites.remove(Namespace.getKey(name));
    if (last == null || last.commitGroup() < commitGroup) {
      return null;
    }
    writes.remove(last);
    return last.rows().createRead(context.registry());
  }

  /** Gives what the script has written the layout that ALTER TABLE has given the table. */
  void adaptToAlteration(SqlIdentifier name, int commitGroup) {
    PendingWrite last = lastWrites.get(Namespace.getKey(name));
    if (last == null) {
      return;
    }
    AlteredLayout altered = new AlteredLayout(name, last.target(), catalog, context);
    boolean isPending = last.commitGroup() == commitGroup;
    if (altered.changesColumns()) {
      Relation content =
          Objects.requireNonNull(context.namespace().findTable(name, context.registry()));
      context.namespace().setTableContent(name, altered.convertRows(content));
    }
    PendingWrite adapted =
        new PendingWrite(
            last.key(),
            last.commitGroup(),
            altered.getTarget(),
            isPending ? altered.convertWrite(last.rows()) : last.rows(),
            last.rewritten(),
            last.usesDefinition());
    lastWrites.put(last.key(), adapted);
    if (isPending) {
      writes.set(writes.indexOf(last), adapted);
    }
  }

  private static @Nullable TableTarget findTarget(@Nullable PendingWrite write) {
    return write == null ? null : write.target();
  }

  private void addPendingWrite(PendingWrite write) {
    writes.add(write);
    lastWrites.put(write.key(), write);
  }

  private void setContent(
      int commitGroup,
      SqlIdentifier name,
      TableTarget target,
      boolean removesAllRows,
      @Nullable Relation content) {
    positions.put(List.of(Namespace.getKey(name), commitGroup), SqlErrors.getPosition(name));
    boolean isVisible = !target.branch().isStaged();
    if (isVisible) {
      context.namespace().setTableContent(name, content);
    }
    dependencies.addStatement(
        commitGroup,
        context.namespace().getViews().takeReadKeys(),
        removesAllRows && isVisible ? Namespace.getKey(name) : null);
  }

  /**
   * Returns null if the pending write {@code earlier} replaces all stored rows or creates the
   * table.
   */
  private @Nullable RewrittenTable findStoredRows(
      SqlIdentifier name, @Nullable PendingWrite earlier, int commitGroup) {
    String key = Namespace.getKey(name);
    if (earlier != null
        && earlier.commitGroup() == commitGroup
        && !earlier.target().mode().keepsRows()) {
      return null;
    }
    // The files of such a write are unknown when the job is planned.
    if (writes.stream()
        .anyMatch(write -> write.key().equals(key) && write.commitGroup() < commitGroup)) {
      throw SqlErrors.createUnsupported(
          name, "DELETE, UPDATE or MERGE on a table that an earlier COMMIT of the script writes");
    }
    if (earlier != null && earlier.target().mode() == WriteMode.OVERWRITE_PARTITIONS) {
      throw SqlErrors.createUnsupported(
          name, "DELETE, UPDATE or MERGE after a partition overwrite of its table in one script");
    }
    if (earlier != null && (earlier.rewritten() != null || !context.namespace().isStored(name))) {
      return earlier.rewritten();
    }
    Catalog.Table stored = context.namespace().getStoredTable(name);
    String tableName = context.namespace().getNames().removeBranch(name);
    return RewrittenTable.create(
        key,
        new AddressedTable(
            stored, fileKeysByTable.computeIfAbsent(tableName, _ -> new HashMap<>())));
  }

  /** Completes the target of a commit that writes no rows of its own. */
  TableTarget addRefReads(TableTarget target) {
    TableBase base = describeBase(target.name(), dependencies.isEverRead(target.name()));
    return target
        .withBase(base)
        .withMode(
            target.mode(),
            base != null
                && (base.readsHistory() || base.readRefs().containsKey(target.branch().name())));
  }

  /** The catalog also counts a statement's look at the columns of its target as a read. */
  private @Nullable TableBase describeBase(String tableName, boolean isRead) {
    TableBase base = catalog.describeBase(tableName);
    return base == null || isRead ? base : base.removeReads();
  }

  private Relation createInput(PendingWrite write) {
    Relation rows = write.rows().createRead(context.registry());
    return write.rewritten() == null ? rows : write.rewritten().createOutput(rows, context);
  }

  /** Returns the writes in the order of each table's last statement in its commit group. */
  List<QueryOutput> createOutputs() {
    return Lists.map(writes, this::createOutput);
  }

  private QueryOutput createOutput(PendingWrite write) {
    Relation input = createInput(write);
    String tableName = write.target().name();
    boolean readByJob =
        write.rewritten() != null
            || write.usesDefinition()
            || dependencies.isRead(write.key(), tableName, write.commitGroup());
    TableTarget target =
        write
            .target()
            .withMode(write.target().mode(), readByJob)
            .withBase(describeBase(tableName, readByJob || dependencies.isEverRead(tableName)));
    return new QueryOutput(
        input.plan(),
        input.getColumns(),
        new StageOutput.TableWrite(target),
        write.commitGroup(),
        positions.getOrDefault(List.of(write.key(), write.commitGroup()), SourcePosition.NONE));
  }

  /** Returns the fields of {@code relation}, with STRING for an untyped NULL. */
  static List<Field> getStorableFields(Relation relation) {
    List<ColumnReference> columns = relation.getColumns();
    List<String> names = relation.getNames();
    return IntStream.range(0, columns.size())
        .mapToObj(i -> new Field(names.get(i), getStorableType(columns.get(i).type())))
        .toList();
  }

  static DataType getStorableType(DataType type) {
    return type.kind() == TypeKind.NULL
        ? DataType.STRING
        : new DataType(
            type.kind(),
            type.precision(),
            type.scale(),
            Lists.map(
                type.children(), field -> new Field(field.name(), getStorableType(field.type()))));
  }

  /** An overwrite of all rows must also work on a table that cannot be read. */
  private boolean needsContent(Statement.Write statement) {
    return statement.mode() == WriteMode.APPEND
        || (statement.mode() == WriteMode.OVERWRITE
            && (statement.partitionFields() != null || overwriteMode.isDynamic()))
        || statement.ifNotExists()
        || statement.byName()
        || !statement.columns().isEmpty();
  }
}
