package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.CallId;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.execution.support.RandomRows;
import io.lineal.execution.support.Reference;
import io.lineal.execution.support.Seeds;
import io.lineal.execution.support.TestStage;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Joins whose residual has inequalities, which search sorted build rows. */
class RangeJoinTest {
  private static final List<JoinType> JOIN_TYPES =
      List.copyOf(EnumSet.complementOf(EnumSet.of(JoinType.SINGLE)));
  private static final List<DataType> TWO_INTS = List.of(DataType.INT, DataType.INT);

  @TempDir Path directory;

  static IntStream getSeeds() {
    return Seeds.getSeeds(12 * JOIN_TYPES.size());
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void matchesEvaluationOfAllPairs(int seed) {
    RandomRows random = new RandomRows(seed);
    List<DataType> types =
        List.of(DataType.INT, random.pick(RandomRows.KEY_TYPES), random.pick(RandomRows.KEY_TYPES));
    int cardinality = random.pick(List.of(6, 300));
    Supplier<List<List<Object>>> createRows =
        () -> random.createRows(types, List.of(3, cardinality, cardinality), 100);
    TestStage stage = new TestStage(directory).setBudget(random.pick(TestStage.BUDGETS));
    PlanNode probe = stage.addShuffle(random, types, List.of(createRows.get(), createRows.get()));
    PlanNode build =
        random.getRandom().nextBoolean()
            ? stage.addBroadcast(random, types, createRows.get())
            : stage.addShuffle(random, types, List.of(createRows.get(), createRows.get()));
    JoinType type = JOIN_TYPES.get(seed % JOIN_TYPES.size());
    List<PlanNode.JoinKey> keys =
        type == JoinType.NULL_AWARE_MARK || random.getRandom().nextBoolean()
            ? List.of(new PlanNode.JoinKey(0, 0, false))
            : List.of();
    Expression first = pickInequality(random, types, 1);
    Expression residual =
        random.pick(
            List.of(first, createPredicate("and", first, pickInequality(random, types, 2))));
    Expression unindexed = createPredicate("not", createPredicate("not", residual));

    Reference.assertSameRows(
        stage.run(JoinTest.createJoin(probe, build, type, keys, residual)).rows(),
        stage.run(JoinTest.createJoin(probe, build, type, keys, unindexed)).rows());
  }

  @Test
  void visitsOnlyOverlappingIntervals() {
    AtomicInteger chunkCount = new AtomicInteger();
    TestStage stage = new TestStage(directory).setCancellationCheck(chunkCount::incrementAndGet);
    Expression residual =
        createPredicate(
            "and",
            createPredicate("prefilter", createPredicate(">=", readInt(0), readInt(2))),
            createPredicate("recheck", createPredicate("<", readInt(0), readInt(3))));

    List<List<Object>> rows =
        runSelfJoin(stage, TWO_INTS, 10_000, i -> List.of(-10L * i, -10L * i + 10), residual);

    assertThat(rows).hasSize(10_000).allMatch(row -> row.get(1).equals(row.get(3)));
    // All pairs would take 24,415 chunks.
    assertThat(chunkCount).hasValueLessThan(1_000);
  }

  @Test
  void failsOnlyIfTheResidualEvaluatesAnInvalidBound() {
    IntFunction<List<Object>> createRow =
        i -> List.of((long) i, i == 50 ? (long) Integer.MAX_VALUE : 0L);
    Expression sum = new Expression.Call("+", List.of(readInt(2), readInt(3)), DataType.INT, null);
    Expression bound = createPredicate("<=", readInt(0), sum);
    Expression guard = createPredicate("=", readInt(3), new Expression.Literal("0", DataType.INT));
    Expression guarded = createPredicate("and", guard, bound);

    assertThat(runSelfJoin(new TestStage(directory), TWO_INTS, 100, createRow, guarded))
        .hasSize(100 * 101 / 2 - 51);
    assertThat(
            runSelfJoin(
                new TestStage(directory),
                TWO_INTS,
                100,
                createRow,
                createPredicate("prefilter", bound)))
        .hasSize(100 * 101 / 2 - 51 + 100);
    assertThatThrownBy(() -> runSelfJoin(new TestStage(directory), TWO_INTS, 100, createRow, bound))
        .isInstanceOfSatisfying(
            LinealException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.ARITHMETIC_OVERFLOW));
  }

  @Test
  void evaluatesAVolatileBoundOncePerPair() {
    Expression draw =
        new Expression.Call(
            "rand", List.of(), DataType.DOUBLE, new CallId(new SourcePosition(1, 1, 1, 6), 0));
    Expression bound =
        new Expression.Call(
            "+",
            List.of(new Expression.ColumnReference(3, DataType.DOUBLE), draw),
            DataType.DOUBLE,
            null);

    List<List<Object>> rows =
        runSelfJoin(
            new TestStage(directory),
            List.of(DataType.DOUBLE, DataType.DOUBLE),
            100,
            _ -> List.of(0.5, 0.0),
            createPredicate("<", new Expression.ColumnReference(0, DataType.DOUBLE), bound));

    // A second draw would leave 2,500 pairs. The limits are 10 standard deviations from the mean.
    assertThat(rows).hasSizeBetween(4_500, 5_500);
  }

  private static List<List<Object>> runSelfJoin(
      TestStage stage,
      List<DataType> types,
      int rowCount,
      IntFunction<List<Object>> createRow,
      Expression residual) {
    RandomRows random = new RandomRows(1);
    List<List<Object>> rows = IntStream.range(0, rowCount).mapToObj(createRow).toList();
    PlanNode probe = stage.addShuffle(random, types, List.of(rows));
    PlanNode build = stage.addBroadcast(random, types, rows);
    return stage.run(JoinTest.createJoin(probe, build, JoinType.INNER, List.of(), residual)).rows();
  }

  private static Expression pickInequality(RandomRows random, List<DataType> types, int column) {
    Expression probe = new Expression.ColumnReference(column, types.get(column));
    Expression build = new Expression.ColumnReference(types.size() + column, types.get(column));
    String operator = random.pick(List.of("<", "<=", ">", ">="));
    return random.getRandom().nextBoolean()
        ? createPredicate(operator, probe, build)
        : createPredicate(operator, build, probe);
  }

  private static Expression readInt(int column) {
    return new Expression.ColumnReference(column, DataType.INT);
  }

  private static Expression createPredicate(String function, Expression... arguments) {
    return new Expression.Call(function, List.of(arguments), DataType.BOOLEAN, null);
  }
}
