package io.lineal.testing.faults;

import io.lineal.client.JobService;
import io.lineal.core.error.LinealException;
import io.lineal.testing.faults.history.HistoryChecker;
import io.lineal.testing.faults.history.HistoryEvent;
import io.lineal.testing.faults.history.HistoryEvent.FileScan;
import io.lineal.testing.faults.history.HistoryFile;
import io.lineal.testing.faults.workload.Workload;
import io.lineal.testing.faults.workload.WorkloadData;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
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

  private final FaultTestCommand options;
  private final WorkloadData data;
  private final TableObserver observer;
  private final HistoryFile history;
  private final AtomicLong lastMarker = new AtomicLong();
  private final CountDownLatch runningClients;

  LoadGenerator(
      FaultTestCommand options, WorkloadData data, TableObserver observer, HistoryFile history) {
    this.options = options;
    this.data = data;
    this.observer = observer;
    this.history = history;
    this.runningClients = new CountDownLatch(options.clientCount);
  }

  /** Runs all jobs. {@code storeLister} lists the files in the store that no table references. */
  void runJobs(Supplier<JobService> serviceFactory, Supplier<List<String>> storeLister)
      throws InterruptedException, ExecutionException {
    List<Callable<Void>> tasks = new ArrayList<>();
    for (int index = 0; index < options.clientCount; index++) {
      JobClient client =
          new JobClient(
              index, serviceFactory.get(), data, observer.getWarehouse().getAddress(), history);
      tasks.add(() -> runClient(client));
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
    }
  }

  private Void runClient(JobClient client) throws IOException, InterruptedException {
    try {
      for (long marker = lastMarker.incrementAndGet();
          marker <= options.jobCount && history.getTimeMillis() < options.duration.toMillis();
          marker = lastMarker.incrementAndGet()) {
        Workload workload = options.workloads.get((int) (marker % options.workloads.size()));
        try {
          for (String table :
              client.runJob(
                  marker, workload, new SplittableRandom(options.seed * 1_000_003 + marker))) {
            observer.recordRead(table);
          }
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
        .map(HistoryEvent.ExpectedOutput::table)
        .distinct()
        .toList();
  }

  private FileScan scanFiles(Supplier<List<String>> fileLister, boolean last) {
    while (true) {
      try {
        return new FileScan(history.getTimeMillis(), last, fileLister.get());
      } catch (RuntimeException e) {
        if (!TableObserver.isStoreUnavailable(e)) {
          throw e;
        }
      }
    }
  }
}
