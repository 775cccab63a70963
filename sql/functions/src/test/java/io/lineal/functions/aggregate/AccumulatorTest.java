package io.lineal.functions.aggregate;

import static io.lineal.functions.TestExpressions.ENVIRONMENT;
import static io.lineal.functions.TestExpressions.FUNCTIONS;
import static io.lineal.functions.TestExpressions.createColumn;
import static io.lineal.functions.TestExpressions.createPage;
import static io.lineal.functions.TestExpressions.getValues;
import static io.lineal.functions.TestExpressions.parseExpression;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Accumulator;
import io.lineal.functions.expression.Selections;
import io.lineal.functions.value.ColumnOperations;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccumulatorTest {
  private static final int GROUP_COUNT = 40;
  private static final int ROW_COUNT = 3000;

  /** Many groups in one accumulator, through partial states, must match one group at a time. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "count()",
        "count(x)",
        "count_if(x > 0)",
        "sum(x)",
        "avg(x)",
        "sum(x * 1234567890123456.7)",
        "avg(x * 0.01)",
        "sum(x * 0.5D)",
        "min(x)",
        "max(x * -1D)",
        "bit_xor(x)",
        "max(y)",
        "min(array(y))",
        "max_by(y, x)",
        "first(y)",
        "last(y, TRUE)",
        "collect_list(y)",
        "collect_set(x % 5)",
        "string_agg(y, '+')",
        "mode(x % 3)",
        "percentile(x, 0.3)",
        "percentile(x, array(0.3D, 0.9D))",
        "approx_count_distinct(y)",
        "approx_count_distinct(y, 0.02D)",
        "bitmap_construct_agg(abs(x))",
        "bitmap_or_agg(CAST(y AS BINARY))",
        "bitmap_and_agg(CAST(y AS BINARY))"
      })
  void groupsAndPartialStatesAreIndependent(String text) {
    Random random = new Random(5);
    Object[] numbers =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(i -> random.nextInt(5) == 0 ? null : i - random.nextInt(2000))
            .toArray();
    Object[] strings =
        Arrays.stream(numbers).map(number -> number == null ? null : "v" + number).toArray();
    Expression.Call call =
        (Expression.Call) parseExpression(text, DataType.BIGINT, DataType.STRING);
    Page arguments =
        FUNCTIONS
            .compileProjection(call.arguments(), ENVIRONMENT)
            .projectPage(
                createPage(
                    createColumn(DataType.BIGINT, numbers),
                    createColumn(DataType.STRING, strings)));
    int[] groupIds = random.ints(ROW_COUNT, 1, GROUP_COUNT).toArray();

    Accumulator partial = createAccumulator(call);
    Accumulator merged = createAccumulator(call);
    for (int start = 0; start < ROW_COUNT; start += 500) {
      Page page = arguments.gatherRows(Selections.selectAll(ROW_COUNT), start, 500);
      int[] pageGroupIds = Arrays.copyOfRange(groupIds, start, start + 500);
      if (start % 1000 == 0) {
        partial.addInput(GROUP_COUNT, pageGroupIds, page);
        Page states = partial.getStates(0, GROUP_COUNT);
        partial.clear();
        merged.addStates(GROUP_COUNT, Selections.selectAll(GROUP_COUNT), states);
      } else {
        merged.addStates(GROUP_COUNT, pageGroupIds, partial.convertToStates(page));
      }
    }
    for (int group = 0; group < GROUP_COUNT; group++) {
      int groupId = group;
      int[] rows = IntStream.range(0, ROW_COUNT).filter(row -> groupIds[row] == groupId).toArray();
      partial.clear();
      partial.addInput(1, new int[rows.length], arguments.gatherRows(rows, 0, rows.length));
      assertThat(getValues(call.type(), merged.getResults(group, 1)))
          .usingRecursiveComparison()
          .isEqualTo(getValues(call.type(), partial.getResults(0, 1)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bitmap_construct_agg(x)",
        "bitmap_or_agg(unhex(hex(x)))",
        "hll_sketch_agg(x, 21)",
        "theta_sketch_agg(x, 26)",
        "kll_sketch_agg_bigint(x, 65535)",
        "approx_count_distinct(x, 0.003D)",
        "percentile(x, array(0.1D, 0.2D, 0.3D, 0.4D, 0.5D, 0.6D, 0.7D, 0.8D, 0.9D))"
      })
  void aGroupOfOneRowHasASmallState(String text) {
    Expression.Call call = (Expression.Call) parseExpression(text, DataType.BIGINT);
    Page arguments =
        FUNCTIONS
            .compileProjection(call.arguments(), ENVIRONMENT)
            .projectPage(
                createPage(
                    new LongColumn(GROUP_COUNT, LongStream.range(0, GROUP_COUNT).toArray(), null)));
    Accumulator partial = createAccumulator(call);
    partial.addInput(GROUP_COUNT, Selections.selectAll(GROUP_COUNT), arguments);

    assertThat(partial.getRetainedBytes() / GROUP_COUNT).isLessThan(8192);
    for (Page states :
        List.of(partial.getStates(0, GROUP_COUNT), partial.convertToStates(arguments))) {
      assertThat(states.getRetainedBytes() / GROUP_COUNT).isLessThan(200);
      // A shuffle stores a constant array in each row.
      assertThat(states.columns())
          .noneMatch(
              column ->
                  column instanceof ConstantColumn && column.flatten() instanceof ArrayColumn);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2047, 2048, 32768})
  void aBitmapKeepsItsBitsInEachForm(int bitCount) {
    Expression.Call call =
        (Expression.Call) parseExpression("bitmap_construct_agg(x)", DataType.BIGINT);
    Accumulator partial = createAccumulator(call);
    Accumulator merged = createAccumulator(call);
    partial.addInput(
        1,
        new int[bitCount],
        createPage(
            new LongColumn(bitCount, LongStream.range(32768 - bitCount, 32768).toArray(), null)));
    merged.addInput(1, new int[1], createPage(new LongColumn(1, new long[] {0}, null)));
    merged.addStates(1, new int[1], partial.getStates(0, 1));

    BitSet expected = new BitSet();
    expected.set(0);
    expected.set(32768 - bitCount, 32768);
    assertThat(JavaValues.getValue(DataType.BINARY, merged.getResults(0, 1), 0))
        .isEqualTo(expected.toByteArray());
  }

  @Test
  void intermediateSumMayExceedTheResultType() {
    assertThat(
            sumValues(
                DataType.BIGINT,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                Long.MIN_VALUE,
                Long.MIN_VALUE,
                -9))
        .isEqualTo(Long.MAX_VALUE - 11);
    BigDecimal largest = new BigDecimal("9".repeat(38));
    assertThat(
            sumValues(
                DataType.createDecimal(38, 0),
                largest,
                largest,
                largest,
                largest,
                largest.negate(),
                largest.negate(),
                largest.negate()))
        .isEqualTo(largest);
    assertThatThrownBy(
            () -> sumValues(DataType.createDecimal(38, 0), largest, largest, largest, largest))
        .hasMessageContaining("3" + "9".repeat(37) + "6");
  }

  @Test
  void replacedValuesAreReleased() {
    Accumulator maximum = FUNCTIONS.createAccumulator("max", List.of(DataType.STRING));
    Object[] rising = IntStream.range(100_000, 200_000).mapToObj(Integer::toString).toArray();
    maximum.addInput(1, new int[rising.length], createPage(createColumn(DataType.STRING, rising)));
    assertThat(getValues(DataType.STRING, maximum.getResults(0, 1))).containsExactly("199999");
    assertThat(maximum.getRetainedBytes()).isLessThan(10_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 700, 1500, 3000, 50_000})
  void distinctCountEstimateIsUnbiased(int distinctCount) {
    int groupCount = 50;
    long[] values = LongStream.range(0, (long) groupCount * distinctCount).toArray();
    Accumulator estimator =
        FUNCTIONS.createAccumulator("approx_count_distinct", List.of(DataType.BIGINT));
    estimator.addInput(
        groupCount,
        IntStream.range(0, values.length).map(i -> i % groupCount).toArray(),
        createPage(new LongColumn(values.length, values, null)));
    double mean =
        Arrays.stream(ColumnOperations.getLongs(estimator.getResults(0, groupCount)))
            .average()
            .orElseThrow();
    assertThat(mean / distinctCount).isBetween(0.98, 1.02);
  }

  @Test
  void approximatePercentileIsBoundedAccurateAndIndependentOfPartitioning() {
    Random random = new Random(9);
    long[] values =
        LongStream.generate(() -> (long) Math.exp(15 + 3 * random.nextGaussian()))
            .limit(1_000_000)
            .toArray();
    Object result = estimatePercentile(values, 1);
    Arrays.sort(values);
    assertThat(estimatePercentile(values, 5)).isEqualTo(result);
    assertThat(estimatePercentile(values, 100)).isEqualTo(result);
    assertThat((Long) result).isBetween(values[499_900], values[500_000]);
  }

  private static Object estimatePercentile(long[] values, int partitionCount) {
    List<DataType> types = List.of(DataType.BIGINT, DataType.DOUBLE);
    Accumulator merged = FUNCTIONS.createAccumulator("percentile_approx", types);
    int rowCount = values.length / partitionCount;
    for (int start = 0; start < values.length; start += rowCount) {
      Accumulator partial = FUNCTIONS.createAccumulator("percentile_approx", types);
      Column partition =
          new LongColumn(rowCount, Arrays.copyOfRange(values, start, start + rowCount), null);
      partial.addInput(
          1,
          new int[rowCount],
          createPage(
              partition, ColumnOperations.createConstant(Double.doubleToLongBits(0.5), rowCount)));
      assertThat(partial.getRetainedBytes()).isLessThan(16_000_000);
      merged.addStates(1, new int[1], partial.getStates(0, 1));
    }
    return getValues(DataType.BIGINT, merged.getResults(0, 1)).getFirst();
  }

  private static Object sumValues(DataType type, Object... values) {
    Expression.Call call = (Expression.Call) parseExpression("sum(x)", type);
    Accumulator sum = createAccumulator(call);
    sum.addInput(1, new int[values.length], createPage(createColumn(type, values)));
    return getValues(call.type(), sum.getResults(0, 1)).getFirst();
  }

  private static Accumulator createAccumulator(Expression.Call call) {
    return FUNCTIONS.createAccumulator(
        call.function(), call.arguments().stream().map(Expression::type).toList());
  }
}
