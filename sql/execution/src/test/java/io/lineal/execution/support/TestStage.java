package io.lineal.execution.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.BatchContext;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.PageSink;
import io.lineal.core.task.ShuffleSize;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import io.lineal.core.type.DataType;
import io.lineal.execution.StageExecutor;
import io.lineal.execution.runtime.Columns;
import io.lineal.functions.FunctionRegistry;
import io.lineal.functions.Functions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs one stage on in-memory inputs, and checks that each batch releases all its resources. */
public final class TestStage {
  public static final long UNLIMITED_BYTES = 1L << 40;

  /** No spill, spill of large inputs, and spill after every page. */
  public static final List<Long> BUDGETS = List.of(UNLIMITED_BYTES, 400_000L, 0L);

  public static final Functions FUNCTIONS = FunctionRegistry.create(List.of());

  private final Path directory;
  private final Map<Integer, List<List<Page>>> inputs = new HashMap<>();
  private final AtomicInteger broadcastOpenCount = new AtomicInteger();
  private final AtomicInteger pageReadCount = new AtomicInteger();
  private long budgetBytes = UNLIMITED_BYTES;
  private int taskCount = 1;
  private long taskBytes;
  private int fusedPageCount;
  private Partitioning partitioning;
  private Determinism determinism = Determinism.DETERMINISTIC;
  private boolean writesFiles;
  private Runnable onCancellationCheck = () -> {};

  /** The output of a batch. Row {@code i} went to {@code partitions.get(i)}, if any. */
  public record Output(
      List<Page> pages,
      List<List<Object>> rows,
      List<Integer> partitions,
      TaskResults results,
      int spillFileCount) {}

  public TestStage(Path directory) {
    this.directory = directory;
  }

  public TestStage setBudget(long byteCount) {
    budgetBytes = byteCount;
    return this;
  }

  public TestStage setTaskCount(int count) {
    taskCount = count;
    return this;
  }

  public TestStage setPartitioning(Partitioning outputPartitioning) {
    partitioning = outputPartitioning;
    return this;
  }

  public TestStage setDeterminism(Determinism stageDeterminism) {
    determinism = stageDeterminism;
    return this;
  }

  /** Lets the sink copy its pages, as a file writer does. Input 2 then is a hash shuffle. */
  public TestStage setFileSink() {
    writesFiles = true;
    return this;
  }

  public TestStage setCancellationCheck(Runnable check) {
    onCancellationCheck = check;
    return this;
  }

  /** Reports this size of each task's shuffle input, so that small tasks are fused. */
  public TestStage setTaskBytes(long byteCount) {
    taskBytes = byteCount;
    return this;
  }

  public int getFusedPageCount() {
    return fusedPageCount;
  }

  public int getBroadcastOpenCount() {
    return broadcastOpenCount.get();
  }

  public int getPageReadCount() {
    return pageReadCount.get();
  }

  public PlanNode.ShuffleRead addShuffle(List<DataType> types, List<List<Page>> pagesByTask) {
    taskCount = pagesByTask.size();
    inputs.put(inputs.size() + 2, pagesByTask);
    return new PlanNode.ShuffleRead(
        inputs.size() + 1, Columns.createIndexes(0, types.size()), types);
  }

  /** Adds a shuffle input with one list of rows per task. */
  public PlanNode.ShuffleRead addShuffle(
      RandomRows random, List<DataType> types, List<List<List<Object>>> rowsByTask) {
    return addShuffle(
        types, rowsByTask.stream().map(rows -> random.createPages(types, rows)).toList());
  }

  public PlanNode.BroadcastRead addBroadcast(
      RandomRows random, List<DataType> types, List<List<Object>> rows) {
    inputs.put(inputs.size() + 2, List.of(random.createPages(types, rows)));
    return new PlanNode.BroadcastRead(
        inputs.size() + 1, Columns.createIndexes(0, types.size()), types);
  }

  /** Runs all tasks as one batch. */
  public Output run(PlanNode root) {
    MemoryBudget broadcastBudget = new MemoryBudget(budgetBytes);
    Output output;
    try (StageExecutor executor = createExecutor(root, broadcastBudget)) {
      output = runBatch(executor, root, new TaskRange(0, taskCount));
    }
    assertThat(broadcastBudget.getReservedBytes()).isZero();
    return output;
  }

  public StageExecutor createExecutor(PlanNode root, MemoryBudget broadcastBudget) {
    StageOutput output =
        partitioning == null
            ? new StageOutput.Result(List.of())
            : new StageOutput.Shuffle(partitioning);
    List<StagePlan> stages =
        List.of(
            createStage(1, root, output),
            createStage(2, root, new StageOutput.Shuffle(new Partitioning.Hash(List.of(0), 2))));
    return new StageExecutor(
        new JobPlan("", stages, Settings.DEFAULT, 0, List.of()), 1, FUNCTIONS, broadcastBudget);
  }

  private StagePlan createStage(int stageId, PlanNode root, StageOutput output) {
    return new StagePlan(
        stageId,
        "test",
        root,
        taskCount,
        List.of(),
        output,
        0,
        determinism,
        determinism,
        List.of(),
        List.of(),
        0);
  }

  public Output runBatch(StageExecutor executor, PlanNode root, TaskRange tasks) {
    Batch batch = new Batch(tasks);
    TaskResults results;
    try {
      results = executor.executeBatch(batch);
    } finally {
      assertThat(batch.budget.getReservedBytes()).as("reserved bytes").isZero();
      assertThat(batch.openInputCount).as("open inputs").isZero();
      assertThat(batch.spillDirectory.toFile().list()).as("spill files").isNullOrEmpty();
    }
    // Decoding only now also checks that no operator overwrites a page that it has emitted.
    List<List<Object>> rows = new ArrayList<>();
    List<DataType> types = root.outputTypes();
    for (Page page : batch.pages) {
      assertThat(page.rowCount()).isPositive();
      assertThat(page.columns())
          .hasSize(types.size())
          .allMatch(column -> column.rowCount() == page.rowCount());
      for (int row = 0; row < page.rowCount(); row++) {
        Object[] values = new Object[types.size()];
        for (int i = 0; i < values.length; i++) {
          values[i] = JavaValues.getValue(types.get(i), page.getColumn(i), row);
        }
        rows.add(Arrays.asList(values));
      }
    }
    return new Output(batch.pages, rows, batch.partitions, results, batch.spillFileCount);
  }

  private final class Batch implements BatchContext {
    private final TaskRange tasks;
    private final MemoryBudget budget = new MemoryBudget(budgetBytes);
    private final Path spillDirectory = directory.resolve(UUID.randomUUID().toString());
    private final List<Page> pages = new ArrayList<>();
    private final List<Integer> partitions = new ArrayList<>();
    private int openInputCount;
    private int spillFileCount;

    Batch(TaskRange tasks) {
      this.tasks = tasks;
    }

    @Override
    public TaskRange getTasks() {
      return tasks;
    }

    @Override
    public int getAttemptNumber() {
      return 1;
    }

    @Override
    public long getStageAttemptId() {
      return 7;
    }

    @Override
    public TaskInput openScan(TableScan scan) {
      throw new UnsupportedOperationException("TestStage has no table " + scan.tableName());
    }

    @Override
    public TaskInput openShuffle(PlanNode.ShuffleRead read) {
      return openInput(read.stageId());
    }

    @Override
    public ShuffleSize awaitShuffleSize() {
      return taskBytes == 0 ? null : new ShuffleSize(taskBytes * tasks.getTaskCount(), 1);
    }

    @Override
    public TaskInput openBroadcast(PlanNode.BroadcastRead read) {
      broadcastOpenCount.incrementAndGet();
      return openInput(read.stageId());
    }

    @Override
    public PageSink getSink() {
      return new PageSink() {
        @Override
        public void addPage(Page page, int[] pagePartitions) {
          pages.add(writesFiles ? page.flatten().copyRange(0, page.rowCount()) : page);
          if (pagePartitions != null) {
            Arrays.stream(pagePartitions, 0, page.rowCount()).forEach(partitions::add);
          }
        }

        @Override
        public boolean retainsPages() {
          return !writesFiles;
        }
      };
    }

    @Override
    public MemoryBudget getMemoryBudget() {
      return budget;
    }

    @Override
    public Path getSpillDirectory() {
      spillFileCount++;
      return spillDirectory;
    }

    @Override
    public void checkCancelled() {
      onCancellationCheck.run();
    }

    private TaskInput openInput(int stageId) {
      List<Iterator<Page>> iterators = inputs.get(stageId).stream().map(List::iterator).toList();
      openInputCount++;
      return new TaskInput() {
        @Override
        public Page readPage(int taskIndex) {
          if (!iterators.get(taskIndex).hasNext()) {
            return null;
          }
          pageReadCount.incrementAndGet();
          return iterators.get(taskIndex).next();
        }

        // The tasks take turns.
        @Override
        public Page readTasks(TaskRange group) {
          for (int i = 0; i < group.getTaskCount(); i++) {
            int task = group.start() + (fusedPageCount + i) % group.getTaskCount();
            Page page = readPage(task);
            if (page != null) {
              fusedPageCount++;
              return page.appendColumns(
                  new ConstantColumn(page.rowCount(), new LongColumn(1, new long[] {task}, null)));
            }
          }
          return null;
        }

        @Override
        public void close() {
          openInputCount--;
        }
      };
    }
  }
}
