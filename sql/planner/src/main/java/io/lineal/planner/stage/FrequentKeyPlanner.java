package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.file.FileList;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.statistics.Estimate;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;

/** Plans the stages that find, in a sample, the keys that would make a partition too large. */
record FrequentKeyPlanner(StageContext context) {
  /** A key with this many sampled rows is frequent, since it alone would fill a partition. */
  private static final int SAMPLE_ROWS_PER_PARTITION = 16;

  /** A partition cannot delay its stage much while each slot has this many of that size. */
  private static final int MAX_PARTITIONS_PER_SLOT = 16;

  /** A key that the sample misses is unlikely to fill many more files than this. */
  private static final int MAX_FILE_STRIDE = 16;

  private static final int MIN_SAMPLED_FILE_COUNT = 8;

  // A larger table gets a longer stride, because the scan waits for the slowest sampled file. A key
  // that fills two strides is always found, so a missed one has less than four slots' shares.
  private static final int SLOTS_PER_SAMPLED_FILE = 2;
  private static final int MIN_FILE_COUNT_LIMIT = 64;

  /**
   * Returns a broadcast of the keys. It samples by row position, which every run agrees on.
   *
   * @param computeKeys converts the sampled {@code columns} of {@code scan} to the keys
   * @param size of the rows that are partitioned
   * @param listedKeys broadcasts of further keys, which count as frequent
   */
  Fragment planFrequentKeys(
      TableScan scan,
      List<ColumnReference> columns,
      UnaryOperator<Fragment> computeKeys,
      Estimate size,
      List<Fragment> listedKeys) {
    List<TableScan> scans = List.of(scan);
    Fragment rows =
        readSample(scan, columns, size, createTaskCount(scans))
            .addStep("sample " + scan.tableName());
    return planFrequentKeys(rows, computeKeys, findSampledShare(scans), size, listedKeys);
  }

  /** Like the other overload, for {@code rows} that are {@code share} of all rows. */
  Fragment planFrequentKeys(
      Fragment rows,
      UnaryOperator<Fragment> computeKeys,
      double share,
      Estimate size,
      List<Fragment> listedKeys) {
    double rowCount = size.rowCount() * share;
    ColumnReference draw = context.registry().createColumn("", DataType.BIGINT, List.of());
    List<ColumnReference> drawnColumns = Lists.append(rows.columns(), draw);
    double fraction = Math.min(1, SAMPLE_ROWS_PER_PARTITION * countPartitions(size) / rowCount);
    Expression bound = Expressions.createBigint((long) ((2 * fraction - 1) * 0x1p63));
    Fragment sample =
        computeKeys.apply(
            rows.withRoot(
                    new PlanNode.DrawKey(rows.root(), Fragment.getTypes(drawnColumns)),
                    drawnColumns)
                .addFilter(Expressions.createPredicate("<=", draw, bound))
                .selectColumns(rows.columns()));
    return countKeys(sample, new Estimate(fraction * rowCount, size.columns()), listedKeys);
  }

  /** Reads the sampled files of {@code scan}, which has {@code size}. */
  Fragment readSample(
      TableScan scan, List<ColumnReference> columns, Estimate size, TaskCount taskCount) {
    double byteCount =
        size.rowCount() * findSampledShare(List.of(scan)) * size.getRowWidth(columns);
    return new Fragment(
        new PlanNode.Scan(scan.withSplits(sampleFiles(scan)), Fragment.getTypes(columns)),
        columns,
        Distribution.ARBITRARY,
        taskCount,
        StageTraits.createForInput(List.of(), byteCount));
  }

  TaskCount createTaskCount(List<TableScan> scans) {
    List<FileList> samples = Lists.map(scans, this::sampleFiles);
    // A sample has few rows, so an explicit scan.tasks would only add empty tasks.
    TaskCount taskCount = TaskCount.createForScan(0);
    taskCount.markBroadcast();
    taskCount.raiseEstimate(
        context
            .sizing()
            .countForSample(
                samples.stream().mapToDouble(FileList::byteCount).sum(),
                samples.stream().mapToInt(FileList::fileCount).sum()));
    return taskCount;
  }

  double findSampledShare(List<TableScan> scans) {
    return (scans.stream().map(this::sampleFiles).mapToDouble(FileList::byteCount).sum() + 1)
        / (scans.stream().mapToDouble(scan -> scan.splits().byteCount()).sum() + 1);
  }

  private FileList sampleFiles(TableScan scan) {
    return sampleFiles(scan.getFileList(), context.sizing().slotCount());
  }

  /** Returns whether rows of {@code size} get several partitions, which a key can make uneven. */
  boolean hasSeveralPartitions(Estimate size) {
    return countPartitions(size) > 1;
  }

  private int countPartitions(Estimate size) {
    int partitionCount =
        Math.max(
            context.graph().getConfiguredPartitionCount(),
            context.sizing().countForState(size.getByteCount()));
    int explicitLimit =
        context.graph().getConfiguredPartitionCount() / StageContext.MAX_PARTITIONS_PER_KEY;
    return Math.min(
        partitionCount,
        Math.max(MAX_PARTITIONS_PER_SLOT * context.sizing().slotCount(), explicitLimit));
  }

  private Fragment countKeys(Fragment sample, Estimate size, List<Fragment> listedKeys) {
    List<ColumnReference> keys = sample.columns();
    Aggregation count =
        context
            .factory()
            .createAggregation(context.registry(), "count", List.of(), null, SourcePosition.NONE);
    Fragment frequentKeys =
        new AggregatePlanner(context)
            .addAggregate(
                context.graph().shuffleByHash(sample, List.of(), size),
                new Aggregate(sample.toPlaceholder(), keys, List.of(count)),
                PlanNode.Mode.COMPLETE)
            .addFilter(
                Expressions.createPredicate(
                    ">=", count.column(), Expressions.createBigint(SAMPLE_ROWS_PER_PARTITION)))
            .selectColumns(keys)
            .addStep("find frequent keys");
    if (!listedKeys.isEmpty()) {
      // The stage has one task, so each broadcast row occurs once.
      List<Fragment> inputs = Lists.concat(List.of(frequentKeys), listedKeys);
      frequentKeys =
          frequentKeys.withRoot(
              new PlanNode.Union(Lists.map(inputs, Fragment::root), Fragment.getTypes(keys)), keys);
    }
    return context
        .graph()
        .broadcastRows(
            frequentKeys,
            new Estimate(size.rowCount() / SAMPLE_ROWS_PER_PARTITION, size.columns()));
  }

  /** Takes one file of each run, at a varying offset, since tables often repeat with a period. */
  static FileList sampleFiles(FileList files, int slotCount) {
    int fileCountLimit = Math.max(MIN_FILE_COUNT_LIMIT, slotCount / SLOTS_PER_SAMPLED_FILE);
    int stride =
        Math.max(
            Math.clamp(files.fileCount() / MIN_SAMPLED_FILE_COUNT, 1, MAX_FILE_STRIDE),
            Math.ceilDiv(files.fileCount(), fileCountLimit));
    Random offsets = new Random(0);
    FileList.Builder sample = new FileList.Builder();
    files
        .streamFiles()
        .gather(Gatherers.windowFixed(stride))
        .forEachOrdered(run -> sample.addFile(run.get(offsets.nextInt(run.size()))));
    return sample.buildList().withDeleteGroups(files.deleteGroups());
  }
}
