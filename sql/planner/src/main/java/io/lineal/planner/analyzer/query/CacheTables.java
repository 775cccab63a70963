package io.lineal.planner.analyzer.query;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.draw.CachedTable;
import io.lineal.planner.draw.StoredKeys;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.RowOrder;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.session.CacheState;
import io.lineal.planner.session.CacheState.Layout;
import io.lineal.planner.session.CacheState.Partitioning;
import io.lineal.planner.session.CacheState.RowKeyLayout;
import io.lineal.planner.session.CacheState.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Converts between a relation and the Iceberg table that stores its rows. */
final class CacheTables {
  /** {@code keyColumns} are the keys of the sources' order, followed by those of draws. */
  private record KeyedRows(
      LogicalNode plan,
      List<ColumnReference> keyColumns,
      int sourceKeyCount,
      @Nullable RowKeyLayout rowKeys) {}

  private CacheTables() {}

  static Layout describeLayout(
      Relation rows,
      boolean storesKeys,
      @Nullable List<String> sourceVersions,
      QueryContext context) {
    Relation stored = selectStoredColumns(rows);
    List<ColumnReference> columns = stored.getColumns();
    Repartition repartition = findPartitioning(rows);
    Runnable undo = Plans.saveSharedPlans(rows.plan());
    KeyedRows keyed = addKeys(rows.plan(), columns, storesKeys, context);
    undo.run();
    return new Layout(
        Nullability.describeColumns(stored, context.namespace()),
        rows.namedColumns().size(),
        Lists.map(
            RowOrder.findOrder(rows.plan()).keys(),
            key -> new SortKey(columns.indexOf(key.column()), key.descending(), key.nullsFirst())),
        RowOrder.findOrder(rows.plan()).isGlobal(),
        repartition == null
            ? null
            : new Partitioning(
                Lists.map(repartition.keys(), columns::indexOf), repartition.partitionCount()),
        IntStream.range(columns.size(), columns.size() + keyed.sourceKeyCount()).boxed().toList(),
        keyed.rowKeys(),
        context
            .namespace()
            .literalNames
            .selectNames(
                Lists.map(
                    rows.namedColumns(),
                    column -> new Field(column.name(), column.column().type()))),
        sourceVersions);
  }

  /** Changes the shared plans below {@code plan}. */
  private static KeyedRows addKeys(
      LogicalNode plan,
      List<ColumnReference> columns,
      boolean storesRowKeys,
      QueryContext context) {
    SourceOrder.KeyedRows source = SourceOrder.addKeysWithoutSort(plan, context);
    StoredKeys keys = new StoredKeys(source.plan(), columns, context.registry(), context.factory());
    RowKeyLayout rowKeys = storesRowKeys ? keys.addKeys(context.namespace().getSeeds()) : null;
    return new KeyedRows(
        keys.getPlan(),
        Lists.concat(source.keys(), keys.getKeyColumns()),
        source.keys().size(),
        rowKeys);
  }

  static QueryOutput createWrite(
      Relation rows, CacheState.Entry entry, Catalog catalog, QueryContext context) {
    List<ColumnReference> columns = selectStoredColumns(rows).getColumns();
    List<Expression> values =
        new ArrayList<>(
            Lists.map(
                columns,
                column -> context.factory().createCast(column, getStoredType(column.type()))));
    KeyedRows keyed = addKeys(rows.plan(), columns, entry.isOptional(), context);
    values.addAll(keyed.keyColumns());
    if (values.isEmpty()) {
      // A table needs a column.
      values.add(Expressions.createInt(0));
    }
    List<Field> fields = nameByPosition(Lists.map(values, Expression::type));
    Relation stored =
        RewrittenTable.projectValues(
            new Relation(keyed.plan(), rows.namedColumns()),
            Lists.map(fields, Field::name),
            values,
            context);
    TableTarget target =
        catalog.planWrite(
            catalog.declareTable(entry.location()),
            TableTarget.WriteMode.REPLACE,
            fields,
            null,
            false);
    return new QueryOutput(
        stored.plan(), stored.getColumns(), new StageOutput.TableWrite(target), 0);
  }

  /** A scan is unordered, so the read repeats the relation's partitioning and sort. */
  static Relation readTable(String location, Layout layout, SqlNode node, QueryContext context) {
    Relation table;
    try {
      table = context.namespace().readLocation(location, node, context.registry());
    } catch (LinealException e) {
      throw e.getCode() == ErrorCode.TABLE_NOT_FOUND ? createMissingError(location) : e;
    }
    List<ColumnReference> stored = table.getColumns();
    List<Expression> values = new ArrayList<>();
    List<ColumnReference> columns = new ArrayList<>();
    for (ColumnDescription column : layout.columns()) {
      values.add(
          column.type().kind() == TypeKind.NULL
              ? new Expression.Literal(null, DataType.NULL)
              : context.factory().createCast(stored.get(values.size()), column.type()));
      columns.add(context.registry().createColumn(column.name(), values.getLast()));
      if (column.isNotNull()) {
        context.namespace().getCaches().getNotNullColumns().add(columns.getLast());
      }
    }
    LogicalNode plan = table.plan();
    // A job of release 0.4.0 that has ended after the upgrade has stored no keys.
    if (stored.size() > columns.size()
        && stored.getLast().type().equals(DataType.BIGINT)
        && plan instanceof Scan scan) {
      Catalog.Table keyed =
          layout.rowKeys() == null
              ? scan.table()
              : new CachedTable(scan.table(), location, layout.rowKeys());
      if (layout.sourceKeyFields() != null) {
        keyed = new OrderedTable(keyed, layout.sourceKeyFields());
      }
      plan = new Scan(scan.name(), keyed, scan.fields(), scan.columns());
    }
    plan = Plans.renameColumns(plan, values, columns);
    Partitioning partitioning = layout.partitioning();
    if (partitioning != null) {
      plan =
          new Repartition(
              plan,
              Lists.select(columns, partitioning.columnIndexes()),
              partitioning.partitionCount(),
              SqlErrors.getPosition(node));
    }
    List<Ordering> orderings =
        Lists.map(
            layout.order(),
            key ->
                new Ordering(columns.get(key.columnIndex()), key.descending(), key.nullsFirst()));
    return Relation.create(
        orderings.isEmpty() ? plan : new LogicalNode.Sort(plan, orderings, layout.isOrderGlobal()),
        Lists.map(layout.columns().subList(0, layout.namedCount()), ColumnDescription::name),
        columns);
  }

  static LinealException createMissingError(String subject) {
    return new LinealException(
        ErrorCode.INPUT_CHANGED,
        "The stored rows of a cache or checkpoint are deleted (%s); call unpersist, or create it again"
            .formatted(subject));
  }

  /** No program can rely on which rows share a partition of a round robin. */
  private static @Nullable Repartition findPartitioning(Relation rows) {
    Repartition repartition = Coalescing.findRepartition(rows.plan());
    return repartition == null
            || (repartition.keys().isEmpty() && repartition.partitionCount() != 1)
        ? null
        : repartition;
  }

  /** Includes the keys that USING has hidden, and those of the sort and the partitioning. */
  private static Relation selectStoredColumns(Relation rows) {
    List<String> names = new ArrayList<>(Lists.map(rows.namedColumns(), NamedColumn::name));
    List<ColumnReference> columns =
        new ArrayList<>(Lists.map(rows.namedColumns(), NamedColumn::column));
    Repartition repartition = findPartitioning(rows);
    for (ColumnReference key :
        Lists.<ColumnReference>concat(
            Ordering.getColumns(RowOrder.findOrder(rows.plan()).keys()),
            repartition == null ? List.of() : repartition.keys())) {
      if (!columns.contains(key)) {
        names.add("(key)");
        columns.add(key);
      }
    }
    return Relation.create(rows.plan(), names, columns);
  }

  /** Returns a type of Iceberg from which a cast restores each value of {@code type}. */
  private static DataType getStoredType(DataType type) {
    return switch (type.kind()) {
      case NULL, INTERVAL_DAY_TIME, INTERVAL_YEAR_MONTH -> DataType.STRING;
      case TINYINT, SMALLINT -> DataType.INT;
      case STRUCT ->
          DataType.createStruct(
              nameByPosition(Lists.map(type.children(), field -> getStoredType(field.type()))));
      case ARRAY -> DataType.createArray(getStoredType(type.getElementType()));
      case MAP ->
          DataType.createMap(getStoredType(type.getKeyType()), getStoredType(type.getValueType()));
      default -> type;
    };
  }

  private static List<Field> nameByPosition(List<DataType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(i -> new Field("c" + i, types.get(i)))
        .toList();
  }
}
