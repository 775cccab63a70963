package io.lineal.simulator.plan;

import io.lineal.core.expression.SourcePosition;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.FileList;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Origin;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Builds stage graphs without operators. Shuffles share a default partition count. */
public final class StageGraphBuilder {
  private static final PlanNode NO_OPERATOR = new PlanNode.Values(List.of(), List.of());

  /** A stage under construction. */
  public final class Stage {
    private final int id = stages.size() + 1;
    private final Determinism determinism;
    private final List<StageInput> inputs = new ArrayList<>();
    private StageOutput output =
        new StageOutput.Shuffle(new Partitioning.Hash(List.of(), partitionCount));
    private PlanNode root = NO_OPERATOR;
    private int taskCount = partitionCount;
    private int commitGroup = Integer.MAX_VALUE;
    private long estimatedBytes = 1000L * partitionCount;

    private Stage(Determinism determinism) {
      this.determinism = determinism;
    }

    int getId() {
      return id;
    }

    public Stage addInput(StageInput input) {
      inputs.add(input);
      return this;
    }

    /** Consumers that are not broadcast need this task count. */
    public Stage setPartitionCount(int count) {
      output = new StageOutput.Shuffle(new Partitioning.Hash(List.of(), count));
      return this;
    }

    /** Keeps each task's rows in the partition with its index. */
    public Stage partitionByTask() {
      output = new StageOutput.Shuffle(new Partitioning.ByTask(partitionCount));
      return this;
    }

    /** Must equal the partition count of each input that is not broadcast. */
    public Stage setTaskCount(int count) {
      taskCount = count;
      return this;
    }

    public Stage setEstimatedBytes(long bytes) {
      estimatedBytes = bytes;
      return this;
    }

    public Stage writeTable(String name, int group) {
      commitGroup = group;
      output =
          new StageOutput.TableWrite(
              new TableTarget(
                  name,
                  TableTarget.WriteMode.APPEND,
                  "file:///tables/" + name,
                  new TableLayout(List.of(), Map.of(), List.of())));
      return this;
    }

    public Stage writeResult(int group) {
      commitGroup = group;
      output = new StageOutput.Result(List.of());
      return this;
    }

    public Stage markMislabelled() {
      mislabelledStageIds.add(id);
      return this;
    }

    /** The first attempt's rows are wrong, which task 0 of the job's only output detects. */
    public Stage markRefuted() {
      root = new PlanNode.Speculation(root, root, List.of());
      return this;
    }

    /** Makes the stage scan the clicks with row ids, so that a later such stage has its owners. */
    public Stage addPairedScan() {
      TableScan scan =
          new TableScan(
              "clicks",
              "s3://tables/clicks",
              null,
              FileFormat.PARQUET,
              Map.of(),
              List.of(),
              Map.of(),
              FileList.EMPTY,
              List.of(),
              null,
              List.of(),
              null,
              null);
      root = new PlanNode.Scan(scan, List.of());
      return this;
    }

    public Stage markSkewed() {
      skewedStageIds.add(id);
      return this;
    }

    private StagePlan buildStage() {
      List<Origin> origins =
          determinism == Determinism.DETERMINISTIC
              ? List.of()
              : List.of(
                  new Origin(
                      "RAND()", new SourcePosition(id, 1, id, 6), determinism, id, List.of()));
      return new StagePlan(
          id,
          "stage " + id,
          root,
          taskCount,
          List.copyOf(inputs),
          output,
          commitGroup,
          determinism,
          determinism,
          origins,
          List.of(),
          estimatedBytes);
    }
  }

  private final int partitionCount;
  private final List<Stage> stages = new ArrayList<>();
  private final Map<String, String> settings = new HashMap<>();
  private List<String> jarUris = List.of();
  private final Set<Integer> mislabelledStageIds = new HashSet<>();
  private final Set<Integer> skewedStageIds = new HashSet<>();

  public StageGraphBuilder(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  /** Returns the six stages of the attribution job, of which stage 2 draws the salts. */
  public static StageGraphBuilder createAttributionJob(int partitionCount) {
    StageGraphBuilder builder = new StageGraphBuilder(partitionCount);
    builder.addStage(Determinism.DETERMINISTIC);
    builder.addStage(Determinism.RANDOM, 1);
    builder.addStage(Determinism.DETERMINISTIC);
    builder.addStage(Determinism.DETERMINISTIC, 2, 3);
    builder.addStage(Determinism.DETERMINISTIC, 4);
    builder.addStage(Determinism.DETERMINISTIC, 2, 5).writeTable("attributed_clicks", 0);
    return builder;
  }

  /** Adds a stage, with the next id, that reads its own partition of each producer. */
  public Stage addStage(Determinism determinism, int... producerIds) {
    Stage stage = new Stage(determinism);
    for (int producerId : producerIds) {
      stage.addInput(new StageInput(producerId, false, false));
    }
    stages.add(stage);
    return stage;
  }

  public Stage getStage(int stageId) {
    return stages.get(stageId - 1);
  }

  /** Makes the job one whose stages may call user functions. */
  public StageGraphBuilder addJar() {
    jarUris = List.of("functions.jar");
    return this;
  }

  public StageGraphBuilder setSetting(String name, String value) {
    settings.put(name, value);
    return this;
  }

  /** Gives each shuffle the commit group of its first consumer, as the planner does. */
  public SimulatedPlan buildPlan() {
    for (Stage stage : stages.reversed()) {
      for (StageInput input : stage.inputs) {
        Stage producer = getStage(input.stageId());
        producer.commitGroup = Math.min(producer.commitGroup, stage.commitGroup);
      }
    }
    return new SimulatedPlan(
        new JobPlan(
            "",
            stages.stream().map(Stage::buildStage).toList(),
            Settings.parse(settings),
            0,
            jarUris),
        Set.copyOf(mislabelledStageIds),
        Set.copyOf(skewedStageIds));
  }
}
