package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.BatchContext;
import io.lineal.core.task.HashSum;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.PageSink;
import io.lineal.core.task.ShuffleSize;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import io.lineal.core.type.DataType;
import io.lineal.execution.StageExecutor;
import io.lineal.format.FileScans;
import io.lineal.functions.FunctionRegistry;
import io.lineal.functions.Functions;
import io.lineal.planner.Planner;
import io.lineal.planner.stage.PlanningContext;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.table.planning.WarehouseCatalog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs a query's stages on one thread with the production planner, scans and operators. The shuffle
 * is in memory, so a seed decides the batches, the page sizes and the order in which rows arrive.
 */
final class PlanRunner {
  /** The rows of a query, and each stage's fingerprints and row counts by task. */
  record Outcome(List<List<Object>> rows, List<List<Long>> fingerprints, boolean isRefuted) {}

  static final Functions FUNCTIONS = FunctionRegistry.create(List.of());
  static final Store STORE = Stores.create();
  private static final int SLOT_COUNT = 2;

  private final JobPlan plan;
  private final Random random;
  private final long memoryBytes;
  private final Path spillDirectory;
  private final Map<Integer, List<List<Page>>> partitionsByStage = new HashMap<>();
  private final List<List<Object>> rows = new ArrayList<>();
  private final Map<String, Long> scannedRows = new HashMap<>();
  private boolean splitsInputs;
  private int batchCount;
  private int attemptNumber = PlanNode.Speculation.OPTIMISTIC_ATTEMPT;
  private HashSum duplicateSum = HashSum.ZERO;
  private boolean mixesAttempts;
  private Functions functions = FUNCTIONS;

  private PlanRunner(JobPlan plan, long seed, long memoryBytes, Path spillDirectory) {
    this.plan = plan;
    this.random = new Random(seed);
    this.memoryBytes = memoryBytes;
    this.spillDirectory = spillDirectory;
  }

  /** Returns a catalog with one table per subdirectory of {@code directory}. */
  static Catalog createCatalog(Path directory) {
    return new WarehouseCatalog(STORE, Map.of(), Uris.convertToUri(directory), Settings.DEFAULT);
  }

  static JobPlan planQuery(String sql, Catalog catalog, Map<String, String> settings) {
    return planQuery(sql, catalog, settings, FUNCTIONS);
  }

  static JobPlan planQuery(
      String sql, Catalog catalog, Map<String, String> settings, Functions functions) {
    return Planner.planJob(
        sql,
        catalog,
        functions,
        Settings.parse(settings),
        new PlanningContext(Map.of(), SLOT_COUNT, 0, List.of()));
  }

  static Outcome runPlan(JobPlan plan, long seed, long memoryBytes, Path spillDirectory) {
    PlanRunner runner = new PlanRunner(plan, seed, memoryBytes, spillDirectory);
    List<List<Long>> fingerprints = runner.runStages();
    return new Outcome(
        runner.rows, fingerprints, runner.attemptNumber != PlanNode.Speculation.OPTIMISTIC_ATTEMPT);
  }

  static List<List<Object>> runPlan(JobPlan plan, Path spillDirectory) {
    return runPlan(plan, 0, 1L << 30, spillDirectory).rows();
  }

  /** Runs even and odd tasks in different attempts, as a scheduler without rollbacks could. */
  static List<List<Object>> runPlanInTwoAttempts(JobPlan plan, Path spillDirectory) {
    PlanRunner runner = new PlanRunner(plan, 0, 1L << 30, spillDirectory);
    runner.mixesAttempts = true;
    runner.runStages();
    return runner.rows;
  }

  /** Returns the number of rows that the scans of {@code tableNames} emit. */
  static long countScannedRows(JobPlan plan, List<String> tableNames, Path spillDirectory) {
    PlanRunner runner = new PlanRunner(plan, 0, 1L << 30, spillDirectory);
    runner.runStages();
    return tableNames.stream().mapToLong(name -> runner.scannedRows.getOrDefault(name, 0L)).sum();
  }

  /** Returns the number of rows that each task of a stage writes to each partition. */
  static long[][] countShuffledRows(JobPlan plan, int stageId, Path spillDirectory) {
    PlanRunner runner = new PlanRunner(plan, 0, 1L << 30, spillDirectory);
    plan.stages().subList(0, stageId).forEach(runner::runStage);
    StagePlan stage = plan.getStage(stageId);
    List<List<Page>> partitions = runner.partitionsByStage.get(stageId);
    long[][] rowCounts = new long[stage.taskCount()][];
    try (StageExecutor executor =
        new StageExecutor(plan, stageId, FUNCTIONS, new MemoryBudget(runner.memoryBytes))) {
      for (int task = 0; task < rowCounts.length; task++) {
        partitions.forEach(List::clear);
        executor.executeBatch(runner.new Batch(stage, new TaskRange(task, task + 1), Map.of()));
        rowCounts[task] =
            partitions.stream()
                .mapToLong(pages -> pages.stream().mapToLong(Page::rowCount).sum())
                .toArray();
      }
    }
    return rowCounts;
  }

  /** Splits inputs as {@link #runPlanWithSplits} does if {@code seed} is odd. */
  static List<List<Object>> runPlanWithFunctions(
      JobPlan plan, Functions functions, long seed, Path spillDirectory) {
    PlanRunner runner = new PlanRunner(plan, seed, 1L << 30, spillDirectory);
    runner.functions = functions;
    runner.splitsInputs = seed % 2 == 1;
    runner.runStages();
    return runner.rows;
  }

  /**
   * Divides one splittable input of each stage between two runs of every task, as a skew split
   * does.
   */
  static List<List<Object>> runPlanWithSplits(JobPlan plan, long seed, Path spillDirectory) {
    PlanRunner runner = new PlanRunner(plan, seed, 1L << 30, spillDirectory);
    runner.splitsInputs = true;
    runner.runStages();
    return runner.rows;
  }

  /** Repeats all stages after a refuted speculation, and returns the last fingerprints. */
  private List<List<Long>> runStages() {
    try {
      List<List<Long>> fingerprints = plan.stages().stream().map(this::runStage).toList();
      if (duplicateSum.equals(HashSum.ZERO)) {
        return fingerprints;
      }
    } catch (LinealException e) {
      // Like the scheduler, it blames the speculation for a data error, and not for a failed check.
      boolean mayFollowFromSpeculation =
          e.getCode() == ErrorCode.UNEQUAL_DUPLICATES
              || e.getCode().getCategory() == ErrorCode.Category.DATA;
      if (!mayFollowFromSpeculation
          || attemptNumber != PlanNode.Speculation.OPTIMISTIC_ATTEMPT
          || plan.stages().stream().noneMatch(stage -> stage.root().containsSpeculation())) {
        throw e;
      }
    }
    assertThat(attemptNumber++).isEqualTo(PlanNode.Speculation.OPTIMISTIC_ATTEMPT);
    duplicateSum = HashSum.ZERO;
    rows.clear();
    return runStages();
  }

  private TaskResults runBatch(StageExecutor executor, Batch batch) {
    TaskResults results = executor.executeBatch(batch);
    duplicateSum = duplicateSum.add(results.duplicateSum());
    return results;
  }

  private void runSplitStage(StagePlan stage, StageExecutor executor, int splitStageId) {
    List<List<Page>> partitions = partitionsByStage.get(splitStageId);
    List<List<Page>> pieces = partitions.stream().map(pages -> shufflePages(pages)).toList();
    for (int half = 0; half < 2; half++) {
      int part = half;
      List<List<Page>> halves =
          pieces.stream()
              .map(pages -> pages.subList(pages.size() * part / 2, pages.size() * (part + 1) / 2))
              .toList();
      Batch batch =
          new Batch(stage, new TaskRange(0, stage.taskCount()), Map.of(splitStageId, halves));
      batch.isFurtherSplitPart = part > 0;
      runBatch(executor, batch);
    }
  }

  private List<Long> runStage(StagePlan stage) {
    for (StageInput input : stage.inputs()) {
      if (!input.broadcast()) {
        assertThat(partitionsByStage.get(input.stageId())).hasSize(stage.taskCount());
      }
    }
    int partitionCount =
        stage.output() instanceof StageOutput.Shuffle shuffle
            ? shuffle.partitioning().partitionCount()
            : 0;
    partitionsByStage.put(
        stage.id(), Stream.<List<Page>>generate(ArrayList::new).limit(partitionCount).toList());
    List<Long> fingerprints = new ArrayList<>();
    try (StageExecutor executor =
        new StageExecutor(plan, stage.id(), functions, new MemoryBudget(memoryBytes))) {
      List<StageInput> splittable = stage.inputs().stream().filter(StageInput::splittable).toList();
      if (splitsInputs && !splittable.isEmpty()) {
        runSplitStage(stage, executor, splittable.get(random.nextInt(splittable.size())).stageId());
        return List.of();
      }
      for (int start = 0; start < stage.taskCount(); ) {
        int end = mixesAttempts ? start + 1 : random.nextInt(start, stage.taskCount()) + 1;
        TaskResults results =
            runBatch(executor, new Batch(stage, new TaskRange(start, end), Map.of()));
        for (int i = 0; i < end - start; i++) {
          fingerprints.addAll(List.of(results.fingerprints()[i], results.rowCounts()[i]));
        }
        start = end;
      }
    }
    return fingerprints;
  }

  /** Returns the rows of {@code pages} in a random order and in pages of random sizes. */
  private List<Page> shufflePages(List<Page> pages) {
    List<Page> result = new ArrayList<>();
    for (Page page : pages) {
      List<Integer> order = new ArrayList<>(IntStream.range(0, page.rowCount()).boxed().toList());
      Collections.shuffle(order, random);
      int[] indexes = order.stream().mapToInt(Integer::intValue).toArray();
      int split = random.nextInt(indexes.length);
      result.add(page.gatherRows(indexes, 0, split));
      result.add(page.gatherRows(indexes, split, indexes.length - split));
    }
    result.removeIf(page -> page.rowCount() == 0);
    Collections.shuffle(result, random);
    return result;
  }

  private Iterator<Page> readPages(List<Page> pages, List<Integer> columns) {
    return shufflePages(pages).stream().map(page -> page.selectColumns(columns)).iterator();
  }

  private static TaskInput createInput(IntFunction<Iterator<Page>> pagesByTask) {
    Map<Integer, Iterator<Page>> iterators = new HashMap<>();
    return new TaskInput() {
      @Override
      public Page readPage(int taskIndex) {
        Iterator<Page> pages = iterators.computeIfAbsent(taskIndex, pagesByTask::apply);
        return pages.hasNext() ? pages.next() : null;
      }

      @Override
      public Page readTasks(TaskRange tasks) {
        for (int task = tasks.start(); task < tasks.end(); task++) {
          Page page = readPage(task);
          if (page != null) {
            return page.appendColumns(
                new ConstantColumn(page.rowCount(), new LongColumn(1, new long[] {task}, null)));
          }
        }
        return null;
      }

      @Override
      public void close() {}
    };
  }

  private final class Batch implements BatchContext {
    private final StagePlan stage;
    private final TaskRange tasks;
    private final int batchIndex = batchCount++;
    private final Map<Integer, List<List<Page>>> splitInputs;
    private final MemoryBudget budget = new MemoryBudget(memoryBytes);
    private boolean isFurtherSplitPart;

    Batch(StagePlan stage, TaskRange tasks, Map<Integer, List<List<Page>>> splitInputs) {
      this.splitInputs = splitInputs;
      this.stage = stage;
      this.tasks = tasks;
    }

    @Override
    public TaskRange getTasks() {
      return tasks;
    }

    @Override
    public int getBatchIndex() {
      return batchIndex;
    }

    @Override
    public boolean isFurtherSplitPart() {
      return isFurtherSplitPart;
    }

    @Override
    public int getAttemptNumber() {
      return attemptNumber;
    }

    @Override
    public long getStageAttemptId() {
      return mixesAttempts ? 2L * stage.id() + tasks.start() % 2 : stage.id();
    }

    @Override
    public TaskInput openScan(TableScan scan) {
      TaskInput input = FileScans.open(STORE, scan, stage.taskCount(), tasks);
      return new TaskInput() {
        @Override
        public Page readPage(int taskIndex) {
          Page page = input.readPage(taskIndex);
          scannedRows.merge(scan.tableName(), page == null ? 0L : page.rowCount(), Long::sum);
          return page;
        }

        @Override
        public void addPruningPredicate(Expression predicate) {
          input.addPruningPredicate(predicate);
        }

        @Override
        public void setTransientColumns(Set<Integer> columns) {
          input.setTransientColumns(columns);
        }

        @Override
        public void enlargePages() {
          input.enlargePages();
        }

        @Override
        public long getRetainedBytes() {
          return input.getRetainedBytes();
        }

        @Override
        public void finishReading() {
          input.finishReading();
        }

        @Override
        public void close() {
          input.close();
        }
      };
    }

    @Override
    public TaskInput openShuffle(PlanNode.ShuffleRead read) {
      assertThat(stage.inputs())
          .anyMatch(input -> input.stageId() == read.stageId() && !input.broadcast());
      return createInput(
          task ->
              readPages(
                  splitInputs
                      .getOrDefault(read.stageId(), partitionsByStage.get(read.stageId()))
                      .get(task),
                  read.columns()));
    }

    /** The size makes a batch fuse none, a few or all of its tasks. */
    @Override
    public ShuffleSize awaitShuffleSize() {
      long taskBytes = Math.min(memoryBytes / 16, 1 << 20) >> random.nextInt(7);
      return new ShuffleSize(taskBytes * tasks.getTaskCount(), 256);
    }

    @Override
    public TaskInput openBroadcast(PlanNode.BroadcastRead read) {
      assertThat(stage.inputs())
          .anyMatch(input -> input.stageId() == read.stageId() && input.broadcast());
      return createInput(
          _ ->
              readPages(
                  partitionsByStage.get(read.stageId()).stream().flatMap(List::stream).toList(),
                  read.columns()));
    }

    @Override
    public PageSink getSink() {
      return new PageSink() {
        @Override
        public void addPage(Page page, int[] partitions) {
          if (partitions != null) {
            addShuffledRows(page, partitions);
          } else if (!(stage.output() instanceof StageOutput.Discard)) {
            addResultRows(page);
          }
        }

        @Override
        public boolean retainsPages() {
          return stage.output() instanceof StageOutput.Shuffle;
        }
      };
    }

    private void addShuffledRows(Page page, int[] partitions) {
      IntStream.range(0, page.rowCount())
          .boxed()
          .collect(Collectors.groupingBy(row -> partitions[row]))
          .forEach(
              (partition, members) ->
                  partitionsByStage
                      .get(stage.id())
                      .get(partition)
                      .add(
                          page.gatherRows(
                              members.stream().mapToInt(Integer::intValue).toArray(),
                              0,
                              members.size())));
    }

    private void addResultRows(Page page) {
      List<DataType> types = stage.root().outputTypes();
      for (int row = 0; row < page.rowCount(); row++) {
        List<Object> values = new ArrayList<>();
        for (int column = 0; column < types.size(); column++) {
          values.add(JavaValues.getValue(types.get(column), page.getColumn(column), row));
        }
        rows.add(values);
      }
    }

    @Override
    public MemoryBudget getMemoryBudget() {
      return budget;
    }

    @Override
    public Path getSpillDirectory() {
      return spillDirectory;
    }

    @Override
    public void checkCancelled() {}
  }
}
