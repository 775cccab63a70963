package io.lineal.execution.subpartition;

import io.lineal.core.expression.Expression;
import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.PlanNode;
import io.lineal.execution.runtime.Columns;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys by which an operator tree can be evaluated in subpartitions. A key has one column
 * of each shuffle read, and no operator may combine rows that differ in it. The proof uses only the
 * tree, not the shuffles' partitioning, so it also covers rows that a shuffle has spread.
 */
public final class SubpartitionKeys {
  /** Bounds the analysis of wide tables. Omitting a key affects only the speed. */
  private static final int MAX_KEY_COUNT = 64;

  /**
   * @param outputColumns the columns of a node's output that equal the key in every row
   */
  private record Key(
      IdentityHashMap<PlanNode.ShuffleRead, Integer> columnsByRead, Set<Integer> outputColumns) {
    /** {@code sourceColumn} maps each new output column to an old one, or to -1. */
    Key projectColumns(PlanNode node, IntUnaryOperator sourceColumn) {
      return new Key(
          columnsByRead,
          selectColumns(node, column -> outputColumns.contains(sourceColumn.applyAsInt(column))));
    }
  }

  private SubpartitionKeys() {}

  /** Returns the key columns of each shuffle read, in matching order; empty if there is no key. */
  public static Map<PlanNode.ShuffleRead, List<Integer>> findKeyColumns(PlanNode root) {
    IdentityHashMap<PlanNode.ShuffleRead, List<Integer>> result = new IdentityHashMap<>();
    for (Key key : findKeys(root, List.of())) {
      key.columnsByRead()
          .forEach(
              (read, column) -> result.computeIfAbsent(read, _ -> new ArrayList<>()).add(column));
    }
    return result;
  }

  /** {@code bufferKeys} are those of the input of the innermost enclosing buffer. */
  private static List<Key> findKeys(PlanNode plan, List<Key> bufferKeys) {
    return switch (plan) {
      case PlanNode.ShuffleRead read ->
          IntStream.range(0, read.outputTypes().size())
              .mapToObj(column -> createKey(read, column))
              .toList();
      case PlanNode.BufferRead _ -> bufferKeys;
      case PlanNode.Buffer node -> {
        List<Key> inputKeys = findKeys(node.input(), bufferKeys);
        yield combineKeys(
            inputKeys, findKeys(node.body(), inputKeys), (_, body) -> body.outputColumns());
      }
      case PlanNode.Filter node -> findKeys(node.input(), bufferKeys);
      case PlanNode.Project node ->
          findKeys(node.input(), bufferKeys).stream()
              .map(key -> key.projectColumns(node, i -> getColumn(node.expressions().get(i))))
              .toList();
      case PlanNode.FirstRowMark node -> {
        List<Integer> columns = new ArrayList<>(node.keyColumns());
        columns.addAll(node.dependentColumns());
        yield findGroupKeys(node.input(), columns, bufferKeys);
      }
      case PlanNode.Window node -> findGroupKeys(node.input(), node.partitionColumns(), bufferKeys);
      case PlanNode.TopN node when node.mode() != PlanNode.Mode.PARTIAL ->
          findGroupKeys(node.input(), node.partitionColumns(), bufferKeys);
      case PlanNode.Aggregate node when node.mode() != PlanNode.Mode.PARTIAL -> {
        List<Integer> groups = node.groupColumns();
        yield findGroupKeys(node.input(), groups, bufferKeys).stream()
            .map(key -> key.projectColumns(node, i -> i < groups.size() ? groups.get(i) : -1))
            .toList();
      }
      case PlanNode.Union node ->
          node.inputs().stream()
              .map(input -> findKeys(input, bufferKeys))
              .reduce((left, right) -> combineKeys(left, right, SubpartitionKeys::intersectColumns))
              .orElse(List.of());
      case PlanNode.Join node -> findJoinKeys(node, bufferKeys);
      default -> List.of();
    };
  }

  private static Key createKey(PlanNode.ShuffleRead read, int column) {
    IdentityHashMap<PlanNode.ShuffleRead, Integer> columnsByRead = new IdentityHashMap<>();
    columnsByRead.put(read, column);
    return new Key(columnsByRead, Set.of(column));
  }

  private static List<Key> findGroupKeys(
      PlanNode input, List<Integer> groupColumns, List<Key> bufferKeys) {
    return findKeys(input, bufferKeys).stream()
        .filter(key -> groupColumns.stream().anyMatch(key.outputColumns()::contains))
        .toList();
  }

  private static List<Key> findJoinKeys(PlanNode.Join join, List<Key> bufferKeys) {
    JoinType type = join.type();
    boolean emitsProbeKeys = type != JoinType.BUILD_OUTER && type != JoinType.FULL_OUTER;
    boolean emitsBuildKeys =
        Set.of(JoinType.INNER, JoinType.BUILD_OUTER, JoinType.BUILD_SEMI, JoinType.BUILD_ANTI)
            .contains(type);
    List<Key> probeKeys = findKeys(join.probe(), bufferKeys);
    List<Integer> outputs = join.outputColumns();
    if (join.build() instanceof PlanNode.BroadcastRead) {
      // The result of a broadcast row must not depend on the other probe rows.
      boolean isPerProbeRow =
          emitsProbeKeys && (!emitsBuildKeys || type == JoinType.INNER) && join.nearest() == null;
      return isPerProbeRow
          ? probeKeys.stream().map(key -> key.projectColumns(join, outputs::get)).toList()
          : List.of();
    }
    // The last key of IN is also compared with NULLs, which are in another subpartition.
    List<PlanNode.JoinKey> equalities =
        join.keys().subList(0, join.keys().size() - (type == JoinType.NULL_AWARE_MARK ? 1 : 0));
    int probeCount = join.probe().outputTypes().size();
    return combineKeys(
        probeKeys,
        findKeys(join.build(), bufferKeys),
        (probe, build) ->
            equalities.stream()
                    .anyMatch(
                        key ->
                            probe.outputColumns().contains(key.probeColumn())
                                && build.outputColumns().contains(key.buildColumn()))
                ? selectColumns(
                    join,
                    i ->
                        (emitsProbeKeys && probe.outputColumns().contains(outputs.get(i)))
                            || (emitsBuildKeys
                                && build.outputColumns().contains(outputs.get(i) - probeCount)))
                : null);
  }

  /** Returns the pairs that agree on their common reads, and whose output columns are not null. */
  private static List<Key> combineKeys(
      List<Key> leftKeys,
      List<Key> rightKeys,
      BiFunction<Key, Key, @Nullable Set<Integer>> findOutputColumns) {
    List<Key> keys = new ArrayList<>();
    for (Key left : leftKeys) {
      for (Key right : rightKeys) {
        Set<Integer> outputColumns = findOutputColumns.apply(left, right);
        if (outputColumns != null && keys.size() < MAX_KEY_COUNT && areConsistent(left, right)) {
          IdentityHashMap<PlanNode.ShuffleRead, Integer> columnsByRead =
              new IdentityHashMap<>(left.columnsByRead());
          columnsByRead.putAll(right.columnsByRead());
          keys.add(new Key(columnsByRead, outputColumns));
        }
      }
    }
    return keys;
  }

  private static boolean areConsistent(Key left, Key right) {
    return left.columnsByRead().entrySet().stream()
        .allMatch(
            entry ->
                right
                    .columnsByRead()
                    .getOrDefault(entry.getKey(), entry.getValue())
                    .equals(entry.getValue()));
  }

  private static @Nullable Set<Integer> intersectColumns(Key left, Key right) {
    Set<Integer> columns = new HashSet<>(left.outputColumns());
    columns.retainAll(right.outputColumns());
    return columns.isEmpty() ? null : columns;
  }

  private static Set<Integer> selectColumns(PlanNode node, IntPredicate isSelected) {
    return Columns.createIndexes(0, node.outputTypes().size()).stream()
        .filter(isSelected::test)
        .collect(Collectors.toSet());
  }

  private static int getColumn(Expression expression) {
    return expression instanceof Expression.ColumnReference reference ? reference.index() : -1;
  }
}
