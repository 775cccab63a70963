package io.lineal.scheduler.state;

import io.lineal.core.message.WorkerMessage;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.table.OutputManifest;
import io.lineal.scheduler.api.LogRecord;
import java.util.Objects;

/** Estimates the heap that a record takes while its job runs, with the state derived from it. */
final class RecordSizes {
  private static final int RECORD_BYTES = 128;

  /** The report, its metrics and ids, the segment, and the entries of maps. */
  private static final int BATCH_BYTES = 512;

  private static final int FILE_BYTES = 128;

  private RecordSizes() {}

  /** Omits plans, which admission limits before they are logged. */
  static long estimateBytes(LogRecord record) {
    return switch (record) {
      case LogRecord.BatchAccepted accepted -> estimateBatch(accepted.report());
      case LogRecord.AttemptStarted started ->
          RECORD_BYTES
              * (1L
                  + started.splits().stream()
                      .mapToLong(split -> split.producerRanges().size())
                      .sum());
      default -> RECORD_BYTES;
    };
  }

  private static long estimateBatch(WorkerMessage.BatchSucceeded report) {
    OutputFiles files = report.files();
    return BATCH_BYTES
        + 16L * report.batch().tasks().getTaskCount()
        + 8L * report.partitionSizes().bucketBytes().length
        + 12L * report.partitionSizes().heavyPartitions().length
        + report.results().malformedCounts().stream()
            .mapToLong(counts -> RECORD_BYTES + 160L * counts.rowCountsByFile().size())
            .sum()
        + 24L * files.removedFileKeys().size()
        + files.resultFiles().stream().mapToLong(file -> FILE_BYTES + file.uri().length()).sum()
        + files.manifests().stream().mapToLong(RecordSizes::estimateManifest).sum();
  }

  private static long estimateManifest(OutputManifest manifest) {
    return FILE_BYTES
        + manifest.uri().length()
        + manifest.partitions().stream()
            .mapToLong(
                summary ->
                    FILE_BYTES
                        + Objects.toString(summary.lowerBound()).length()
                        + Objects.toString(summary.upperBound()).length())
            .sum();
  }
}
