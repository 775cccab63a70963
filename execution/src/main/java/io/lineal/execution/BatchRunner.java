package io.lineal.execution;

import io.lineal.core.column.FloatNormalizer;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.task.BatchContext;
import io.lineal.core.task.PageSink;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import io.lineal.execution.key.FingerprintHasher;
import io.lineal.execution.output.Partitioner;
import io.lineal.execution.output.PrefixBuckets;
import io.lineal.execution.output.TaskFingerprints;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of one batch, fingerprints their rows and passes them to the sink. */
final class BatchRunner {
  private final BatchResources resources;
  private final OperatorFactory factory;
  private final TaskRange tasks;
  private final PageSink sink;
  private final @Nullable Partitioner partitioner;
  private final boolean isStoreLimiting;
  private int[] partitions = new int[0];

  BatchRunner(
      BatchContext context,
      BatchResources resources,
      OperatorFactory factory,
      @Nullable Partitioner partitioner) {
    this.resources = resources;
    this.factory = factory;
    this.partitioner = partitioner;
    tasks = context.getTasks();
    sink = context.getSink();
    isStoreLimiting = context.isStoreLimiting();
  }

  /**
   * Fingerprints the rows that reach the sink.
   *
   * @param clustersRows whether the sink writes files, whose rows may have any order
   */
  TaskResults runTasks(PlanNode root, FingerprintHasher hasher, boolean clustersRows) {
    Operator operator = normalizeNans(factory.createOperator(root), root);
    PrefixBuckets buckets = clustersRows ? createBuckets(root) : null;
    TaskFingerprints fingerprints = new TaskFingerprints(hasher, tasks, 0);
    for (int taskIndex = tasks.start(); taskIndex < tasks.end(); taskIndex++) {
      PageSource pages = openTask(operator, taskIndex);
      for (Page page = pages.nextPage(); page != null; page = pages.nextPage()) {
        int[] pagePartitions = assignPartitions(taskIndex, page);
        fingerprints.addPage(taskIndex, page, pagePartitions);
        if (buckets == null) {
          sink.addPage(page, pagePartitions);
        } else {
          buckets.addPage(page);
        }
      }
    }
    if (buckets != null) {
      buckets.flushBuckets();
    }
    resources.finishInputs();
    return fingerprints.getResults(resources.getDuplicateSum());
  }

  /**
   * Fingerprints the input of a partial root, whose own output depends on when it flushes. The
   * partition of a group follows from its values, its task and the partitioner's configuration.
   *
   * @param mergeTasks whether the root reduces all tasks together, which a segment allows because
   *     it is accepted, read and replaced as a whole
   */
  TaskResults runPartialTasks(PlanNode root, FingerprintHasher hasher, boolean mergeTasks) {
    long seed = partitioner == null ? 0 : partitioner.getConfigurationHash();
    TaskFingerprints fingerprints = new TaskFingerprints(hasher, tasks, seed);
    Operator input = normalizeNans(factory.createInput(root), root.getInputs().getFirst());
    IntFunction<PageSource> openFingerprinted =
        taskIndex ->
            openTask(input, taskIndex)
                .transformPages(
                    page -> {
                      fingerprints.addPage(taskIndex, page, null);
                      return page;
                    });
    int tasksPerRun = mergeTasks ? tasks.getTaskCount() : 1;
    Operator partial =
        factory.createPartial(
            root,
            firstTask ->
                PageSource.concatenate(tasksPerRun, i -> openFingerprinted.apply(firstTask + i)));
    for (int taskIndex = tasks.start(); taskIndex < tasks.end(); taskIndex += tasksPerRun) {
      PageSource pages = partial.openTask(taskIndex);
      for (Page page = pages.nextPage(); page != null; page = pages.nextPage()) {
        sink.addPage(page, assignPartitions(taskIndex, page));
      }
    }
    resources.finishInputs();
    return fingerprints.getResults(resources.getDuplicateSum());
  }

  /**
   * Java does not specify the bits of a computed NaN, and sorts treat all NaNs as one value. So
   * only the canonical NaN reaches a fingerprint, another stage or a file.
   */
  private static Operator normalizeNans(Operator operator, PlanNode node) {
    FloatNormalizer normalizer = FloatNormalizer.createForNans(node.outputTypes());
    return taskIndex -> operator.openTask(taskIndex).transformPages(normalizer::normalizePage);
  }

  /** Without memory, the buckets cluster each page alone. */
  private PrefixBuckets createBuckets(PlanNode root) {
    return new PrefixBuckets(
        root.outputTypes(),
        resources.createReservation(),
        isStoreLimiting ? resources.getMemoryLimitBytes() : 0,
        page -> sink.addPage(page, null));
  }

  private PageSource openTask(Operator operator, int taskIndex) {
    sink.beginTask();
    resources.checkCancelled();
    resources.deleteSpillFiles();
    resources.setTaskIndex(taskIndex);
    return operator.openTask(taskIndex);
  }

  private int @Nullable [] assignPartitions(int taskIndex, Page page) {
    resources.checkCancelled();
    if (partitioner == null) {
      return null;
    }
    partitions = Columns.ensureLength(partitions, page.rowCount());
    partitioner.assignPartitions(taskIndex, page, partitions);
    return partitions;
  }
}
