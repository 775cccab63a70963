package io.lineal.planner.analyzer;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.settings.SqlSettings.PartitionOverwriteMode;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableDeclaration;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.PartitionValues;
import io.lineal.planner.logical.Plans;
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

  private final TableDependencies dependencies;
  private PartitionOverwriteMode overwriteMode;

  WriteAnalyzer(Catalog catalog, QueryContext context, PartitionOverwriteMode overwriteMode) {
    this.catalog = catalog;
    this.context = context;
    this.dependencies = new TableDependencies(catalog);
    this.overwriteMode = overwriteMode;
  }

  void setOverwriteMode(PartitionOverwriteMode mode) {
    overwriteMode = mode;
  }

  boolean hasWrite(int commitGroup) {
    return writes.stream().anyMatch(write -> write.commitGroup() == commitGroup);
  }

  /** Records the reads of the query that was just analyzed. */
  void addQuery(int commitGroup) {
    dependencies.addStatement(commitGroup, context.namespace().takeReadKeys(), null);
  }

  void addWrite(Statement.Write statement, int commitGroup) {
    SqlIdentifier name = statement.table();
    Relation query = QueryAnalyzer.analyzeQuery(statement.query(), context);
    Relation content =
        needsContent(statement) ? context.namespace().findTarget(name, context.registry()) : null;
    if (content != null && statement.ifNotExists() && statement.mode() == WriteMode.CREATE) {
      // The query does not run.
      context.namespace().takeReadKeys();
      return;
    }
    List<String> queryNames = query.getNames();
    query = InsertColumns.arrangeColumns(statement, query, content, context);
    PendingWrite earlier = lastWrites.get(Namespace.getKey(name));
    TableTarget target = planTarget(statement, query, earlier);
    if (!statement.mode().definesTable()) {
      InsertColumns.checkOmittedColumns(statement, queryNames, target);
      InsertColumns.checkPositions(
          statement,
          queryNames,
          Lists.map(target.schema(), Field::name),
          getPartitionColumnNames(target));
    }
    target =
        statement.mode() == WriteMode.OVERWRITE
            ? planOverwrite(statement, target)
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
                null));
    setContent(
        commitGroup, name, !target.mode().keepsRows(), findVisibleContent(content, rows, target));
    boolean usesDefinition = false;
    if (earlier != null && earlier.commitGroup() == commitGroup) {
      usesDefinition =
          earlier.usesDefinition()
              || (target.mode().definesTable() && !earlier.target().mode().definesTable());
      writes.remove(earlier);
      rows =
          new SharedRelation(
              target.name(),
              applyWrite(earlier.rows().createRead(context.registry()), rows, target, Set.of()));
      target =
          target
              .withMode(
                  mergeModes(earlier.target().mode(), target.mode(), name), target.readByJob())
              .withClearedPartitions(
                  Lists.concat(earlier.target().clearedPartitions(), target.clearedPartitions()));
    }
    RewrittenTable rewritten =
        earlier != null && target.mode() == WriteMode.REWRITE ? earlier.rewritten() : null;
    addPendingWrite(
        new PendingWrite(
            Namespace.getKey(name), commitGroup, target, rows, rewritten, usesDefinition));
  }

  /** Applies DELETE, UPDATE or MERGE to the stored rows and to those of the pending write. */
  void addChange(Statement.ChangeRows givenStatement, int commitGroup) {
    SqlIdentifier name = context.namespace().resolveTarget(givenStatement.table());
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
    TableTarget target = planRewrite(name, earlier, stored != null);
    ChangedTable changed =
        new ChangedTable(stored, earlier == null ? null : earlier.rows())
            .applyStatement(statement, target, source, statementContext);
    setContent(
        commitGroup,
        name,
        statement.condition() == null && statement.clauses().stream().allMatch(RowChange::deletes),
        hideColumns(changed.readRows(context), catalog.getExcludedColumns(target.name())));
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
    addWrite(Statement.Write.createOverwrite(name, emptyQuery), commitGroup);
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

  private void addPendingWrite(PendingWrite write) {
    writes.add(write);
    lastWrites.put(write.key(), write);
  }

  private void setContent(
      int commitGroup, SqlIdentifier name, boolean removesAllRows, @Nullable Relation content) {
    context.namespace().setTableContent(name, content);
    dependencies.addStatement(
        commitGroup,
        context.namespace().takeReadKeys(),
        removesAllRows ? Namespace.getKey(name) : null);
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
    return RewrittenTable.create(key, new AddressedTable(context.namespace().getStoredTable(name)));
  }

  private TableTarget planRewrite(
      SqlIdentifier name, @Nullable PendingWrite earlier, boolean hasStoredRows) {
    if (earlier != null && !hasStoredRows) {
      // The statement has not seen the rows of a table that another writer creates meanwhile.
      return earlier.target().mode() == WriteMode.APPEND
          ? earlier.target().withMode(WriteMode.CREATE, true)
          : earlier.target();
    }
    TableScan scan =
        context.namespace().getStoredTable(name).planScan(List.of(), Expressions.FALSE);
    if (scan.fieldIds().isEmpty()) {
      throw SqlErrors.createUnsupported(
          name, "DELETE, UPDATE or MERGE on plain files, which are not an Iceberg table,");
    }
    TableTarget target =
        earlier != null
            ? earlier.target().withMode(WriteMode.REWRITE, true)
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
    boolean readByJob =
        write.rewritten() != null
            || write.usesDefinition()
            || dependencies.isRead(write.key(), write.commitGroup());
    TableTarget target =
        write
            .target()
            .withMode(write.target().mode(), readByJob)
            .withBase(catalog.describeBase(write.key()));
    return new QueryOutput(
        input.plan(), input.getColumns(), new StageOutput.TableWrite(target), write.commitGroup());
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
            && (statement.partitionFields() != null
                || overwriteMode == PartitionOverwriteMode.DYNAMIC))
        || statement.ifNotExists()
        || statement.byName()
        || !statement.columns().isEmpty();
  }

  private TableTarget planTarget(
      Statement.Write statement, Relation query, @Nullable PendingWrite earlier) {
    SqlIdentifier name = statement.table();
    if (earlier != null && statement.mode() == WriteMode.CREATE) {
      throw SqlErrors.createInvalid(
          name, "Table '" + earlier.key() + "' exists; use CREATE OR REPLACE");
    }
    if (earlier != null && !statement.mode().definesTable()) {
      checkPartitionColumns(statement, earlier.target());
      return earlier.target().withMode(statement.mode(), earlier.target().readByJob());
    }
    List<Field> schema = getStorableFields(query);
    // REPLACE keeps a table's properties, also those that the script has yet to commit.
    Map<String, String> properties =
        new TreeMap<>(earlier == null ? Map.of() : earlier.target().layout().newProperties());
    properties.putAll(statement.properties());
    TableDeclaration declaration =
        new TableDeclaration(
            schema,
            StoreAssignment.createDeclarations(statement, schema),
            statement.partitionFields(),
            properties);
    return SqlErrors.callAt(
        name,
        () ->
            catalog.planWrite(
                String.join(".", name.names),
                statement.mode(),
                declaration,
                earlier != null && earlier.target().readByJob()));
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

  private static List<String> getPartitionColumnNames(TableTarget target) {
    return PartitionField.listColumnNames(target.layout().partitionFields());
  }

  /** Chooses the rows that INSERT OVERWRITE replaces. */
  private TableTarget planOverwrite(Statement.Write statement, TableTarget target) {
    Map<String, SqlNode> constants = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    constants.putAll(statement.partitionValues());
    List<Expression.@Nullable Literal> values = new ArrayList<>();
    for (PartitionField field : target.layout().partitionFields()) {
      SqlNode node = field.isColumn() ? constants.get(field.getSourcePath()) : null;
      values.add(
          node == null
              ? null
              : evaluatePartitionValue(
                  new Field(field.getSourcePath(), target.layout().getValueType(field)), node));
    }
    // Spark's choice depends on its configuration and the table's format, and either can lose rows.
    if (overwriteMode == PartitionOverwriteMode.AUTO
        && statement.partitionFields() != null
        && constants.size() < statement.partitionFields().size()) {
      throw SqlErrors.createInvalid(
          statement.table(),
          "A PARTITION column without a constant needs an overwrite mode. Add 'SET spark.sql.sources.partitionOverwriteMode = dynamic;' to replace only the partitions that get rows, or 'static', Spark's default, to replace all that match the clause");
    }
    boolean replacesWrittenPartitions = overwriteMode == PartitionOverwriteMode.DYNAMIC;
    boolean replacesAllRows = !replacesWrittenPartitions && constants.isEmpty();
    return target
        .withMode(
            replacesAllRows ? WriteMode.OVERWRITE : WriteMode.OVERWRITE_PARTITIONS,
            target.readByJob())
        .withClearedPartitions(
            replacesAllRows || replacesWrittenPartitions ? List.of() : List.of(values));
  }

  private Expression.Literal evaluatePartitionValue(Field column, SqlNode node) {
    Expression constant = ExpressionAnalyzer.analyzeConstant(context, node, "PARTITION");
    if (context
            .factory()
            .simplifyExpression(InsertColumns.castPartitionValue(constant, column.type(), context))
        instanceof Expression.Literal value) {
      return value;
    }
    throw SqlErrors.createInvalid(
        node,
        "The value of partition column '%s' is not a constant of type %s"
            .formatted(column.name(), column.type()));
  }

  /** Returns what queries see after a write, or null if hidden partition values decide that. */
  private @Nullable Relation findVisibleContent(
      @Nullable Relation content, SharedRelation rows, TableTarget target) {
    Set<String> excludedNames = catalog.getExcludedColumns(target.name());
    return target.mode() == WriteMode.OVERWRITE_PARTITIONS
            && target.layout().partitionFields().stream()
                .flatMap(field -> field.source().stream().limit(1))
                .anyMatch(excludedNames::contains)
        ? null
        : applyWrite(content, rows, target, excludedNames);
  }

  private static Relation hideColumns(Relation rows, Set<String> excludedNames) {
    return new Relation(
        rows.plan(),
        Lists.filter(rows.namedColumns(), column -> !excludedNames.contains(column.name())));
  }

  /**
   * Returns the rows that result from writing {@code rows} over {@code content}, which like the
   * result lacks the columns {@code excludedNames}.
   */
  private Relation applyWrite(
      @Nullable Relation content,
      SharedRelation rows,
      TableTarget target,
      Set<String> excludedNames) {
    Relation written = hideColumns(rows.createRead(context.registry()), excludedNames);
    if (content == null || !target.mode().keepsRows()) {
      return written;
    }
    Relation kept = content;
    if (target.mode() == WriteMode.OVERWRITE_PARTITIONS) {
      Relation replacing = rows.createRead(context.registry());
      List<Expression> keys =
          PartitionValues.createValues(
              target.layout(),
              column ->
                  content
                      .getColumns()
                      .get(written.getNames().indexOf(target.schema().get(column).name())));
      List<Expression> notCleared =
          Lists.map(
              target.clearedPartitions(),
              values -> Expressions.createPredicate("not", matchPartition(keys, values)));
      List<Expression> conditions =
          matchPartitionValues(
              keys, PartitionValues.createValues(target.layout(), replacing.getColumns()::get));
      kept =
          content.withPlan(
              new Join(
                  JoinKind.ANTI,
                  Plans.addFilter(content.plan(), notCleared),
                  replacing.plan(),
                  conditions));
    }
    return SetOperations.createUnion(List.of(kept, written), context);
  }

  private Expression matchPartition(
      List<Expression> keys, List<Expression.@Nullable Literal> values) {
    List<Integer> indexes =
        IntStream.range(0, values.size()).filter(i -> values.get(i) != null).boxed().toList();
    return Expressions.combineConjuncts(
        matchPartitionValues(
            Lists.select(keys, indexes),
            Lists.map(indexes, i -> Objects.requireNonNull(values.get(i)))));
  }

  private List<Expression> matchPartitionValues(
      List<? extends Expression> left, List<? extends Expression> right) {
    return Expressions.matchNullSafely(
        Lists.map(left, this::createPartitionKey), Lists.map(right, this::createPartitionKey));
  }

  /** -0.0 equals 0.0 in SQL, but is another partition in Iceberg. Their text is lossless. */
  private Expression createPartitionKey(Expression value) {
    return value.type().isFloatingPoint()
        ? context.factory().createCast(value, DataType.STRING)
        : value;
  }

  private static WriteMode mergeModes(WriteMode first, WriteMode second, SqlNode node) {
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
