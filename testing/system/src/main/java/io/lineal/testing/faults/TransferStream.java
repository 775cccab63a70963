package io.lineal.testing.faults;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs transactions that append to two tables, single commits that remove their markers, and
 * queries of both tables. Each query must see a whole number of transactions, and every confirmed
 * one.
 */
final class TransferStream {
  private static final Duration END_TIMEOUT = Duration.ofMinutes(5);
  private static final String TRANSFER =
      "INSERT INTO debits SELECT 1 AS amount; INSERT INTO credits SELECT 1 AS amount";
  private static final String SINGLE_COMMIT = "INSERT INTO credits SELECT 0 AS amount";

  /** Reads another table, so it announces itself, and its cleanup archives that. */
  private static final String DERIVED_COMMIT =
      "INSERT INTO credits SELECT min(amount) - 1 AS amount FROM debits";

  private static final String QUERY =
      "SELECT (SELECT sum(amount) FROM debits), (SELECT sum(amount) FROM credits)";

  private final JobService service;
  private final String warehouse;
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private final AtomicInteger transferCount = new AtomicInteger();
  private final AtomicInteger derivedCommitCount = new AtomicInteger();
  private final AtomicInteger queryCount = new AtomicInteger();
  private final List<CompletableFuture<Void>> loops;
  private volatile boolean stopRequested;

  TransferStream(JobService service, String warehouse) {
    this.service = service;
    this.warehouse = warehouse;
    loops = Stream.<Runnable>of(this::writeTables, this::readTables).map(this::startLoop).toList();
  }

  /** Returns after a last transaction and query, which must succeed because no fault remains. */
  List<String> stopAndListViolations() {
    stopRequested = true;
    loops.forEach(CompletableFuture::join);
    int earlierTransferCount = transferCount.get();
    int earlierDerivedCount = derivedCommitCount.get();
    int earlierQueryCount = queryCount.get();
    writeTables();
    readTables();
    if (transferCount.get() == earlierTransferCount
        || derivedCommitCount.get() == earlierDerivedCount
        || queryCount.get() == earlierQueryCount) {
      violations.add("P4: a transfer, its derived commit or its query has failed after the faults");
    }
    System.out.printf("Transfers: %s, with %s queries%n", transferCount, queryCount);
    return List.copyOf(violations);
  }

  private CompletableFuture<Void> startLoop(Runnable step) {
    return CompletableFuture.runAsync(
        () -> {
          while (!stopRequested) {
            step.run();
          }
        },
        Thread.ofPlatform().daemon()::start);
  }

  private void writeTables() {
    if (runJob(TRANSFER) != null) {
      transferCount.incrementAndGet();
      var _ = runJob(SINGLE_COMMIT);
      if (runJob(DERIVED_COMMIT) != null) {
        derivedCommitCount.incrementAndGet();
      }
    }
  }

  private void readTables() {
    int confirmedCount = transferCount.get();
    List<@Nullable Object> sums = runJob(QUERY);
    if (sums == null) {
      return;
    }
    queryCount.incrementAndGet();
    if (!Objects.equals(sums.getFirst(), sums.getLast())
        || !(sums.getFirst() instanceof Long sum && sum >= confirmedCount)) {
      violations.add(
          "P3: after %d confirmed transfers, a query has read the sums %s"
              .formatted(confirmedCount, sums));
    }
  }

  /** Returns the values of the job's result, or null if a fault has kept it from succeeding. */
  private @Nullable List<@Nullable Object> runJob(String sql) {
    ErrorCode code;
    String message;
    try {
      JobRequest request =
          new JobRequest(sql, Map.of(), warehouse).withSubmissionKey(UUID.randomUUID().toString());
      JobStatus status = service.waitForJob(service.submitJob(request).jobId(), END_TIMEOUT);
      if (status.state() == JobState.SUCCEEDED) {
        List<@Nullable Object> values = new ArrayList<>();
        if (sql.equals(QUERY)) {
          service.readResult(status.jobId(), 0, values::addAll);
        }
        return values;
      }
      code = Objects.requireNonNullElse(status.errorCode(), ErrorCode.INTERNAL);
      message = status.errorMessage();
    } catch (LinealException e) {
      code = e.getCode();
      message = e.getMessage();
    }
    if (code == ErrorCode.INTERNAL || code == ErrorCode.INPUT_CHANGED) {
      violations.add("P4: '%s' ended with %s: %s".formatted(sql, code, message));
    }
    return null;
  }
}
