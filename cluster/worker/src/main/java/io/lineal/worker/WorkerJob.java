package io.lineal.worker;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.JobLayout;
import io.lineal.execution.StageExecutor;
import io.lineal.functions.FunctionRegistry;
import io.lineal.functions.Functions;
import io.lineal.shuffle.api.JobExchange;
import io.lineal.storage.PinnedObjects;
import io.lineal.storage.file.Deletions;
import io.lineal.table.catalog.TableCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a worker keeps for one job. Batches hold a reference, so it outlives the job until they
 * stop.
 */
final class WorkerJob {

  private final WorkerResources resources;
  private final JobExchange exchange;
  private final Runnable mountCheck;
  private final TableReaders tableReaders;
  private final Map<StageAttempt, WorkerStage> stages = new HashMap<>();
  private final Object functionsLock = new Object();
  private final Map<String, Path> codeFiles = new HashMap<>();
  private volatile @Nullable FunctionRegistry functions;
  private volatile @Nullable Path jarDirectory;
  private volatile JobPlan plan;
  private volatile boolean ended;

  WorkerJob(CoordinatorMessage.StartJob message, WorkerResources resources, JobExchange exchange) {
    this.resources = resources;
    plan = message.plan();
    TableCredentials.registerPlan(plan);
    JobLayout.listJobDataRoots(message.rootUri()).forEach(resources.store()::restrictToOwner);
    mountCheck = () -> resources.volumeGuard().checkWorkerDirectory(message.rootUri());
    tableReaders =
        new TableReaders(
            plan, JobLayout.getSplitDirectory(message.rootUri(), message.jobId()), resources);
    this.exchange = exchange;
  }

  JobPlan getPlan() {
    return plan;
  }

  /** Takes the stages of a revision. The cancelled batches of earlier stages still find theirs. */
  void updatePlan(JobPlan newPlan) {
    plan = plan.withStages(newPlan.stages(), newPlan.sizeChecks());
    tableReaders.updatePlan(plan);
  }

  boolean hasEnded() {
    return ended;
  }

  /** Without the mount, this worker would write checkpoints to its own disk, and miss others. */
  void checkMount() {
    mountCheck.run();
  }

  TableReaders getTableReaders() {
    return tableReaders;
  }

  JobExchange getExchange() {
    return exchange;
  }

  /** Returns the columns of a stage that any consumer may read, in rising order. */
  List<Integer> listConsumedColumns(StageAttempt producer) {
    Set<Integer> columns = new TreeSet<>();
    for (StagePlan stage : plan.stages()) {
      collectColumns(stage.root(), producer.stageId(), columns);
      if (stage.inputs().stream()
          .anyMatch(input -> input.broadcast() && input.stageId() == producer.stageId())) {
        int columnCount = plan.getStage(producer.stageId()).root().outputTypes().size();
        IntStream.range(0, columnCount).forEach(columns::add);
      }
    }
    return List.copyOf(columns);
  }

  private static void collectColumns(PlanNode node, int producerId, Set<Integer> columns) {
    if (node instanceof PlanNode.ShuffleRead read && read.stageId() == producerId) {
      columns.addAll(read.columns());
    }
    node.getInputs().forEach(input -> collectColumns(input, producerId, columns));
  }

  /** Returns the stage's cached state, which the caller must release. */
  WorkerStage acquireStage(StageAttempt stage, long attemptStartMillis) {
    WorkerStage cached = stages.get(stage);
    if (cached != null && cached.getAttemptStartMillis() != attemptStartMillis) {
      // A restored log has started the attempt again, and its broadcasts may have other rows.
      releaseStage(stage);
    }
    WorkerStage state =
        stages.computeIfAbsent(
            stage,
            _ ->
                new WorkerStage(
                    plan.getStage(stage.stageId()),
                    attemptStartMillis,
                    resources.memory().getSlotCount(),
                    () -> createExecutor(stage)));
    state.retainReference();
    return state;
  }

  /** Drops the cached state of a stage attempt; running batches keep theirs. */
  void releaseStage(StageAttempt stage) {
    WorkerStage state = stages.remove(stage);
    if (state != null) {
      state.releaseReference();
    }
  }

  void finishStage(StageAttempt stage) {
    releaseStage(stage);
    tableReaders.recordFinishedStage(stage.stageId());
  }

  void dropStage(StageAttempt stage) {
    releaseStage(stage);
    exchange.dropStage(stage);
  }

  void endJob() {
    ended = true;
    exchange.close();
    tableReaders.close();
    List.copyOf(stages.keySet()).forEach(this::releaseStage);
    deleteJarsIfEnded();
  }

  private StageExecutor createExecutor(StageAttempt stage) {
    return new StageExecutor(
        plan, stage.stageId(), loadFunctions(), resources.memory().getBroadcastBudget());
  }

  private Functions loadFunctions() {
    synchronized (functionsLock) {
      if (functions == null) {
        try {
          functions =
              FunctionRegistry.create(plan.jarUris().stream().map(this::downloadCode).toList());
        } finally {
          deleteJarsIfEnded();
        }
      }
      return functions;
    }
  }

  /** Returns the local copy of a jar or a pickled function. */
  Path downloadCode(String uri) {
    synchronized (functionsLock) {
      try {
        Path file = codeFiles.get(uri);
        if (file == null) {
          Path directory =
              Objects.requireNonNullElse(jarDirectory, resources.exchange().allocatePath(".jars"));
          jarDirectory = Files.createDirectories(directory);
          file = directory.resolve(codeFiles.size() + ".jar").toAbsolutePath();
          PinnedObjects.downloadPinnedObject(resources.store(), uri, file);
          codeFiles.put(uri, file);
        }
        return file;
      } catch (IOException e) {
        throw resources.exchange().createWriteFailure(e);
      } finally {
        deleteJarsIfEnded();
      }
    }
  }

  private void deleteJarsIfEnded() {
    Path directory = jarDirectory;
    if (ended && directory != null) {
      FunctionRegistry registry = functions;
      if (registry != null) {
        registry.close();
      }
      Deletions.deleteTree(directory);
    }
  }
}
