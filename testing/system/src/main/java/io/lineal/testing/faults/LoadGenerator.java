package io.lineal.testing.faults;

import io.lineal.core.error.LinealException;
import io.lineal.testing.faults.check.HistoryChecker;
import io.lineal.testing.faults.commit.LoadGate;
import io.lineal.testing.faults.history.CommitFaultKind;
import io.lineal.testing.faults.history.HistoryEvent.ExpectedOutput;
import io.lineal.testing.faults.history.HistoryEvent.FileScan;
import io.lineal.testing.faults.history.HistoryEvent.ReadFailure;
import io.lineal.testing.faults.history.HistoryEvent.Submission;
import io.lineal.testing.faults.history.HistoryFile;
import io.lineal.testing.faults.workload.Workload;
import io.lineal.testing.faults.workload.WorkloadData;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Concurrent clients, table readers and scans for stray files, which all record into one history.
 */
final class LoadGenerator {
  private static final int READER_COUNT = 2;
  private static final Duration READ_INTERVAL = Duration.ofMillis(500);
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(20);

  /** Half of the jobs have the default checkpoint mode. */
  private static final List<Map<String, String>> CHECKPOINT_SETTINGS =
      List.of(
          Map.of(),
          Map.of(),
          Map.of(),
          Map.of(),
          Map.of("checkpoint.target", "peer"),
          Map.of("checkpoint", "always"),
          Map.of("checkpoint", "never"),
          Map.of("checkpoint", "always", "checkpoint.target", "peer"));

  private static final List<Map<String, String>> PLAN_SETTINGS =
      List.of(
          Map.of(),
          Map.of("shuffle.partitions", "24", "scan.tasks", "12"),
          Map.of("shuffle.partitions", "16", "scan.tasks", "16", "join.broadcast_threshold", "0"),
          Map.of(
              "shuffle.partitions", "500", "scan.tasks", "100", "join.broadcast_threshold", "64k"));

  private final FaultTestCommand options;
  private final WorkloadData data;
  private final TableObserver observer;
  private final HistoryFile history;
  private final LoadGate gate;
  private final AtomicLong lastMarker = new AtomicLong();
  private final CountDownLatch runningClients;

  LoadGenerator(
      FaultTestCommand options,
      WorkloadData data,
      TableObserver observer,
      HistoryFile history,
      LoadGate gate) {
    this.gate = gate;
    this.options = options;
    this.data = data;
    this.observer = observer;
    this.history = history;
    this.runningClients = new CountDownLatch(options.clientCount);
  }

  /** Runs all jobs. {@code storeLister} lists the files in the store that no table references. */
  void runJobs(Supplier<JobClient> clientFactory, Supplier<List<String>> storeLister)
      throws InterruptedException, ExecutionException {
    List<Callable<Void>> tasks = new ArrayList<>();
    for (int index = 0; index < options.clientCount; index++) {
      JobClient client = clientFactory.get();
      int clientIndex = index;
      tasks.add(() -> runClient(client, clientIndex));
    }
    tasks.addAll(Collections.nCopies(READER_COUNT, this::readTables));
    tasks.add(
        () -> {
          while (!runningClients.await(SCAN_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
            history.recordEvent(scanFiles(storeLister, false));
          }
          return null;
        });
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Void> result : threads.invokeAll(tasks)) {
        result.get();
      }
    }
  }

  /**
   * Waits for cleanup, records the files that remain, and reads what cleanup left of each table.
   */
  void recordFinalState(Supplier<List<String>> fileLister)
      throws IOException, InterruptedException {
    long deadlineMillis = history.getTimeMillis() + HistoryChecker.CLEANUP_TIMEOUT.toMillis();
    FileScan scan = scanFiles(fileLister, true);
    while (!scan.files().isEmpty() && scan.startMillis() < deadlineMillis) {
      Thread.sleep(1000);
      scan = scanFiles(fileLister, true);
    }
    history.recordEvent(scan);
    for (String table : listTables()) {
      observer.recordRead(table);
      if (table.startsWith("client")
          && options.commitFaultKinds.contains(CommitFaultKind.DELAY_COMMIT)) {
        // The job that follows a blocked transaction replaces its rows at once.
        observer.recordAllVersions(table);
      }
    }
    observer.recordAllVersions(WorkloadData.PARTITIONED_TABLE);
  }

  private Void runClient(JobClient client, int clientIndex) throws Exception {
    try {
      for (long marker = lastMarker.incrementAndGet();
          (marker <= options.jobCount || gate.hasPendingFaults() || gate.hasPendingMaintenance())
              && history.getTimeMillis() < options.duration.toMillis();
          marker = lastMarker.incrementAndGet()) {
        if (marker == options.jobCount && options.awaitsFault) {
          history.waitForFault();
        }
        if (marker >= options.jobCount) {
          gate.markJobsStarted();
        }
        Workload workload = options.workloads.get((int) (marker % options.workloads.size()));
        try (var _ = gate.startJob(marker)) {
          runJob(client, clientIndex, marker, workload);
        } catch (LinealException | TimeoutException e) {
          // The checker reports the missing outcome.
          System.err.printf("The client of job %d (%s) stopped: %s%n", marker, workload, e);
          break;
        }
      }
    } finally {
      runningClients.countDown();
    }
    return null;
  }

  private void runJob(JobClient client, int clientIndex, long marker, Workload workload)
      throws Exception {
    SplittableRandom random = new SplittableRandom(options.seed * 1_000_003 + marker);
    Map<String, String> settings =
        new TreeMap<>(CHECKPOINT_SETTINGS.get(random.nextInt(CHECKPOINT_SETTINGS.size())));
    settings.putAll(PLAN_SETTINGS.get(random.nextInt(PLAN_SETTINGS.size())));
    if (marker % 2 == 0) {
      // These shuffles are too small for the default to prefetch them.
      settings.put("shuffle.prefetch", marker % 8 == 4 ? "disk" : "always");
      settings.put("shuffle.relay_threshold", marker % 8 == 0 ? "1g" : "0");
    }
    if (marker % 5 < 2) {
      // A local cluster has no network, so the default would never do this.
      settings.put("shuffle.copartition", "always");
    }
    if (marker % 7 < 4) {
      // The default filters an outer join's preserved rows only on a cluster with remote workers.
      settings.put("join.shared_filter", "always");
    }
    settings.putAll(workload.getSettings());
    List<ExpectedOutput> outputs = data.getExpectedOutputs(workload, clientIndex);
    String script =
        workload.createScript(outputs.stream().map(ExpectedOutput::table).toList(), marker);
    Submission job =
        new Submission(
            history.getTimeMillis(),
            marker,
            workload.name(),
            settings,
            workload.isQuery() ? List.of() : outputs,
            workload.isQuery() ? outputs.getFirst() : null);
    history.recordEvent(job);
    client.runJob(
        job, data.createRequest(script, observer.getWarehouse().getAddress(), settings), random);
    for (ExpectedOutput output : job.outputs()) {
      observer.recordRead(output.table());
    }
  }

  private Void readTables() throws IOException, InterruptedException {
    List<String> tables = listTables();
    while (!runningClients.await(READ_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
      observer.recordRead(tables.get(ThreadLocalRandom.current().nextInt(tables.size())));
    }
    return null;
  }

  private List<String> listTables() {
    return IntStream.range(0, options.clientCount)
        .boxed()
        .flatMap(
            index ->
                options.workloads.stream()
                    .flatMap(workload -> data.getExpectedOutputs(workload, index).stream()))
        .map(ExpectedOutput::table)
        .distinct()
        .toList();
  }

  private FileScan scanFiles(Supplier<List<String>> fileLister, boolean last) {
    while (true) {
      try (var _ = gate.startRead()) {
        return new FileScan(history.getTimeMillis(), last, fileLister.get());
      } catch (RuntimeException e) {
        if (!TableObserver.isStoreUnavailable(e)) {
          history.recordEvent(new ReadFailure(history.getTimeMillis(), "*", e.toString()));
          return new FileScan(history.getTimeMillis(), last, List.of());
        }
      }
    }
  }
}
