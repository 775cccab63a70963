package io.lineal.planner.draw;

import com.google.common.base.Suppliers;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Expand;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Range;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Values;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.RowOrder;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.logical.WindowFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Defines the key of each operator's rows from the keys of its input rows. No key depends on the
 * other rows' order, on the columns that are read, or on a filter.
 */
final class RowKeys {
  private final ColumnRegistry registry;
  private final ExpressionFactory factory;
  private final PlanShapes shapes;
  private final boolean breaksTies;
  private int writeCount;

  /** {@code breaksTies} makes the key the next sort key of each ordering. */
  RowKeys(
      ColumnRegistry registry, ExpressionFactory factory, PlanShapes shapes, boolean breaksTies) {
    this.breaksTies = breaksTies;
    this.shapes = shapes;
    this.registry = registry;
    this.factory = factory;
  }

  KeyedPlan addToScan(Scan scan) {
    if (scan.table() instanceof KeyedTable table) {
      return createSource(scan, scan.columns().getLast(), table.getSourceId());
    }
    return addToScan(
        new Scan(
            scan.name(),
            new KeyedTable(scan.table()),
            Lists.append(scan.fields(), scan.table().getSchema().size()),
            Lists.append(scan.columns(), createKeyColumn())));
  }

  KeyedPlan addToRange(Range range) {
    long sourceId = KeyOrigins.hashValues("range", range.start(), range.step(), range.rowCount());
    return createSource(range, range.column(), sourceId);
  }

  KeyedPlan addToValues(Values values) {
    ColumnReference index = createKeyColumn();
    return createSource(
        new Values(appendIndexes(values.rows()), Lists.append(values.columns(), index)),
        index,
        KeyOrigins.hashValues("values", values.rows().size()));
  }

  KeyedPlan addToSingleRow(LogicalNode plan) {
    Assignment index = new Assignment(createKeyColumn(), Expressions.createBigint(0));
    return createSource(
        Plans.addColumns(plan, List.of(index)), index.column(), KeyOrigins.hashValues("values", 1));
  }

  KeyedPlan addToSharedRead(SharedRead read, KeyedPlan source) {
    int index = read.sourceColumns().indexOf(source.keyColumn());
    ColumnReference alias = index < 0 ? createKeyColumn() : read.columns().get(index);
    SharedRead keyed =
        index >= 0
            ? read
            : new SharedRead(
                read.source(),
                Lists.append(read.sourceColumns(), source.keyColumn()),
                Lists.append(read.columns(), alias));
    return source
        .withKeyColumn(keyed, alias)
        .withKey(
            Expressions.substituteColumns(source.key(), Map.of(source.keyColumn(), alias)),
            source.origins());
  }

  /**
   * A row of a table keeps its key through DELETE, UPDATE and MERGE, whichever draws selected it.
   * An added row gets a key that no other row of the table has.
   */
  KeyedPlan addToWrite(KeyedPlan rows, SharedPlan.Write write) {
    if (!write.keepsRows()) {
      return computeKey(rows, rows.key());
    }
    long sourceId = KeyOrigins.hashValues("write " + write.tableName(), writeCount++);
    Expression key = saltKey(rows.keyColumn(), sourceId);
    if (write.address() != null) {
      Expression isAdded = Expressions.createPredicate("is_null", write.address());
      key = factory.createCall("if", isAdded, key, rows.keyColumn());
    }
    KeyedPlan keyed = computeKey(rows, key);
    return new KeyedPlan(
        keyed.plan(),
        keyed.keyColumn(),
        keyed.key(),
        KeyOrigins.createWrite(sourceId),
        Set.of(),
        false);
  }

  KeyedPlan addToUnary(LogicalNode node, KeyedPlan input) {
    Ordering byKey = Ordering.createAscending(input.keyColumn());
    return switch (node) {
      case Sort sort when breaksTies ->
          input.withPlan(
              new Sort(input.plan(), Lists.append(sort.orderings(), byKey), sort.global()));
      case Window window when breaksTies && window.breaksTies() ->
          input.withPlan(
              new Window(
                  input.plan(),
                  window.partitionKeys(),
                  Lists.append(window.orderings(), byKey),
                  window.functions()));
      case Sort _, Window _, Limit _, Repartition _, BroadcastHint _ ->
          input.withPlan(node.withInputs(List.of(input.plan())));
      case Aggregate aggregate -> addToAggregate(aggregate, computeKey(input, input.key()));
      case Explode explode ->
          addToCopies(explode, input, explode.withInputs(List.of(input.plan())), explode.index());
      case LogicalNode.PythonMap map -> addToPythonMap(map, input);
      case Expand expand -> {
        ColumnReference index = createKeyColumn();
        Expand indexed =
            new Expand(
                input.plan(),
                appendIndexes(expand.projections()),
                Lists.append(expand.columns(), index));
        yield addToCopies(expand, input, indexed, index);
      }
      default -> throw new IllegalStateException("The analyzer does not create " + node.getClass());
    };
  }

  /**
   * The function forms new rows, whose positions depend on the division into tasks. So a key is the
   * row's number in a sort by all columns. The session stores the keys with the rows, because the
   * values may differ between jobs. The rows then return to their tasks and positions, if anything
   * observes those.
   */
  private KeyedPlan addToPythonMap(LogicalNode.PythonMap map, KeyedPlan input) {
    List<Assignment> assignments = new ArrayList<>();
    List<Ordering> orderings =
        Lists.map(
            List.of(
                factory.createCall("spark_partition_id", List.of(), map.call().callId()),
                factory.createCall(RowOrder.POSITION_FUNCTION, List.of(), map.call().callId())),
            value -> Ordering.createAscending(registry.assignColumn(value, assignments)));
    WindowFunction number = WindowFunction.createRunningCount(registry);
    Window numbered =
        new Window(
            Plans.addColumns(map.withInputs(List.of(input.plan())), assignments),
            List.of(),
            Lists.map(map.columns(), Ordering::createAscending),
            List.of(number));
    return createSource(
        new Sort(new Sort(numbered, orderings.subList(0, 1), true), orderings, false),
        number.column(),
        KeyOrigins.hashValues(
            "python " + PythonFunction.parseArguments(map.call().arguments()).name(),
            input.origins().getSalt()));
  }

  /** The least key of a group is cheaper to shuffle than its values, which digests can replace. */
  private KeyedPlan addToAggregate(Aggregate aggregate, KeyedPlan input) {
    Aggregation call =
        factory.createAggregation(
            registry, "min", List.of(input.keyColumn()), null, SourcePosition.NONE);
    ColumnReference result = registry.createColumn(ColumnRegistry.ROW_KEY_NAME, call.column());
    Aggregation leastKey =
        call.mapColumns(column -> column.equals(call.column()) ? result : column);
    Aggregate keyed =
        new Aggregate(
            input.plan(), aggregate.keys(), Lists.append(aggregate.aggregations(), leastKey));
    return computeKey(input.withPlan(keyed), factory.createCall("xxhash64", leastKey.column()))
        .withOrigins(input.origins().deriveOrigin("group", Set.of()));
  }

  private KeyedPlan addToCopies(
      LogicalNode original, KeyedPlan input, LogicalNode copies, ColumnReference index) {
    return computeKey(input.withPlan(copies), factory.createCall("xxhash64", input.key(), index))
        .withOrigins(input.origins().deriveOrigin("copy", Set.of(shapes.getShapeId(original))));
  }

  KeyedPlan addToUnion(Union union, List<KeyedPlan> inputs) {
    Supplier<Integer> shapeId = Suppliers.memoize(() -> shapes.getShapeId(union));
    List<LogicalNode> plans = new ArrayList<>();
    List<List<ColumnReference>> inputColumns = new ArrayList<>();
    KeyedPlan result = inputs.getFirst();
    for (int i = 0; i < inputs.size(); i++) {
      KeyedPlan input =
          i == 0 ? computeKey(result, result.key()) : separateInput(inputs.get(i), result, shapeId);
      plans.add(input.plan());
      inputColumns.add(Lists.append(union.inputColumns().get(i), input.keyColumn()));
      result =
          result
              .withOrigins(result.origins().uniteWith(input.origins()))
              .addEarlierCalls(input.earlierCalls())
              .markSampleMatchIf(input.matchesSample());
    }
    ColumnReference key = createKeyColumn();
    return result.withKeyColumn(
        new Union(plans, inputColumns, Lists.append(union.columns(), key)), key);
  }

  KeyedPlan addToJoin(Join join, KeyedPlan leftRows, KeyedPlan rightRows) {
    boolean usesLeft = UniqueRows.isIdentifiedByLeft(join);
    if (usesLeft != UniqueRows.isIdentifiedByRight(join)) {
      KeyedPlan used = usesLeft ? leftRows : rightRows;
      KeyedPlan other = usesLeft ? rightRows : leftRows;
      return used.withPlan(join.withInputs(List.of(leftRows.plan(), rightRows.plan())))
          .withOrigins(used.origins().addUnusedInput(other.origins(), "join"))
          .addEarlierCalls(other.earlierCalls());
    }
    KeyedPlan left = computeKey(leftRows, leftRows.key());
    KeyedPlan right = separateInput(rightRows, left, () -> shapes.getShapeId(join));
    Expression key =
        factory.createCall(
            "^",
            join.kind() == JoinKind.FULL ? replaceAbsentKey(left) : left.key(),
            join.kind() == JoinKind.INNER ? right.key() : replaceAbsentKey(right));
    return computeKey(left.withPlan(join.withInputs(List.of(left.plan(), right.plan()))), key)
        .withOrigins(left.origins().joinWith(right.origins()))
        .addEarlierCalls(right.earlierCalls())
        .markSampleMatchIf(right.matchesSample());
  }

  /**
   * Each input has its own constant. With 0, or two equal ones, an unmatched row would keep the key
   * by which the input may have rejected it.
   */
  private Expression replaceAbsentKey(KeyedPlan input) {
    long key = KeyOrigins.hashValues("absent", input.origins().getSalt());
    return factory.createCall("coalesce", input.key(), Expressions.createBigint(key));
  }

  /** A pair of rows has the key of the table's row; only a row without a match has the source's. */
  KeyedPlan addToMerge(
      Join join, KeyedPlan target, KeyedPlan sourceRows, boolean isTargetLeft, String tableName) {
    KeyedPlan source = computeKey(sourceRows, sourceRows.key());
    List<LogicalNode> inputs = List.of(target.plan(), source.plan());
    KeyedPlan result =
        target
            .withPlan(join.withInputs(isTargetLeft ? inputs : inputs.reversed()))
            .withOrigins(target.origins().addUnusedInput(source.origins(), "merge " + tableName));
    return join.kind() == JoinKind.FULL || (join.kind() == JoinKind.LEFT && !isTargetLeft)
        ? computeKey(result, factory.createCall("coalesce", target.keyColumn(), source.key()))
            .withOrigins(result.origins().uniteWith(source.origins()))
            .markSampleMatchIf(source.matchesSample())
        : result;
  }

  /** Returns {@code rows} with keys that are independent of their present ones. */
  KeyedPlan separateKey(KeyedPlan rows) {
    return rows.withKey(
        saltKey(rows.key(), KeyOrigins.hashValues("selection")), rows.origins().deriveSelection());
  }

  /** Computes the key column of {@code input}, salted if it could repeat the keys of another. */
  private KeyedPlan separateInput(KeyedPlan input, KeyedPlan other, Supplier<Integer> shapeId) {
    if (!input.origins().sharesSourceWith(other.origins())) {
      return computeKey(input, input.key());
    }
    KeyOrigins origins = input.origins().deriveSeparation(other.origins(), shapeId.get());
    return computeKey(input, saltKey(input.key(), other.origins().getSalt())).withOrigins(origins);
  }

  private KeyedPlan createSource(LogicalNode plan, ColumnReference index, long sourceId) {
    KeyedPlan rows =
        new KeyedPlan(plan, index, index, KeyOrigins.createSource(sourceId), Set.of(), false);
    return computeKey(rows, saltKey(index, sourceId));
  }

  KeyedPlan computeKey(KeyedPlan rows, Expression key) {
    List<Assignment> assignments = new ArrayList<>();
    ColumnReference column = registry.assignColumn(ColumnRegistry.ROW_KEY_NAME, key, assignments);
    return rows.withKeyColumn(Plans.addColumns(rows.plan(), assignments), column);
  }

  private Expression saltKey(Expression key, long salt) {
    return factory.createCall("xxhash64", key, Expressions.createBigint(salt));
  }

  private ColumnReference createKeyColumn() {
    return registry.createColumn(ColumnRegistry.ROW_KEY_NAME, DataType.BIGINT, List.of());
  }

  private static List<List<Expression>> appendIndexes(List<List<Expression>> rows) {
    return Lists.map(
        Lists.findIndexes(rows, _ -> true),
        i -> Lists.append(rows.get(i), Expressions.createBigint(i)));
  }
}
