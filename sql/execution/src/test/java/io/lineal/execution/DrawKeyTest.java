package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.PlanNode;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.execution.support.RandomRows;
import io.lineal.execution.support.TestStage;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrawKeyTest {
  @TempDir Path directory;

  @Test
  void keysDoNotDependOnTheBatch() {
    TestStage stage = new TestStage(directory);
    PlanNode node = createNode(addEqualTasks(stage));

    try (StageExecutor executor = stage.createExecutor(node, new MemoryBudget(0))) {
      assertThat(
              IntStream.range(0, 3)
                  .mapToObj(task -> stage.runBatch(executor, node, new TaskRange(task, task + 1)))
                  .flatMap(output -> output.rows().stream()))
          .isEqualTo(stage.run(node).rows());
    }
  }

  @Test
  void equalRowsOfAllTasksGetDistinctKeys() {
    TestStage stage = new TestStage(directory);

    assertThat(stage.run(createNode(addEqualTasks(stage))).rows().stream().distinct()).hasSize(300);
  }

  private static PlanNode addEqualTasks(TestStage stage) {
    return stage.addShuffle(
        new RandomRows(0),
        List.of(DataType.BIGINT),
        Collections.nCopies(3, Collections.nCopies(100, List.<Object>of(5L))));
  }

  private static PlanNode createNode(PlanNode input) {
    List<DataType> types = input.outputTypes();
    return new PlanNode.DrawKey(
        input, Stream.concat(types.stream(), Stream.of(DataType.BIGINT)).toList());
  }
}
