package io.lineal.worker;

import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SkewSplit;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.MalformedCounts;
import io.lineal.core.task.ShuffleSize;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.scan.ScanMemory;
import io.lineal.shuffle.api.ExchangeSource;
import io.lineal.shuffle.api.StageExchange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Opens the inputs of one batch, counts what it reads, and closes whatever the operators left open.
 */
final class BatchInputs implements AutoCloseable {
  private record OpenScan(TableScan scan, TaskInput input) {}

  /** Each fetch has a connection and a buffer per source, and a union has hundreds of inputs. */
  private static final int MAX_CONCURRENT_FETCHES = 8;

  private final CoordinatorMessage.RunBatch command;

  private final JobPlan plan;
  private final StagePlan stage;

  private final TableReaders tableReaders;
  private final ScanMemory scanMemory;
  private final IdentityHashMap<TableScan, TaskInput> prefetchedScans = new IdentityHashMap<>();
  private final Runnable cancellationCheck;
  private final BatchLog log;
  private final List<OpenScan> openScans = new ArrayList<>();

  /** Each open shuffle input, with the id of its producer stage. The heartbeat thread reads it. */
  private final Map<ExchangeSource, Integer> shuffleInputs = new ConcurrentHashMap<>();

  private final IdentityHashMap<PlanNode.ShuffleRead, ExchangeSource> prefetched =
      new IdentityHashMap<>();

  /** Resolved at once, so that an attempt that is dropped later is not created again. */
  private final Map<Integer, StageExchange> producers = new HashMap<>();

  /** The last partitioned inputs that were started. All earlier ones are fetched or closed. */
  private final Deque<ExchangeSource> recentFetches = new ArrayDeque<>();

  /** The inputs beyond {@link #MAX_CONCURRENT_FETCHES}, which the prefetch has not started. */
  private final List<PlanNode.ShuffleRead> deferredReads = new ArrayList<>();

  private boolean isPrefetching;

  /** The heartbeat thread reads it. */
  private final AtomicLong rowCount = new AtomicLong();

  private long scanBytes;

  BatchInputs(
      CoordinatorMessage.RunBatch command,
      WorkerJob job,
      ScanMemory scanMemory,
      Runnable cancellationCheck,
      BatchLog log) {
    this.command = command;
    this.log = log;

    tableReaders = job.getTableReaders();
    this.scanMemory = scanMemory;
    this.cancellationCheck = cancellationCheck;
    plan = job.getPlan();
    stage = plan.getStage(command.batch().stage().stageId());
    tableReaders.recordBatch(stage);
    command
        .inputs()
        .forEach(input -> producers.put(input.stageId(), job.getExchange().getStage(input)));
  }

  /**
   * Starts to fetch the first partitioned inputs and remote files, so that they arrive while other
   * work runs.
   */
  void prefetchInputs() {
    if (!isPrefetching) {
      isPrefetching = true;
      prefetchNode(stage.root());
    }
  }

  TaskInput openScan(TableScan scan) {
    long tableBytes = scan.splits().byteCount();
    scanBytes +=
        (long) ((double) tableBytes * command.getPartitions().getTaskCount() / stage.taskCount());
    TaskInput input = prefetchedScans.remove(scan);
    return new CountingInput(input != null ? input : startScan(scan));
  }

  @SuppressWarnings("ReferenceEquality") // Equal reads in one plan are separate inputs.
  TaskInput openShuffle(PlanNode.ShuffleRead read) {
    deferredReads.removeIf(deferred -> deferred == read);
    ExchangeSource input = prefetched.remove(read);
    return new CountingInput(input != null ? input : startShuffleRead(read));
  }

  @Nullable ShuffleSize awaitShuffleSize() {
    deferredReads.forEach(read -> prefetched.computeIfAbsent(read, this::startShuffleRead));
    deferredReads.clear();
    return prefetched.values().stream().map(this::awaitSize).reduce(ShuffleSize::add).orElse(null);
  }

  TaskInput openBroadcast(PlanNode.BroadcastRead read) {
    StageExchange producer = getProducer(read.stageId());
    return new CountingInput(
        startRead(
            read.stageId(), producer.getAllTasks(), null, read.columns(), read.outputTypes()));
  }

  List<BatchProgress.SourceWait> listWaits(Duration interval) {
    return shuffleInputs.entrySet().stream()
        .flatMap(entry -> entry.getKey().listWaits(entry.getValue(), interval).stream())
        .toList();
  }

  /** Called once all tasks have succeeded. */
  void recordFinishedScans() {
    openScans.forEach(
        open -> tableReaders.recordFinishedScan(stage, open.scan(), command.getPartitions()));
  }

  long getRowCount() {
    return rowCount.get();
  }

  /** Returns the batch's share of the size of the scanned files, before any pruning of columns. */
  long getScanBytes() {
    return scanBytes;
  }

  /** Equal scans read the same rows in a batch, so they have one entry. */
  List<MalformedCounts> listMalformedCounts() {
    Map<Integer, MalformedCounts> countsByScan = new TreeMap<>();
    for (OpenScan open : openScans) {
      ReadOptions options = new ReadOptions(open.scan().options());
      if (options.toleratesMalformedRows()) {
        MalformedCounts counts =
            countsByScan.computeIfAbsent(
                PlanScans.listScans(stage).indexOf(open.scan()),
                index ->
                    new MalformedCounts(
                        open.scan().tableName(),
                        index,
                        options.getMaxMalformedRowCount(),
                        new HashMap<>()));
        open.input()
            .getMalformedRowCounts()
            .forEach((file, rowCount) -> counts.rowCountsByFile().merge(file, rowCount, Math::max));
      }
    }
    return List.copyOf(countsByScan.values());
  }

  long sumShuffleCounter(ToLongFunction<ExchangeSource.Counters> counter) {
    return shuffleInputs.keySet().stream()
        .map(ExchangeSource::getCounters)
        .mapToLong(counter)
        .sum();
  }

  @Override
  public void close() {
    shuffleInputs.keySet().forEach(ExchangeSource::close);
    openScans.forEach(open -> open.input().close());
  }

  private ShuffleSize awaitSize(ExchangeSource source) {
    long startNanos = System.nanoTime();
    try {
      return source.awaitSize();
    } finally {
      log.recordShuffleWait(System.nanoTime() - startNanos);
    }
  }

  private void prefetchNode(PlanNode node) {
    if (node instanceof PlanNode.ShuffleRead read) {
      if (recentFetches.size() < MAX_CONCURRENT_FETCHES) {
        prefetched.computeIfAbsent(read, this::startShuffleRead);
      } else {
        deferredReads.add(read);
      }
    } else if (node instanceof PlanNode.Scan scan && !scan.scan().isRare()) {
      prefetchedScans.computeIfAbsent(scan.scan(), this::startScan);
    }
    if (node instanceof PlanNode.Speculation speculation) {
      prefetchNode(speculation.selectInput(command.batch().stage().attempt()));
    } else {
      node.getInputs().forEach(this::prefetchNode);
    }
  }

  private TaskInput startScan(TableScan scan) {
    TaskInput input =
        tableReaders.openScan(scan, stage.taskCount(), command.getPartitions(), scanMemory);
    openScans.add(new OpenScan(scan, input));
    return input;
  }

  private ExchangeSource startShuffleRead(PlanNode.ShuffleRead read) {
    if (recentFetches.size() == MAX_CONCURRENT_FETCHES) {
      long startNanos = System.nanoTime();
      recentFetches.removeFirst().awaitFetch();
      log.recordShuffleWait(System.nanoTime() - startNanos);
    }
    StageExchange producer = getProducer(read.stageId());
    SkewSplit split = command.skewSplit();
    TaskRange producerTasks =
        split != null && split.producerStageId() == read.stageId()
            ? split.producerTasks()
            : plan.getStage(read.stageId()).hasAlignedOutput(producer.getAllTasks().end())
                ? producer.widenToSegments(command.getPartitions())
                : producer.getAllTasks();
    recentFetches.add(
        startRead(
            read.stageId(),
            producerTasks,
            command.getPartitions(),
            read.columns(),
            read.outputTypes()));
    return recentFetches.getLast();
  }

  private ExchangeSource startRead(
      int stageId,
      TaskRange producerTasks,
      @Nullable TaskRange partitions,
      List<Integer> columns,
      List<DataType> types) {
    ExchangeSource input =
        getProducer(stageId)
            .openSource(
                command.batch(), producerTasks, partitions, columns, types, cancellationCheck);
    // Both inputs of a join and a scan then fit in the limit of a scan.
    input.setMemoryLimit(scanMemory.limitBytes() / 3);
    shuffleInputs.put(input, stageId);
    return input;
  }

  private StageExchange getProducer(int stageId) {
    StageExchange producer = producers.get(stageId);
    if (producer == null || producer.getAllTasks().getTaskCount() == 0) {
      throw new LinealException(
          ErrorCode.INTERNAL,
          "Batch " + command.batch() + " has no segment list of its input stage " + stageId);
    }
    return producer;
  }

  private final class CountingInput implements TaskInput {
    private final TaskInput input;
    private boolean hasStarted;

    CountingInput(TaskInput input) {
      this.input = input;
    }

    @Override
    public @Nullable Page readPage(int taskIndex) {
      prepareRead();
      return countRows(input.readPage(taskIndex));
    }

    @Override
    public @Nullable Page readTasks(TaskRange tasks) {
      prepareRead();
      return countRows(input.readTasks(tasks));
    }

    private void prepareRead() {
      cancellationCheck.run();
      if (!hasStarted && input instanceof ExchangeSource source) {
        var _ = awaitSize(source);
      }
      hasStarted = true;
    }

    private @Nullable Page countRows(@Nullable Page page) {
      rowCount.lazySet(rowCount.getPlain() + (page == null ? 0 : page.rowCount()));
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
  }
}
