package io.lineal.testing.faults;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Submits, one after another, queries that demand too much planning, CPU time or memory. */
final class BadQueryStream {
  /** An endless query is cancelled after this time. */
  private static final Duration CANCEL_DELAY = Duration.ofSeconds(5);

  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration ABANDON_DELAY = Duration.ofSeconds(1);
  private static final Duration END_TIMEOUT = Duration.ofMinutes(2);

  private static final String ENDLESS_QUERY =
      "SELECT repeat('word ', 30) || id || '!' RLIKE r'^(\\w+\\s*){1,40}$' FROM range(4)";

  private static final Set<Object> VALID_OUTCOMES =
      Set.of(JobState.SUCCEEDED, ErrorCode.OUT_OF_MEMORY, ErrorCode.SQL_UNSUPPORTED);

  /** As many as a coordinator plans at once. */
  private static final int ABANDONED_SUBMIT_COUNT = 8;

  private static final int USER_JAR_JOB_COUNT = 5;

  private static final String CONSTANT_BACKTRACKING =
      "SELECT repeat('word ', 30) || '!' RLIKE r'^(\\w+\\s*){1,40}$'";

  private final JobService service;
  private final String jarUri;
  private final List<String> violations = new ArrayList<>();
  private final CompletableFuture<Void> completion;
  private volatile boolean stopRequested;

  /** The archive at {@code jarUri} has the function {@code delay_row}. */
  BadQueryStream(JobService service, String jarUri) {
    this.jarUri = jarUri;
    this.service = service;
    completion = CompletableFuture.runAsync(this::runQueries, Thread.ofPlatform().daemon()::start);
  }

  /** Returns once every query has run at least once. */
  List<String> stopAndListViolations() {
    stopRequested = true;
    completion.join();
    return violations;
  }

  private void runQueries() {
    do {
      createQueries().forEach((name, sql) -> runQuery(name, createRequest(sql, List.of())));
      abandonSubmits();
      // The first of these jobs is planned only after the abandoned planning has ended.
      for (int index = 0; index < USER_JAR_JOB_COUNT; index++) {
        runQuery("user jar", createRequest("SELECT delay_row(id) FROM range(1)", List.of(jarUri)));
      }
    } while (!stopRequested);
  }

  private static JobRequest createRequest(String sql, List<String> jarUris) {
    return new JobRequest(sql, Map.of(), null, Map.of(), Map.of(), jarUris, null);
  }

  /** The interrupt keeps the client from resending its request. */
  private void abandonSubmits() {
    Callable<JobStatus> submit =
        () -> service.submitJob(createRequest(CONSTANT_BACKTRACKING, List.of()));
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<JobStatus>> submits =
          threads.invokeAll(
              Collections.nCopies(ABANDONED_SUBMIT_COUNT, submit),
              ABANDON_DELAY.toMillis(),
              TimeUnit.MILLISECONDS);
      if (!submits.stream().allMatch(Future::isCancelled)) {
        violations.add("A submit with an endless constant ended before its client left");
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("The stream of bad queries was interrupted", e);
    }
  }

  private void runQuery(String name, JobRequest request) {
    long startNanos = System.nanoTime();
    boolean isEndless = request.sql().equals(ENDLESS_QUERY);
    Object outcome;
    try {
      String jobId = service.submitJob(request).jobId();
      if (isEndless) {
        service.waitForJob(jobId, CANCEL_DELAY);
        service.cancelJob(jobId);
      }
      JobStatus status = service.waitForJob(jobId, isEndless ? CANCEL_TIMEOUT : END_TIMEOUT);
      outcome = status.errorCode() == null ? status.state() : status.errorCode();
    } catch (LinealException e) {
      outcome = e.getCode();
    }
    System.out.printf(
        "Bad query '%s': %s after %.1f s%n", name, outcome, (System.nanoTime() - startNanos) / 1e9);
    if (isEndless ? !outcome.equals(ErrorCode.CANCELLED) : !VALID_OUTCOMES.contains(outcome)) {
      violations.add("Bad query '%s' ended with %s".formatted(name, outcome));
    }
  }

  private static Map<String, String> createQueries() {
    Map<String, String> queries = new LinkedHashMap<>();
    queries.put(
        "doubling aliases",
        "SELECT id a0, " + joinItems(21, "a%1$d + a%1$d a%2$d", ", ") + " FROM range(1)");
    queries.put(
        "nested CASE",
        "SELECT "
            + "CASE ".repeat(40)
            + "id"
            + " WHEN 1 THEN 2 WHEN 2 THEN 3 ELSE 1 END".repeat(40)
            + " FROM range(1)");
    queries.put(
        "nested BETWEEN",
        "SELECT "
            + "(".repeat(40)
            + "id > 0"
            + " BETWEEN false AND true)".repeat(40)
            + " FROM range(1)");
    queries.put(
        "nested structs",
        "SELECT " + "struct(".repeat(30) + "id" + ")".repeat(30) + " FROM range(1)");
    queries.put(
        "300-way join",
        "SELECT count(*) FROM range(2) t0 "
            + joinItems(300, "JOIN range(2) t%2$d ON t%1$d.id = t%2$d.id", " "));
    queries.put(
        "50,000 columns",
        "SELECT " + joinItems(50_000, "id + %1$d c%2$d", ", ") + " FROM range(1)");
    queries.put("backtracking", ENDLESS_QUERY);
    queries.put("constant backtracking", CONSTANT_BACKTRACKING);
    queries.put("large sequence", "SELECT size(sequence(id, id + 90000000)) FROM range(100)");
    queries.put(
        "large group",
        "SELECT max(size(ids)) FROM (SELECT collect_list(md5(string(id))) ids FROM range(20000000) GROUP BY if(id % 10 < 3, 0, id % 1000))");
    queries.put(
        "large window",
        "SELECT count(*) FROM (SELECT dense_rank() OVER (ORDER BY id % 2) ranking, repeat(md5(string(id)), 8) text FROM range(1200000)) WHERE ranking <= 3 AND length(text) > 0");
    queries.put(
        "EXCEPT ALL",
        "SELECT count(*) FROM (SELECT id % 2, e FROM range(400000) LATERAL VIEW explode(array(1, 1, 2)) AS e EXCEPT ALL SELECT 0, 1)");
    return queries;
  }

  /** Formats each index and its successor. */
  private static String joinItems(int count, String format, String separator) {
    return IntStream.range(0, count)
        .mapToObj(index -> format.formatted(index, index + 1))
        .collect(Collectors.joining(separator));
  }
}
