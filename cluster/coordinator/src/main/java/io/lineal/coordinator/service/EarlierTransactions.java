package io.lineal.coordinator.service;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.client.JobRequest;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.JobIdentities;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.history.RecoveredJobs;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.table.TableTarget;
import io.lineal.core.task.Cancellation;
import io.lineal.storage.Uris;
import io.lineal.storage.log.FencedLog;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.catalog.PendingCreations;
import io.lineal.table.planning.LoadedVersions;
import io.lineal.table.planning.PinnedVersions;
import io.lineal.table.planning.PinnedViews;
import io.lineal.table.planning.SharedInputs;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.Marker;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.Recovery;
import io.lineal.transaction.Transaction;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finishes the transactions that a request finds in its tables, and decides whether it still runs.
 * Its SQL cannot tell a rerun from the next scheduled run, so its submission key decides:
 *
 * <ul>
 *   <li>With the key of the earlier job, it reports that job.
 *   <li>With another key, it runs.
 *   <li>Without a key, a request that writes is refused if it has finished a dead owner's
 *       transaction. A success would silently skip the next scheduled run.
 * </ul>
 */
final class EarlierTransactions {
  sealed interface Verdict {}

  record Run(JobPlan plan) implements Verdict {}

  record Attach(JobRecord job) implements Verdict {}

  /**
   * Later plannings read a prepared table as it was before its transaction, which is consistent.
   */
  private static final int MAX_PLANNING_COUNT = 5;

  private static final int MAX_VIEW_PLANNING_COUNT = 50;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final TransactionContext context;
  private final String stateUri;
  private final Duration keyRetention;
  private final Set<String> recoveredUris;
  private final JobRequest request;
  private final String requestDigest;
  private final @Nullable String keyDigest;

  /** The transactions that had ended before the current planning began. */
  private final Set<String> endedUris = new HashSet<>();

  /** {@code recoveredUris} are the transactions that this process has finished for killed runs. */
  EarlierTransactions(
      TransactionContext context,
      String stateUri,
      Duration keyRetention,
      Set<String> recoveredUris,
      JobRequest request,
      String requestDigest) {
    this.context = context;
    this.stateUri = stateUri;
    this.keyRetention = keyRetention;
    this.recoveredUris = recoveredUris;
    this.request = request;
    this.requestDigest = requestDigest;
    this.keyDigest = JobIdentities.digestKey(request.submissionKey());
  }

  /**
   * {@code planner} pins the versions in its first argument, and reports all that it has pinned to
   * its second. Those of a second planning are fixed before it starts, so it may take any time.
   */
  Verdict planRequest(
      SharedInputs inputs, BiFunction<LoadedVersions, Consumer<PinnedVersions>, JobPlan> planner) {
    LoadedVersions preset = inputs.getVersions();
    PinnedViews viewsBeforePreset = PinnedViews.NONE;
    Marker recovered = null;
    for (int planningCount = 1; ; planningCount++) {
      AtomicReference<PinnedVersions> pinned = new AtomicReference<>();
      List<Marker> markers = new ArrayList<>();
      JobPlan plan = null;
      LinealException failure = null;
      try {
        plan = planner.apply(preset, pinned::set);
        markers.addAll(listCreationMarkers(plan));
      } catch (LinealException e) {
        // For example, the earlier run of the script has created one of its tables.
        failure = e;
      }
      PinnedVersions versions = Objects.requireNonNullElse(pinned.get(), PinnedVersions.NONE);
      markers.addAll(0, versions.markers());
      markers.addAll(listMarkersOfLostState(versions));
      if (failure != null && failure.getCode() == ErrorCode.TABLE_NOT_FOUND) {
        for (CatalogTable table : versions.missingTables()) {
          markers.addAll(PendingCreations.listMarkers(context.store(), table));
        }
      }
      // Checked before any wait, during which the tables would change.
      boolean isDefinite =
          failure == null || failure.getCode().getCategory() != ErrorCode.Category.TRANSIENT;
      boolean isStale = isDefinite && !versions.loadedVersions().isConsistent(preset);
      boolean hasStaleView =
          isDefinite && hasStaleView(versions.views(), viewsBeforePreset, planningCount);
      // The tables of one transaction all have its marker, and are judged alike once it has ended.
      Set<String> newlyEndedUris = new HashSet<>();
      for (Marker marker : markers) {
        boolean hasSameKey = keyDigest != null && keyDigest.equals(marker.keyDigest());
        if (marker.wholeJob() && !hasSameKey && !recoveredUris.contains(marker.uri())) {
          continue;
        }
        if (marker.state() == Marker.State.PUBLISHED
            && !hasSameKey
            && newlyEndedUris.contains(marker.uri())) {
          continue;
        }
        Recovery recovery = endedUris.contains(marker.uri()) ? null : awaitEnd(marker);
        if (recoveredUris.remove(marker.uri())
            || recovery == Recovery.RECOVERED
            || (recovery == Recovery.PUBLISHED_FOR_OWNER && !isOwnJob(marker))) {
          recovered = marker;
        }
        JobRecord earlierJob = hasSameKey && !isUndoneExport(marker, plan) ? findJob(marker) : null;
        if (earlierJob != null) {
          return new Attach(earlierJob);
        }
        if (recovery != null && !recovery.isPending()) {
          newlyEndedUris.add(marker.uri());
          isStale |=
              recovery == Recovery.RECOVERED
                  || recovery == Recovery.PUBLISHED_FOR_OWNER
                  || isPartlyPublished(marker, markers)
                  || (planningCount < MAX_PLANNING_COUNT
                      && (recovery == Recovery.ENDED || marker.state() == Marker.State.PREPARED));
        }
      }
      if (isStale || hasStaleView) {
        endedUris.addAll(newlyEndedUris);
        viewsBeforePreset = hasStaleView ? PinnedViews.NONE : versions.views();
        preset =
            hasStaleView
                ? inputs.getVersions()
                : versions.loadedVersions().loadConsistentVersions();
        continue;
      }
      if (keyDigest == null && (plan == null || !streamTargets(plan).toList().isEmpty())) {
        checkNoRerun(markers, recovered);
      }
      if (failure != null) {
        throw failure;
      }
      inputs.addVersions(versions);
      return new Run(Objects.requireNonNull(plan));
    }
  }

  /**
   * Recreates the markers of the request's key that the state lacks, as after its restore or
   * without its mount. A key that the state has let expire is older than its retention, and newer
   * than its log.
   */
  private List<Marker> listMarkersOfLostState(PinnedVersions versions) {
    List<String> uris =
        keyDigest == null ? List.of() : versions.loadedVersions().listTransactionUris(keyDigest);
    if (uris.isEmpty()) {
      return List.of();
    }
    long startTimeMillis =
        new FencedLog(context.store(), new StateLayout(stateUri).getLogDirectory(), "reader")
            .readStartTimeMillis();
    return uris.stream()
        .flatMap(
            uri -> Stream.ofNullable(new TransactionDirectory(context.store(), uri).findRecord()))
        .filter(
            record ->
                Uris.isSameDirectory(record.job().stateUri(), stateUri)
                    ? record.startTimeMillis() < startTimeMillis || isRetained(record)
                    : mayHaveMovedState(record.job()) && isRetained(record))
        .map(record -> record.createMarker(Marker.State.PUBLISHED, null, null))
        .toList();
  }

  private boolean isRetained(TransactionRecord record) {
    return keyRetention.isPositive()
        && context.clockMillis().getAsLong() - record.startTimeMillis() < keyRetention.toMillis();
  }

  /** Another cluster may use the same key for another request. */
  private boolean mayHaveMovedState(JobIdentity job) {
    return !job.stateUri().contains(CoordinatorConfig.RUN_DIRECTORY)
        && job.requestDigest().equals(requestDigest);
  }

  /**
   * Returns whether {@code marker} is in an export that has outlasted the restore of its job. A
   * marker of {@link #listMarkersOfLostState} names no table, and has a record.
   */
  private boolean isUndoneExport(Marker marker, @Nullable JobPlan plan) {
    return plan != null
        && marker.state() == Marker.State.PUBLISHED
        && streamTargets(plan)
            .filter(LostCommits::replacesExport)
            .map(TableTarget::base)
            .anyMatch(
                base ->
                    base != null
                        && (marker.tableUuid() == null
                            || Objects.equals(base.uuid(), marker.tableUuid())))
        && LostCommits.hasLeftOnlyExports(context.store(), marker.uri());
  }

  /** Returns whether the transaction of {@code marker} has published only some pinned tables. */
  private static boolean isPartlyPublished(Marker marker, List<Marker> markers) {
    return markers.stream()
        .filter(other -> other.uri().equals(marker.uri()))
        .map(Marker::state)
        .toList()
        .containsAll(List.of(Marker.State.PREPARED, Marker.State.PUBLISHED));
  }

  /** Only this leader's jobs are known to be alive. A heartbeat outlasts its killed process. */
  private boolean isOwnJob(Marker marker) {
    return new TransactionDirectory(context.store(), marker.uri())
        .getRecord()
        .job()
        .stateUri()
        .equals(stateUri);
  }

  private List<Marker> listCreationMarkers(JobPlan plan) {
    return streamTargets(plan)
        .filter(target -> !target.existedAtSubmit())
        .map(TableTarget::location)
        .distinct()
        .flatMap(location -> PendingCreations.listMarkers(context.store(), location).stream())
        .toList();
  }

  static Stream<TableTarget> streamTargets(JobPlan plan) {
    return plan.stages().stream()
        .flatMap(
            stage ->
                stage.output() instanceof StageOutput.TableWrite(TableTarget target)
                    ? Stream.of(target)
                    : Stream.empty());
  }

  private Recovery awaitEnd(Marker marker) {
    Transaction transaction = new Transaction(context, marker.uri());
    Recovery recovery = transaction.recover(marker, false);
    if (recovery == Recovery.ALREADY_ENDED && transaction.mayHaveExports()) {
      new OrphanedExports(context, stateUri).publishIfOrphaned(marker.uri());
    }
    if (recovery != Recovery.OWNER_ACTIVE) {
      return recovery;
    }
    while (recovery == Recovery.OWNER_ACTIVE) {
      Cancellation.checkCancelled();
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      recovery = transaction.recover(marker, false);
    }
    return recovery == Recovery.ALREADY_ENDED ? Recovery.ENDED : recovery;
  }

  /** Returns the job of a marker with the request's key, or null if it has published nothing. */
  private @Nullable JobRecord findJob(Marker marker) {
    String key = Objects.requireNonNull(request.submissionKey());
    TransactionDirectory directory = new TransactionDirectory(context.store(), marker.uri());
    if ((marker.state() == Marker.State.REVOKED || (marker.wholeJob() && marker.commit() == null))
        && !directory.hasRecord()) {
      return null;
    }
    JobIdentity job = directory.getRecord().job();
    if (countCommittedGroups(job) < job.transactionUris().size()
        && context.isOwnerAlive().test(job)) {
      Outcome outcome = directory.findOutcome();
      if (outcome != null && !outcome.isCommitted() && countCommittedGroups(job) == 0) {
        return null;
      }
      throw new LinealException(
          ErrorCode.OUTCOME_UNKNOWN,
          "Submission key '%s' belongs to job %s of %s, which may still run. Repeat the command when it has ended"
              .formatted(key, job.jobId(), job.stateUri()));
    }
    JobRecord record = RecoveredJobs.resolveJob(context, job, key);
    return record.status().releasesKey() ? null : record;
  }

  private void checkNoRerun(List<Marker> markers, @Nullable Marker recovered) {
    if (!Settings.parse(request.settings()).getValue(SqlSettings.RESTART)) {
      markers.stream()
          .filter(marker -> !marker.wholeJob() && marker.commit() != null)
          .map(Marker::uri)
          .distinct()
          .forEach(this::checkNotInterrupted);
    }
    if (recovered != null) {
      TransactionRecord record =
          new TransactionDirectory(context.store(), recovered.uri()).getRecord();
      String problem = RecoveredJobs.findCatalogProblem(context.store(), record.job());
      throw new LinealException(
          ErrorCode.TRANSACTION_RECOVERED,
          "Job %s was interrupted while it published the tables %s, and all of them are published now. This request has run nothing, because it may be a rerun of that job. If it is not, submit it again%s"
              .formatted(
                  record.job().jobId(),
                  record.listTableNames(),
                  problem == null ? "" : ". " + problem));
    }
  }

  /** The groups after an explicit COMMIT are not staged, so nobody can finish them. */
  private void checkNotInterrupted(String transactionUri) {
    TransactionRecord record =
        new TransactionDirectory(context.store(), transactionUri).findRecord();
    if (record == null
        || record.job().transactionUris().size() == 1
        || !record.job().requestDigest().equals(requestDigest)) {
      return;
    }
    JobIdentity job = record.job();
    int committedCount = countCommittedGroups(job);
    if (committedCount > 0 && committedCount < job.transactionUris().size()) {
      throw new LinealException(
          ErrorCode.TRANSACTION_RECOVERED,
          "Job %s has the same script, and has published only %s of its %s commit groups. This request has run nothing, because it would repeat them. Once that job has ended, submit the remaining statements, or repeat the whole script with the setting restart=true"
              .formatted(job.jobId(), committedCount, job.transactionUris().size()));
    }
  }

  private int countCommittedGroups(JobIdentity job) {
    return (int)
        job.transactionUris().stream()
            .map(uri -> new TransactionDirectory(context.store(), uri).findOutcome())
            .takeWhile(outcome -> outcome != null && outcome.isCommitted())
            .count();
  }

  /** Later plannings ignore a replacement by the same query, as in a series of backfills. */
  private static boolean hasStaleView(PinnedViews views, PinnedViews earlier, int planningCount) {
    String name = views.findChangedView(earlier, planningCount < MAX_PLANNING_COUNT);
    if (name != null && planningCount >= MAX_VIEW_PLANNING_COUNT) {
      throw new LinealException(
          ErrorCode.INPUT_CHANGED,
          "The job was planned %d times, and the view %s has changed again meanwhile. Run the job again when that view is replaced less often"
              .formatted(planningCount, name));
    }
    return name != null;
  }
}
