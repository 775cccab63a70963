package io.lineal.testing.faults.commit;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.fixtures.FaultyProxy;
import io.lineal.testing.faults.cluster.Disks;
import io.lineal.testing.faults.cluster.LogFaults;
import io.lineal.testing.faults.commit.CatalogGateway.CommitRequest;
import io.lineal.testing.faults.history.CommitFaultKind;
import io.lineal.testing.faults.history.HistoryEvent.CommitFault;
import io.lineal.testing.faults.history.HistoryEvent.GatewayReply;
import io.lineal.testing.faults.history.HistoryFile;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Injects one commit fault at a time, each kind once per round, and times it to an open commit. Its
 * random stream is separate from that of the process faults.
 */
public final class CommitFaultInjector implements AutoCloseable {
  /**
   * What the faults act on.
   *
   * @param directory receives backups and unmounted directories
   * @param state null, like {@code service}, for standalone runs
   */
  public record Targets(
      Path directory,
      Path warehouse,
      @Nullable Path state,
      @Nullable JobService service,
      @Nullable FaultyProxy catalogProxy,
      LogFaults logs,
      ForeignMaintenance maintenance) {}

  /** {@code maxOutage} bounds the time without a mount. */
  public record Schedule(List<CommitFaultKind> kinds, Duration maxOutage, long seed) {}

  private static final long COMMIT_WAIT_MILLIS = 15_000;
  private static final long FAULT_INTERVAL_MILLIS = 1000;
  private static final long END_TIMEOUT_MILLIS = 180_000;
  private static final long LOG_AGE_MILLIS = 2500;

  /** Longer than the first two cleanup passes of a job. */
  private static final long CLEANUP_MILLIS = 3000;

  private static final int REPLACED_REPLY_COUNT = 8;
  private static final List<Integer> COMMON_STATUSES =
      List.of(200, 302, 400, 401, 403, 404, 408, 409, 419, 429, 500, 502, 504);
  private static final String CATALOG_ERROR =
      "{\"error\": {\"message\": \"injected\", \"type\": \"Error\"}}";
  private static final List<String> BODIES = List.of("", "<html>Gateway</html>", CATALOG_ERROR);

  private final Targets targets;
  private final Schedule schedule;
  private final LoadGate gate;
  private final HistoryFile history;
  private final SplittableRandom random;
  private final @Nullable CatalogGateway gateway;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Future<?> scheduling;
  private volatile boolean stopped;
  private int directoryCount;

  public CommitFaultInjector(
      Targets targets, Schedule schedule, LoadGate gate, HistoryFile history) {
    this.targets = targets;
    this.schedule = schedule;
    this.gate = gate;
    this.history = history;
    random = new SplittableRandom(~schedule.seed());
    gateway = targets.catalogProxy() == null ? null : new CatalogGateway(targets.catalogProxy());
    gate.setPendingFaults(true);
    scheduling = threads.submit(this::scheduleFaults);
  }

  /** Waits until the current fault is undone. */
  @Override
  public void close() throws ExecutionException {
    stopped = true;
    try (threads) {
      scheduling.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private Void scheduleFaults() throws IOException, InterruptedException {
    try {
      while (!stopped && !targets.maintenance().hasTable()) {
        Thread.sleep(100);
      }
      List<CommitFaultKind> kinds = new ArrayList<>(schedule.kinds());
      for (int index = 0;
          !stopped && (index > 0 || gate.hasPendingFaults() || gate.hasPendingJobs());
          index = (index + 1) % kinds.size()) {
        if (index == 0) {
          Collections.shuffle(kinds, random);
        }
        long startMillis = history.getTimeMillis();
        String target = injectFault(kinds.get(index));
        if (target != null) {
          history.recordEvent(
              new CommitFault(startMillis, history.getTimeMillis(), kinds.get(index), target));
        }
        if (kinds.get(index) == CommitFaultKind.RESTORE_OLD_LOG) {
          // Compaction and expiry would erase the commits that these jobs must adopt.
          gate.waitForRunningJobs();
        }
        if (index == kinds.size() - 1) {
          gate.setPendingFaults(false);
        }
        Thread.sleep(FAULT_INTERVAL_MILLIS);
      }
    } finally {
      gate.setPendingFaults(false);
    }
    return null;
  }

  /** Returns the affected table, "" if the fault is not limited to one, or null if it had none. */
  private @Nullable String injectFault(CommitFaultKind kind)
      throws IOException, InterruptedException {
    switch (kind) {
      case RESTORE_OLD_LOG -> restoreOldLog();
      case RUN_COPIED_LOG -> runCopiedLog();
      case UNMOUNT_WAREHOUSE -> unmountDirectory(targets.warehouse());
      case UNMOUNT_STATE -> unmountDirectory(Objects.requireNonNull(targets.state()));
      case REPLACE_COMMIT_REPLIES -> replaceReplies(Objects.requireNonNull(gateway));
      case DELAY_COMMIT -> {
        return delayCommit(Objects.requireNonNull(gateway));
      }
      case EXPIRE_SNAPSHOTS, COMPACT_TABLE, COMPACT_AND_EXPIRE -> {
        maintainTable(kind);
        return targets.maintenance().getTableName();
      }
    }
    return "";
  }

  private void restoreOldLog() throws IOException, InterruptedException {
    Path backup = allocateDirectory();
    waitForStagedFiles("data");
    try (var _ = gate.blockRequests()) {
      targets.logs().copyLog(backup);
      Thread.sleep(LOG_AGE_MILLIS);
      targets.logs().restoreLog(backup);
      gate.recordRestore();
    }
  }

  /** A copy of a cluster's state may run only once the original has ended its jobs. */
  private void runCopiedLog() throws IOException, InterruptedException {
    Path backup = allocateDirectory();
    waitForStagedFiles("data");
    targets.logs().copyLog(backup);
    if (targets.state() != null) {
      gate.waitForRunningJobs();
    }
    targets.logs().runCopy(backup);
  }

  /** Puts an empty directory in its place. What is written there is hidden by the next mount. */
  private void unmountDirectory(Path mountPoint) throws IOException, InterruptedException {
    Path fileSystem = allocateDirectory();
    waitForStagedFiles("data");
    try (var _ = gate.blockRequests();
        var _ = gate.blockReads()) {
      Files.move(mountPoint, fileSystem);
      Files.createDirectories(mountPoint);
      Thread.sleep(random.nextLong(schedule.maxOutage().toMillis() + 1));
      while (Files.exists(fileSystem)) {
        try {
          Files.move(fileSystem, mountPoint, StandardCopyOption.ATOMIC_MOVE);
        } catch (FileSystemException _) {
          Files.move(mountPoint, allocateDirectory());
        }
      }
    }
  }

  private void replaceReplies(CatalogGateway catalog) throws IOException, InterruptedException {
    for (int count = 0; count < REPLACED_REPLY_COUNT && !stopped; count++) {
      int status =
          random.nextInt(4) == 0
              ? random.nextInt(200, 600)
              : COMMON_STATUSES.get(random.nextInt(COMMON_STATUSES.size()));
      String body = BODIES.get(random.nextInt(BODIES.size()));
      int timing = random.nextInt(3);
      long delayMillis = random.nextLong(1000);
      CommitRequest request = catalog.takeRequest(_ -> true, COMMIT_WAIT_MILLIS);
      if (request == null) {
        continue;
      }
      boolean isLate = timing == 0;
      boolean isApplied = timing != 2 && !isLate && request.applyRequest();
      request.sendReply(status, body);
      history.recordEvent(
          new GatewayReply(request.jobId(), status, body.equals(CATALOG_ERROR), isApplied));
      if (isLate) {
        var _ =
            threads.submit(
                () -> {
                  Thread.sleep(delayMillis);
                  return request.applyRequest();
                });
      }
    }
  }

  /** Only a table of one client keeps its base version until the delayed request arrives. */
  private @Nullable String delayCommit(CatalogGateway catalog)
      throws IOException, InterruptedException {
    int status = random.nextBoolean() ? 400 : 404;
    // The first round must have each fault, and keeps the load running.
    long timeoutMillis = gate.hasPendingFaults() ? END_TIMEOUT_MILLIS : COMMIT_WAIT_MILLIS;
    CommitRequest request =
        catalog.takeRequest(commit -> commit.table().startsWith("client"), timeoutMillis);
    if (request == null) {
      return null;
    }
    catalog.rejectJob(request.jobId(), status);
    request.sendReply(504, "");
    try (var _ = gate.blockRequests()) {
      waitForEnd(request.jobId());
      Thread.sleep(CLEANUP_MILLIS);
      history.recordEvent(new GatewayReply(request.jobId(), 504, false, request.applyRequest()));
      catalog.releaseJob(request.jobId());
      submitQuery(request.table());
    }
    return request.table();
  }

  /** Its planning completes a blocked transaction, also if no further job writes the table. */
  private void submitQuery(String table) throws InterruptedException {
    JobRequest query =
        new JobRequest(
            "SELECT 1 FROM %s LIMIT 0".formatted(table),
            Map.of(),
            targets.maintenance().getWarehouseAddress());
    long deadlineMillis = history.getTimeMillis() + END_TIMEOUT_MILLIS;
    while (true) {
      try {
        Objects.requireNonNull(targets.service()).submitJob(query);
        return;
      } catch (LinealException e) {
        if (e.getCode() == ErrorCode.TABLE_NOT_FOUND) {
          // The creation was revoked.
          return;
        }
        if (e.getCode().getCategory() != ErrorCode.Category.TRANSIENT
            || history.getTimeMillis() > deadlineMillis) {
          throw e;
        }
        Thread.sleep(200);
      }
    }
  }

  private void waitForEnd(String jobId) throws InterruptedException {
    JobService service = Objects.requireNonNull(targets.service());
    long deadlineMillis = history.getTimeMillis() + END_TIMEOUT_MILLIS;
    while (history.getTimeMillis() < deadlineMillis) {
      try {
        if (service.waitForJob(jobId, Duration.ofSeconds(1)).state().isTerminal()) {
          return;
        }
      } catch (LinealException _) {
        // A process fault has taken the leader.
        Thread.sleep(200);
      }
    }
    throw new IllegalStateException(
        "Job %s has not ended %d ms after its commit was first rejected"
            .formatted(jobId, END_TIMEOUT_MILLIS));
  }

  /** A REST commit is held open at the gateway. One to a directory races with the maintenance. */
  private void maintainTable(CommitFaultKind kind) throws IOException, InterruptedException {
    ForeignMaintenance table = targets.maintenance();
    boolean appliesRequest = random.nextBoolean() || kind != CommitFaultKind.COMPACT_TABLE;
    CommitRequest request = null;
    if (gateway == null) {
      waitForStagedFiles("metadata");
    } else {
      request =
          gateway.takeRequest(
              commit -> commit.table().equals(table.getTableName()), COMMIT_WAIT_MILLIS);
    }
    boolean isApplied = request != null && appliesRequest && request.applyRequest();
    // A stream of new jobs would win every race.
    try (var _ = gate.blockRequests()) {
      if (kind != CommitFaultKind.EXPIRE_SNAPSHOTS) {
        table.compactTable();
      }
      if (kind != CommitFaultKind.COMPACT_TABLE) {
        // The child of a snapshot would still name it.
        table.appendNoFile();
        table.appendNoFile();
        try (var _ = gate.blockReads()) {
          table.expireSnapshots();
        }
      }
    } finally {
      if (request != null) {
        request.sendReply(504, "");
        history.recordEvent(new GatewayReply(request.jobId(), 504, false, isApplied));
      }
    }
  }

  /** Waits until a job creates its directory in the shared table's "data" or "metadata". */
  private void waitForStagedFiles(String directoryName) throws IOException, InterruptedException {
    Path directory =
        targets.warehouse().resolve(targets.maintenance().getTableName()).resolve(directoryName);
    Set<Path> knownEntries = new HashSet<>(Disks.listEntries(directory));
    long deadlineMillis = history.getTimeMillis() + COMMIT_WAIT_MILLIS;
    while (!stopped
        && history.getTimeMillis() < deadlineMillis
        && Disks.listEntries(directory).stream()
            .noneMatch(entry -> knownEntries.add(entry) && Files.isDirectory(entry))) {
      Thread.sleep(2);
    }
    Thread.sleep(random.nextLong(directoryName.equals("data") ? 400 : 20));
  }

  private Path allocateDirectory() {
    return targets.directory().resolve("commit-fault-" + ++directoryCount);
  }
}
