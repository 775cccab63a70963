package io.lineal.scheduler.lineage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.PlanRevision;
import io.lineal.core.plan.RevisionRequest;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableTarget;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Stage 1 writes the committed table a. Stage 3 writes table b from stage 2. */
class RevisionValidatorTest {
  private static final StageOutput SHUFFLE = new StageOutput.Shuffle(new Partitioning.ByTask(1));
  private static final RevisionRequest REQUEST =
      new RevisionRequest(
          List.of(
              createStage(1, 0, writeTable("a")),
              createStage(2, 1, SHUFFLE),
              createStage(3, 1, writeTable("b"), 2)),
          Set.of(1, 2),
          3,
          0,
          List.of(),
          null,
          false);

  @Test
  void acceptsANewConsumerOfAKeptStage() {
    assertThat(findDefect(List.of(1, 2), createStage(4, 1, writeTable("b"), 2))).isNull();
  }

  @Test
  void refusesToChangeACommittedGroup() {
    assertThat(findDefect(List.of(2, 3))).contains("discards the committed stage 1");
    assertThat(findDefect(List.of(1, 2, 3), createStage(4, 0, SHUFFLE))).contains("commit group");
  }

  @Test
  void refusesAnInputThatIsDiscardedOrHasOtherPartitions() {
    StageOutput wider = new StageOutput.Shuffle(new Partitioning.ByTask(2));

    assertThat(findDefect(List.of(1, 3))).isEqualTo("stage 3 cannot read stage 2");
    assertThat(
            findDefect(List.of(1), createStage(4, 1, wider), createStage(5, 1, writeTable("b"), 4)))
        .isEqualTo("stage 5 cannot read stage 4");
  }

  @Test
  void refusesAReusedId() {
    assertThat(findDefect(List.of(1, 2), createStage(3, 1, writeTable("b"), 2)))
        .contains("wrong id");
  }

  @Test
  void refusesOtherOutputs() {
    assertThat(findDefect(List.of(1, 2))).contains("other outputs");
    assertThat(findDefect(List.of(1, 2), createStage(4, 1, writeTable("c"), 2)))
        .contains("other outputs");
    assertThat(findDefect(List.of(1, 2, 3), createStage(4, 1, writeTable("b"), 2)))
        .contains("other outputs");
  }

  private static String findDefect(List<Integer> keptIds, StagePlan... newStages) {
    return RevisionValidator.findDefect(
        REQUEST, new PlanRevision(keptIds, List.of(newStages), List.of()));
  }

  private static StageOutput writeTable(String name) {
    return new StageOutput.TableWrite(
        new TableTarget(
            name,
            TableTarget.WriteMode.APPEND,
            "file:///" + name,
            new TableLayout(List.of(), Map.of(), List.of())));
  }

  private static StagePlan createStage(
      int id, int commitGroup, StageOutput output, int... producerIds) {
    List<StageInput> inputs =
        IntStream.of(producerIds)
            .mapToObj(producerId -> new StageInput(producerId, false, false))
            .toList();
    return new StagePlan(
        id,
        "",
        new PlanNode.Values(List.of(), List.of()),
        1,
        inputs,
        output,
        commitGroup,
        Determinism.DETERMINISTIC,
        Determinism.DETERMINISTIC,
        List.of(),
        List.of(),
        0);
  }
}
