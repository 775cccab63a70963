package io.lineal.execution;

import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.task.BatchContext;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskResults;
import io.lineal.execution.fusion.FusedPlan;
import io.lineal.execution.fusion.TaskGroups;
import io.lineal.execution.join.BroadcastTables;
import io.lineal.execution.key.FingerprintHasher;
import io.lineal.execution.key.RowHasher;
import io.lineal.execution.output.DownstreamHashPartitioner;
import io.lineal.execution.output.FrequentKeys;
import io.lineal.execution.output.HashOrSpreadPartitioner;
import io.lineal.execution.output.HashOrTaskPartitioner;
import io.lineal.execution.output.HashPartitioner;
import io.lineal.execution.output.Partitioner;
import io.lineal.execution.output.PrefixClustering;
import io.lineal.execution.output.RangeBounds;
import io.lineal.execution.output.RangePartitioner;
import io.lineal.execution.output.RoundRobinPartitioner;
import io.lineal.execution.output.RowIdPartitioner;
import io.lineal.execution.output.TaskPartitioner;
import io.lineal.execution.partial.BypassPolicy;
import io.lineal.execution.python.PythonBatch;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.SharedValue;
import io.lineal.functions.Functions;
import io.lineal.functions.kernel.Environment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the batches of one stage attempt on one worker. Thread-safe. */
public final class StageExecutor implements AutoCloseable {
  private final JobPlan job;
  private final StagePlan stage;
  private final Functions functions;
  private final @Nullable Partitioning partitioning;
  private final boolean fingerprintsInput;
  private final BroadcastTables broadcastTables;
  private final @Nullable FusedPlan fusedPlan;
  private final BypassPolicy bypassPolicy = new BypassPolicy();
  private final SharedValue<RangeBounds> rangeBounds = new SharedValue<>();
  private final SharedValue<FrequentKeys> frequentKeys = new SharedValue<>();

  /**
   * @param broadcastBudget bounds the broadcast hash tables, which outlive a batch
   */
  public StageExecutor(
      JobPlan job, int stageId, Functions functions, MemoryBudget broadcastBudget) {
    this.job = job;
    this.functions = functions;
    stage = job.getStage(stageId);
    partitioning =
        stage.output() instanceof StageOutput.Shuffle shuffle ? shuffle.partitioning() : null;
    // Round-robin partitions do not follow from a partial root's input, so its output counts.
    fingerprintsInput =
        PlanNode.isPartial(stage.root()) && !(partitioning instanceof Partitioning.RoundRobin);
    broadcastTables = new BroadcastTables(broadcastBudget);
    fusedPlan =
        isPartitionedByValue()
                || ((partitioning instanceof Partitioning.ByRowId
                        || partitioning instanceof Partitioning.ByTask)
                    && !fingerprintsInput)
            ? FusedPlan.createPlan(getFingerprintedNode(), broadcastTables)
            : null;
  }

  /**
   * Runs the batch's tasks on the calling thread. However it ends, it closes its inputs, deletes
   * its spill files and releases its memory. After an exception the sink's contents are incomplete.
   */
  public TaskResults executeBatch(BatchContext context) {
    PythonBatch python = new PythonBatch(context, job.settings().getValue(SqlSettings.TIME_ZONE));
    Environment environment =
        new Environment(
                job.settings().getValue(SqlSettings.TIME_ZONE),
                job.submitTimeMicros(),
                context.getStageAttemptId())
            .withBatchIndex(context.getBatchIndex())
            .withPython(python);
    broadcastTables.beginBatch();
    try (python;
        BatchResources resources = new BatchResources(context, functions, environment)) {
      FingerprintHasher hasher = createFingerprintHasher();
      TaskGroups groups = fusedPlan == null ? null : TaskGroups.createGroups(fusedPlan, context);
      BatchRunner runner =
          new BatchRunner(
              context,
              resources,
              new OperatorFactory(
                  resources,
                  python,
                  job,
                  stage.taskCount(),
                  broadcastTables,
                  bypassPolicy,
                  new TransientColumns(
                      stage.root(), context.getSink().retainsPages(), clustersRows(context)),
                  groups),
              createPartitioner(resources, hasher),
              groups);
      TaskResults results = runTasks(runner, hasher, context);
      python.finishCalls();
      return results;
    } finally {
      broadcastTables.endBatch();
    }
  }

  private TaskResults runTasks(BatchRunner runner, FingerprintHasher hasher, BatchContext context) {
    if (!fingerprintsInput) {
      return runner.runTasks(stage.root(), hasher, clustersRows(context));
    }
    return runner.runPartialTasks(stage.root(), hasher, isPartitionedByValue());
  }

  private boolean clustersRows(BatchContext context) {
    return partitioning == null
        && !context.getSink().retainsPages()
        && PrefixClustering.appliesTo(stage.root(), id -> job.getStage(id).output());
  }

  /** Releases the broadcast hash tables. */
  @Override
  public void close() {
    broadcastTables.close();
  }

  /** Returns whether a row's partition is independent of its task. */
  private boolean isPartitionedByValue() {
    return partitioning instanceof Partitioning.Hash
        || partitioning instanceof Partitioning.LaterHash
        || partitioning instanceof Partitioning.KeyRange;
  }

  private PlanNode getFingerprintedNode() {
    return fingerprintsInput ? stage.root().getInputs().getFirst() : stage.root();
  }

  private FingerprintHasher createFingerprintHasher() {
    // A table's files are durable, so they are never recomputed and compared.
    if (stage.output() instanceof StageOutput.TableWrite) {
      return new FingerprintHasher(List.of());
    }
    PlanNode fingerprinted = getFingerprintedNode();
    return stage.determinism() == Determinism.DETERMINISTIC
        ? new FingerprintHasher(fingerprinted.outputTypes())
        : FingerprintHasher.createUnrepeatable(fingerprinted.outputTypes());
  }

  /** Shares the column hashes of the fingerprint, so that each value is hashed once. */
  private RowHasher createKeyHasher(List<Integer> keyColumns, FingerprintHasher fingerprintHasher) {
    if (fingerprintsInput && stage.root() instanceof PlanNode.Aggregate aggregate) {
      return fingerprintHasher.createKeyHasher(
          keyColumns.stream().map(aggregate.groupColumns()::get).toList());
    }
    return fingerprintHasher.createKeyHasher(keyColumns);
  }

  private @Nullable Partitioner createPartitioner(
      BatchResources resources, FingerprintHasher fingerprintHasher) {
    return switch (partitioning) {
      case null -> null;
      case Partitioning.Hash hash ->
          new HashPartitioner(hash, createKeyHasher(hash.columns(), fingerprintHasher));
      case Partitioning.HashOrTask hash ->
          new HashOrTaskPartitioner(
              hash, createKeyHasher(hash.columns(), fingerprintHasher), stage.taskCount());
      case Partitioning.HashOrSpread hash ->
          new HashOrSpreadPartitioner(
              hash,
              createKeyHasher(hash.columns(), fingerprintHasher),
              createKeyHasher(hash.spreadColumns(), fingerprintHasher));
      case Partitioning.LaterHash hash ->
          new DownstreamHashPartitioner(
              hash,
              createKeyHasher(hash.columns(), fingerprintHasher),
              frequentKeys.getValue(() -> FrequentKeys.readKeys(resources, hash)));
      case Partitioning.ByTask byTask -> new TaskPartitioner(byTask.partitionCount());
      case Partitioning.ByRowId byRowId -> new RowIdPartitioner(byRowId);
      case Partitioning.RoundRobin roundRobin ->
          new RoundRobinPartitioner(roundRobin.partitionCount());
      case Partitioning.KeyRange range ->
          new RangePartitioner(
              range, rangeBounds.getValue(() -> RangeBounds.computeBounds(resources, range)));
    };
  }
}
