package io.lineal.execution;

import io.lineal.core.column.FloatNormalizer;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.task.BatchContext;
import io.lineal.core.task.PageSink;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import io.lineal.execution.fusion.TaskGroups;
import io.lineal.execution.key.FingerprintHasher;
import io.lineal.execution.output.ClusteringWindow;
import io.lineal.execution.output.Partitioner;
import io.lineal.execution.output.PerTaskPartitioner;
import io.lineal.execution.output.TaskFingerprints;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of one batch, fingerprints their rows and passes them to the sink. */
final class BatchRunner {
  private final BatchResources resources;
  private final OperatorFactory factory;
  private final TaskRange tasks;
  private final PageSink sink;
  private final @Nullable Partitioner partitioner;

  /** Null if the operators run once per task. */
  private final @Nullable TaskGroups groups;

  private final int groupSize;
  private int[] partitions = new int[0];

  BatchRunner(
      BatchContext context,
      BatchResources resources,
      OperatorFactory factory,
      @Nullable Partitioner partitioner,
      @Nullable TaskGroups groups) {
    this.groups = groups;
    groupSize = groups == null ? 1 : groups.size();
    this.resources = resources;
    this.factory = factory;
    this.partitioner = partitioner;
    tasks = context.getTasks();
    sink = context.getSink();
  }

  /**
   * Fingerprints the rows that reach the sink.
   *
   * @param clustersRows whether the sink writes files, whose rows may have any order
   */
  TaskResults runTasks(PlanNode root, FingerprintHasher hasher, boolean clustersRows) {
    Operator operator = createFingerprintedOperator(root);
    ClusteringWindow window = clustersRows ? createWindow(root) : null;
    TaskFingerprints fingerprints = new TaskFingerprints(hasher, tasks, 0);
    for (int taskIndex = tasks.start(); taskIndex < tasks.end(); taskIndex += groupSize) {
      PageSource pages = openTask(operator, taskIndex);
      for (Page rows = pages.nextPage(); rows != null; rows = pages.nextPage()) {
        Page page = removeTaskColumn(rows);
        int[] pagePartitions =
            groups == null ? assignPartitions(taskIndex, page) : assignFusedRows(taskIndex, rows);
        addFingerprints(fingerprints, taskIndex, rows, pagePartitions);
        if (window == null) {
          writePage(page, pagePartitions);
        } else {
          window.addPage(page);
        }
      }
      if (window != null) {
        window.finishTask();
      }
    }
    if (window != null) {
      window.finishBatch();
    }
    return finishBatch(fingerprints);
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
    Operator input = createFingerprintedOperator(root.getInputs().getFirst());
    IntFunction<PageSource> openFingerprinted =
        taskIndex ->
            openTask(input, taskIndex)
                .transformPages(
                    page -> {
                      addFingerprints(fingerprints, taskIndex, page, null);
                      return removeTaskColumn(page);
                    });
    int tasksPerRun = mergeTasks ? tasks.getTaskCount() : 1;
    Operator partial =
        factory.createPartial(
            root,
            firstTask ->
                PageSource.concatenate(
                    Math.ceilDiv(tasksPerRun, groupSize),
                    i -> openFingerprinted.apply(firstTask + i * groupSize)));
    for (int taskIndex = tasks.start(); taskIndex < tasks.end(); taskIndex += tasksPerRun) {
      PageSource pages = partial.openTask(taskIndex);
      for (Page page = pages.nextPage(); page != null; page = pages.nextPage()) {
        writePage(page, assignPartitions(taskIndex, page));
      }
    }
    return finishBatch(fingerprints);
  }

  /**
   * Java does not specify the bits of a computed NaN, and sorts treat all NaNs as one value. So
   * only the canonical NaN reaches a fingerprint, another stage or a file.
   */
  private Operator createFingerprintedOperator(PlanNode original) {
    PlanNode node = groups == null ? original : groups.plan().getRoot();
    Operator operator = factory.createOperator(node);
    FloatNormalizer normalizer = FloatNormalizer.createForNans(node.outputTypes());
    return taskIndex -> operator.openTask(taskIndex).transformPages(normalizer::normalizePage);
  }

  private void writePage(Page page, int @Nullable [] pagePartitions) {
    resources.getRowCounter().addWrittenPage(page);
    sink.addPage(page, pagePartitions);
  }

  private TaskResults finishBatch(TaskFingerprints fingerprints) {
    resources.finishInputs();
    return fingerprints
        .getResults(resources.getDuplicateSum())
        .withDuplicateSamples(resources.listDuplicateSamples())
        .withCounts(resources.getRowCounter().getCounts());
  }

  private Page removeTaskColumn(Page page) {
    return groups == null
        ? page
        : new Page(page.rowCount(), Arrays.copyOf(page.columns(), page.columns().length - 1));
  }

  private void addFingerprints(
      TaskFingerprints fingerprints, int taskIndex, Page page, int @Nullable [] pagePartitions) {
    if (groups == null) {
      fingerprints.addPage(taskIndex, page, pagePartitions);
    } else {
      fingerprints.addRows(getTaskIndexes(page), removeTaskColumn(page), pagePartitions);
    }
  }

  private static long[] getTaskIndexes(Page fusedPage) {
    return ((LongColumn) fusedPage.getColumn(fusedPage.columns().length - 1).flatten()).values();
  }

  private int @Nullable [] assignFusedRows(int firstTaskIndex, Page fusedPage) {
    Page page = removeTaskColumn(fusedPage);
    if (!(partitioner instanceof PerTaskPartitioner perTask)) {
      return assignPartitions(firstTaskIndex, page);
    }
    resources.checkCancelled();
    partitions = Columns.ensureLength(partitions, page.rowCount());
    long[] taskIndexes = getTaskIndexes(fusedPage);
    perTask.assignByTask(row -> (int) taskIndexes[row], page, partitions);
    return partitions;
  }

  private ClusteringWindow createWindow(PlanNode root) {
    return new ClusteringWindow(
        root.outputTypes(),
        resources::createReservation,
        resources.getMemoryLimitBytes(),
        sink,
        page -> writePage(page, null));
  }

  private PageSource openTask(Operator operator, int taskIndex) {
    for (int i = 0; i < Math.min(groupSize, tasks.end() - taskIndex); i++) {
      sink.beginTask();
    }
    resources.checkCancelled();
    resources.deleteSpillFiles();
    resources.setTaskIndex(taskIndex);
    return operator.openTask(taskIndex).runAtEnd(() -> factory.finishTask(taskIndex));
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
