package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.SpillPartitioner;
import io.lineal.execution.subpartition.SubpartitionKeys;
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

/** With an unlimited budget these inputs are not divided, so that run is the reference. */
class SubpartitionTest {
  @TempDir Path directory;

  static IntStream getSeeds() {
    return Seeds.getSeeds(40);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsTheRowsAndFingerprintsOfRandomTrees(int seed) {
    TreeGenerator generator = new TreeGenerator(directory, seed, 1000);
    PlanNode root = generator.createTree(generator.random.pick(List.of(1, 2, 3)), false);
    assertSameOutput(
        generator.stage, root, generator.random.pick(List.of(0L, 50_000L, 100_000L, 100_000L)));
  }

  @Test
  void spillsEachInputOnce() {
    TreeGenerator generator = new TreeGenerator(directory, 1, 50_000);
    PlanNode root = generator.createExceptionSearch();
    assertThat(SubpartitionKeys.findKeyColumns(root).values())
        .containsExactly(List.of(0), List.of(0));
    assertThat(assertSameOutput(generator.stage, root, 2_000_000).spillFileCount())
        .isEqualTo(TreeGenerator.TASK_COUNT * 2 * SpillPartitioner.PARTITION_COUNT);
  }

  /** The input fills between a quarter and half of the budget. */
  @Test
  void aBufferTakesOverTheMemoryOfTheMark() {
    TreeGenerator generator = new TreeGenerator(directory, 1, 50_000);
    PlanNode marked = generator.markRows(generator.createRead(), 0);
    List<DataType> types = marked.outputTypes();
    PlanNode root = new PlanNode.Buffer(marked, new PlanNode.BufferRead(types), types);

    assertThat(assertSameOutput(generator.stage, root, 11_000_000).spillFileCount()).isZero();
  }

  @Test
  void dividesLargeSubpartitionsAgain() {
    TreeGenerator generator = new TreeGenerator(directory, 2, 140_000);
    PlanNode root = generator.markRows(generator.createRead(), 0);
    assertThat(assertSameOutput(generator.stage, root, 300_000).spillFileCount())
        .isGreaterThan(SpillPartitioner.PARTITION_COUNT * SpillPartitioner.PARTITION_COUNT);
  }

  private static TestStage.Output assertSameOutput(TestStage stage, PlanNode root, long budget) {
    stage.setPartitioning(new Partitioning.Hash(List.of(0), 7));
    TestStage.Output expected = stage.setBudget(TestStage.UNLIMITED_BYTES).run(root);
    assertThat(expected.spillFileCount()).isZero();
    TestStage.Output actual = stage.setBudget(budget).run(root);
    Reference.assertSameRows(actual.rows(), expected.rows());
    assertThat(actual.results().fingerprints()).isEqualTo(expected.results().fingerprints());
    return actual;
  }
}
