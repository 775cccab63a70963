package io.lineal.coordinator.leader;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.coordinator.log.SplitListStore;
import io.lineal.coordinator.log.StoredSplits;
import io.lineal.coordinator.planning.JobPlanner;
import io.lineal.coordinator.planning.LoggedRequest;
import io.lineal.coordinator.term.JobLogger;
import io.lineal.coordinator.term.LeaderTerm;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.SplitSource;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanCopier;
import io.lineal.core.plan.PlanRevision;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.RevisionRequest;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.Cancellation;
import io.lineal.planner.stage.StageMatcher;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.storage.Store;
import io.lineal.table.planning.SharedInputs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.Function;

/** Plans the revisions of running jobs, beside the event thread. No failure ends the term. */
final class RevisionExecutor {
  private static final int THREAD_COUNT = 4;

  private final LeaderTerm term;
  private final Store store;
  private final PlanningGuard planningGuard;
  private final SplitListStore splitManifests;
  private final Consumer<Event> eventConsumer;
  private final ExecutorService executor;

  /** The listings and table versions of the submit, which save requests and cannot have changed. */
  private final Cache<String, SharedInputs> inputsByJobId =
      CacheBuilder.newBuilder().softValues().build();

  RevisionExecutor(
      LeaderTerm term,
      Store store,
      PlanningGuard planningGuard,
      SplitListStore splitManifests,
      Consumer<Event> eventConsumer) {
    this.term = term;
    this.store = store;
    this.planningGuard = planningGuard;
    this.splitManifests = splitManifests;
    this.eventConsumer = eventConsumer;
    executor = term.createTransientExecutor("revision", THREAD_COUNT);
  }

  void addJob(JobSubmission job, SharedInputs inputs) {
    if (job.request() != null) {
      inputsByJobId.put(job.jobId(), inputs);
    }
  }

  void removeJob(String jobId) {
    inputsByJobId.invalidate(jobId);
  }

  void startRevision(Command.RevisePlan command) {
    term.executeTask(executor, () -> eventConsumer.accept(tryRevision(command)));
  }

  private Event tryRevision(Command.RevisePlan command) {
    String jobId = command.job().jobId();
    SharedInputs inputs =
        Objects.requireNonNullElseGet(
            inputsByJobId.getIfPresent(jobId), () -> new SharedInputs(null));
    try {
      // An earlier request may have outlasted its timeout.
      synchronized (inputs) {
        // The guard keeps a planning that has exhausted one leader's heap from ending the next.
        return planningGuard.runPlanning(
            jobId,
            () -> Cancellation.runWithCheck(this::checkTerm, () -> planRevision(command, inputs)));
      }
    } catch (RuntimeException | StackOverflowError e) {
      LinealException failure =
          e instanceof LinealException known
              ? known
              : new LinealException(ErrorCode.INTERNAL, e.toString(), e);
      JobLogger.logFailure(jobId, "revision", failure);
      return new Event.RevisionFailed(
          jobId,
          command.requestId(),
          failure.getCode(),
          "its planning has failed: " + failure.getMessage());
    }
  }

  private void checkTerm() {
    if (term.hasEnded()) {
      throw new LinealException(ErrorCode.NOT_LEADER, "The term has ended");
    }
  }

  private Event planRevision(Command.RevisePlan command, SharedInputs inputs) {
    JobSubmission job = command.job();
    RevisionRequest request = command.request();
    LoggedRequest logged = LoggedRequest.decodeText(Objects.requireNonNull(job.request()));
    JobPlanner planner = new JobPlanner(store, null, logged.hasRemoteWorkers()).shareInputs(inputs);
    Map<SplitSource, SplitSource> listsByManifest =
        verifyInputs(job, planner.planAgain(logged, job.plan(), null));
    List<StagePlan> stages =
        PlanCopier.replaceScans(
            request.stages(),
            scan ->
                scan.removeExportOptions()
                    .withSplits(listsByManifest.getOrDefault(scan.splits(), scan.splits())));
    Function<Boolean, PlanRevision> revise =
        isLast ->
            new StageMatcher(stages)
                .createRevision(
                    planner.planAgain(logged, job.plan(), request.withStages(stages, isLast)),
                    request.committedGroup(),
                    request.maxStageId());
    PlanRevision revision = revise.apply(request.isLast());
    // The planner may not recognize the measured rows, or may underestimate their width.
    if (!request.isLast()
        && revision.sizeChecks().stream().anyMatch(request::repeatsOversizedBroadcast)) {
      revision = revise.apply(true);
    }
    StoredSplits splits =
        StoredSplits.extractManifests(
            job.withPlan(
                job.plan().withStages(revision.newStages(), List.of()).removeInactiveStages()));
    var _ =
        splitManifests.storeAndSubmit(
            new StoredSplits(
                job,
                splits.manifests().stream()
                    .filter(encoded -> !listsByManifest.containsKey(encoded.manifest()))
                    .toList()),
            job::jobId);
    return new Event.RevisionPlanned(
        job.jobId(),
        command.requestId(),
        new PlanRevision(
            revision.keptStageIds(), splits.job().plan().stages(), revision.sizeChecks()),
        JobAttachment.decodeText(job.attachment()).addStages(revision.newStages()).encodeText());
  }

  /**
   * Requires the repeated first plan to equal the logged one. The request then still has the same
   * meaning and files, whatever has changed in the catalog. Returns the list in each split
   * manifest.
   */
  private static Map<SplitSource, SplitSource> verifyInputs(JobSubmission job, JobPlan repeated) {
    JobPlan stored = StoredSplits.extractManifests(job.withPlan(repeated)).job().plan();
    List<StagePlan> logged =
        PlanCopier.replaceScans(job.plan().stages(), TableScan::removeExportOptions);
    if (!new StageMatcher(logged).matchesAll(stored.stages())) {
      throw new LinealException(
          ErrorCode.INPUT_CHANGED, "the job's files or tables have changed since its submit");
    }
    List<TableScan> listedScans = PlanScans.listScans(repeated);
    List<TableScan> storedScans = PlanScans.listScans(stored);
    Map<SplitSource, SplitSource> lists = new HashMap<>();
    for (int i = 0; i < storedScans.size(); i++) {
      lists.put(storedScans.get(i).splits(), listedScans.get(i).splits());
    }
    return lists;
  }
}
