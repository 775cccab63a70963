package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskRange;
import io.lineal.execution.support.Reference;
import io.lineal.execution.support.Seeds;
import io.lineal.execution.support.TestStage;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The tasks have the same keys, so an operator that combined their rows would change the result.
 */
class TaskFusionTest {
  private static final int TASK_COUNT = 7;

  @TempDir Path directory;

  static IntStream getSeeds() {
    return Seeds.getSeeds(80);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsTheRowsAndFingerprintsOfRandomTrees(int seed) {
    TreeGenerator generator = createGenerator(seed);
    PlanNode root = generator.createTree(generator.random.pick(List.of(1, 2, 3)), false);
    generator.stage.setBudget(generator.random.pick(List.of(TestStage.UNLIMITED_BYTES, 20_000L)));

    assertSameOutput(generator.stage, root);
  }

  @Test
  void fusesTheSearchForExceptions() {
    TreeGenerator generator = createGenerator(1);

    assertSameOutput(generator.stage, generator.createExceptionSearch());

    assertThat(generator.stage.getFusedPageCount()).isPositive();
  }

  @Test
  void fingerprintsTheInputOfAPartialRootByTask() {
    TreeGenerator generator = createGenerator(2);
    PlanNode root =
        new PlanNode.Aggregate(
            generator.createExceptionSearch(),
            PlanNode.Mode.PARTIAL,
            List.of(0),
            List.of(),
            generator.types.subList(0, 1));

    assertSameOutput(generator.stage, root);

    assertThat(generator.stage.getFusedPageCount()).isPositive();
  }

  @Test
  void doesNotFuseALimitPerTask() {
    TreeGenerator generator = createGenerator(3);

    assertSameOutput(
        generator.stage, new PlanNode.Limit(generator.createRead(), 0, 5, generator.types));

    assertThat(generator.stage.getFusedPageCount()).isZero();
  }

  @Test
  void fusedAndSingleTasksShareABroadcastTable() {
    TreeGenerator generator = createGenerator(4);
    TestStage stage = generator.stage.setTaskBytes(1);
    PlanNode root = generator.createSemiJoin(generator.createRead(), generator.createBroadcast());

    try (StageExecutor executor = stage.createExecutor(root, new MemoryBudget(1 << 20))) {
      stage.runBatch(executor, root, new TaskRange(0, 1));
      stage.runBatch(executor, root, new TaskRange(1, TASK_COUNT));
    }

    assertThat(stage.getFusedPageCount()).isPositive();
    assertThat(stage.getBroadcastOpenCount()).isOne();
  }

  private TreeGenerator createGenerator(int seed) {
    TreeGenerator generator = new TreeGenerator(directory, seed, 60);
    generator.taskCount = TASK_COUNT;
    generator.stage.setPartitioning(new Partitioning.Hash(List.of(0), 5));
    return generator;
  }

  /** With a budget of 20,000 bytes, the groups have three tasks. */
  private static void assertSameOutput(TestStage stage, PlanNode root) {
    TestStage.Output expected = stage.run(root);
    TestStage.Output actual = stage.setTaskBytes(400).run(root);
    Reference.assertSameRows(actual.rows(), expected.rows());
    assertThat(actual.results().fingerprints()).isEqualTo(expected.results().fingerprints());
    assertThat(actual.results().rowCounts()).isEqualTo(expected.results().rowCounts());
  }
}
