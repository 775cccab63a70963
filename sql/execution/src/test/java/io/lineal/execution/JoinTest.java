package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.support.RandomRows;
import io.lineal.execution.support.Reference;
import io.lineal.execution.support.Seeds;
import io.lineal.execution.support.TestStage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class JoinTest {
  private static final List<DataType> TWO_INTS = List.of(DataType.INT, DataType.INT);

  @TempDir Path directory;

  static IntStream getSeeds() {
    return Seeds.getSeeds(20 * JoinType.values().length);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void matchesNestedLoopReference(int seed) {
    RandomRows random = new RandomRows(seed);
    JoinType type = List.of(JoinType.values()).get(seed % JoinType.values().length);
    int keyCount =
        random.pick(List.of(0, 1, 1, 1, 2, 3)) + (type == JoinType.NULL_AWARE_MARK ? seed % 2 : 0);
    keyCount = type == JoinType.NULL_AWARE_MARK ? Math.max(1, keyCount) : keyCount;
    List<DataType> types = new ArrayList<>(random.pickKeyTypes(keyCount));
    types.addAll(List.of(DataType.INT, DataType.STRING));
    List<Integer> cardinalities =
        new ArrayList<>(
            Collections.nCopies(
                keyCount, random.pick(keyCount > 1 ? List.of(4, 20) : List.of(8, 300))));
    cardinalities.addAll(List.of(10, 1000));
    List<Integer> keyColumns = Columns.createIndexes(0, keyCount);
    boolean isBuildUnique = random.getRandom().nextInt(type == JoinType.SINGLE ? 4 : 2) > 0;
    Supplier<List<List<Object>>> createRows =
        () -> random.createRows(types, cardinalities, random.pick(List.of(0, 1, 40, 250, 250)));
    Supplier<List<List<Object>>> createBuildRows =
        () ->
            isBuildUnique
                ? Reference.groupRows(createRows.get(), keyColumns).values().stream()
                    .map(List::getFirst)
                    .toList()
                : createRows.get();
    List<List<List<Object>>> probeRows = Stream.generate(createRows).limit(2).toList();
    boolean isBroadcast = random.getRandom().nextInt(3) == 0;
    List<List<List<Object>>> buildRows =
        isBroadcast
            ? Collections.nCopies(2, createBuildRows.get())
            : Stream.generate(createBuildRows).limit(2).toList();
    TestStage stage = new TestStage(directory);
    PlanNode.Join join =
        createJoin(
            stage.addShuffle(random, types, probeRows),
            isBroadcast
                ? stage.addBroadcast(random, types, buildRows.getFirst())
                : stage.addShuffle(random, types, buildRows),
            type,
            keyColumns.stream()
                .map(i -> new PlanNode.JoinKey(i, i, random.getRandom().nextInt(4) == 0))
                .toList(),
            random.getRandom().nextBoolean()
                ? createLessThan(keyCount, types.size() + keyCount)
                : null);

    List<List<Object>> expected = new ArrayList<>();
    boolean isValid =
        joinRows(join, probeRows.get(0), buildRows.get(0), expected)
            && joinRows(join, probeRows.get(1), buildRows.get(1), expected);

    for (long budget : List.of(TestStage.UNLIMITED_BYTES, random.pick(List.of(0L, 12_000L)))) {
      stage.setBudget(budget);
      if (isValid) {
        Reference.assertSameRows(stage.run(join).rows(), expected);
      } else {
        assertThatThrownBy(() -> stage.run(join))
            .isInstanceOfSatisfying(
                LinealException.class,
                e -> assertThat(e.getCode()).isEqualTo(ErrorCode.SUBQUERY_MULTIPLE_ROWS));
      }
    }
  }

  static IntStream getSelectiveSeeds() {
    return Seeds.getSeeds(4 * JoinType.values().length);
  }

  /** Few probe rows match, so a key filter applies, and the residual starts with a probe flag. */
  @ParameterizedTest
  @MethodSource("getSelectiveSeeds")
  void matchesReferenceWhereMostProbeRowsAreRejected(int seed) {
    RandomRows random = new RandomRows(seed);
    JoinType type = List.of(JoinType.values()).get(seed % JoinType.values().length);
    int keyCount = random.pick(List.of(1, 2));
    List<DataType> types = new ArrayList<>(random.pickKeyTypes(keyCount));
    types.addAll(List.of(DataType.INT, DataType.BOOLEAN));
    List<Integer> cardinalities = new ArrayList<>(List.of(1000, 2).subList(0, keyCount));
    cardinalities.addAll(List.of(10, 2));
    List<Integer> keyColumns = Columns.createIndexes(0, keyCount);
    TestStage stage = new TestStage(directory);
    List<List<List<Object>>> probeRows = new ArrayList<>();
    List<List<List<Object>>> buildRows = new ArrayList<>();
    for (int task = 0; task < 2; task++) {
      probeRows.add(random.createRows(types, cardinalities, 2000));
      buildRows.add(
          Reference.groupRows(random.createRows(types, cardinalities, 60), keyColumns)
              .values()
              .stream()
              .map(List::getFirst)
              .toList());
    }
    Expression flag = new Expression.ColumnReference(keyCount + 1, DataType.BOOLEAN);
    PlanNode.Join join =
        createJoin(
            stage.addShuffle(random, types, probeRows),
            stage.addShuffle(random, types, buildRows),
            type,
            keyColumns.stream()
                .map(i -> new PlanNode.JoinKey(i, i, random.getRandom().nextInt(3) == 0))
                .toList(),
            new Expression.Call(
                "and",
                List.of(flag, createLessThan(keyCount, types.size() + keyCount)),
                DataType.BOOLEAN,
                null));
    List<List<Object>> expected = new ArrayList<>();
    for (int task = 0; task < 2; task++) {
      assertThat(joinRows(join, probeRows.get(task), buildRows.get(task), expected)).isTrue();
    }

    Reference.assertSameRows(stage.run(join).rows(), expected);
  }

  @ParameterizedTest
  @EnumSource(value = JoinType.class, names = "SINGLE", mode = EnumSource.Mode.EXCLUDE)
  void spillsWhenOneKeyHolds30PercentOfTheBuildRows(JoinType type) {
    RandomRows random = new RandomRows(1);
    TestStage stage = new TestStage(directory);
    List<PlanNode.JoinKey> keys =
        Collections.nCopies(
            type == JoinType.NULL_AWARE_MARK ? 2 : 1, new PlanNode.JoinKey(0, 0, false));
    PlanNode.Join join =
        createJoin(
            stage.addShuffle(random, TWO_INTS, List.of(createIntRows(10_000, i -> i % 5_000 * 7))),
            stage.addShuffle(
                random, TWO_INTS, List.of(createIntRows(40_000, i -> i % 10 < 3 ? 0 : i))),
            type,
            keys,
            createLessThan(1, 3));

    TestStage.Output inMemory = stage.run(join);
    TestStage.Output spilled = stage.setBudget(200_000).run(join);

    assertThat(inMemory.spillFileCount()).isZero();
    assertThat(spilled.spillFileCount()).isPositive();
    assertThat(spilled.rows()).isNotEmpty();
    Reference.assertSameRows(spilled.rows(), inMemory.rows());
  }

  @Test
  void boundsPageSizeUnderHighFanOut() {
    RandomRows random = new RandomRows(1);
    TestStage stage = new TestStage(directory);
    PlanNode.Join join =
        createJoin(
            stage.addShuffle(random, TWO_INTS, List.of(createIntRows(5, _ -> 1))),
            stage.addShuffle(random, TWO_INTS, List.of(createIntRows(10_000, _ -> 1))),
            JoinType.INNER,
            List.of(new PlanNode.JoinKey(0, 0, false)),
            null);

    TestStage.Output output = stage.run(join);

    assertThat(new HashSet<>(output.rows())).hasSize(50_000).hasSameSizeAs(output.rows());
    assertThat(output.pages()).allMatch(page -> page.rowCount() <= Page.TARGET_ROW_COUNT);
  }

  @Test
  void skipsProbeSideOfEmptyBuildSide() {
    RandomRows random = new RandomRows(1);
    TestStage stage = new TestStage(directory);
    PlanNode probe = stage.addShuffle(random, TWO_INTS, List.of(createIntRows(100, i -> i)));
    PlanNode build = stage.addShuffle(random, TWO_INTS, List.of(List.of()));

    assertThat(stage.run(createJoin(probe, build, JoinType.INNER, List.of(), null)).rows())
        .isEmpty();
    assertThat(stage.getPageReadCount()).isZero();
  }

  @Test
  void concurrentBatchesShareOneBroadcastTable() {
    RandomRows random = new RandomRows(1);
    TestStage stage = new TestStage(directory);
    PlanNode.Join join =
        createJoin(
            stage.addShuffle(
                random, TWO_INTS, Collections.nCopies(8, createIntRows(5_000, i -> 2 * i))),
            stage.addBroadcast(random, TWO_INTS, createIntRows(20_000, i -> i / 4)),
            JoinType.INNER,
            List.of(new PlanNode.JoinKey(0, 0, false)),
            null);

    try (StageExecutor executor =
        stage.createExecutor(join, new MemoryBudget(TestStage.UNLIMITED_BYTES))) {
      List<TaskResults> results =
          IntStream.range(0, 8)
              .parallel()
              .mapToObj(i -> stage.runBatch(executor, join, new TaskRange(i, i + 1)).results())
              .toList();

      assertThat(results).allMatch(result -> result.rowCounts()[0] == 10_000);
      assertThat(results.stream().map(result -> result.fingerprints()[0]).distinct()).hasSize(1);
    }
    assertThat(stage.getBroadcastOpenCount()).isOne();
  }

  @Test
  void idleStagesKeepOnlyTheBroadcastTablesThatFitTheBudget() {
    MemoryBudget budget = new MemoryBudget(3 << 20);
    List<StageExecutor> executors = new ArrayList<>();
    List<Integer> buildCounts = new ArrayList<>();
    for (int job = 0; job < 80; job++) {
      TestStage stage = new TestStage(directory);
      PlanNode.Join join = createSmallBroadcastJoin(stage);
      executors.add(stage.createExecutor(join, budget));
      for (TaskRange tasks : List.of(new TaskRange(0, 2), new TaskRange(2, 4))) {
        assertThat(stage.runBatch(executors.getLast(), join, tasks).results().rowCounts())
            .containsExactly(100, 100);
        assertThat(budget.getReservedBytes()).isLessThanOrEqualTo(budget.getLimitBytes());
      }
      buildCounts.add(stage.getBroadcastOpenCount());
    }
    executors.forEach(StageExecutor::close);

    assertThat(buildCounts).as("per stage, then per batch").startsWith(1).endsWith(2).isSorted();
    assertThat(budget.getReservedBytes()).isZero();
  }

  @Test
  void aSmallBroadcastJoinsPerTaskOnlyWhileTheBudgetIsFarExceeded() {
    MemoryBudget budget = new MemoryBudget(3 << 20);
    TestStage stage = new TestStage(directory);
    PlanNode.Join join = createSmallBroadcastJoin(stage);
    try (StageExecutor executor = stage.createExecutor(join, budget)) {
      budget.forceReserve(2 * budget.getLimitBytes());
      assertThat(stage.runBatch(executor, join, new TaskRange(0, 2)).results().rowCounts())
          .containsExactly(100, 100);
      assertThat(stage.getBroadcastOpenCount()).isEqualTo(3);

      budget.release(2 * budget.getLimitBytes());
      assertThat(stage.runBatch(executor, join, new TaskRange(2, 4)).results().rowCounts())
          .containsExactly(100, 100);
      assertThat(stage.getBroadcastOpenCount()).isEqualTo(4);
    }
  }

  private static PlanNode.Join createSmallBroadcastJoin(TestStage stage) {
    RandomRows random = new RandomRows(1);
    return createJoin(
        stage.addShuffle(random, TWO_INTS, Collections.nCopies(4, createIntRows(100, i -> i))),
        stage.addBroadcast(random, TWO_INTS, createIntRows(1_500, i -> i)),
        JoinType.INNER,
        List.of(new PlanNode.JoinKey(0, 0, false)),
        null);
  }

  private static List<List<Object>> createIntRows(int rowCount, IntUnaryOperator getKey) {
    return IntStream.range(0, rowCount)
        .mapToObj(i -> List.<Object>of((long) getKey.applyAsInt(i), (long) i))
        .toList();
  }

  private static Expression createLessThan(int leftColumn, int rightColumn) {
    return new Expression.Call(
        "<",
        List.of(
            new Expression.ColumnReference(leftColumn, DataType.INT),
            new Expression.ColumnReference(rightColumn, DataType.INT)),
        DataType.BOOLEAN,
        null);
  }

  /** Both sides have the same types. */
  static PlanNode.Join createJoin(
      PlanNode probe,
      PlanNode build,
      JoinType type,
      List<PlanNode.JoinKey> keys,
      Expression residual) {
    int width = probe.outputTypes().size();
    List<DataType> allTypes =
        Stream.of(probe.outputTypes(), build.outputTypes(), List.of(DataType.BOOLEAN))
            .flatMap(List::stream)
            .toList();
    List<Integer> columns =
        switch (type) {
          case PROBE_SEMI, PROBE_ANTI -> Columns.createIndexes(0, width);
          case BUILD_SEMI, BUILD_ANTI -> Columns.createIndexes(width, 2 * width);
          case MARK, NULL_AWARE_MARK ->
              Stream.concat(Columns.createIndexes(0, width).stream(), Stream.of(2 * width))
                  .toList();
          default -> Columns.createIndexes(0, 2 * width).reversed();
        };
    return new PlanNode.Join(
        probe, build, type, keys, residual, columns, Columns.selectTypes(allTypes, columns));
  }

  /** Adds the join's rows to {@code output}; returns false if a SINGLE join must fail. */
  private static boolean joinRows(
      PlanNode.Join join,
      List<List<Object>> probeRows,
      List<List<Object>> buildRows,
      List<List<Object>> output) {
    JoinType type = join.type();
    List<Object> nulls = Collections.nCopies(join.probe().outputTypes().size(), null);
    List<List<Object>> wideRows = new ArrayList<>();
    boolean[] isBuildMatched = new boolean[buildRows.size()];
    for (List<Object> probe : probeRows) {
      int matchCount = 0;
      boolean isUnknown = false;
      for (int i = 0; i < buildRows.size(); i++) {
        Optional<Boolean> match = evaluateCondition(join, probe, buildRows.get(i));
        isUnknown |= match.isEmpty();
        if (match.orElse(false)) {
          matchCount++;
          isBuildMatched[i] = true;
          if (Set.of(
                  JoinType.INNER,
                  JoinType.PROBE_OUTER,
                  JoinType.BUILD_OUTER,
                  JoinType.FULL_OUTER,
                  JoinType.SINGLE)
              .contains(type)) {
            wideRows.add(Reference.concatenate(probe, buildRows.get(i)));
          }
        }
      }
      if (type == JoinType.SINGLE && matchCount > 1) {
        return false;
      }
      boolean isEmitted =
          switch (type) {
            case PROBE_OUTER, FULL_OUTER, SINGLE, PROBE_ANTI -> matchCount == 0;
            case PROBE_SEMI -> matchCount > 0;
            default -> type == JoinType.MARK || type == JoinType.NULL_AWARE_MARK;
          };
      if (isEmitted) {
        wideRows.add(Reference.concatenate(probe, nulls));
        wideRows.getLast().add((matchCount == 0 && isUnknown) ? null : matchCount > 0);
      }
    }
    for (int i = 0; i < buildRows.size(); i++) {
      if (isBuildMatched[i]
          ? type == JoinType.BUILD_SEMI
          : Set.of(JoinType.BUILD_OUTER, JoinType.FULL_OUTER, JoinType.BUILD_ANTI).contains(type)) {
        wideRows.add(Reference.concatenate(nulls, buildRows.get(i)));
      }
    }
    wideRows.forEach(row -> output.add(join.outputColumns().stream().map(row::get).toList()));
    return true;
  }

  /** Returns no value if the pair is a candidate of a null-aware join whose comparison is NULL. */
  private static Optional<Boolean> evaluateCondition(
      PlanNode.Join join, List<Object> probe, List<Object> build) {
    int keyCount = join.keys().size();
    if (join.residual() instanceof Expression.Call call
        && call.function().equals("and")
        && !Boolean.TRUE.equals(probe.getLast())) {
      return Optional.of(false);
    }
    if (join.residual() != null
        && !(probe.get(keyCount) instanceof Long left
            && build.get(keyCount) instanceof Long right
            && left < right)) {
      return Optional.of(false);
    }
    for (int i = 0; i < keyCount; i++) {
      boolean hasNull = probe.get(i) == null || build.get(i) == null;
      if (hasNull && join.type() == JoinType.NULL_AWARE_MARK && i == keyCount - 1) {
        return Optional.empty();
      }
      if ((hasNull && !join.keys().get(i).nullSafe())
          || Reference.compareValues(probe.get(i), build.get(i)) != 0) {
        return Optional.of(false);
      }
    }
    return Optional.of(true);
  }
}
