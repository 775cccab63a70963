package io.lineal.coordinator.mismatch;

import com.google.common.collect.Maps;
import io.lineal.client.JobState;
import io.lineal.client.Mismatch;
import io.lineal.client.SubmissionKeys;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.coordinator.common.Futures;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.Threads;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.coordinator.history.RestoredJobs;
import io.lineal.coordinator.log.OriginalState;
import io.lineal.coordinator.term.LeaderContext;
import io.lineal.coordinator.term.LeaderTerm;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.storage.Store;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.storage.log.FencedLog;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.TableDefinitions;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link WarehouseCounter} for each warehouse that this term writes, and makes resumed jobs
 * and submission keys wait while one of them shows a {@link Mismatch}. A standalone run has none,
 * because its keys are in its warehouse, and nobody resumes its job. Thread-safe.
 */
public final class Mismatches {
  private static final System.Logger LOGGER = System.getLogger(Mismatches.class.getName());
  private static final String REMEDY = "See `lineal mismatch status`";

  /** A job waits this long for an increment, which then continues in the background. */
  private static final Duration INCREMENT_TIMEOUT = Duration.ofSeconds(10);

  /** A job is often cancelled because its warehouse hangs. */
  private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  /** The key of the jobs without a warehouse. */
  private static final String NO_WAREHOUSE = "";

  private final Store store;
  private final StateLayout layout;
  private final LeaderTerm term;
  private final Consumer<Event> eventSink;
  private final StateCounters state;
  private final OriginalState originalState;
  private final RestoredJobs restoredJobs;
  private final boolean isCluster;
  private final Map<String, Optional<WarehouseCounter>> countersByWarehouse =
      new ConcurrentHashMap<>();
  private final Map<String, ExecutorService> executorsByWarehouse = new ConcurrentHashMap<>();
  private final Set<String> writtenWarehouses = ConcurrentHashMap.newKeySet();
  private final Map<String, String> warehousesByHeldJobId = new ConcurrentSkipListMap<>();

  /** No restore runs beside a leader, so the first negative answer holds for the term. */
  private volatile boolean mayBePartlyRestored = true;

  public Mismatches(
      LeaderContext context, LeaderTerm term, FencedLog log, Consumer<Event> eventSink) {
    this.store = context.store();
    this.layout = context.layout();
    this.term = term;
    this.eventSink = eventSink;
    this.state = new StateCounters(store, layout, log);
    this.originalState = new OriginalState(store, layout.rootUri(), context.clock());
    this.restoredJobs = new RestoredJobs(store, layout);
    this.isCluster = !layout.rootUri().contains(CoordinatorConfig.RUN_DIRECTORY);
  }

  /** Returns those of the resumed jobs that must not commit before their counters are compared. */
  public Set<String> holdJobs(List<JobSubmission> jobs) {
    jobs.stream()
        .filter(job -> isCluster && job.hasWrites())
        .forEach(job -> warehousesByHeldJobId.put(job.jobId(), readWarehouse(job.attachment())));
    return Set.copyOf(warehousesByHeldJobId.keySet());
  }

  /**
   * Compares until the held jobs are released, also by the return of a missing directory.
   *
   * @param outageListener gets each directory that this leader cannot read, because a held job
   *     sends no write whose failure would let a standby take over
   */
  public void startComparisons(Consumer<String> outageListener) {
    for (String warehouse : Set.copyOf(warehousesByHeldJobId.values())) {
      var _ = startTask(warehouse, () -> tryReleaseJobs(warehouse, outageListener));
    }
  }

  /** Does not block. A job that is restored as pending would otherwise run after its failure. */
  public void handleJobEnd(EndedJob job) {
    String jobId = job.status().jobId();
    warehousesByHeldJobId.remove(jobId);
    if (job.status().state() != JobState.SUCCEEDED) {
      var _ = startIncrement(jobId, job.attachment());
    }
  }

  /**
   * Follows a commit, and precedes its log record. A job without a key that has no further step
   * needs no mark, because it finds its own commit if it is restored as pending. The first one of a
   * term still shows which state directory writes the warehouse.
   */
  public void recordCommit(JobSubmission job) {
    if (writtenWarehouses.add(readWarehouse(job.attachment()))
        || SubmissionKeys.findUserKey(job.submissionKey()) != null
        || job.plan().catalogUpdate() != null
        || job.plan().stages().stream().anyMatch(stage -> stage.commitGroup() > 0)) {
      recordChange(job);
    }
  }

  /** Follows each change of a catalog, and precedes the record of its progress. */
  public void recordChange(JobSubmission job) {
    var _ =
        Futures.awaitCompletion(startIncrement(job.jobId(), job.attachment()), INCREMENT_TIMEOUT);
  }

  /** Follows the log record of a cancellation, and precedes the reply. */
  public void recordCancellation(JobSubmission job) {
    var _ =
        Futures.awaitCompletion(
            startIncrement(job.jobId(), job.attachment()), CANCELLATION_TIMEOUT);
  }

  /**
   * Throws OUTCOME_UNKNOWN if the state may be wrong about the submission key of a writing job.
   *
   * @param isKnown whether the state has the key's job, whose outcome an outage must not hide
   */
  public void checkKey(String submissionKey, String attachment, boolean isKnown) {
    List<Mismatch> mismatches;
    try {
      mismatches = isCluster ? findMismatches(readWarehouse(attachment)) : List.of();
    } catch (LinealException e) {
      // After another error the credentials may cover only the job's tables.
      if (!isKnown && e.getCode() == ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      Threads.logFailure(e);
      return;
    }
    if (!mismatches.isEmpty()) {
      throw new LinealException(
          ErrorCode.OUTCOME_UNKNOWN,
          "%s, so it is unknown whether the tables have the job of submission key '%s'. This request has run nothing. %s, and repeat the request once an operator has resolved it"
              .formatted(mismatches.getFirst().describeCause(), submissionKey, REMEDY));
    }
  }

  /** {@code defaultWarehouse} may be unknown to a new or restored state. */
  public List<Mismatch> listMismatches(@Nullable String defaultWarehouse) {
    return collectMismatches(defaultWarehouse, WarehouseCounter::findMismatches);
  }

  public synchronized List<Mismatch> acceptMismatches(@Nullable String defaultWarehouse) {
    List<Mismatch> mismatches =
        collectMismatches(defaultWarehouse, counter -> counter.acceptMismatches(this::markLostJob));
    if (isPartlyRestored()) {
      state.listUncountedLosses().forEach(this::markLostJob);
      store.deleteObjects(List.of(StateCounters.getPartialRestoreUri(layout)));
    }
    mismatches.forEach(
        mismatch ->
            LOGGER.log(System.Logger.Level.WARNING, "Accepted: " + mismatch.describeCause()));
    return mismatches;
  }

  /** Deletes the confirmed marks that were written before {@code limitMillis}. */
  public void expireMarks(long limitMillis) {
    countersByWarehouse.values().stream()
        .flatMap(Optional::stream)
        .forEach(counter -> counter.expireMarks(limitMillis));
  }

  static void logMismatch(Mismatch mismatch) {
    LOGGER.log(System.Logger.Level.WARNING, mismatch.describeCause() + ". " + REMEDY);
  }

  private void markLostJob(String jobId) {
    restoredJobs.addMark(jobId);
    eventSink.accept(new Event.JobReleased(jobId, RestoredJobs.MESSAGE + "."));
  }

  /** An unavailable warehouse is omitted, and its jobs and keys still wait for its comparison. */
  private List<Mismatch> collectMismatches(
      @Nullable String defaultWarehouse, Function<WarehouseCounter, List<Mismatch>> operation) {
    if (!isCluster) {
      return List.of();
    }
    Set<String> warehouses = new TreeSet<>(state.listWarehouses());
    warehouses.addAll(countersByWarehouse.keySet());
    warehouses.addAll(warehousesByHeldJobId.values());
    warehouses.add(
        defaultWarehouse == null
            ? NO_WAREHOUSE
            : TableDefinitions.normalizeWarehouse(defaultWarehouse));
    List<Mismatch> mismatches = new ArrayList<>();
    if (isPartlyRestored()) {
      mismatches.add(
          createPartialRestore().withWaitingJobs(List.copyOf(warehousesByHeldJobId.keySet())));
    }
    for (String warehouse : warehouses) {
      List<String> jobIds = listHeldJobIds(warehouse);
      try {
        openCounter(warehouse)
            .map(operation)
            .orElse(List.of())
            .forEach(mismatch -> mismatches.add(mismatch.withWaitingJobs(jobIds)));
      } catch (LinealException e) {
        Threads.logFailure(e);
      }
    }
    return mismatches;
  }

  private boolean tryReleaseJobs(String warehouse, Consumer<String> outageListener) {
    List<String> jobIds = listHeldJobIds(warehouse);
    if (jobIds.isEmpty()) {
      return true;
    }
    List<Mismatch> mismatches = tryCompareCounter(warehouse);
    if (mismatches == null) {
      if (!warehouse.equals(NO_WAREHOUSE) && !CatalogRegistry.isCatalogUrl(warehouse)) {
        outageListener.accept(warehouse);
      }
      return false;
    }
    if (!mismatches.isEmpty()) {
      String message =
          "%s, so the job commits nothing until an operator decides. %s."
              .formatted(mismatches.getFirst().describeCause(), REMEDY);
      jobIds.forEach(jobId -> eventSink.accept(new Event.JobSuspended(jobId, message)));
      return false;
    }
    Set<String> markedIds = restoredJobs.listJobIds();
    for (String jobId : jobIds) {
      eventSink.accept(
          new Event.JobReleased(
              jobId, markedIds.contains(jobId) ? RestoredJobs.MESSAGE + "." : null));
      warehousesByHeldJobId.remove(jobId);
    }
    return true;
  }

  /** Returns null while the marks of {@code warehouse} are unreadable, and may return. */
  private @Nullable List<Mismatch> tryCompareCounter(String warehouse) {
    try {
      // This precedes the comparison, which would miss a mount between the two.
      boolean isUnmounted =
          hasConfirmedMarks(warehouse) && VolumeGuard.resemblesMountPoint(warehouse);
      List<Mismatch> mismatches = findMismatches(warehouse);
      return isUnmounted && mismatches.isEmpty() ? null : mismatches;
    } catch (LinealException e) {
      logCounterFailure(e);
      // Credentials that have never stored a mark may cover only the job's tables.
      return e.getCode() == ErrorCode.STORE_UNAVAILABLE || hasConfirmedMarks(warehouse)
          ? null
          : List.of();
    }
  }

  private boolean hasConfirmedMarks(String warehouse) {
    return !state.listConfirmedMarks(warehouse).isEmpty();
  }

  private List<String> listHeldJobIds(String warehouse) {
    return List.copyOf(Maps.filterValues(warehousesByHeldJobId, warehouse::equals).keySet());
  }

  private List<Mismatch> findMismatches(String warehouse) {
    if (isPartlyRestored()) {
      return List.of(createPartialRestore());
    }
    return openCounter(warehouse).map(WarehouseCounter::findMismatches).orElse(List.of());
  }

  private Mismatch createPartialRestore() {
    return new Mismatch(
        Mismatch.Kind.PARTIAL_RESTORE, null, state.listUncountedLosses(), List.of());
  }

  private boolean isPartlyRestored() {
    if (mayBePartlyRestored
        && store.findObject(StateCounters.getPartialRestoreUri(layout)) == null) {
      mayBePartlyRestored = false;
    }
    return mayBePartlyRestored;
  }

  private Future<?> startIncrement(String jobId, String attachment) {
    String warehouse = readWarehouse(attachment);
    if (!isCluster || warehouse.equals(NO_WAREHOUSE)) {
      return CompletableFuture.completedFuture(true);
    }
    return startTask(
        warehouse,
        () -> {
          // The marks of a copy would be a mismatch for its original.
          originalState.checkInactive(attachment, layout.rootUri());
          openCounter(warehouse).ifPresent(counter -> counter.incrementCounter(jobId));
          return true;
        });
  }

  /**
   * Repeats {@code attempt} until it returns true, also after an outage. The result is complete
   * after the first attempt. A warehouse that hangs delays no other.
   */
  private CompletableFuture<Boolean> startTask(String warehouse, BooleanSupplier attempt) {
    if (term.hasEnded()) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> firstAttempt = new CompletableFuture<>();
    term.executeTask(
        executorsByWarehouse.computeIfAbsent(
            warehouse, _ -> term.createTransientExecutor("counter", 4)),
        () -> {
          if (!tryAttempt(attempt)) {
            CompletableFuture.delayedExecutor(RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS)
                .execute(
                    () -> {
                      var _ = startTask(warehouse, attempt);
                    });
          }
          firstAttempt.complete(true);
        });
    return firstAttempt;
  }

  private static boolean tryAttempt(BooleanSupplier attempt) {
    try {
      return attempt.getAsBoolean();
    } catch (LinealException e) {
      logCounterFailure(e);
      return e.getCode() != ErrorCode.STORE_UNAVAILABLE;
    }
  }

  private static void logCounterFailure(LinealException failure) {
    LOGGER.log(
        System.Logger.Level.WARNING,
        "Cannot use the counter of a warehouse: " + failure.getMessage());
  }

  /** Returns no counter if the catalog cannot store one. Two threads may both read the state. */
  private Optional<WarehouseCounter> openCounter(String warehouse) {
    if (!warehouse.equals(NO_WAREHOUSE) && !countersByWarehouse.containsKey(warehouse)) {
      Store guardedStore = new VolumeGuard(store).guardVolumes(List.of());
      countersByWarehouse.putIfAbsent(
          warehouse,
          Optional.ofNullable(
                  CatalogRegistry.openCatalog(guardedStore, warehouse).openCounterMarks())
              .map(marks -> new WarehouseCounter(warehouse, state, marks)));
    }
    return countersByWarehouse.getOrDefault(warehouse, Optional.empty());
  }

  private static String readWarehouse(String attachment) {
    try {
      return Objects.requireNonNullElse(
          JobAttachment.decodeText(attachment).warehouse(), NO_WAREHOUSE);
    } catch (UncheckedIOException _) {
      // An undecodable attachment must not end the term.
      return NO_WAREHOUSE;
    }
  }
}
