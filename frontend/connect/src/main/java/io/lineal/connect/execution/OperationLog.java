package io.lineal.connect.execution;

import com.google.protobuf.InvalidProtocolBufferException;
import io.lineal.connect.session.OperationRecord;
import io.lineal.connect.session.OperationRecord.State;
import io.lineal.connect.session.Session;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.apache.spark.connect.proto.ExecutePlanResponse.ObservedMetrics;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link OperationRecord} of one operation, which outlasts its connection and leader. */
final class OperationLog {
  private final Session session;
  private final String key;
  private boolean isPreparing;

  OperationLog(Session session, String key) {
    this.session = session;
    this.key = key;
  }

  @Nullable State findState() {
    OperationRecord record = session.getRecord().findOperation(OperationKeys.getOperationId(key));
    return record == null ? null : record.state();
  }

  /** Call it before a job whose key is not the operation's. */
  void beginPreparation() {
    if (!isPreparing) {
      writeRecord(State.PREPARING, List.of());
      isPreparing = true;
    }
  }

  /**
   * Call it before the job of the entry {@code cacheId}, so that any leader can cancel that job.
   */
  void beginCacheJob(String cacheId) {
    writeRecord(State.PREPARING, List.of(), cacheId);
    isPreparing = true;
  }

  /** Call it before the submit, so that any job of the operation has these {@code metrics}. */
  void endPreparation(List<ObservedMetrics> metrics) {
    if (isPreparing || findState() == State.PREPARING) {
      writeRecord(
          State.PREPARED,
          metrics.stream()
              .map(message -> Base64.getEncoder().encodeToString(message.toByteArray()))
              .toList());
      isPreparing = false;
    }
  }

  /** A client that has missed the cancellation of a preliminary job must not start another. */
  void recordFailure(LinealException failure) {
    if (isPreparing && failure.getCode() == ErrorCode.CANCELLED) {
      writeRecord(State.INTERRUPTED, List.of());
    } else if (failure instanceof JobFailedException
        || failure.getCode().getCategory() != ErrorCode.Category.TRANSIENT) {
      endPreparation(List.of());
    }
  }

  List<ObservedMetrics> readMetrics() {
    List<ObservedMetrics> metrics = new ArrayList<>();
    for (String text : session.getRecord().listMetrics(OperationKeys.getOperationId(key))) {
      try {
        metrics.add(ObservedMetrics.parseFrom(Base64.getDecoder().decode(text)));
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException("Invalid metrics of operation " + key, e);
      }
    }
    return metrics;
  }

  private void writeRecord(State state, List<String> metrics) {
    writeRecord(state, metrics, null);
  }

  private void writeRecord(State state, List<String> metrics, @Nullable String cacheId) {
    OperationRecord operation =
        new OperationRecord(OperationKeys.getOperationId(key), key, state, metrics, cacheId);
    session.updateRecord(record -> record.putOperation(operation));
  }
}
