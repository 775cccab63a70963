package io.lineal.coordinator.term;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Remembers across terms the log entries that the store rejects as invalid, for example for their
 * size. The job with an entry's largest record fails, because each term would append it again.
 */
public final class RejectedEntries {
  private record RecordKind(String jobId, Class<?> type) {}

  /** A single rejection can be a gateway's passing fault. */
  private static final int MAX_REJECTION_COUNT = 3;

  private final Multiset<RecordKind> recordKinds = ConcurrentHashMultiset.create();
  private final Multiset<String> submissionKeys = ConcurrentHashMultiset.create();
  private volatile String message = "";

  public void recordRejection(
      List<LogRecord> records,
      ToLongFunction<List<LogRecord>> sizeFunction,
      LinealException failure) {
    LogRecord largest =
        Collections.max(
            records, Comparator.comparingLong(record -> sizeFunction.applyAsLong(List.of(record))));
    message =
        "The store rejects the job's log entry of %d bytes. Check the request size limit of its gateway. %s"
            .formatted(sizeFunction.applyAsLong(records), failure.getMessage());
    // A repeated submit has another job id.
    if (largest instanceof LogRecord.JobSubmitted submitted
        && submitted.submission().submissionKey() != null) {
      submissionKeys.add(submitted.submission().submissionKey());
    } else {
      recordKinds.add(getKind(largest));
    }
  }

  /** An accepted record shows that the rejections of its kind were passing faults. */
  public void recordAcceptance(List<LogRecord> records) {
    records.forEach(record -> recordKinds.setCount(getKind(record), 0));
  }

  private static RecordKind getKind(LogRecord record) {
    return new RecordKind(record.jobId(), record.getClass());
  }

  /** Refuses {@code submission} once, so that its key stays usable. */
  public void checkSubmission(JobSubmission submission) {
    String key = submission.submissionKey();
    if (key != null && submissionKeys.count(key) >= MAX_REJECTION_COUNT) {
      submissionKeys.setCount(key, 0);
      throw new LinealException(ErrorCode.STORE_UNSUPPORTED, message);
    }
  }

  public List<LogRecord> createStopRequests(List<String> runningJobIds) {
    return recordKinds.stream()
        .filter(kind -> recordKinds.count(kind) >= MAX_REJECTION_COUNT)
        .map(RecordKind::jobId)
        .filter(runningJobIds::contains)
        .distinct()
        .<LogRecord>map(id -> new LogRecord.StopRequested(id, ErrorCode.STORE_UNSUPPORTED, message))
        .toList();
  }
}
