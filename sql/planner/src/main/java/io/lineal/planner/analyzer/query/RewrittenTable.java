package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.RowAddresses;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.Plans;
import java.util.List;
import java.util.Set;

/**
 * The stored rows of a table, less those that a script has deleted or updated so far. See
 * journal/row-level-statements.md.
 *
 * @param removals those rows, one set per statement
 * @param filePredicate over the table's schema; it is true for each of those rows
 */
public record RewrittenTable(
    String name, AddressedTable table, List<RowSet> removals, Expression filePredicate) {

  public static RewrittenTable create(String name, AddressedTable table) {
    return new RewrittenTable(name, table, List.of(), Expressions.FALSE);
  }

  public RewrittenTable addRemoval(RowSet rows, Expression predicate) {
    return new RewrittenTable(
        name,
        table,
        Lists.append(removals, rows),
        removals.isEmpty()
            ? predicate
            : Expressions.combineDisjuncts(List.of(filePredicate, predicate)));
  }

  /** Removes files unread. The predicate of the next {@link #addRemoval} must match them. */
  public RewrittenTable removeFiles(Set<String> uris) {
    return new RewrittenTable(name, table.removeFiles(uris), removals, filePredicate);
  }

  /** Returns the remaining rows, with their address as the last column. */
  public Relation readRows(QueryContext context) {
    Scan scan = createScan(table, context);
    return removeRows(selectColumns(scan, scan), context);
  }

  /** Returns the remaining rows as a later statement's query reads them. */
  public Relation readVisibleRows(QueryContext context) {
    Scan scan = createScan(table.createQueryInput(), context);
    return removeAddress(removeRows(selectColumns(scan, scan), context));
  }

  /**
   * Returns the input of the write: the remaining rows of each file that loses one, {@code
   * newRows}, and for each such or wholly removed file a row that has only its key, in a further
   * column. One attempt of one stage thus decides both the added and the removed files.
   */
  public Relation createOutput(Relation newRows, QueryContext context) {
    SharedRelation fileKeys = new SharedRelation("affected files", findFileKeys(context));
    Relation filter = fileKeys.createRead(context.registry());
    Scan scan = createScan(table.selectFiles(filePredicate), context);
    ColumnReference fileKey = scan.columns().get(scan.columns().size() - 2);
    // A broadcast join prunes its scan at run time, so other files are not opened.
    Join affectedRows =
        new Join(
            JoinKind.SEMI,
            scan,
            new BroadcastHint(filter.plan()),
            List.of(Expressions.createPredicate("=", fileKey, getLastColumn(filter))));
    Relation keptRows = removeAddress(removeRows(selectColumns(scan, affectedRows), context));
    Relation removedFiles = addUnreadFiles(fileKeys.createRead(context.registry()), context);
    Expression noKey = Expressions.createNull(DataType.BIGINT);
    List<Expression> nulls =
        Lists.map(newRows.getColumns(), column -> Expressions.createNull(column.type()));
    List<String> names = Lists.append(newRows.getNames(), "");
    return SetOperations.createUnion(
        List.of(
            projectValues(keptRows, names, Lists.append(keptRows.getColumns(), noKey), context),
            projectValues(newRows, names, Lists.append(newRows.getColumns(), noKey), context),
            projectValues(
                removedFiles, names, Lists.append(nulls, getLastColumn(removedFiles)), context)),
        context);
  }

  private Relation addUnreadFiles(Relation fileKeys, QueryContext context) {
    ListingTable listing = table.listRemovedFiles(filePredicate);
    if (listing == null) {
      return fileKeys;
    }
    Scan scan = createScan(listing, context);
    return combineRows(
        List.of(fileKeys, Relation.create(scan, List.of(""), scan.columns())), context);
  }

  private Relation findFileKeys(QueryContext context) {
    Relation keys = combineRows(Lists.map(removals, rows -> rows.readFileKeys(context)), context);
    return keys.withPlan(Plans.createDistinct(keys.plan(), keys.getColumns()));
  }

  /** The remaining rows go from the scan to the writer without a shuffle. */
  private Relation removeRows(Relation rows, QueryContext context) {
    Relation remaining = rows;
    for (RowSet removed : removals) {
      remaining = removed.removeFrom(remaining, true, context);
    }
    return remaining;
  }

  public static Relation removeAddress(Relation rows) {
    return new Relation(
        rows.plan(), rows.namedColumns().subList(0, rows.namedColumns().size() - 1));
  }

  public static Relation projectValues(
      Relation input, List<String> names, List<? extends Expression> values, QueryContext context) {
    List<ColumnReference> columns =
        Lists.map(values, value -> context.registry().createColumn("", value));
    return Relation.create(Plans.renameColumns(input.plan(), values, columns), names, columns);
  }

  public static Relation combineRows(List<Relation> parts, QueryContext context) {
    return parts.size() == 1 ? parts.getFirst() : SetOperations.createUnion(parts, context);
  }

  private static ColumnReference getLastColumn(Relation relation) {
    return relation.getColumns().getLast();
  }

  private Scan createScan(Catalog.Table source, QueryContext context) {
    List<Field> schema = source.getSchema();
    return new Scan(
        name,
        source,
        Lists.findIndexes(schema, _ -> true),
        Lists.map(
            schema,
            field -> context.registry().createColumn(field.name(), field.type(), List.of())));
  }

  /** Names the columns of {@code scan}, except for the file key, in a plan that emits them. */
  private Relation selectColumns(Scan scan, LogicalNode plan) {
    List<Field> schema = table.getSchema();
    List<Integer> indexes =
        Lists.findIndexes(schema, field -> !field.equals(RowAddresses.FILE_KEY));
    return Relation.create(
        plan,
        Lists.map(Lists.select(schema, indexes), Field::name),
        Lists.select(scan.columns(), indexes));
  }
}
