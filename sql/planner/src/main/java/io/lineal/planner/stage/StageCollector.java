package io.lineal.planner.stage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.ErrorSite;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.Origin;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanCopier;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.settings.ShuffleSettings;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.statistics.ColumnEstimate;
import io.lineal.planner.statistics.Estimate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Collects stages, and connects each to its consumer by a shuffle or a broadcast. */
final class StageCollector {
  private static final int MAX_STAGE_COUNT = 2000;
  private static final int MAX_TRUSTED_REDUCTION = 32;
  private static final int MAX_TRUSTED_TOP_REDUCTION = 4;
  private static final int MAX_STEP_COUNT = 5;

  /** Writing a byte to a shuffle costs about as much as reading this many. */
  private static final int SHUFFLE_WRITE_COST = 2;

  /** A checkpoint reads a random stage's output again, and writes it to the store. */
  private static final int RANDOM_OUTPUT_COST = 3;

  // Sorting a row, as a shuffle does by partition, costs about as much as reading this many bytes.
  private static final int SORT_COST_PER_ROW = 48;
  private static final int SORT_COST_PER_VALUE = 16;

  /** A slot could read this many bytes while a stage starts and ends. */
  static final int STAGE_COST_PER_SLOT = 8 << 20;

  private record Draft(
      Fragment fragment,
      String name,
      IntFunction<StageOutput> output,
      TaskCount partitionCount,
      List<PlanNode> sampleReads,
      int commitGroup,
      ErrorSite site) {}

  private final Settings settings;
  private final TaskSizing sizing;
  private final List<Draft> drafts = new ArrayList<>();
  private final Map<Integer, Estimate> sizesByStageId = new HashMap<>();
  private final Map<Integer, Double> rowWidthsByStageId = new HashMap<>();
  private final Set<PlanNode> clusteringSorts = Collections.newSetFromMap(new IdentityHashMap<>());
  private final int firstStageId;
  private int commitGroup;
  private ErrorSite site = ErrorSite.NONE;
  private final Map<Integer, Double> shuffledBytesByStageId = new HashMap<>();
  private double sortCost;
  private double sourceBytes;

  StageCollector(Settings settings, TaskSizing sizing, int firstStageId) {
    this.firstStageId = firstStageId;
    this.settings = settings;
    this.sizing = sizing;
  }

  void startOutput(int commitGroup, ErrorSite site) {
    this.site = site;
    this.commitGroup = commitGroup;
  }

  int getCommitGroup() {
    return commitGroup;
  }

  /** Returns the estimated bytes of a row that a shuffle stage writes. */
  double getRowWidth(int stageId) {
    return Objects.requireNonNull(rowWidthsByStageId.get(stageId));
  }

  /** Returns null unless the stage writes a shuffle. */
  @Nullable Estimate findOutputSize(int stageId) {
    return sizesByStageId.get(stageId);
  }

  void addSourceBytes(double byteCount) {
    sourceBytes += byteCount;
  }

  /** Returns 0 if the count is automatic. */
  int getConfiguredPartitionCount() {
    return settings.getValue(ShuffleSettings.SHUFFLE_PARTITIONS);
  }

  /** Returns the count so far, which later operators can change. */
  int getTaskCount(TaskCount count) {
    return count.resolveCount(settings);
  }

  boolean hasExactPartitionCount() {
    return getConfiguredPartitionCount() > 1;
  }

  /** Returns whether {@code fragment} runs as one task, and if so keeps it that way. */
  boolean tryPinSingleTask(Fragment fragment) {
    fragment.taskCount().pinIfSingle(settings);
    return fragment.isSingleTask();
  }

  /**
   * Records that the root of {@code sorted} only clusters rows for a writer, as its parts do too.
   */
  Fragment markClusteringSort(Fragment sorted) {
    clusteringSorts.add(sorted.root());
    return sorted;
  }

  void addOutputStage(Fragment fragment, StageOutput output) {
    addDraft(
        new Draft(
            fragment,
            "",
            _ -> output,
            TaskCount.createForShuffle(1),
            List.of(),
            commitGroup,
            site));
  }

  /**
   * Ends the stage of {@code producer}, and starts one in which equal {@code keys} share a task.
   */
  Fragment shuffleByHash(Fragment producer, List<ColumnReference> keys, Estimate size) {
    return shuffleByHash(
        producer, keys, TaskCount.createForShuffle(keys.isEmpty() ? 1 : 0), size, "");
  }

  Fragment shuffleByHash(
      Fragment producer,
      List<ColumnReference> keys,
      TaskCount taskCount,
      Estimate size,
      String name) {
    return shuffleByHash(producer, keys, null, taskCount, size, name);
  }

  /**
   * @param spreadKey a column that is NULL only in rows that may be in any partition
   */
  Fragment shuffleByHash(
      Fragment producer,
      List<ColumnReference> keys,
      @Nullable ColumnReference spreadKey,
      TaskCount taskCount,
      Estimate size,
      String name) {
    List<Integer> indexes = producer.getIndexes(keys);
    IntFunction<Partitioning> partitioning =
        spreadKey == null
            ? count -> new Partitioning.Hash(indexes, count)
            : count ->
                new Partitioning.HashOrTask(
                    indexes, Fragment.getIndex(spreadKey, producer.columns()), count);
    return shuffleRows(producer, partitioning, taskCount, size, name)
        .withDistribution(Distribution.createHash(keys));
  }

  /** Ends the stage of {@code producer} without moving rows between tasks. */
  Fragment materializeFragment(Fragment producer, Estimate size, String name) {
    return shuffleRows(
        producer, Partitioning.ByTask::new, TaskCount.createForShuffle(0), size, name);
  }

  /** Sends each row to the task that has read it, in a scan with {@code scanTaskCount}. */
  Fragment shuffleByRowId(
      Fragment producer, ColumnReference rowId, TaskCount scanTaskCount, Estimate size) {
    int rowIdIndex = Fragment.getIndex(rowId, producer.columns());
    return shuffleRows(
        producer, count -> new Partitioning.ByRowId(rowIdIndex, count), scanTaskCount, size, "");
  }

  Fragment shuffleRows(
      Fragment producer,
      IntFunction<Partitioning> partitioning,
      TaskCount taskCount,
      Estimate size,
      String name) {
    List<PlanNode> sampleReads =
        switch (partitioning.apply(1)) {
          case Partitioning.KeyRange range -> List.of(range.sample());
          case Partitioning.LaterHash hash -> List.of(hash.frequentKeys());
          default -> List.of();
        };
    addDraft(
        new Draft(
            producer,
            name,
            count -> new StageOutput.Shuffle(partitioning.apply(count)),
            taskCount,
            sampleReads,
            commitGroup,
            site));
    int stageId = firstStageId + drafts.size() - 1;
    sizesByStageId.put(stageId, size);
    rowWidthsByStageId.put(stageId, size.getRowWidth(producer.columns()));
    double byteCount = size.rowCount() * getRowWidth(stageId);
    // A narrow column shrinks to 0.4 of its estimate in a shuffle, and a wide one to 0.8.
    double wideRowWidth =
        producer.columns().stream()
            .mapToDouble(column -> size.getColumn(column).byteWidth())
            .filter(width -> width >= ColumnEstimate.WIDE_BYTE_COUNT)
            .sum();
    shuffledBytesByStageId.put(stageId, byteCount + size.rowCount() * wideRowWidth);
    addSortCost(producer, size);
    taskCount.raiseEstimate(sizing.countForInput(byteCount));
    if (producer.root() instanceof PlanNode.TopN top) {
      // Keys are often nearly unique, and the estimate of a join below them far too low.
      if (!top.partitionColumns().isEmpty()) {
        taskCount.raiseEstimate(
            sizing.countForOneWave(producer.traits().inputBytes() / MAX_TRUSTED_TOP_REDUCTION));
      }
    } else if (!(producer.root() instanceof PlanNode.Aggregate)) {
      // If filters and joins keep far more rows than estimated, the consumer still runs in
      // parallel.
      taskCount.raiseEstimate(
          sizing.countForParallelism(producer.traits().inputBytes() / MAX_TRUSTED_REDUCTION));
    }
    planForWorstCase(producer, taskCount);
    List<ColumnReference> columns = producer.columns();
    PlanNode read =
        new PlanNode.ShuffleRead(
            stageId, Lists.findIndexes(columns, _ -> true), Fragment.getTypes(columns));
    return new Fragment(
        read,
        columns,
        Distribution.ARBITRARY,
        taskCount,
        StageTraits.createForInput(columns, byteCount));
  }

  /** Keeps both sides of a shuffle parallel if the producer emits far more than estimated. */
  private void planForWorstCase(Fragment producer, TaskCount consumerCount) {
    int worstCaseCount = producer.taskCount().getWorstCaseCount();
    // A partial step reduces its stage's rows, and its planner bounds what remains.
    if (!PlanNode.isPartial(producer.root())) {
      consumerCount.raiseWorstCase(worstCaseCount);
    }
    if (mayMultiplyRows(producer.root()) && !producer.taskCount().isBroadcast()) {
      producer
          .taskCount()
          .raiseEstimate(
              Math.min(worstCaseCount, sizing.countForExpansion(producer.traits().inputBytes())));
    }
  }

  private static boolean mayMultiplyRows(PlanNode node) {
    return node instanceof PlanNode.Explode
        || node instanceof PlanNode.Join
        || node.getInputs().stream().anyMatch(StageCollector::mayMultiplyRows);
  }

  /** Returns a fragment whose root is a {@code BroadcastRead} of all rows of {@code producer}. */
  Fragment broadcastRows(Fragment producer, Estimate size) {
    producer.taskCount().markBroadcast();
    Fragment stored =
        producer.root() instanceof PlanNode.ShuffleRead
            ? producer
            : shuffleByHash(producer.addStep("broadcast"), List.of(), size);
    PlanNode.ShuffleRead read = (PlanNode.ShuffleRead) stored.root();
    return stored.withRoot(
        new PlanNode.BroadcastRead(read.stageId(), read.columns(), read.outputTypes()),
        stored.columns());
  }

  void addSortCost(Fragment input, Estimate size) {
    sortCost +=
        size.rowCount() * (SORT_COST_PER_ROW + SORT_COST_PER_VALUE * input.columns().size());
  }

  /** Returns the bytes that all stages read, plus the equivalent of their other costs. */
  double estimateCost(List<StagePlan> stages) {
    double outputCost = 0;
    for (StagePlan stage : stages) {
      outputCost +=
          shuffledBytesByStageId.getOrDefault(stage.id(), 0.0)
              * (SHUFFLE_WRITE_COST
                  + (stage.determinism() == Determinism.RANDOM ? RANDOM_OUTPUT_COST : 0));
    }
    return drafts.stream().mapToDouble(draft -> draft.fragment().traits().inputBytes()).sum()
        + outputCost
        + sortCost
        + getStageCost() * drafts.size();
  }

  /** Returns the bytes that the slots could read while a stage starts and ends. */
  double getStageCost() {
    return (double) STAGE_COST_PER_SLOT * sizing.slotCount();
  }

  private void addDraft(Draft draft) {
    if (drafts.size() == MAX_STAGE_COUNT) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The script needs more than " + MAX_STAGE_COUNT + " stages; split it into several jobs");
    }
    PlanLimits.checkDepth(draft.fragment().root());
    drafts.add(draft);
  }

  /**
   * Gives a stage the counts of the started stage that it otherwise equals, so that a revision
   * keeps that.
   */
  void keepTaskCounts(List<StagePlan> startedStages) {
    Map<Integer, Integer> startedIds = new HashMap<>();
    IntUnaryOperator toStartedId = id -> startedIds.getOrDefault(id, -1);
    for (int i = 0; i < drafts.size(); i++) {
      Draft draft = drafts.get(i);
      PlanNode root = PlanCopier.replaceStageIds(draft.fragment().root(), toStartedId);
      for (StagePlan stage : startedStages) {
        int partitionCount =
            stage.output() instanceof StageOutput.Shuffle(Partitioning partitioning)
                ? partitioning.partitionCount()
                : 1;
        if (!startedIds.containsValue(stage.id())
            && root.equals(stage.root())
            && PlanCopier.replaceStageIds(draft.output().apply(partitionCount), toStartedId)
                .equals(stage.output())) {
          draft.fragment().taskCount().keepCount(stage.taskCount());
          draft.partitionCount().keepCount(partitionCount);
          startedIds.put(firstStageId + i, stage.id());
          break;
        }
      }
    }
  }

  List<StagePlan> createStages(DeterminismAnalysis analysis) {
    int maxTaskCount = sizing.computeShuffleLimit(sourceBytes);
    drafts.forEach(draft -> draft.fragment().taskCount().limitShuffleEstimate(maxTaskCount));
    for (Fragment fragment : Lists.map(drafts, Draft::fragment)) {
      if (PythonUsage.callsPython(fragment.root())) {
        fragment.taskCount().raiseEstimate(sizing.countForPython(fragment.traits().inputBytes()));
      }
    }
    List<StagePlan> stages = new ArrayList<>();
    for (Draft draft : drafts) {
      Fragment fragment = draft.fragment();
      int id = firstStageId + stages.size();
      List<Origin> origins = analysis.findOrigins(id, fragment);
      List<StageInput> inputs =
          StageInputs.findInputs(
              fragment.root(), draft.sampleReads(), origins.isEmpty(), clusteringSorts);
      int taskCount = fragment.taskCount().resolveCount(settings);
      inputs.forEach(
          input -> checkCoverage(id, taskCount, input, stages.get(input.stageId() - firstStageId)));
      List<Origin> inherited =
          analysis.findInheritedOrigins(
              fragment, Lists.map(inputs, input -> stages.get(input.stageId() - firstStageId)));
      stages.add(
          new StagePlan(
              id,
              describeStage(draft),
              fragment.root(),
              taskCount,
              fragment.taskCount().countSpareTasks(settings),
              inputs,
              draft.output().apply(draft.partitionCount().resolveCount(settings)),
              draft.commitGroup(),
              DeterminismAnalysis.findWorstClass(origins),
              DeterminismAnalysis.findWorstClass(Lists.concat(origins, inherited)),
              origins,
              inherited,
              (long) fragment.traits().inputBytes(),
              (long) fragment.traits().sourceRowCount(),
              draft.site()));
    }
    return stages;
  }

  /** A task reads the partition with its index, so any further partition would be lost. */
  private static void checkCoverage(
      int stageId, int taskCount, StageInput input, StagePlan producer) {
    int partitionCount = ((StageOutput.Shuffle) producer.output()).partitioning().partitionCount();
    if (!input.broadcast() && partitionCount != taskCount) {
      throw new LinealException(
          ErrorCode.ROW_COUNT_MISMATCH,
          "Stage %d has %d tasks, but its input stage %d has %d partitions. Report this defect"
              .formatted(stageId, taskCount, producer.id(), partitionCount));
    }
  }

  private static String describeStage(Draft draft) {
    List<String> steps = Lists.removeDuplicates(draft.fragment().traits().steps());
    if (steps.size() > MAX_STEP_COUNT) {
      steps = Lists.concat(steps.subList(0, MAX_STEP_COUNT - 1), List.of("...", steps.getLast()));
    }
    return (draft.name().isEmpty() ? "" : draft.name() + ": ")
        + (steps.isEmpty() ? "repartition" : String.join(", ", steps));
  }
}
