package io.lineal.coordinator.commit;

import com.google.common.base.Suppliers;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.history.JobIdentities;
import io.lineal.coordinator.term.HeapExhaustionGuard;
import io.lineal.coordinator.term.JobLogger;
import io.lineal.coordinator.term.LeaderContext;
import io.lineal.coordinator.term.OwnerLiveness;
import io.lineal.core.Digests;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableUpdate;
import io.lineal.core.table.ViewAccess;
import io.lineal.rpc.MessageChannel;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.storage.Store;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.commit.ChangePreconditions;
import io.lineal.table.commit.LegacyIntents;
import io.lineal.table.iceberg.ManifestPrefetcher;
import io.lineal.table.write.BatchManifests;
import io.lineal.table.write.InputLists;
import io.lineal.transaction.ConcurrentJobs;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.StepResult;
import io.lineal.transaction.TransactionErrors;
import io.lineal.transaction.TransactionOwner;
import io.lineal.transaction.TransactionRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Makes one attempt at a commit command, and returns the event that answers it. */
public final class TransactionTasks {
  private record OpenTransaction(
      String uri,
      TransactionOwner owner,
      Supplier<TransactionRecord> record,
      AtomicInteger attemptCount) {}

  private final CoordinatorClock clock;
  private final LeaderContext context;
  private final Predicate<JobIdentity> isOwnerAlive;
  private final CommitTimeouts timeouts;
  private final ManifestPrefetcher manifestPrefetcher;

  private final NameClaims nameClaims;
  private final Map<String, OpenTransaction> transactionsByJobId = new ConcurrentHashMap<>();

  public TransactionTasks(
      LeaderContext context,
      Predicate<JobIdentity> isOwnerAlive,
      CommitTimeouts timeouts,
      ManifestPrefetcher manifestPrefetcher) {
    this.clock = context.clock();
    nameClaims = new NameClaims(clock);
    this.manifestPrefetcher = manifestPrefetcher;
    this.context = context;
    this.isOwnerAlive = isOwnerAlive;
    this.timeouts = timeouts;
  }

  /**
   * Returns the blocking task of {@code command}. Called on the event thread, so that a task that
   * starts late still shares its owner with the stop that has overtaken it.
   */
  Supplier<Event> createTask(Command.RunTransaction command) {
    OpenTransaction open =
        transactionsByJobId.compute(
            command.job().jobId(),
            (_, last) ->
                last != null && last.uri().equals(command.getUri())
                    ? last
                    : openTransaction(command));
    open.attemptCount().incrementAndGet();
    return () -> describeResult(command, runGuardedStep(command, open));
  }

  /** Returns false if this leader has run the job's last transaction in one attempt. */
  boolean isInterrupted(String jobId) {
    OpenTransaction open = transactionsByJobId.get(jobId);
    return open == null || open.attemptCount().get() > 1;
  }

  void removeJob(String jobId) {
    OpenTransaction open = transactionsByJobId.remove(jobId);
    if (open != null) {
      open.owner().markEnded();
    }
    nameClaims.removeJob(jobId);
    timeouts.removeJob(jobId);
  }

  Event publishIntent(Command.PublishIntent command) {
    String jobId = command.job().jobId();
    try {
      return LegacyIntents.publishIntent(
              getJobStore(command.job()), command.target(), command.intent())
          ? new Event.TransactionCommitted(
              jobId, command.requestId(), List.of(command.intent().commit()))
          : new Event.TransactionAborted(
              jobId,
              command.requestId(),
              ErrorCode.COMMIT_CONFLICT,
              "Another writer has committed to table %s before the commit that an earlier release prepared, which changed nothing."
                  .formatted(command.target().name()));
    } catch (RuntimeException e) {
      JobLogger.logFailure(jobId, "commit", e);
      String message = String.valueOf(e.getMessage());
      return !TransactionErrors.isOutage(e)
              && timeouts.recordFailure(jobId, ((LinealException) e).getCode())
          ? Event.TransactionUnfinished.createUnknown(jobId, command.requestId(), message)
          : new Event.TransactionInterrupted(jobId, command.requestId(), message, false);
    }
  }

  /** All requests to a job's tables go through this store. */
  private Store getJobStore(JobSubmission job) {
    return new VolumeGuard(context.store()).guardVolumes(job.plan().volumes());
  }

  private OpenTransaction openTransaction(Command.RunTransaction command) {
    String jobId = command.job().jobId();
    Store store = getJobStore(command.job());
    if (transactionsByJobId.containsKey(jobId)) {
      timeouts.removeJob(jobId);
    }
    Duration earlierTime = Duration.ofMillis(command.blockedMillis());
    TransactionOwner owner =
        new TransactionOwner(
            OwnerLiveness.createContext(store, isOwnerAlive, clock),
            command.getUri(),
            TransactionOwner.History.describeLog(command.isResumed(), command.isInherited()),
            failure -> timeouts.recordFailure(jobId, failure.getCode(), earlierTime));
    return new OpenTransaction(
        command.getUri(),
        owner,
        Suppliers.memoize(() -> createRecord(command)),
        new AtomicInteger());
  }

  /**
   * A commit that has exhausted a leader's heap is revoked. That publishes the rest of a partly
   * published transaction, which is left open if it exhausts another heap.
   */
  private StepResult runGuardedStep(Command.RunTransaction command, OpenTransaction open) {
    HeapExhaustionGuard commitGuard = createGuard(command, "commit");
    if (!command.isInherited() || !commitGuard.hasMarker()) {
      return commitGuard.watchStep(() -> runStep(command, open));
    }
    LinealException cause =
        new LinealException(
            ErrorCode.OUT_OF_MEMORY,
            "The previous leader ended with a full heap during the job's commit. Give the coordinators a larger heap");
    HeapExhaustionGuard revocationGuard = createGuard(command, "revocation");
    return revocationGuard.hasMarker()
        ? new StepResult.Unknown(String.valueOf(cause.getMessage()))
        : revocationGuard.watchStep(
            () -> open.owner().failTransaction(digestOutputs(command), cause));
  }

  /** The cleanup of a resumed job deletes all of its checkpoint directories. */
  private HeapExhaustionGuard createGuard(Command.RunTransaction command, String stepName) {
    JobSubmission job = command.job();
    String directoryUri =
        JobLayout.listCheckpointDirectories(job.rootUri(), job.jobId()).getFirst();
    return new HeapExhaustionGuard(
        context.store(), "%s/%s-%d-full-heap".formatted(directoryUri, stepName, command.index()));
  }

  private StepResult runStep(Command.RunTransaction command, OpenTransaction open) {
    // The user of a killed run may have seen a table without its commit, and run the job again.
    return command.goal() == Command.RunTransaction.Goal.STOP || context.isAbandonedRun()
        ? open.owner().stopTransaction(digestOutputs(command), context.isAbandonedRun())
        : open.owner().commitTransaction(digestOutputs(command), open.record());
  }

  private TransactionRecord createRecord(Command.RunTransaction command) {
    JobSubmission job = command.job();
    checkCatalogChanges(command);
    List<TableScan> scans = PlanScans.listScans(job.plan());
    if (!transactionsByJobId.containsKey(job.jobId())) {
      // A stop has overtaken this step, and other jobs must not wait for it.
      nameClaims.removeJob(job.jobId());
    }
    for (TableUpdate update : command.updates()) {
      InputLists.exportLists(getJobStore(job), job.rootUri(), job.jobId(), update.target(), scans);
    }
    return new TransactionRecord(
        JobIdentities.identifyJob(job, context.layout().rootUri()),
        command.index(),
        clock.readMillis(),
        digestOutputs(command),
        command.updates().stream()
            .map(
                update ->
                    BatchManifests.concatenateManifests(
                        getJobStore(job), job.jobId(), update, manifestPrefetcher))
            .map(TableUpdate::removeExportOptions)
            .toList(),
        scans,
        command.earlierCommits(),
        ConcurrentJobs.NONE,
        selectViews(command));
  }

  /** The job's last transaction is also checked for its writes of views, to refuse it early. */
  private static ViewAccess selectViews(Command.RunTransaction command) {
    ViewAccess views = command.job().plan().views();
    boolean isLast = command.index() == command.job().listTransactionUris().size() - 1;
    return isLast ? views : views.removeWrites();
  }

  private void checkCatalogChanges(Command.RunTransaction command) {
    JobSubmission job = command.job();
    CatalogUpdate update = job.plan().catalogUpdate();
    if (update == null || update.warehouse() == null) {
      return;
    }
    CatalogClient client = CatalogRegistry.openCatalog(getJobStore(job), update.warehouse());
    Runnable check =
        () -> ChangePreconditions.checkChanges(client, update.changes(), command.earlierCommits());
    if (command.index() == job.listTransactionUris().size() - 1) {
      nameClaims.claimNames(job.jobId(), update.changes(), check);
    } else {
      check.run();
    }
  }

  private static String digestOutputs(Command.RunTransaction command) {
    return Digests.computeDigest(
        MessageChannel.encodeMessage(
            command.updates().stream()
                .map(
                    update ->
                        update instanceof TableUpdate.DataChange change
                            ? change.files()
                            : List.of())
                .toList()));
  }

  /** Returns whether the job is one commit to an existing table, which cleanup never publishes. */
  private static boolean isSingleUpdate(Command.RunTransaction command, List<TableCommit> commits) {
    return command.job().listTransactionUris().size() == 1
        && commits.size() == 1
        && !commits.getFirst().createsTable();
  }

  private Event describeResult(Command.RunTransaction command, StepResult result) {
    String jobId = command.job().jobId();
    long requestId = command.requestId();
    return switch (result) {
      case StepResult.Committed(List<TableCommit> commits) -> {
        if (context.isAbandonedRun() && !isSingleUpdate(command, commits)) {
          context.recoveredTransactionUris().add(command.getUri());
        }
        yield new Event.TransactionCommitted(jobId, requestId, commits);
      }
      case StepResult.Aborted(ErrorCode code, String message) ->
          context.isAbandonedRun()
              ? new Event.TransactionAborted(
                  jobId, requestId, ErrorCode.CANCELLED, "The job was cancelled.")
              : new Event.TransactionAborted(jobId, requestId, code, message);
      case StepResult.Blocked(String message, List<TableCommit> commits) ->
          new Event.TransactionUnfinished(
              jobId, requestId, ErrorCode.TRANSACTION_BLOCKED, message, commits);
      case StepResult.Unknown(String message) ->
          Event.TransactionUnfinished.createUnknown(jobId, requestId, message);
      case StepResult.Interrupted(RuntimeException failure) -> {
        JobLogger.logFailure(jobId, "commit", failure);
        yield new Event.TransactionInterrupted(
            jobId, requestId, String.valueOf(failure.getMessage()), timeouts.hasFailure(jobId));
      }
    };
  }
}
