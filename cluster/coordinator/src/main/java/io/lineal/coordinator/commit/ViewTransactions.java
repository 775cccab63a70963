package io.lineal.coordinator.commit;

import io.lineal.coordinator.history.JobIdentities;
import io.lineal.coordinator.term.LeaderContext;
import io.lineal.coordinator.term.OwnerLiveness;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.core.table.ViewAccess;
import io.lineal.core.table.ViewWrite;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.ViewChange;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.ViewTransaction;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Keeps each job's {@link ViewTransaction}, whose check can outlast an attempt. Thread-safe. */
public final class ViewTransactions {
  private final LeaderContext context;
  private final Predicate<JobIdentity> isOwnerAlive;
  private final Map<String, ViewTransaction> transactionsByJobId = new ConcurrentHashMap<>();

  public ViewTransactions(LeaderContext context, Predicate<JobIdentity> isOwnerAlive) {
    this.context = context;
    this.isOwnerAlive = isOwnerAlive;
  }

  /** Runs the catalog changes of one attempt. */
  interface Runner {
    void runChanges(CatalogClient client, Runnable changes);
  }

  /** Called on the event thread, so that it cannot follow {@link #removeJob}. */
  Runner createRunner(Command.UpdateCatalog command, boolean isFirstAttempt) {
    JobSubmission job = command.job();
    if (job.plan().views().writes().isEmpty()) {
      return (_, changes) -> changes.run();
    }
    ViewTransaction transaction =
        transactionsByJobId.computeIfAbsent(job.jobId(), _ -> createTransaction(job));
    return (client, changes) ->
        transaction.runChanges(() -> !isFirstAttempt && hasAppliedChange(command, client), changes);
  }

  void removeJob(String jobId) {
    transactionsByJobId.remove(jobId);
  }

  private ViewTransaction createTransaction(JobSubmission job) {
    return new ViewTransaction(
        OwnerLiveness.createContext(
            new VolumeGuard(context.store()).guardVolumes(job.plan().volumes()),
            isOwnerAlive,
            context.clock()),
        JobIdentities.identifyJob(job, context.layout().rootUri()),
        PlanScans.listScans(job.plan()),
        new ViewAccess(
            job.plan().views().reads(),
            job.plan().views().writes().stream().map(write -> addAddress(write, job)).toList()));
  }

  private static ViewWrite addAddress(ViewWrite write, JobSubmission job) {
    CatalogUpdate update = Objects.requireNonNull(job.plan().catalogUpdate());
    return update.changes().stream()
        .flatMap(change -> Stream.ofNullable(ViewChange.findChange(change)))
        .filter(change -> write.base().equals(change.base()))
        .findFirst()
        .map(
            change ->
                write.withAddress(
                    new ViewWrite.Address(
                        Objects.requireNonNull(update.warehouse()), change.identifier())))
        .orElse(write);
  }

  private static boolean hasAppliedChange(Command.UpdateCatalog command, CatalogClient client) {
    return CatalogTasks.getUpdate(command).changes().stream()
        .flatMap(change -> Stream.ofNullable(ViewChange.findChange(change)))
        .anyMatch(change -> change.base() != null && !change.isLost(client, command.job().jobId()));
  }
}
