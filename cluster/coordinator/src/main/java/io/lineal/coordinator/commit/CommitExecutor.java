package io.lineal.coordinator.commit;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.mismatch.Mismatches;
import io.lineal.coordinator.term.EventLoop;
import io.lineal.coordinator.term.LeaderContext;
import io.lineal.coordinator.term.LeaderTerm;
import io.lineal.coordinator.term.ServerExecutors;
import io.lineal.coordinator.term.WriteFailure;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogClient;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the commands that write to tables and catalogs, and tracks those that hang or fail. */
public final class CommitExecutor {
  /** Longer than a store retries one request. */
  private static final Duration WRITE_FAILURE_RETENTION = Duration.ofMinutes(2);

  /** A call to a hung mount never fails, so the tables of a longer commit step are probed. */
  private static final Duration SLOW_STEP_DURATION = Duration.ofSeconds(10);

  private final CoordinatorClock clock;
  private final EventLoop events;
  private final TransactionTasks transactionTasks;
  private final ViewTransactions viewTransactions;
  private final LeaderContext context;
  private final CommitTimeouts timeouts;
  private final CatalogProgress catalogProgress;
  private final Mismatches mismatches;
  private final Runnable leadershipCheck;
  private final VolumeTasks volumeTasks;
  private final PlaceholderSweeper placeholderSweeper;
  private final Map<String, Long> catalogRequestIdsByJobId = new ConcurrentHashMap<>();
  private final Map<Thread, WriteFailure> runningSteps = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable WriteFailure> lastWriteFailure = new AtomicReference<>();

  private final ServerExecutors executors;

  public CommitExecutor(
      LeaderTerm term,
      EventLoop events,
      LeaderContext context,
      TransactionTasks transactionTasks,
      ViewTransactions viewTransactions,
      CommitTimeouts timeouts,
      Mismatches mismatches,
      Runnable leadershipCheck) {
    this.clock = context.clock();
    this.mismatches = mismatches;
    this.executors = new ServerExecutors(term, 16);
    this.events = events;
    this.viewTransactions = viewTransactions;
    this.transactionTasks = transactionTasks;
    this.catalogProgress = new CatalogProgress(events::postEvent);
    this.context = context;
    this.timeouts = timeouts;
    this.leadershipCheck = leadershipCheck;
    this.volumeTasks =
        new VolumeTasks(context.store(), context.layout().rootUri(), timeouts, clock);
    // The placeholders expire by the wall clock, which may lag.
    this.placeholderSweeper =
        new PlaceholderSweeper(
            term, context.store(), CatalogClient.PLACEHOLDER_RETENTION.plusSeconds(5), clock);
  }

  public void checkVolumes(Command.CheckVolumes check) {
    executeCommitTask(
        "probe",
        check.job(),
        Stream.of(Uris.LOCAL_ROOT_URI),
        () -> runWriteStep(check.job(), true, () -> volumeTasks.checkVolumes(check)));
  }

  public void runTransaction(Command.RunTransaction run) {
    Supplier<Event> task = transactionTasks.createTask(run);
    executeCommitTask(
        run.goal().name().toLowerCase(Locale.ROOT),
        run.job(),
        run.job().listTargets().stream().map(TableTarget::getAddress),
        () -> {
          Event event = runWriteStep(run.job(), false, task);
          if (event instanceof Event.TransactionCommitted) {
            mismatches.recordCommit(run.job());
          }
          return event;
        });
  }

  public void publishIntent(Command.PublishIntent publish) {
    executeCommitTask(
        "commit",
        publish.job(),
        Stream.of(publish.intent().key()),
        () -> transactionTasks.publishIntent(publish));
  }

  /**
   * A stop repeats the update without waiting for it, so the earlier one is fenced like a former
   * leader's.
   */
  public void updateCatalog(Command.UpdateCatalog update, boolean isOwnJob) {
    String jobId = update.job().jobId();
    boolean isFirstAttempt =
        catalogRequestIdsByJobId.put(jobId, update.requestId()) == null && isOwnJob;
    Runnable ownershipCheck =
        () -> {
          leadershipCheck.run();
          if (!Objects.equals(catalogRequestIdsByJobId.get(jobId), update.requestId())) {
            throw new LinealException(
                ErrorCode.NOT_LEADER,
                "Job %s has ended, or has repeated this catalog update".formatted(jobId));
          }
        };
    CatalogTasks catalogTasks =
        new CatalogTasks(
            context.store(),
            context.layout(),
            transactionTasks.isInterrupted(jobId),
            timeouts,
            catalogProgress,
            ownershipCheck,
            () -> mismatches.recordChange(update.job()),
            viewTransactions.createRunner(update, isFirstAttempt),
            isFirstAttempt);
    executeCommitTask(
        "catalog",
        update.job(),
        Stream.concat(
            Stream.ofNullable(CatalogTasks.getUpdate(update).warehouse()),
            update.job().listTargets().stream().map(TableTarget::getAddress)),
        () -> {
          Event event = catalogTasks.updateCatalog(update);
          placeholderSweeper.scheduleSweep(CatalogTasks.getUpdate(update));
          return event;
        });
  }

  /** Keeps the threads that still run a step of an ended job from sending further changes. */
  public void removeJob(String jobId) {
    catalogRequestIdsByJobId.remove(jobId);
    transactionTasks.removeJob(jobId);
    viewTransactions.removeJob(jobId);
  }

  public @Nullable WriteFailure findRecentWriteFailure() {
    WriteFailure failure = lastWriteFailure.get();
    return failure != null
            && clock.readNanos() - failure.timeNanos() < WRITE_FAILURE_RETENTION.toNanos()
        ? failure
        : runningSteps.values().stream()
            .filter(step -> clock.readNanos() - step.timeNanos() > SLOW_STEP_DURATION.toNanos())
            .findAny()
            .orElse(null);
  }

  /** Lets a standby that can write the warehouse take over. */
  public void recordMissingMount(String warehouseUri) {
    lastWriteFailure.set(new WriteFailure(List.of(warehouseUri), false, clock.readNanos()));
  }

  private void executeCommitTask(
      String name, JobSubmission job, Stream<String> tableUris, Supplier<Event> task) {
    executors.executeTask(name, job.listTargets(), tableUris, () -> events.postEvent(task.get()));
  }

  /** Runs a step that writes to the job's tables, and records whether it hangs or fails. */
  private Event runWriteStep(JobSubmission job, boolean isFirstStep, Supplier<Event> step) {
    List<TableTarget> targets = job.listTargets();
    List<String> tableUris = ServerExecutors.listDirectoryUris(targets);
    runningSteps.put(Thread.currentThread(), new WriteFailure(tableUris, false, clock.readNanos()));
    Event event;
    try {
      event = step.get();
    } finally {
      runningSteps.remove(Thread.currentThread());
    }
    if (event instanceof Event.TransactionInterrupted
        || (event instanceof Event.PrepareFailed failure
            && (failure.code() == ErrorCode.STORE_UNAVAILABLE
                || failure.code() == ErrorCode.ACCESS_DENIED))) {
      boolean isFirstWrite =
          isFirstStep
              && targets.stream().noneMatch(TableTarget::existedAtSubmit)
              && job.plan().volumes().stream().anyMatch(volume -> volume.id() == null);
      lastWriteFailure.set(new WriteFailure(tableUris, isFirstWrite, clock.readNanos()));
    } else if (event instanceof Event.VolumesChecked
        || event instanceof Event.TransactionCommitted) {
      lastWriteFailure.updateAndGet(
          last ->
              last != null
                      && (last.isFirstWrite() || !isFirstStep)
                      && last.tableUris().equals(tableUris)
                  ? null
                  : last);
    }
    return event;
  }
}
