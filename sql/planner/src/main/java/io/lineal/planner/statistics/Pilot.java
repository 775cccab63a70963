package io.lineal.planner.statistics;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.concurrent.BackgroundTasks;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.FileFormat;
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.PlannerSettings;
import io.lineal.core.settings.PlannerSettings.MeasurementMode;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.Cancellation;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.ExtendedTable;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.ForwardingTable;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.ScanPruning;
import io.lineal.planner.statistics.SampledValue.Rows;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates expressions on a sample of a large table, where the planner would otherwise guess. It
 * reads each column on first use. No failure reaches the job. See journal/pilot.md.
 */
public final class Pilot {
  private record FileKey(
      String location, @Nullable Long snapshotId, int fileCount, long byteCount) {}

  private record Question(FileKey files, List<Expression> filters, Expression value) {}

  /**
   * Describes the rows that pass a question's filters, and the values of its expression in them.
   */
  private record Answer(long rowCount, double byteCount, double maxShare, double rangeShare) {}

  /** A slot scans this much in about a second, beside which a sample costs little. */
  private static final long MIN_BYTES_PER_SLOT = 128 << 20;

  /** A table with fewer rows is not even listed. */
  private static final long MIN_ROW_COUNT = 1_000_000;

  /** Fewer rows say too little about a share or a mean. */
  private static final int MIN_EVIDENCE_ROW_COUNT = 16;

  /** For all evaluations of a job, such as those of a slow regular expression. */
  private static final Duration EVALUATION_TIMEOUT = Duration.ofSeconds(5);

  private final Catalog catalog;
  private final ExpressionFactory factory;
  private final MeasurementMode mode;
  private final int slotCount;
  private final Map<FileKey, PilotSample> samplesByFiles = new HashMap<>();
  private final Map<Question, Optional<Answer>> answers = new HashMap<>();
  private final Map<Rows, Optional<TableScan>> scansByRows = new HashMap<>();
  private long evaluationNanos;

  public Pilot(Catalog catalog, ExpressionFactory factory, Settings settings, int slotCount) {
    this.catalog = catalog;
    this.factory = factory;
    this.slotCount = slotCount;
    mode = settings.getValue(PlannerSettings.PILOT);
  }

  boolean maySample(Catalog.Table table) {
    if (table instanceof ExtendedTable) {
      // The scan of any other extension can select its own files, and number them.
      return table instanceof ForwardingTable forwarding && maySample(forwarding.table());
    }
    return mode == MeasurementMode.ALWAYS
        || (mode == MeasurementMode.AUTO && table.estimateRowCount() >= MIN_ROW_COUNT);
  }

  /**
   * Returns the share of the rows that pass {@code conditions} which also pass all filters of
   * {@code rows}, or NaN. A row on which a filter fails counts as kept.
   */
  double measureSelectivity(Rows rows, List<Expression> conditions) {
    Answer kept = findAnswer(rows, rows.filters(), Expressions.TRUE);
    Answer candidates = findAnswer(rows, conditions, Expressions.TRUE);
    // The sample may have missed some rows, so no share is below that of one row.
    return kept == null || candidates == null || candidates.rowCount() < MIN_EVIDENCE_ROW_COUNT
        ? Double.NaN
        : Math.min(1, (double) Math.max(kept.rowCount(), 1) / candidates.rowCount());
  }

  /** Returns the mean bytes of a value, or NaN. */
  double measureWidth(SampledValue sampled) {
    Answer answer = findAnswer(sampled.rows(), sampled.rows().filters(), sampled.value());
    return answer == null || answer.rowCount() < MIN_EVIDENCE_ROW_COUNT
        ? Double.NaN
        : answer.byteCount() / answer.rowCount();
  }

  /** Returns the share of the most frequent value of a BIGINT, or 0. */
  double measureMaxShare(SampledValue hash) {
    Answer answer = findAnswer(hash.rows(), hash.rows().filters(), hash.value());
    return answer == null ? 0 : answer.maxShare();
  }

  /** Returns the share of the rows with the most frequent BIGINT of their own range, or NaN. */
  double measureRangeShare(SampledValue hash) {
    // At any size, the sample costs less than the scan of the same columns that it may save.
    Answer answer = findAnswer(findScan(hash.rows()), hash.rows().filters(), hash.value());
    return answer == null || answer.rowCount() < MIN_EVIDENCE_ROW_COUNT
        ? Double.NaN
        : answer.rangeShare();
  }

  private @Nullable Answer findAnswer(Rows rows, List<Expression> filters, Expression value) {
    TableScan scan = findScan(rows);
    boolean isLarge =
        mode == MeasurementMode.ALWAYS
            || (scan != null && scan.splits().byteCount() >= MIN_BYTES_PER_SLOT * slotCount);
    return isLarge ? findAnswer(scan, filters, value) : null;
  }

  private @Nullable Answer findAnswer(
      @Nullable TableScan scan, List<Expression> filters, Expression value) {
    if (scan == null) {
      return null;
    }
    PilotSample sample =
        samplesByFiles.computeIfAbsent(describeFiles(scan), _ -> new PilotSample(catalog, scan));
    return answers
        .computeIfAbsent(
            new Question(describeFiles(scan), filters, value),
            question ->
                evaluateRanges(
                    sample.readRanges(Expressions.getColumns(Lists.append(filters, value))),
                    question))
        .orElse(null);
  }

  /** Returns null if the files are text, which it would parse whole. */
  private @Nullable TableScan findScan(Rows rows) {
    return scansByRows.computeIfAbsent(rows, this::pinFiles).orElse(null);
  }

  private Optional<TableScan> pinFiles(Rows rows) {
    try {
      TableScan scan =
          rows.table()
              .planScan(
                  List.of(),
                  ScanPruning.createPredicate(rows.pruningFilters(), factory.getTimeZone()));
      return scan.format() == FileFormat.PARQUET ? Optional.of(scan) : Optional.empty();
    } catch (LinealException _) {
      // The final plan may prune the file that is refused.
      Cancellation.checkCancelled();
      return Optional.empty();
    }
  }

  private static FileKey describeFiles(TableScan scan) {
    return new FileKey(
        scan.location(), scan.snapshotId(), scan.splits().fileCount(), scan.splits().byteCount());
  }

  /** Runs on another thread, so that a slow function does not count as the planning's CPU time. */
  private Optional<Answer> evaluateRanges(List<Page> ranges, Question question) {
    Runnable outerCheck = Cancellation.getCheck();
    long startNanos = System.nanoTime();
    long remainingNanos = EVALUATION_TIMEOUT.toNanos() - evaluationNanos;
    Runnable check =
        () -> {
          outerCheck.run();
          if (System.nanoTime() - startNanos > remainingNanos) {
            throw new LinealException(ErrorCode.CANCELLED, "The pilot has reached its timeout");
          }
        };
    try {
      return Optional.of(
          BackgroundTasks.awaitResult(
              BackgroundTasks.startTask(
                  () -> Cancellation.runWithCheck(check, () -> computeAnswer(ranges, question)))));
    } catch (RuntimeException | StackOverflowError _) {
      Cancellation.checkCancelled();
      return Optional.empty();
    } finally {
      evaluationNanos += System.nanoTime() - startNanos;
    }
  }

  private Answer computeAnswer(List<Page> ranges, Question question) {
    Expression predicate =
        Expressions.combineConjuncts(
            Lists.map(
                question.filters(),
                filter ->
                    Fallibility.canFail(filter) ? Fallibility.createPrefilter(filter) : filter));
    var filter = factory.getFunctions().compileExpression(predicate, factory.getEnvironment());
    var evaluator =
        factory.getFunctions().compileExpression(question.value(), factory.getEnvironment());
    long rowCount = 0;
    long rangeModeCount = 0;
    double byteCount = 0;
    Map<Long, IntSummaryStatistics> rangesByHash = new HashMap<>();
    for (int index = 0; index < ranges.size(); index++) {
      Cancellation.checkCancelled();
      Page range = ranges.get(index);
      LongColumn mask = (LongColumn) filter.evaluate(range).flatten();
      int[] rows =
          IntStream.range(0, range.rowCount())
              .filter(row -> !mask.isNull(row) && mask.values()[row] != 0)
              .toArray();
      rowCount += rows.length;
      if (rows.length > 0 && question.value() instanceof Expression.Call) {
        Column values = evaluator.evaluate(range.gatherRows(rows, 0, rows.length)).flatten();
        if (values instanceof LongColumn hashes) {
          Map<Long, Integer> countsByHash = new HashMap<>();
          for (int row = 0; row < rows.length; row++) {
            rangesByHash
                .computeIfAbsent(hashes.values()[row], _ -> new IntSummaryStatistics())
                .accept(index);
            countsByHash.merge(hashes.values()[row], 1, Integer::sum);
          }
          rangeModeCount += Collections.max(countsByHash.values());
        } else if (values instanceof BytesColumn bytes) {
          byteCount +=
              bytes.offsets()[rows.length]
                  - bytes.offsets()[0]
                  + (double) Integer.BYTES * rows.length;
        }
      }
    }
    return new Answer(
        rowCount,
        byteCount,
        (double) countMostFrequent(rangesByHash.values()) / Math.max(rowCount, 1),
        (double) rangeModeCount / Math.max(rowCount, 1));
  }

  /**
   * A value in a single range does not count, because a clustered key fills its range however rare
   * it is.
   */
  private static long countMostFrequent(Collection<IntSummaryStatistics> rangeIndexesByValue) {
    return rangeIndexesByValue.stream()
        .filter(
            indexes ->
                indexes.getCount() >= MIN_EVIDENCE_ROW_COUNT && indexes.getMin() < indexes.getMax())
        .mapToLong(IntSummaryStatistics::getCount)
        .max()
        .orElse(0);
  }
}
