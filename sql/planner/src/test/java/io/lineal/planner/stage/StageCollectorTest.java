package io.lineal.planner.stage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.functions.FunctionRegistry;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.parser.SourceText;
import io.lineal.planner.statistics.Estimator;
import java.util.List;
import org.junit.jupiter.api.Test;

class StageCollectorTest {
  @Test
  void refusesAStageWithFewerTasksThanPartitions() {
    StageCollector graph = new StageCollector(Settings.DEFAULT, new TaskSizing(1), 1);
    Fragment source =
        new Fragment(
            new PlanNode.Values(List.of(), List.of()),
            List.of(),
            Distribution.ARBITRARY,
            TaskCount.createForScan(1),
            StageTraits.createForInput(List.of(), 0));
    graph.addOutputStage(
        graph.shuffleRows(
            source,
            count -> new Partitioning.ByTask(count + 1),
            TaskCount.createForShuffle(1),
            new Estimator().estimateSize(source.toPlaceholder()),
            ""),
        new StageOutput.Result(List.of()));
    DeterminismAnalysis analysis =
        new DeterminismAnalysis(
            new SourceText(""), new ColumnRegistry(), FunctionRegistry.create(List.of()));

    assertThatThrownBy(() -> graph.createStages(analysis))
        .hasMessageContaining("Stage 2 has 1 tasks, but its input stage 1 has 2 partitions");
  }
}
