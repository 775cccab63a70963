package io.lineal.worker;

import io.lineal.core.file.DataFile;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.settings.WriteSettings;
import io.lineal.core.settings.WriteSettings.CompressionPreference;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.table.OutputManifest;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.Volume;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.PageSink;
import io.lineal.core.task.TaskResults;
import io.lineal.format.DataFileWriter;
import io.lineal.format.export.ExportFiles;
import io.lineal.format.output.RemovalSink;
import io.lineal.format.parquet.write.EncodingHistory;
import io.lineal.shuffle.api.ExchangeSink;
import io.lineal.shuffle.api.JobExchange;
import io.lineal.storage.Store;
import io.lineal.table.write.BatchManifests;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one batch to its stage's output: a segment, files or nothing. */
final class BatchOutput {
  /** {@code segment} is null unless the output is a shuffle. */
  record Result(
      TaskResults tasks,
      OutputFiles files,
      ExchangeSink.@Nullable FinishedSegment segment,
      long byteCount) {}

  private final CoordinatorMessage.RunBatch command;
  private final WorkerStage stage;
  private final WorkerResources resources;
  private final WorkerJob job;
  private final List<Volume> volumes;
  private final Store tableStore;
  private final JobExchange exchange;
  private final long memoryBytes;
  private final CompressionPreference compressionPreference;
  private @Nullable ExchangeSink segmentSink;

  BatchOutput(
      CoordinatorMessage.RunBatch command,
      WorkerJob job,
      WorkerStage stage,
      WorkerResources resources) {
    this.command = command;
    this.stage = stage;
    this.resources = resources;
    this.job = job;
    volumes = job.getPlan().volumes();
    tableStore = resources.volumeGuard().guardWorkerVolumes(volumes);
    exchange = job.getExchange();
    compressionPreference = job.getPlan().settings().getValue(WriteSettings.FAVOR_COMPRESSION);
    memoryBytes = resources.memory().getOutputBytes(command.immediate());
  }

  void checkMounts() {
    job.checkMount();
    if (stage.getPlan().output() instanceof StageOutput.TableWrite) {
      volumes.forEach(resources.volumeGuard()::checkWorkerVolume);
    }
  }

  /** Returns the size of the segment so far, also after a failure. */
  long getSegmentBytes() {
    return segmentSink == null ? 0 : segmentSink.getByteCount();
  }

  /**
   * @param tasks runs the batch's tasks into a sink
   * @param slotRelease is run early if the batch has nothing left to do but wait for the store
   */
  Result writeOutput(Function<PageSink, TaskResults> tasks, Runnable slotRelease) {
    return switch (stage.getPlan().output()) {
      case StageOutput.Shuffle shuffle -> writeSegment(shuffle.partitioning(), tasks);
      case StageOutput.TableWrite(TableTarget target) when ExportFiles.isText(target) ->
          writeText(target, tasks);
      case StageOutput.TableWrite write -> writeTable(write.target(), tasks, slotRelease);
      case StageOutput.Discard _ ->
          new Result(tasks.apply((_, _) -> {}), OutputFiles.NONE, null, 0);
      case StageOutput.Result result -> writeResult(result, tasks, slotRelease);
    };
  }

  private Result writeSegment(Partitioning partitioning, Function<PageSink, TaskResults> tasks) {
    try (ExchangeSink sink =
        exchange.openSink(
            command.batch(), stage.getPlan(), partitioning.partitionCount(), memoryBytes)) {
      segmentSink = sink;
      TaskResults results = tasks.apply(sink);
      ExchangeSink.FinishedSegment segment = sink.finishSegment();
      return new Result(results, OutputFiles.NONE, segment, segment.byteCount());
    }
  }

  private Result writeText(TableTarget target, Function<PageSink, TaskResults> tasks) {
    ExportFiles writer = new ExportFiles(tableStore, target, getOutputDirectory(), memoryBytes);
    TaskResults results = tasks.apply(writer);
    List<DataFile> files = writer.finishFiles();
    return reportFiles(
        results, files, OutputFiles.createForTable(writeManifests(target, files), List.of()));
  }

  private Result writeTable(
      TableTarget target, Function<PageSink, TaskResults> tasks, Runnable slotRelease) {
    EncodingHistory history = stage.acquireEncodingHistory();
    try (DataFileWriter writer =
        DataFileWriter.createForTable(
            tableStore,
            target,
            getOutputDirectory(),
            command.batch().executionId(),
            new MemoryBudget(memoryBytes),
            history,
            stage.getUploadSchedule(),
            compressionPreference)) {
      List<Long> removedFileKeys = new ArrayList<>();
      TaskResults results =
          tasks.apply(
              target.mode() == TableTarget.WriteMode.REWRITE
                  ? new RemovalSink(writer, target.schema().size(), removedFileKeys::add)
                  : writer);
      List<DataFile> files =
          finishFiles(
              writer,
              () -> {
                stage.releaseEncodingHistory(history);
                slotRelease.run();
              });
      return reportFiles(
          results,
          files,
          OutputFiles.createForTable(writeManifests(target, files), removedFileKeys));
    }
  }

  private Result writeResult(
      StageOutput.Result output, Function<PageSink, TaskResults> tasks, Runnable slotRelease) {
    try (DataFileWriter writer =
        DataFileWriter.createForResult(
            resources.store(),
            output.fields(),
            getOutputDirectory(),
            command.batch().executionId(),
            new MemoryBudget(memoryBytes))) {
      TaskResults results = tasks.apply(writer);
      List<DataFile> files = finishFiles(writer, slotRelease);
      return reportFiles(results, files, OutputFiles.createForResult(files));
    }
  }

  /** The next batch needs the slot's memory, so the uploads move to the budget for transfers. */
  private List<DataFile> finishFiles(DataFileWriter writer, Runnable slotRelease) {
    long uploadBytes = writer.startUploads();
    MemoryBudget transferBudget = resources.memory().getFetchBudget();
    if (!transferBudget.tryReserve(uploadBytes)) {
      return writer.finish();
    }
    try {
      slotRelease.run();
      return writer.finish();
    } finally {
      transferBudget.release(uploadBytes);
    }
  }

  private List<OutputManifest> writeManifests(TableTarget target, List<DataFile> files) {
    // A metadata directory below an empty mount point would look like the table to the leader.
    checkMounts();
    return BatchManifests.writeManifests(
        tableStore, target, command.batch().stage().jobId(), stage.getPlan().id(), files);
  }

  private Result reportFiles(TaskResults results, List<DataFile> files, OutputFiles output) {
    // If a mount has gone since the start, the files are in its mount point.
    checkMounts();
    return new Result(results, output, null, files.stream().mapToLong(DataFile::size).sum());
  }

  private String getOutputDirectory() {
    return Objects.requireNonNull(command.outputDirectory(), "outputDirectory");
  }
}
