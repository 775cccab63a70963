package io.lineal.planner.draw;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Range;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Values;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SeededCalls;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.session.CacheState.RowKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries a key for each row from the leaves of a plan up to the calls of one sequence, and binds
 * the calls to it. Above an operator that selects rows by a draw the key changes, so that a sample
 * of a sample is independent.
 */
final class DrawBinder {
  private final DrawSequence sequence;
  private final Predicate<LogicalNode> usesKey;

  /** False if only the keys are needed, and the calls keep their seeds for a later binder. */
  private final boolean bindsCalls;

  private final RowKeys keys;
  private final RepeatedSeeds repeatedSeeds = new RepeatedSeeds();
  private final ReplacedRows replacedRows = new ReplacedRows();
  private final Map<SharedPlan, KeyedPlan> keyedPlans = new HashMap<>();
  private final Map<ColumnReference, String> tableNamesByAddress = new HashMap<>();

  /**
   * The columns that depend on a draw by the present key, and the key columns of rows that are
   * sorted by one.
   */
  private final Set<ColumnReference> drawnColumns = new HashSet<>();

  /**
   * The columns that depend on a draw by the present key in another join input, and the key columns
   * of rows that are sorted by one.
   */
  private final Set<ColumnReference> sampleColumns = new HashSet<>();

  /** The keyed plans that all sequences share, by the identity of their root. */
  private final IdentityHashMap<LogicalNode, KeyedPlan> commonKeys;

  DrawBinder(
      DrawSequence sequence,
      Predicate<LogicalNode> usesKey,
      boolean bindsCalls,
      RowKeys keys,
      List<SharedPlan> sharedPlans,
      IdentityHashMap<LogicalNode, KeyedPlan> commonKeys) {
    this.commonKeys = commonKeys;
    this.sequence = sequence;
    this.usesKey = usesKey;
    this.bindsCalls = bindsCalls;
    this.keys = keys;
    for (SharedPlan shared : sharedPlans) {
      SharedPlan.Write write = shared.getWrite();
      if (write != null && write.address() != null) {
        tableNamesByAddress.put(write.address(), write.tableName());
      }
    }
  }

  /** Must be called for each shared plan before it is called for its readers. */
  void rewriteSharedPlan(SharedPlan shared, boolean needsKey) {
    if (!needsKey) {
      shared.setPlan(rewritePlan(shared.getPlan()));
      return;
    }
    SharedPlan.Write write = shared.getWrite();
    KeyedPlan rows = addCommonKey(shared.getPlan());
    KeyedPlan result = write == null ? rows : keys.addToWrite(rows, write);
    if (write != null && write.keepsRows()) {
      // Like stored rows, these do not record the draws of the statement that wrote them.
      forgetDraws(result);
    }
    if (write != null) {
      replacedRows.addWrite(shared, result.origins());
    }
    keyedPlans.put(shared, result);
    shared.setPlan(result.plan());
  }

  /** Binds the calls in a plan whose readers need no key. */
  LogicalNode rewritePlan(LogicalNode plan) {
    if (commonKeys.containsKey(plan)) {
      return plan;
    }
    return usesKey.test(plan) ? addKey(plan).plan() : plan.mapInputs(this::rewritePlan);
  }

  /** Later sequences reuse the key of a plan in which no draw or write can change it. */
  private KeyedPlan addCommonKey(LogicalNode plan) {
    KeyedPlan rows = addKey(plan);
    Set<SharedPlan> sharedPlans = new HashSet<>();
    if (!commonKeys.containsKey(plan)
        && listCalls(plan, sharedPlans).isEmpty()
        && CachedTable.listSequences(plan).isEmpty()
        && sharedPlans.stream().noneMatch(DrawBinder::keepsRows)) {
      commonKeys.put(rows.plan(), rows);
    }
    return rows;
  }

  KeyedPlan addKey(LogicalNode plan) {
    KeyedPlan known = commonKeys.get(plan);
    if (known != null) {
      return known;
    }
    return switch (plan) {
      case Scan scan -> addKeyToScan(scan);
      case Range range -> keys.addToRange(range);
      case Values values -> keys.addToValues(values);
      case Aggregate aggregate when aggregate.keys().isEmpty() ->
          keys.addToSingleRow(aggregate.mapInputs(this::rewritePlan));
      case SharedRead read -> addKeyToSharedRead(read);
      case Filter filter -> addKeyToFilter(filter);
      case Project project -> addKeyToProject(project);
      case Union union -> addKeyToUnion(union);
      case Join join -> sequence.isBindableIn(join) ? bindConditions(join) : addKeyToJoin(join);
      default -> addKeyToUnary(plan, addKey(plan.getInputs().getFirst()));
    };
  }

  /** A cache's scan has all fields of its table, in their order. */
  private KeyedPlan addKeyToScan(Scan scan) {
    CachedTable cached = CachedTable.findTable(scan.table());
    RowKey stored = cached == null ? null : cached.findKey(sequence);
    if (cached == null || stored == null) {
      return keys.addToScan(scan);
    }
    int firstKeyField = cached.getSchema().size() - cached.layout().fieldCount();
    ColumnReference key = scan.columns().get(firstKeyField + stored.index());
    drawnColumns.addAll(Lists.select(scan.columns(), stored.drawnColumnIndexes()));
    if (stored.isSortedByDraw()) {
      drawnColumns.add(key);
    }
    return new KeyedPlan(
        scan, key, key, KeyOrigins.decodeOrigins(cached, stored.origins()), Set.of(), false);
  }

  private KeyedPlan addKeyToSharedRead(SharedRead read) {
    KeyedPlan source = Objects.requireNonNull(keyedPlans.get(read.source()));
    KeyedPlan result = keys.addToSharedRead(read, source);
    markDrawnColumns(
        Lists.append(read.columns(), result.keyColumn()),
        Lists.append(read.sourceColumns(), source.keyColumn()));
    return result;
  }

  private KeyedPlan addKeyToFilter(Filter filter) {
    KeyedPlan rows =
        sequence.isBindableIn(filter) ? addCommonKey(filter.input()) : addKey(filter.input());
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression conjunct : filter.conjuncts()) {
      conjuncts.add(bindCalls(conjunct, rows.withPlan(filter.withInputs(List.of(rows.plan())))));
      rows = rows.markSampleMatchIf(readsSample(conjunct));
      rows = readsDraw(conjunct) ? separateKey(rows) : rows;
    }
    return rows.withPlan(new Filter(rows.plan(), conjuncts));
  }

  private KeyedPlan addKeyToProject(Project project) {
    KeyedPlan input =
        sequence.isBindableIn(project) ? addCommonKey(project.input()) : addKey(project.input());
    markDrawnColumns(project.getColumns(), project.getExpressions());
    List<Assignment> assignments =
        Lists.map(
            project.assignments(),
            item -> new Assignment(item.column(), bindCalls(item.expression(), input)));
    Assignment key = new Assignment(input.keyColumn(), input.keyColumn());
    return input
        .withPlan(
            new Project(
                input.plan(),
                assignments.contains(key) ? assignments : Lists.append(assignments, key)))
        .addEarlierCalls(
            sequence.findCalls(project.getExpressions()).stream()
                .map(call -> Objects.requireNonNull(call.callId()))
                .collect(Collectors.toSet()));
  }

  private KeyedPlan addKeyToUnion(Union union) {
    KeyedPlan result = keys.addToUnion(union, Lists.map(union.inputs(), this::addKey));
    union.inputColumns().forEach(sources -> markDrawnColumns(union.columns(), sources));
    return result;
  }

  /** A pair of rows draws by both keys. */
  private KeyedPlan bindConditions(Join join) {
    KeyedPlan left = addKey(join.left());
    KeyedPlan right = addKey(join.right());
    Expression key = Expressions.createCall("xxhash64", DataType.BIGINT, left.key(), right.key());
    // The inputs must not get a second key.
    List<KeyedPlan> added =
        Lists.filter(
            List.of(left, right), input -> commonKeys.putIfAbsent(input.plan(), input) == null);
    KeyedPlan result =
        addKeyToJoin(
            join.with(
                left.plan(),
                right.plan(),
                Lists.map(
                    join.conditions(),
                    condition -> bindsCalls ? sequence.bindCalls(condition, key) : condition)));
    added.forEach(input -> commonKeys.remove(input.plan()));
    return result;
  }

  private KeyedPlan addKeyToJoin(Join join) {
    String leftTarget = findTargetName(join.left());
    String rightTarget = findTargetName(join.right());
    KeyedPlan left = addKey(join.left());
    Set<ColumnReference> examined = Expressions.getColumns(join.getExpressions());
    KeyedPlan result;
    boolean matchesSample;
    if (rightTarget == null
        && join.kind() != JoinKind.INNER
        && UniqueRows.isIdentifiedByLeft(join)) {
      LogicalNode right = rewritePlan(join.right());
      result = left.withPlan(join.withInputs(List.of(left.plan(), right)));
      examined.retainAll(Set.copyOf(join.left().getColumns()));
      // The semi join below a MERGE only prunes its target.
      boolean prunesTarget = leftTarget != null && join.kind() == JoinKind.SEMI;
      matchesSample = !prunesTarget && joinsSample(join, left, right);
      if (matchesSample && join.kind() != JoinKind.SEMI && join.kind() != JoinKind.ANTI) {
        // All left rows remain until an operator selects them by an added column.
        sampleColumns.addAll(
            Lists.filter(join.getColumns(), column -> !join.left().getColumns().contains(column)));
        matchesSample = false;
      }
    } else {
      KeyedPlan right = addKey(join.right());
      boolean usesLeft;
      boolean usesRight;
      if (leftTarget != null || rightTarget != null) {
        usesLeft = leftTarget != null;
        usesRight = !usesLeft;
        result =
            leftTarget != null
                ? keys.addToMerge(join, left, right, true, leftTarget)
                : keys.addToMerge(join, right, left, false, Objects.requireNonNull(rightTarget));
      } else {
        usesLeft = UniqueRows.isIdentifiedByLeft(join);
        usesRight = UniqueRows.isIdentifiedByRight(join);
        result = keys.addToJoin(join, left, right);
      }
      matchesSample =
          usesLeft != usesRight
              && (usesLeft
                  ? joinsSample(join, left, right.plan())
                  : joinsSample(join, right, left.plan()));
    }
    result =
        result.markSampleMatchIf(
            matchesSample || examined.stream().anyMatch(sampleColumns::contains));
    return examined.stream().anyMatch(drawnColumns::contains) ? separateKey(result) : result;
  }

  /**
   * Returns whether a call below {@code other} draws by the keys of {@code kept}: the matches of
   * {@code join} can then depend on those draws. A row keeps its key through the writes of its own
   * table, so their calls do not count.
   */
  private boolean joinsSample(Join join, KeyedPlan kept, LogicalNode other) {
    if (UniqueRows.appendsSingleRow(join)) {
      return false;
    }
    Set<SharedPlan> visited =
        Stream.concat(
                Plans.listSharedPlans(List.of(kept.plan())).stream(),
                Plans.listSharedReads(other).stream().map(SharedRead::source))
            .filter(shared -> shared.holdsRemovedRows() || keepsRows(shared))
            .collect(Collectors.toCollection(HashSet::new));
    return repeatedSeeds.findOrigins(listCalls(other, visited)).stream()
        .anyMatch(kept.origins()::sharesSourceWith);
  }

  private static boolean keepsRows(SharedPlan shared) {
    return shared.getWrite() != null && shared.getWrite().keepsRows();
  }

  /** Returns the seeded calls in {@code plan} and in its shared plans that are not yet visited. */
  private static List<Call> listCalls(LogicalNode plan, Set<SharedPlan> visited) {
    List<Call> calls =
        new ArrayList<>(
            SeededCalls.findCalls(
                Lists.flatMap(Plans.listNodes(plan), LogicalNode::getExpressions)));
    for (SharedRead read : Plans.listSharedReads(plan)) {
      if (visited.add(read.source())) {
        calls.addAll(listCalls(read.source().getPlan(), visited));
      }
    }
    return calls;
  }

  /** Returns the table whose rows {@code plan} has, if DELETE, UPDATE or MERGE changes them. */
  private @Nullable String findTargetName(LogicalNode plan) {
    return plan.getColumns().stream()
        .map(tableNamesByAddress::get)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private KeyedPlan addKeyToUnary(LogicalNode node, KeyedPlan input) {
    KeyedPlan result = keys.addToUnary(node, input);
    if (!result.keyColumn().equals(input.keyColumn())) {
      // The operator forms new rows, whose keys are hashed anew.
      forgetDraws(result);
    } else {
      markUnaryColumns(node, input, drawnColumns, this::readsDraw);
      markUnaryColumns(node, input, sampleColumns, this::readsSample);
    }
    result = result.markSampleMatchIf(node instanceof Limit && readsSample(input.keyColumn()));
    return node instanceof Limit && readsDraw(input.keyColumn()) ? separateKey(result) : result;
  }

  private static void markUnaryColumns(
      LogicalNode node,
      KeyedPlan input,
      Set<ColumnReference> marked,
      Predicate<Expression> isMarked) {
    if (node.getExpressions().stream().anyMatch(isMarked)) {
      marked.addAll(node instanceof Sort ? List.of(input.keyColumn()) : node.getDefinedColumns());
    } else if (node instanceof Sort) {
      marked.remove(input.keyColumn());
    }
  }

  private KeyedPlan separateKey(KeyedPlan rows) {
    forgetDraws(rows);
    return keys.separateKey(rows);
  }

  private void forgetDraws(KeyedPlan rows) {
    rows.plan().getColumns().forEach(drawnColumns::remove);
    rows.plan().getColumns().forEach(sampleColumns::remove);
  }

  private Expression bindCalls(Expression expression, KeyedPlan input) {
    List<Call> calls = sequence.findCalls(List.of(expression));
    calls.forEach(call -> repeatedSeeds.addCall(call, input, sequence.isGenerated()));
    calls.forEach(call -> replacedRows.addCall(call, input));
    return calls.isEmpty() || !bindsCalls
        ? expression
        : sequence.bindCalls(expression, input.key());
  }

  private void markDrawnColumns(List<ColumnReference> columns, List<? extends Expression> sources) {
    Lists.findIndexes(sources, this::readsDraw).forEach(i -> drawnColumns.add(columns.get(i)));
    Lists.findIndexes(sources, this::readsSample).forEach(i -> sampleColumns.add(columns.get(i)));
  }

  boolean readsSample(Expression expression) {
    return Expressions.usesAny(expression, sampleColumns);
  }

  boolean readsDraw(Expression expression) {
    return !sequence.findCalls(List.of(expression)).isEmpty()
        || Expressions.usesAny(expression, drawnColumns);
  }
}
