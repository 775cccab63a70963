package io.lineal.execution;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.AggregateCall;
import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.support.RandomRows;
import io.lineal.execution.support.TestStage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every tree emits two nullable keys of one type, and a BIGINT. */
final class TreeGenerator {
  static final int TASK_COUNT = 2;
  int taskCount = TASK_COUNT;

  final RandomRows random;
  final TestStage stage;
  final List<DataType> types;
  final int rowCount;

  TreeGenerator(Path directory, int seed, int rowCount) {
    stage = new TestStage(directory);
    this.rowCount = rowCount;
    random = new RandomRows(seed);
    DataType keyType = random.pick(List.of(DataType.BIGINT, DataType.STRING));
    types = List.of(keyType, keyType, DataType.BIGINT);
  }

  PlanNode createTree(int depth, boolean hasBuffer) {
    if (depth == 0) {
      return hasBuffer && random.getRandom().nextBoolean()
          ? new PlanNode.BufferRead(types)
          : markRows(createRead(), pickKey());
    }
    PlanNode input = createTree(depth - 1, hasBuffer);
    return switch (random.getRandom().nextInt(9)) {
      case 0 -> selectColumns(input, List.of(1, 0, 2));
      case 1 -> new PlanNode.Union(List.of(input, createTree(depth - 1, hasBuffer)), types);
      case 2 -> new PlanNode.Buffer(input, createTree(depth - 1, true), types);
      case 3 -> countRows(input);
      case 4 -> keepFirstRows(input);
      case 5 -> joinRows(input, createBroadcast());
      default -> joinRows(input, createTree(depth - 1, hasBuffer));
    };
  }

  /** Like the stage that finds exception rows: a mark, a buffer and two joins. */
  PlanNode createExceptionSearch() {
    PlanNode rows = new PlanNode.BufferRead(types);
    return new PlanNode.Buffer(
        markRows(createRead(), 0), createSemiJoin(rows, createSemiJoin(rows, createRead())), types);
  }

  PlanNode createRead() {
    Stream<List<List<Object>>> tasks = Stream.generate(() -> createRows(rowCount)).limit(taskCount);
    return rowCount < Page.TARGET_ROW_COUNT
        ? stage.addShuffle(random, types, tasks.toList())
        : stage.addShuffle(types, tasks.map(this::createFlatPages).toList());
  }

  /** A shared dictionary would count in the size of each page. */
  private List<Page> createFlatPages(List<List<Object>> rows) {
    return rows.stream().gather(Gatherers.windowFixed(1000)).map(this::createFlatPage).toList();
  }

  private Page createFlatPage(List<List<Object>> rows) {
    Column[] columns = new Column[types.size()];
    Arrays.setAll(
        columns,
        i -> JavaValues.createColumn(types.get(i), rows.stream().map(row -> row.get(i)).toList()));
    return new Page(rows.size(), columns);
  }

  PlanNode markRows(PlanNode input, int keyColumn) {
    return selectColumns(
        new PlanNode.FirstRowMark(
            input, List.of(keyColumn), List.of(), 2, 2, appendType(types, DataType.BIGINT)),
        List.of(0, 1, 3));
  }

  PlanNode createBroadcast() {
    return stage.addBroadcast(random, types, createRows(100));
  }

  PlanNode createSemiJoin(PlanNode probe, PlanNode build) {
    List<PlanNode.JoinKey> keys = List.of(new PlanNode.JoinKey(0, 0, false));
    return new PlanNode.Join(
        probe, build, JoinType.PROBE_SEMI, keys, null, List.of(0, 1, 2), types);
  }

  private PlanNode joinRows(PlanNode probe, PlanNode build) {
    JoinType type =
        random.pick(Stream.of(JoinType.values()).filter(t -> t != JoinType.SINGLE).toList());
    boolean isNullSafe = type != JoinType.NULL_AWARE_MARK && random.getRandom().nextInt(4) == 0;
    List<PlanNode.JoinKey> keys = List.of(new PlanNode.JoinKey(pickKey(), pickKey(), isNullSafe));
    if (type == JoinType.MARK || type == JoinType.NULL_AWARE_MARK) {
      PlanNode marked =
          new PlanNode.Join(
              probe,
              build,
              type,
              keys,
              null,
              List.of(0, 1, 2, 6),
              appendType(types, DataType.BOOLEAN));
      Expression isUnmatched =
          new Expression.Call(
              "not",
              List.of(new Expression.ColumnReference(3, DataType.BOOLEAN)),
              DataType.BOOLEAN,
              null);
      return selectColumns(
          new PlanNode.Filter(marked, isUnmatched, marked.outputTypes()), List.of(0, 1, 2));
    }
    List<Integer> outputs =
        switch (type) {
          case PROBE_SEMI, PROBE_ANTI -> List.of(0, 1, 2);
          case BUILD_SEMI, BUILD_ANTI -> List.of(3, 4, 5);
          default -> random.pick(List.of(List.of(0, 3, 2), List.of(3, 1, 5), List.of(0, 4, 5)));
        };
    return new PlanNode.Join(probe, build, type, keys, null, outputs, types);
  }

  private PlanNode countRows(PlanNode input) {
    AggregateCall count = new AggregateCall("count", List.of(), List.of(), null, DataType.BIGINT);
    return selectColumns(
        new PlanNode.Aggregate(
            input, PlanNode.Mode.COMPLETE, List.of(pickKey()), List.of(count), types.subList(1, 3)),
        List.of(0, 0, 1));
  }

  private PlanNode keepFirstRows(PlanNode input) {
    List<SortKey> order = IntStream.range(0, 3).mapToObj(random::pickSortKey).toList();
    return selectColumns(
        new PlanNode.TopN(
            input,
            PlanNode.Mode.COMPLETE,
            List.of(pickKey()),
            order,
            1,
            appendType(types, DataType.INT)),
        List.of(0, 1, 2));
  }

  private PlanNode selectColumns(PlanNode input, List<Integer> columns) {
    List<DataType> inputTypes = input.outputTypes();
    return new PlanNode.Project(
        input,
        columns.stream()
            .<Expression>map(i -> new Expression.ColumnReference(i, inputTypes.get(i)))
            .toList(),
        Columns.selectTypes(inputTypes, columns));
  }

  /** Mostly the first column, so that many trees have a common key. */
  private int pickKey() {
    return random.pick(List.of(0, 0, 0, 1));
  }

  private List<List<Object>> createRows(int count) {
    List<List<Object>> rows = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      rows.add(Arrays.asList(createKey(), createKey(), random.getRandom().nextLong()));
    }
    return rows;
  }

  private Object createKey() {
    int index = random.getRandom().nextInt(rowCount);
    return index < 2 ? null : RandomRows.createValue(types.getFirst(), index);
  }

  private static List<DataType> appendType(List<DataType> types, DataType type) {
    return Stream.concat(types.stream(), Stream.of(type)).toList();
  }
}
