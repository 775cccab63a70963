package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.planner.draw.UniqueRows;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.PythonMap;
import io.lineal.planner.logical.LogicalNode.Range;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Values;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.RowOrder;
import io.lineal.planner.logical.SharedPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Gives sort keys to the order that rows have without a sort: that of a plain file's lines, of
 * VALUES and {@code range}, and of a union's inputs. Spark keeps it in {@code coalesce(1)} and in
 * {@code row_number() OVER (ORDER BY 1)}, by which programs write a trailer and skip a title.
 */
public final class SourceOrder {
  /** {@code keys} are BIGINT columns of {@code plan}; none if its rows have no such order. */
  record KeyedRows(LogicalNode plan, List<ColumnReference> keys) {
    List<Ordering> getOrderings() {
      return Lists.map(keys, Ordering::createAscending);
    }
  }

  private final ColumnRegistry registry;
  private final ExpressionFactory factory;

  /** The keys of each shared plan, which the plan has got for its first reader. */
  private final Map<SharedPlan, List<ColumnReference>> sharedKeys = new HashMap<>();

  private final boolean sortsPythonInputs;

  private SourceOrder(QueryContext context, boolean sortsPythonInputs) {
    this.sortsPythonInputs = sortsPythonInputs;
    registry = context.registry();
    factory = context.factory();
  }

  /** Also adds columns to the shared plans that {@code plan} reads. */
  static KeyedRows addKeys(LogicalNode plan, QueryContext context) {
    return new SourceOrder(context, true).addKeys(plan);
  }

  /**
   * Like {@link #addKeys}, for a cache, whose readers may never observe the order. It returns no
   * keys where they need a sort, which would give a Python map other partitions than without the
   * cache.
   */
  static KeyedRows addKeysWithoutSort(LogicalNode plan, QueryContext context) {
    return new SourceOrder(context, false).addKeys(plan);
  }

  /** Returns {@code repartition} in the order of a sort or, for one partition, of its sources. */
  public static LogicalNode keepOrder(Repartition repartition, QueryContext context) {
    LogicalNode input = repartition.input();
    List<Ordering> orderings = RowOrder.findOrder(input).keys();
    if (orderings.isEmpty() && repartition.partitionCount() == 1) {
      KeyedRows keyed = addKeys(input, context);
      input = keyed.plan();
      orderings = keyed.getOrderings();
    }
    return orderings.isEmpty()
        ? repartition
        : new LogicalNode.Sort(repartition.withInputs(List.of(input)), orderings, false);
  }

  private KeyedRows addKeys(LogicalNode plan) {
    return switch (plan) {
      case Scan scan -> addToScan(scan);
      case Values values -> addToValues(values);
      case Range range ->
          appendKey(
              new KeyedRows(range, List.of()),
              range.step() > 0 ? range.column() : factory.createCall("~", range.column()));
      case SharedRead read -> addToSharedRead(read);
      case Union union -> addToUnion(union);
      case Join join when UniqueRows.isIdentifiedByLeft(join) -> addToJoin(join);
      case PythonMap map when RowOrder.keepsOrder(map) -> addToPythonMap(map);
      case Project _, Filter _, Limit _, Window _, BroadcastHint _, Explode _ -> addToUnary(plan);
      default -> new KeyedRows(plan, List.of());
    };
  }

  /** The rows of an Iceberg table have no order, and a compaction changes their positions. */
  private KeyedRows addToScan(Scan scan) {
    if (scan.table() instanceof OrderedTable cache) {
      return new KeyedRows(scan, Lists.select(scan.columns(), cache.keyFields()));
    }
    if (scan.table() instanceof PositionedTable) {
      return new KeyedRows(scan, List.of(scan.columns().getLast()));
    }
    if (!hasPlainFiles(scan)) {
      return new KeyedRows(scan, List.of());
    }
    ColumnReference key = createKey();
    return new KeyedRows(
        new Scan(
            scan.name(),
            new PositionedTable(scan.table()),
            Lists.append(scan.fields(), scan.table().getSchema().size()),
            Lists.append(scan.columns(), key)),
        List.of(key));
  }

  private KeyedRows addToValues(Values values) {
    List<List<Expression>> rows = new ArrayList<>();
    values
        .rows()
        .forEach(row -> rows.add(Lists.append(row, Expressions.createBigint(rows.size()))));
    ColumnReference key = createKey();
    return new KeyedRows(new Values(rows, Lists.append(values.columns(), key)), List.of(key));
  }

  private KeyedRows addToUnary(LogicalNode plan) {
    KeyedRows input = addKeys(plan.getInputs().getFirst());
    if (input.keys().isEmpty()) {
      return new KeyedRows(plan, List.of());
    }
    if (plan instanceof Project project) {
      List<ColumnReference> omitted =
          Lists.filter(input.keys(), key -> !project.getColumns().contains(key));
      return new KeyedRows(
          new Project(
              input.plan(),
              Lists.concat(project.assignments(), Assignment.createIdentities(omitted))),
          input.keys());
    }
    KeyedRows keyed = new KeyedRows(plan.withInputs(List.of(input.plan())), input.keys());
    return plan instanceof Explode explode
        ? appendKey(keyed, factory.createCast(explode.index(), DataType.BIGINT))
        : keyed;
  }

  /** Each left row occurs at most once, as in the filter of a subquery. */
  private KeyedRows addToJoin(Join join) {
    KeyedRows left = addKeys(join.left());
    return new KeyedRows(join.withInputs(List.of(left.plan(), join.right())), left.keys());
  }

  /**
   * The function drops the keys, so it must get the rows in their order. A sort would also change
   * the partitions that it sees, such as the four of {@code range(0, 100, 1, 4)}.
   */
  private KeyedRows addToPythonMap(PythonMap map) {
    LogicalNode input = map.input();
    if (!isStreamedFromSource(input)) {
      KeyedRows keyed = sortsPythonInputs ? addKeys(input) : new KeyedRows(input, List.of());
      if (keyed.keys().isEmpty()) {
        return new KeyedRows(map, List.of());
      }
      input = new LogicalNode.Sort(keyed.plan(), keyed.getOrderings(), true);
    }
    LogicalNode numbered =
        RowOrder.addPosition((PythonMap) map.withInputs(List.of(input)), registry);
    return new KeyedRows(numbered, List.of(numbered.getColumns().getLast()));
  }

  /** Returns whether the tasks of {@code plan} read consecutive parts of an ordered source. */
  private static boolean isStreamedFromSource(LogicalNode plan) {
    return switch (plan) {
      case Scan scan -> hasPlainFiles(scan);
      case Values _, Range _ -> true;
      case Limit _ -> false;
      default -> RowOrder.keepsOrder(plan) && isStreamedFromSource(plan.getInputs().getFirst());
    };
  }

  private static boolean hasPlainFiles(Scan scan) {
    return scan.table().planScan(List.of(), Expressions.FALSE).snapshotId() == null;
  }

  private KeyedRows addToSharedRead(SharedRead read) {
    SharedPlan shared = read.source();
    List<ColumnReference> keys = sharedKeys.get(shared);
    if (keys == null) {
      KeyedRows source =
          shared.getWrite() == null
              ? addKeys(shared.getPlan())
              : new KeyedRows(shared.getPlan(), List.of());
      shared.setPlan(source.plan());
      keys = source.keys();
      sharedKeys.put(shared, keys);
    }
    List<ColumnReference> aliases = Lists.map(keys, registry::createAlias);
    return new KeyedRows(
        new SharedRead(
            shared,
            Lists.concat(read.sourceColumns(), keys),
            Lists.concat(read.columns(), aliases)),
        aliases);
  }

  /** Flattens {@code a.union(b).union(c)}, so that a loop of unions adds one key. */
  private KeyedRows addToUnion(Union original) {
    Union union = flattenUnion(original);
    List<KeyedRows> inputs = Lists.map(union.inputs(), this::addKeys);
    int keyCount = inputs.stream().mapToInt(input -> input.keys().size()).max().orElseThrow();
    List<LogicalNode> plans = new ArrayList<>();
    List<List<ColumnReference>> inputColumns = new ArrayList<>();
    for (int index = 0; index < inputs.size(); index++) {
      KeyedRows input = inputs.get(index);
      List<Assignment> assignments = new ArrayList<>();
      List<ColumnReference> columns = new ArrayList<>(union.inputColumns().get(index));
      columns.add(registry.assignColumn(Expressions.createBigint(index), assignments));
      columns.addAll(input.keys());
      for (int padding = input.keys().size(); padding < keyCount; padding++) {
        columns.add(registry.assignColumn(Expressions.createBigint(0), assignments));
      }
      plans.add(Plans.addColumns(input.plan(), assignments));
      inputColumns.add(columns);
    }
    List<ColumnReference> keys = Stream.generate(this::createKey).limit(keyCount + 1L).toList();
    return new KeyedRows(new Union(plans, inputColumns, Lists.concat(union.columns(), keys)), keys);
  }

  private static Union flattenUnion(Union union) {
    List<ColumnReference> firstColumns = union.inputColumns().getFirst();
    if (!(union.inputs().getFirst() instanceof Union first)) {
      return union;
    }
    Union nested = flattenUnion(first);
    List<Integer> indexes = Lists.map(firstColumns, nested.columns()::indexOf);
    int count = union.inputs().size();
    return new Union(
        Lists.concat(nested.inputs(), union.inputs().subList(1, count)),
        Lists.concat(
            Lists.map(nested.inputColumns(), columns -> Lists.select(columns, indexes)),
            union.inputColumns().subList(1, count)),
        union.columns());
  }

  private KeyedRows appendKey(KeyedRows rows, Expression value) {
    List<Assignment> assignments = new ArrayList<>();
    ColumnReference key = registry.assignColumn(value, assignments);
    return new KeyedRows(
        Plans.addColumns(rows.plan(), assignments), Lists.append(rows.keys(), key));
  }

  private ColumnReference createKey() {
    return registry.createColumn("", DataType.BIGINT, List.of());
  }
}
