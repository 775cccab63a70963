package io.lineal.coordinator.log;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.Threads;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.format.splits.ManifestFormat;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Writes split manifests before their job is logged, and deletes those of jobs that do not run.
 *
 * <p>The log cannot own a manifest that precedes the job's record. So an owner record in the state
 * directory comes first, by which any later leader finds the manifests of an interrupted submit.
 */
public final class SplitListStore {
  /** Finds what a paused earlier leader has written since. */
  private static final Duration SWEEP_INTERVAL = Duration.ofMinutes(5);

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

  /** An interrupted submit may have a write in flight, so its directory is deleted repeatedly. */
  private static final Duration UNLOGGED_OWNER_RETENTION = Duration.ofHours(1);

  private final CoordinatorClock clock;
  private final Store store;
  private final StateLayout layout;
  private final OriginalState originalState;
  private final Supplier<Set<String>> runningIdReader;
  private final Runnable leadershipCheck;
  private final Set<String> submittingJobIds = ConcurrentHashMap.newKeySet();

  /** The jobs with an owner record that are known to have reached the log. */
  private final Set<String> loggedJobIds = ConcurrentHashMap.newKeySet();

  private final Map<String, Long> firstDeletionNanos = new HashMap<>();
  private final Semaphore sweepRequests = new Semaphore(0);

  /**
   * Creates the store of one term.
   *
   * @param runningIdReader returns the logged jobs whose end is not durable
   * @param leadershipCheck throws if the term has a successor
   */
  public SplitListStore(
      Store store,
      StateLayout layout,
      Supplier<Set<String>> runningIdReader,
      Runnable leadershipCheck,
      CoordinatorClock clock) {
    this.clock = clock;
    this.store = store;
    this.layout = layout;
    this.originalState = new OriginalState(store, layout.rootUri(), clock);
    this.runningIdReader = runningIdReader;
    this.leadershipCheck = leadershipCheck;
  }

  /** Writes the manifests, and then runs {@code submit}, which returns the id of a logged job. */
  public String storeAndSubmit(StoredSplits splits, Supplier<String> submit) {
    if (splits.manifests().isEmpty()) {
      return submit.get();
    }
    JobSubmission job = splits.job();
    submittingJobIds.add(job.jobId());
    try {
      writeOwnerRecord(job);
      String directoryUri = JobLayout.getSplitDirectory(job.rootUri(), job.jobId());
      for (ManifestFormat.EncodedManifest encoded : splits.manifests()) {
        store.putEquivalentObject(
            List.of(encoded.manifest().resolveUri(directoryUri)), encoded.content());
      }
      String loggedId = submit.get();
      loggedJobIds.add(job.jobId());
      return loggedId;
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.NOT_LEADER) {
        // After a long pause, the successor has deleted the first record.
        Threads.runLoggingFailure(() -> writeOwnerRecord(job));
      }
      throw e;
    } finally {
      submittingJobIds.remove(job.jobId());
      sweepRequests.release();
    }
  }

  /** Called once a job's end is durable. */
  public void handleJobEnd(String jobId) {
    if (loggedJobIds.contains(jobId)) {
      sweepRequests.release();
    }
  }

  public void runSweeps() throws InterruptedException {
    while (true) {
      Duration delay = SWEEP_INTERVAL;
      try {
        deleteUnusedManifests();
      } catch (RuntimeException e) {
        boolean hasTermEnded =
            e instanceof LinealException failure && failure.getCode() == ErrorCode.NOT_LEADER;
        if (!hasTermEnded && !Thread.currentThread().isInterrupted()) {
          Threads.logFailure(e);
        }
        delay = RETRY_INTERVAL;
      }
      if (sweepRequests.tryAcquire(delay.toMillis(), TimeUnit.MILLISECONDS)) {
        sweepRequests.drainPermits();
      }
    }
  }

  /**
   * The order matters. A listed job that is not being submitted has either reached the log or never
   * will, unless it is a successor's, which the last check excludes.
   */
  void deleteUnusedManifests() {
    List<String> listedIds = listOwnerIds();
    if (listedIds.isEmpty()) {
      return;
    }
    Set<String> unusedIds = new HashSet<>(listedIds);
    unusedIds.removeAll(submittingJobIds);
    runningIdReader.get().stream().filter(unusedIds::contains).forEach(loggedJobIds::add);
    // Read again, because a job that has ended meanwhile requested no sweep.
    unusedIds.removeAll(runningIdReader.get());
    if (!unusedIds.isEmpty()) {
      leadershipCheck.run();
      unusedIds.forEach(this::deleteManifests);
    }
  }

  /** For a state directory that is discarded after its last term. */
  public void deleteAllManifests() {
    listOwnerIds().forEach(this::deleteManifests);
  }

  private List<String> listOwnerIds() {
    return store.listObjects(layout.getSplitOwnerDirectory()).stream()
        .map(object -> Uris.getFileName(object.uri()))
        .filter(name -> name.matches(JobLayout.GENERATED_JOB_ID))
        .toList();
  }

  private void deleteManifests(String jobId) {
    byte[] record = store.readObject(getOwnerUri(jobId));
    List<String> lines =
        record == null ? List.of() : new String(record, StandardCharsets.UTF_8).lines().toList();
    // A state directory that was moved or copied has taken its manifests along.
    deleteDirectory(JobLayout.getSplitDirectory(layout.rootUri(), jobId));
    if (lines.size() == 2 && !lines.getLast().equals(layout.rootUri())) {
      originalState.checkStateInactive(lines.getFirst());
      deleteDirectory(JobLayout.getSplitDirectory(lines.getLast(), jobId));
    }
    long nowNanos = clock.readNanos();
    if (loggedJobIds.contains(jobId)
        || nowNanos - firstDeletionNanos.computeIfAbsent(jobId, _ -> nowNanos)
            > UNLOGGED_OWNER_RETENTION.toNanos()) {
      store.deleteObjects(List.of(getOwnerUri(jobId)));
      loggedJobIds.remove(jobId);
      firstDeletionNanos.remove(jobId);
    }
  }

  private void deleteDirectory(String directoryUri) {
    store.deleteObjects(
        store.listObjects(directoryUri).stream().map(Store.ObjectInfo::uri).toList());
    store.deleteEmptyDirectories(directoryUri);
  }

  /** The record has two lines: the URI of the state directory, and the job's root. */
  private void writeOwnerRecord(JobSubmission job) {
    store.putObject(
        getOwnerUri(job.jobId()),
        List.of(StandardCharsets.UTF_8.encode(layout.rootUri() + "\n" + job.rootUri())));
  }

  private String getOwnerUri(String jobId) {
    return Uris.resolveUri(layout.getSplitOwnerDirectory(), jobId);
  }
}
