package io.lineal.connect.execution;

import com.google.protobuf.UnsafeByteOperations;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.connect.arrow.ArrowRows;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.Field;
import io.lineal.execution.arrow.ArrowWriter;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.connect.proto.CachedRemoteRelation;
import org.apache.spark.connect.proto.CheckpointCommandResult;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.apache.spark.connect.proto.ExecutePlanResponse.ExecutionProgress;
import org.apache.spark.connect.proto.LocalRelation;
import org.apache.spark.connect.proto.Relation;
import org.jspecify.annotations.Nullable;

/**
 * Sends the responses of an operation, up to its completion. Each response's id says how to
 * continue after it, so a result that no job stores is sent as one response.
 */
record Responses(Operation operation, Consumer<ExecutePlanResponse> sink) {
  private static final String FINAL_ID = "end";
  private static final long BATCH_BYTES = 2 << 20;
  private static final int MAX_BATCH_ROW_COUNT = 1 << 18;
  private static final int MAX_SLICE_ROW_COUNT = 1024;

  /** The client has the rows of a job's result before {@code rowIndex}. */
  record Position(String jobId, long rowIndex) {
    private static final Pattern ID = Pattern.compile("([\\w-]+)/(\\d{1,18})");

    /** Returns null if only the completion remains. */
    static @Nullable Position parseId(String responseId) {
      Matcher matcher = ID.matcher(responseId);
      if (matcher.matches()) {
        return new Position(matcher.group(1), Long.parseLong(matcher.group(2)));
      }
      if (!responseId.equals(FINAL_ID)) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT, "Unknown response id '%s'".formatted(responseId));
      }
      return null;
    }

    String formatId() {
      return jobId + "/" + rowIndex;
    }
  }

  void sendRows(ArrowRows rows) {
    sendResponse(FINAL_ID, createBatch(rows.fields(), 0, rows.rows().size(), rows.encodeStream()));
    sendCompletion();
  }

  /** Sends the relation by which the client's DataFrame reads the result of {@code spark.sql}. */
  void sendCommandResult(Relation relation) {
    sendResponse(
        FINAL_ID,
        ExecutePlanResponse.newBuilder()
            .setSqlCommandResult(
                ExecutePlanResponse.SqlCommandResult.newBuilder().setRelation(relation)));
    sendCompletion();
  }

  void sendCommandResult(ArrowRows rows) {
    sendCommandResult(
        Relation.newBuilder()
            .setLocalRelation(
                LocalRelation.newBuilder()
                    .setData(UnsafeByteOperations.unsafeWrap(rows.encodeStream())))
            .build());
  }

  void sendCheckpoint(CachedRemoteRelation relation) {
    sendResponse(
        FINAL_ID,
        ExecutePlanResponse.newBuilder()
            .setCheckpointCommandResult(
                CheckpointCommandResult.newBuilder().setRelation(relation)));
    sendCompletion();
  }

  void sendMetrics(JobStatus job, List<ExecutePlanResponse.ObservedMetrics> metrics) {
    if (!metrics.isEmpty()) {
      sendResponse(
          new Position(job.jobId(), 0).formatId(),
          ExecutePlanResponse.newBuilder().addAllObservedMetrics(metrics));
    }
  }

  /** Waits for the job, and sends its result from the row {@code startIndex}. */
  void sendJob(JobStatus firstStatus, long startIndex) {
    JobStatus job = operation.waitForSuccess(firstStatus, this::sendProgress);
    if (OperationKeys.isCommand(operation.key)) {
      new CacheInvalidation(operation).handleJob(job);
    }
    List<Field> fields = job.resultSchema();
    if (fields == null || OperationKeys.isCommand(operation.key)) {
      sendCommandResult(
          fields == null ? ArrowRows.EMPTY : new ArrowRows(fields, operation.readRows(job)));
      return;
    }
    Batcher batcher = new Batcher(job.jobId(), fields, startIndex);
    operation.jobs.readResultPages(job.jobId(), startIndex, batcher::appendPage);
    batcher.sendLastBatch();
    sendCompletion();
  }

  void sendCompletion() {
    sendResponse(
        FINAL_ID,
        ExecutePlanResponse.newBuilder()
            .setResultComplete(ExecutePlanResponse.ResultComplete.getDefaultInstance()));
  }

  private void sendProgress(JobStatus job) {
    ExecutionProgress.Builder progress =
        ExecutionProgress.newBuilder()
            .setNumInflightTasks(
                job.stages().stream().mapToLong(StageStatus::runningTaskCount).sum());
    for (StageStatus stage : job.stages()) {
      progress.addStages(
          ExecutionProgress.StageInfo.newBuilder()
              .setStageId(stage.id())
              .setNumTasks(stage.taskCount())
              .setNumCompletedTasks(stage.completedTaskCount())
              .setDone(stage.endSeconds() != null));
    }
    sendResponse(
        new Position(job.jobId(), 0).formatId(),
        ExecutePlanResponse.newBuilder().setExecutionProgress(progress));
  }

  private void sendResponse(String responseId, ExecutePlanResponse.Builder response) {
    sink.accept(
        response
            .setSessionId(operation.session.id())
            .setServerSideSessionId(operation.session.serverId())
            .setOperationId(operation.getId())
            .setResponseId(responseId)
            .build());
  }

  private static ExecutePlanResponse.Builder createBatch(
      List<Field> fields, long startIndex, int rowCount, byte[] stream) {
    ExecutePlanResponse.Builder response =
        ExecutePlanResponse.newBuilder()
            .setArrowBatch(
                ExecutePlanResponse.ArrowBatch.newBuilder()
                    .setStartOffset(startIndex)
                    .setRowCount(rowCount)
                    .setData(UnsafeByteOperations.unsafeWrap(stream)));
    return startIndex == 0 ? response.setSchema(ProtoTypes.convertFields(fields)) : response;
  }

  /** Merges small pages and divides large ones. */
  private final class Batcher {
    private final String jobId;
    private final List<Field> fields;
    private final ArrowWriter writer;
    private PageBuilder builder;
    private long startIndex;
    private int rowLimit = MAX_BATCH_ROW_COUNT;
    private long byteLimit = BATCH_BYTES;

    Batcher(String jobId, List<Field> fields, long startIndex) {
      this.jobId = jobId;
      this.fields = fields;
      this.writer = new ArrowWriter(fields);
      this.builder = new PageBuilder(fields.stream().map(Field::type).toList());
      this.startIndex = startIndex;
    }

    /** A slice at most doubles the batch, because a dictionary hides the size of its rows. */
    void appendPage(Page page) {
      for (int start = 0; start < page.rowCount(); ) {
        int count =
            Math.min(
                Math.clamp(builder.getRowCount(), 1, MAX_SLICE_ROW_COUNT), page.rowCount() - start);
        count = Math.min(count, rowLimit - builder.getRowCount());
        builder.appendRange(page, start, count);
        start += count;
        if (builder.getRetainedBytes() >= byteLimit || builder.getRowCount() == rowLimit) {
          sendBatch(new Position(jobId, startIndex + builder.getRowCount()).formatId());
        }
      }
    }

    /** A client needs one batch even for an empty result. */
    void sendLastBatch() {
      if (builder.getRowCount() > 0 || startIndex == 0) {
        sendBatch(FINAL_ID);
      }
    }

    private void sendBatch(String responseId) {
      operation.checkNotInterrupted();
      int rowCount = builder.getRowCount();
      byte[] stream = writer.encodePage(builder.build());
      resetBuilder();
      sendResponse(responseId, createBatch(fields, startIndex, rowCount, stream));
      startIndex += rowCount;
    }

    /** The next batch reuses the arrays for as many rows, unless wide rows have enlarged them. */
    private void resetBuilder() {
      if (builder.getRowCount() >= MAX_SLICE_ROW_COUNT
          && builder.getRetainedBytes() < 3 * BATCH_BYTES) {
        rowLimit = builder.getRowCount();
        byteLimit = 3 * BATCH_BYTES;
        builder.clear();
      } else {
        rowLimit = MAX_BATCH_ROW_COUNT;
        byteLimit = BATCH_BYTES;
        builder = new PageBuilder(builder.getTypes());
      }
    }
  }
}
