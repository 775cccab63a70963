package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.plan.WindowCall;
import io.lineal.core.plan.WindowCall.Bound;
import io.lineal.core.plan.WindowCall.BoundKind;
import io.lineal.core.plan.WindowCall.Frame;
import io.lineal.core.type.DataType;
import io.lineal.execution.sort.SortKeys;
import io.lineal.execution.support.RandomRows;
import io.lineal.execution.support.Reference;
import io.lineal.execution.support.Seeds;
import io.lineal.execution.support.TestStage;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class WindowTest {
  private static final int PARTITION = 0;
  private static final int KEY = 1;
  private static final int NUMBER = 2;
  private static final int TEXT = 3;
  private static final int DEFAULT_TEXT = 4;
  private static final int ID = 5;
  private static final int OFFSET = 6;
  private static final int POSITIVE = 7;
  private static final int LOWER_KEY = 8;
  private static final int HIGHER_KEY = 9;
  private static final Bound UNBOUNDED_PRECEDING =
      new Bound(BoundKind.UNBOUNDED_PRECEDING, 0, null);
  private static final Bound CURRENT_ROW = new Bound(BoundKind.CURRENT_ROW, 0, null);
  private static final Bound UNBOUNDED_FOLLOWING =
      new Bound(BoundKind.UNBOUNDED_FOLLOWING, 0, null);
  private static final Frame RUNNING = new Frame(false, UNBOUNDED_PRECEDING, CURRENT_ROW);

  @TempDir Path directory;

  static IntStream getSeeds() {
    return Seeds.getSeeds(40);
  }

  /** Even seeds order by a key with ties, and use only the calls that ties do not affect. */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void matchesReference(int seed) {
    RandomRows random = new RandomRows(seed);
    boolean hasTies = seed % 2 == 0;
    List<DataType> types =
        new ArrayList<>(
            List.of(
                random.pick(RandomRows.KEY_TYPES),
                DataType.INT,
                DataType.INT,
                DataType.STRING,
                DataType.STRING));
    types.addAll(Collections.nCopies(5, DataType.INT));
    List<List<List<Object>>> rowsByTask =
        Stream.generate(() -> createRows(random, types)).limit(2).toList();
    SortKey key = random.pickSortKey(KEY);
    List<SortKey> orderKeys = hasTies ? List.of(key) : List.of(key, random.pickSortKey(ID));
    List<Integer> partitionColumns = seed % 5 == 0 ? List.of() : List.of(PARTITION);
    List<WindowCall> calls = createCalls(random, hasTies, key.descending());
    List<List<Object>> expected = new ArrayList<>();
    for (List<List<Object>> rows : rowsByTask) {
      for (List<List<Object>> partition : Reference.groupRows(rows, partitionColumns).values()) {
        partition.sort(Reference.createComparator(orderKeys));
        for (int i = 0; i < partition.size(); i++) {
          Position position = new Position(partition, i, orderKeys);
          expected.add(
              Reference.concatenate(
                  partition.get(i), calls.stream().map(position::evaluateCall).toList()));
        }
      }
    }

    for (long budget : List.of(TestStage.UNLIMITED_BYTES, 0L)) {
      TestStage stage = new TestStage(directory).setBudget(budget);
      PlanNode window =
          createWindow(
              stage.addShuffle(random, types, rowsByTask), partitionColumns, orderKeys, calls);
      Reference.assertSameRows(stage.run(window).rows(), expected);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {TestStage.UNLIMITED_BYTES, 300_000})
  void evaluatesWideFramesOverOneLargePartition(long budget) {
    int rowCount = 100_000;
    List<WindowCall> calls =
        List.of(
            new WindowCall("sum", List.of(0), RUNNING, false, DataType.BIGINT),
            new WindowCall(
                "min",
                List.of(0),
                new Frame(false, new Bound(BoundKind.PRECEDING, 30_000, null), UNBOUNDED_FOLLOWING),
                false,
                DataType.BIGINT));
    PlanNode input = new PlanNode.Range(rowCount - 1, -1, rowCount, List.of(DataType.BIGINT));

    TestStage.Output output =
        new TestStage(directory)
            .setBudget(budget)
            .run(createWindow(input, List.of(), List.of(new SortKey(0, false, true)), calls));

    assertThat(output.spillFileCount() > 0).isEqualTo(budget != TestStage.UNLIMITED_BYTES);
    Reference.assertSameRows(
        output.rows(),
        LongStream.range(0, rowCount)
            .mapToObj(i -> List.<Object>of(i, i * (i + 1) / 2, Math.max(0, i - 30_000)))
            .toList());
  }

  /** Decoding all columns for each call allocates 39,000 MiB in place of 450. */
  @Test
  void eachCallReadsOnlyItsOwnSpilledColumns() {
    int columnCount = 300;
    int rowCount = 3000;
    List<List<Object>> rows =
        LongStream.range(0, rowCount)
            .mapToObj(
                row ->
                    LongStream.range(0, columnCount)
                        .<Object>mapToObj(column -> row + column)
                        .toList())
            .toList();
    Frame frame = new Frame(false, UNBOUNDED_PRECEDING, UNBOUNDED_FOLLOWING);
    List<WindowCall> calls =
        IntStream.range(0, columnCount)
            .mapToObj(
                column -> new WindowCall("max", List.of(column), frame, false, DataType.BIGINT))
            .toList();
    TestStage stage = new TestStage(directory).setBudget(0);
    PlanNode input =
        stage.addShuffle(
            new RandomRows(1), Collections.nCopies(columnCount, DataType.BIGINT), List.of(rows));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    TestStage.Output output =
        stage.run(createWindow(input, List.of(), List.of(new SortKey(0, false, true)), calls));

    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) >> 20).isLessThan(4000);
    Reference.assertSameRows(
        output.rows(),
        rows.stream().map(row -> Reference.concatenate(row, rows.getLast())).toList());
  }

  @Test
  void rejectsBucketCountOfZero() {
    PlanNode input = new PlanNode.Range(0, 1, 1, List.of(DataType.BIGINT));
    WindowCall call = new WindowCall("ntile", List.of(0), RUNNING, false, DataType.INT);

    assertThatThrownBy(
            () ->
                new TestStage(directory)
                    .run(createWindow(input, List.of(), List.of(), List.of(call))))
        .hasMessage("Argument 1 of ntile is 0; it must be a positive integer");
  }

  private static PlanNode createWindow(
      PlanNode input,
      List<Integer> partitionColumns,
      List<SortKey> orderKeys,
      List<WindowCall> calls) {
    List<DataType> types =
        Stream.concat(input.outputTypes().stream(), calls.stream().map(WindowCall::type)).toList();
    return new PlanNode.Window(input, partitionColumns, orderKeys, calls, types);
  }

  private static List<List<Object>> createRows(RandomRows random, List<DataType> types) {
    List<Integer> cardinalities =
        List.of(random.pick(List.of(2, 40)), random.pick(List.of(4, 200)), 100, 100, 5);
    List<List<Object>> rows =
        random.createRows(
            types.subList(0, ID), cardinalities, random.pick(List.of(0, 9, 150, 450)));
    long offset = random.pick(List.of(-2L, 0L, 1L, 1L, 3L));
    long positive = random.pick(List.of(1L, 2L, 7L));
    for (int i = 0; i < rows.size(); i++) {
      Long key = (Long) rows.get(i).get(KEY);
      rows.get(i)
          .addAll(
              Arrays.asList(
                  (long) i,
                  offset,
                  positive,
                  key == null ? null : key - 5,
                  key == null ? null : key + 2));
    }
    return rows;
  }

  private static List<WindowCall> createCalls(
      RandomRows random, boolean hasTies, boolean isDescending) {
    List<WindowCall> calls = new ArrayList<>();
    CallAdder adder =
        (function, type, arguments) ->
            calls.add(
                new WindowCall(
                    function,
                    List.of(arguments),
                    pickFrame(random, hasTies, isDescending),
                    function.matches("lag|lead|.*_value") && random.getRandom().nextBoolean(),
                    type));
    adder.addCall("rank", DataType.INT);
    adder.addCall("dense_rank", DataType.INT);
    adder.addCall("percent_rank", DataType.DOUBLE);
    adder.addCall("cume_dist", DataType.DOUBLE);
    adder.addCall("count", DataType.BIGINT);
    adder.addCall("count", DataType.BIGINT, TEXT);
    adder.addCall("min", DataType.INT, NUMBER);
    adder.addCall("max", DataType.STRING, TEXT);
    if (!hasTies) {
      adder.addCall("row_number", DataType.INT);
      adder.addCall("ntile", DataType.INT, POSITIVE);
      adder.addCall("lag", DataType.STRING, TEXT, OFFSET, DEFAULT_TEXT);
      adder.addCall("lead", DataType.INT, NUMBER, OFFSET, KEY);
      adder.addCall("first_value", DataType.STRING, TEXT);
      adder.addCall("last_value", DataType.INT, NUMBER);
      adder.addCall("nth_value", DataType.STRING, TEXT, POSITIVE);
      adder.addCall("collect_list", DataType.createArray(DataType.INT), NUMBER);
    }
    return calls;
  }

  private interface CallAdder {
    void addCall(String function, DataType type, Integer... arguments);
  }

  private static Frame pickFrame(RandomRows random, boolean isRange, boolean isDescending) {
    List<Long> offsets = List.of(0L, 1L, 5L, 130L, Long.MAX_VALUE);
    Bound preceding =
        new Bound(BoundKind.PRECEDING, random.pick(offsets), isDescending ? HIGHER_KEY : LOWER_KEY);
    Bound following =
        new Bound(BoundKind.FOLLOWING, random.pick(offsets), isDescending ? LOWER_KEY : HIGHER_KEY);
    return new Frame(
        isRange,
        random.pick(
            List.of(UNBOUNDED_PRECEDING, UNBOUNDED_PRECEDING, preceding, CURRENT_ROW, following)),
        random.pick(List.of(UNBOUNDED_FOLLOWING, preceding, CURRENT_ROW, following)));
  }

  /** One row of a sorted partition. */
  private record Position(List<List<Object>> rows, int index, List<SortKey> orderKeys) {
    Object evaluateCall(WindowCall call) {
      return switch (call.function()) {
        case "row_number" -> index + 1L;
        case "rank" -> countRows(order -> order < 0) + 1;
        case "dense_rank" ->
            rows.subList(0, index + 1).stream()
                .map(row -> Reference.getKey(row, SortKeys.getColumns(orderKeys)))
                .distinct()
                .count();
        case "percent_rank" ->
            rows.size() == 1 ? 0.0 : countRows(order -> order < 0) / (rows.size() - 1.0);
        case "cume_dist" -> countRows(order -> order <= 0) / (double) rows.size();
        case "ntile" ->
            LongStream.range(0, rows.size())
                .map(i -> i % getLong(POSITIVE) + 1)
                .sorted()
                .toArray()[index];
        case "lag" -> getOffsetValue(call, -getLong(OFFSET));
        case "lead" -> getOffsetValue(call, getLong(OFFSET));
        case "first_value" -> getElement(getFrameValues(call), 0, null);
        case "last_value" -> getElement(getFrameValues(call).reversed(), 0, null);
        case "nth_value" -> getElement(getFrameValues(call), getLong(POSITIVE) - 1, null);
        default -> Reference.aggregateValues(call.function(), getFrameValues(call));
      };
    }

    private long getLong(int column) {
      return (Long) rows.get(index).get(column);
    }

    private long countRows(IntPredicate acceptsOrder) {
      Comparator<List<Object>> comparator = Reference.createComparator(orderKeys);
      return rows.stream()
          .filter(row -> acceptsOrder.test(comparator.compare(row, rows.get(index))))
          .count();
    }

    private Object getOffsetValue(WindowCall call, long offset) {
      if (offset == 0) {
        return rows.get(index).get(call.arguments().getFirst());
      }
      List<List<Object>> others =
          offset > 0 ? rows.subList(index + 1, rows.size()) : rows.subList(0, index).reversed();
      return getElement(
          getValues(call, others.stream()),
          Math.abs(offset) - 1,
          rows.get(index).get(call.arguments().get(2)));
    }

    private List<Object> getFrameValues(WindowCall call) {
      Frame frame = call.frame();
      return getValues(
          call,
          IntStream.range(0, rows.size())
              .filter(
                  i ->
                      compareWithBound(i, frame, frame.start()) >= 0
                          && compareWithBound(i, frame, frame.end()) <= 0)
              .mapToObj(rows::get));
    }

    private int compareWithBound(int row, Frame frame, Bound bound) {
      if (bound.kind() == BoundKind.UNBOUNDED_PRECEDING
          || bound.kind() == BoundKind.UNBOUNDED_FOLLOWING) {
        return bound.kind() == BoundKind.UNBOUNDED_PRECEDING ? 1 : -1;
      }
      if (frame.range()) {
        int column = bound.kind() == BoundKind.CURRENT_ROW ? KEY : bound.valueColumn();
        return Reference.compareValues(
            orderKeys.getFirst(), rows.get(row).get(KEY), rows.get(index).get(column));
      }
      return Long.compare(
          row - index,
          bound.kind() == BoundKind.PRECEDING ? -bound.rowOffset() : bound.rowOffset());
    }

    private static List<Object> getValues(WindowCall call, Stream<List<Object>> rows) {
      return rows.map(row -> call.arguments().isEmpty() ? 1 : row.get(call.arguments().getFirst()))
          .filter(value -> value != null || !call.ignoreNulls())
          .toList();
    }

    private static Object getElement(List<Object> values, long position, Object defaultValue) {
      return position < values.size() ? values.get((int) position) : defaultValue;
    }
  }
}
