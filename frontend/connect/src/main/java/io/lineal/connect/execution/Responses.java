package io.lineal.connect.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.connect.arrow.ArrowRows;
import io.lineal.coordinator.common.Threads;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.Field;
import io.lineal.execution.arrow.ArrowWriter;
import java.util.List;
import java.util.Objects;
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

  /** A client accepts messages of 128 MiB. */
  private static final int CHUNK_BYTES = 32 << 20;

  /**
   * The client has the rows of a job's result before {@code rowIndex}, and the first {@code
   * chunkCount} chunks of a batch with the next {@code rowCount}.
   */
  record Position(String jobId, long rowIndex, int rowCount, int chunkCount) {
    private static final Pattern ID =
        Pattern.compile("([\\w-]+)/(\\d{1,18})(?:/(\\d{1,6})/(\\d{1,6}))?");

    Position(String jobId, long rowIndex) {
      this(jobId, rowIndex, 0, 0);
    }

    /** Returns null if only the completion remains. */
    static @Nullable Position parseId(String responseId) {
      Matcher matcher = ID.matcher(responseId);
      if (matcher.matches()) {
        return new Position(
            matcher.group(1),
            Long.parseLong(matcher.group(2)),
            Integer.parseInt(Objects.requireNonNullElse(matcher.group(3), "0")),
            Integer.parseInt(Objects.requireNonNullElse(matcher.group(4), "0")));
      }
      if (!responseId.equals(FINAL_ID)) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT, "Unknown response id '%s'".formatted(responseId));
      }
      return null;
    }

    String formatId() {
      return jobId + "/" + rowIndex + (chunkCount == 0 ? "" : "/" + rowCount + "/" + chunkCount);
    }
  }

  void sendRows(ArrowRows rows) {
    sendResponse(
        FINAL_ID,
        createBatch(
            rows.fields(),
            0,
            rows.rows().size(),
            UnsafeByteOperations.unsafeWrap(rows.encodeStream())));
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

  /** Waits for the job, and sends its result from {@code start}. */
  void sendJob(JobStatus firstStatus, Position start) {
    JobStatus job = operation.waitForSuccess(firstStatus, this::sendProgress);
    if (OperationKeys.isCommand(operation.key)) {
      // The write has committed. After a failure it stays pending, and the next action handles it.
      Threads.runLoggingFailure(() -> new CacheInvalidation(operation).handleJob(job));
    }
    List<Field> fields = job.resultSchema();
    if (fields == null || OperationKeys.isCommand(operation.key)) {
      sendCommandResult(
          fields == null ? ArrowRows.EMPTY : new ArrowRows(fields, readCommandRows(job)));
      return;
    }
    Batcher batcher = new Batcher(fields, start);
    operation.jobs.readResultPages(job.jobId(), start.rowIndex(), batcher::appendPage);
    batcher.sendLastBatch();
    sendCompletion();
  }

  private List<List<@Nullable Object>> readCommandRows(JobStatus job) {
    try {
      return Operation.callResumable(() -> operation.readRows(job, row -> row));
    } catch (LinealException e) {
      throw new LinealException(
          e.getCode(),
          "Job %s has succeeded, so do not repeat its statement, but its result cannot be read: %s"
              .formatted(job.jobId(), e.getMessage()),
          e);
    }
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
      List<Field> fields, long startIndex, int rowCount, ByteString stream) {
    ExecutePlanResponse.Builder response =
        ExecutePlanResponse.newBuilder()
            .setArrowBatch(
                ExecutePlanResponse.ArrowBatch.newBuilder()
                    .setStartOffset(startIndex)
                    .setRowCount(rowCount)
                    .setData(stream));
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

    private int sentChunkCount;

    Batcher(List<Field> fields, Position start) {
      this.jobId = start.jobId();
      this.fields = fields;
      this.writer = new ArrowWriter(fields);
      this.builder = new PageBuilder(fields.stream().map(Field::type).toList());
      this.startIndex = start.rowIndex();
      this.sentChunkCount = start.chunkCount();
      if (sentChunkCount > 0) {
        // The same rows have the same encoding.
        rowLimit = Math.clamp(start.rowCount(), 1, MAX_BATCH_ROW_COUNT);
        byteLimit = Long.MAX_VALUE;
      }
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
      ByteString stream = UnsafeByteOperations.unsafeWrap(writer.encodePage(builder.build()));
      resetBuilder();
      int chunkBytes = OperationKeys.isChunked(operation.key) ? CHUNK_BYTES : stream.size();
      int chunkCount = Math.ceilDiv(stream.size(), chunkBytes);
      for (int index = sentChunkCount; index < chunkCount; index++) {
        ByteString rest = stream.substring(index * chunkBytes);
        ExecutePlanResponse.Builder response =
            createBatch(
                fields, startIndex, rowCount, rest.substring(0, Math.min(rest.size(), chunkBytes)));
        if (chunkCount > 1) {
          response.setArrowBatch(
              response.getArrowBatch().toBuilder()
                  .setChunkIndex(index)
                  .setNumChunksInBatch(chunkCount));
        }
        sendResponse(
            index == chunkCount - 1
                ? responseId
                : new Position(jobId, startIndex, rowCount, index + 1).formatId(),
            response);
      }
      sentChunkCount = 0;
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
