package io.lineal.coordinator.service;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.client.SubmissionKeys;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.coordinator.history.JobIdentities;
import io.lineal.coordinator.history.JobIds;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.leader.Leader;
import io.lineal.coordinator.leader.Leadership;
import io.lineal.coordinator.planning.JobPlanner;
import io.lineal.coordinator.planning.LoggedRequest;
import io.lineal.coordinator.planning.UserJars;
import io.lineal.coordinator.term.CpuMeter;
import io.lineal.coordinator.term.LeaderContext;
import io.lineal.coordinator.term.OwnerLiveness;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.core.task.Cancellation;
import io.lineal.planner.session.SessionState;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.storage.Store;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.TableDefinitions;
import io.lineal.table.planning.SharedInputs;
import io.lineal.transaction.TransactionContext;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Plans and logs jobs, at most once per submission key. */
final class JobSubmitter {
  private static final int MAX_KEY_LENGTH = 1024;

  private final CoordinatorClock clock;
  private final LeaderContext context;
  private final String jobRootUri;
  private final Duration keyRetention;
  private final Runnable probeWriter;
  private final Leadership leadership;
  private final JobMetadataFactory metadataFactory;
  private final IntSupplier slotCountSupplier;
  private final Map<String, PendingSubmit> submitsInFlight = new ConcurrentHashMap<>();

  JobSubmitter(
      LeaderContext context,
      String jobRootUri,
      Duration keyRetention,
      Runnable probeWriter,
      Leadership leadership,
      JobMetadataFactory metadataFactory,
      IntSupplier slotCountSupplier) {
    this.clock = context.clock();
    this.context = context;
    this.jobRootUri = jobRootUri;
    this.keyRetention = keyRetention;
    this.probeWriter = probeWriter;
    this.leadership = leadership;
    this.metadataFactory = metadataFactory;
    this.slotCountSupplier = slotCountSupplier;
  }

  /** {@code planner} has the permissions of the request's caller. */
  JobStatus submitJob(JobRequest request, @Nullable Long submitId, JobPlanner planner) {
    String key = request.submissionKey();
    if (key == null) {
      return planAndSubmit(request, null, JobPlanner.NO_SESSION, planner, leadership::getLeader)
          .status();
    }
    if (key.isEmpty() || key.length() > MAX_KEY_LENGTH) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The submission key has %d characters; expected 1 to %d"
              .formatted(key.length(), MAX_KEY_LENGTH));
    }
    // A key is stored under the digest of its UTF-8 form, in which such a character becomes "?".
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(key)) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The submission key has an unpaired surrogate; expected valid Unicode");
    }
    JobRecord job = submitOnce(key, submitId, request, JobPlanner.NO_SESSION, planner);
    if (!JobAttachment.decodeText(job.attachment())
        .requestDigest()
        .equals(JobAttachment.digestRequest(request))) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Submission key '%s' belongs to job %s, which has other SQL, tables, warehouse, settings, parameters or jars; use a new key"
              .formatted(key, job.status().jobId()));
    }
    // A resend of the call that has started the job only awaits its reply.
    if (job.status().attached()
        && SubmissionKeys.findUserKey(key) != null
        && (submitId == null
            || !submitId.equals(JobAttachment.decodeText(job.attachment()).submitId()))) {
      if (job.status().state().isTerminal()) {
        leadership.getLeader().getMismatches().checkKey(key, job.attachment(), true);
      }
      LostCommits.checkJob(context.store(), context.layout(), job);
    }
    return job.status();
  }

  /** A client resends a submit that takes long, and the second request joins the first. */
  JobRecord submitOnce(
      String key,
      @Nullable Long submitId,
      JobRequest request,
      SessionState session,
      JobPlanner planner) {
    PendingSubmit submit = new PendingSubmit();
    PendingSubmit earlier = submitsInFlight.putIfAbsent(key, submit);
    if (earlier != null) {
      JobRecord job = earlier.joinSubmit();
      return job == null ? submitOnce(key, submitId, request, session, planner) : markAttached(job);
    }
    return submit.runSubmit(
        () -> {
          try {
            // The lookup and the submit use one term; in between, another leader could have run the
            // job.
            Leader leader = leadership.getLeader();
            JobRecord existing = leadership.findJobByKey(leader, key);
            if (existing == null || existing.status().releasesKey()) {
              existing = findJobOfSubmit(leader, key, submitId);
            }
            return existing != null
                ? markAttached(existing)
                : planAndSubmit(request, submitId, session, planner, () -> leader);
          } finally {
            submitsInFlight.remove(key);
          }
        });
  }

  /** A late resend must not run a job again whose failure or cancellation has freed the key. */
  private static @Nullable JobRecord findJobOfSubmit(
      Leader leader, String key, @Nullable Long submitId) {
    return submitId == null || SubmissionKeys.findUserKey(key) == null
        ? null
        : leader.getJobs().listEndedJobs(key).stream()
            .filter(job -> submitId.equals(JobAttachment.decodeText(job.attachment()).submitId()))
            .findAny()
            .orElse(null);
  }

  private static JobRecord markAttached(JobRecord job) {
    return new JobRecord(
        job.status().markAttached(), job.attachment(), job.resultFiles(), job.transactionUris());
  }

  /** The leader is needed only after planning, during which a standalone term is still starting. */
  private JobRecord planAndSubmit(
      JobRequest request,
      @Nullable Long submitId,
      SessionState session,
      JobPlanner planner,
      Supplier<Leader> leaderSupplier) {
    try (CpuMeter cpuMeter = new CpuMeter(0)) {
      return planAndSubmit(request, submitId, session, planner, cpuMeter, leaderSupplier);
    }
  }

  private JobRecord planAndSubmit(
      JobRequest request,
      @Nullable Long submitId,
      SessionState session,
      JobPlanner planner,
      CpuMeter cpuMeter,
      Supplier<Leader> leaderSupplier) {
    Cancellation.checkCancelled();
    Instant submitTime = clock.readInstant();
    List<String> jarUris =
        request.jars().stream()
            .map(jar -> UserJars.pinJar(context.store(), context.layout(), jar))
            .toList();
    Store tableStore = new VolumeGuard(context.store()).guardVolumes(List.of());
    TransactionContext transactions =
        OwnerLiveness.createContext(
            tableStore, job -> leaderSupplier.get().isOwnerAlive(job), clock);
    SharedInputs inputs = planner.getSharedInputs();
    JobPlanner submitPlanner = planner.startSubmit();
    String requestDigest = JobAttachment.digestRequest(request);
    Supplier<EarlierTransactions.Verdict> planning =
        () ->
            new EarlierTransactions(
                    transactions,
                    context.layout().rootUri(),
                    keyRetention,
                    context.recoveredTransactionUris(),
                    request,
                    requestDigest)
                .planRequest(
                    inputs,
                    (preset, listener) ->
                        submitPlanner.planJob(
                            request,
                            session,
                            jarUris,
                            slotCountSupplier.getAsInt(),
                            inputs.shareTime(submitTime),
                            preset,
                            listener));
    EarlierTransactions.Verdict verdict = leadership.guardPlanning(requestDigest, planning);
    return switch (verdict) {
      case EarlierTransactions.Attach(JobRecord job) -> {
        leadership.recordRecoveredJob(leaderSupplier.get(), job);
        yield markAttached(job);
      }
      case EarlierTransactions.Run(JobPlan plan) -> {
        JobPlan pinnedPlan = planner.pinVolumes(request, plan);
        yield submitPlan(
            request,
            submitId,
            pinnedPlan,
            findWarehouse(request, planner, plan),
            planner.getCallerName(),
            plan.sizeChecks().isEmpty() ? null : submitPlanner.describeLastRequest(),
            inputs,
            submitTime,
            cpuMeter,
            leaderSupplier);
      }
    };
  }

  /** Returns null for a query, and for a job that sends a catalog service no other change. */
  private static @Nullable String findWarehouse(
      JobRequest request, JobPlanner planner, JobPlan plan) {
    String warehouse = planner.getWarehouse(request);
    if (warehouse == null) {
      return null;
    }
    CatalogUpdate update = plan.catalogUpdate();
    boolean isService = CatalogRegistry.isCatalogUrl(warehouse);
    return (update != null && update.warehouse() != null)
            || EarlierTransactions.streamTargets(plan)
                .anyMatch(target -> !isService || target.catalogUrl() != null)
        ? TableDefinitions.normalizeWarehouse(warehouse)
        : null;
  }

  private JobRecord submitPlan(
      JobRequest request,
      @Nullable Long submitId,
      JobPlan plan,
      @Nullable String warehouse,
      @Nullable String callerName,
      @Nullable LoggedRequest loggedRequest,
      SharedInputs inputs,
      Instant submitTime,
      CpuMeter cpuMeter,
      Supplier<Leader> leaderSupplier) {
    JobAttachment attachment =
        JobAttachment.describePlan(
            JobAttachment.digestRequest(request), plan, context.layout().rootUri());
    JobSubmission submission =
        new JobSubmission(
            JobIds.generateJobId(submitTime),
            request.submissionKey(),
            plan,
            jobRootUri,
            submitTime.toEpochMilli(),
            attachment.withSubmitId(submitId).withWarehouse(warehouse).encodeText(),
            metadataFactory.createMetadata(request, plan, callerName),
            loggedRequest == null ? null : loggedRequest.encodeText());
    Leader leader = leaderSupplier.get();
    String userKey = SubmissionKeys.findUserKey(request.submissionKey());
    if (userKey != null && submission.hasWrites()) {
      leader.getMismatches().checkKey(userKey, submission.attachment(), false);
    }
    probeWriter.run();
    String jobId =
        leader.submitJob(
            submission,
            inputs,
            cpuMeter,
            () -> {
              Cancellation.checkCancelled();
              if (submission.submissionKey() != null) {
                leadership.reserveKey(
                    submission.submissionKey(),
                    JobIdentities.identifyJob(submission, context.layout().rootUri()));
              }
            });
    try {
      return Objects.requireNonNull(leader.getJobs().findJob(jobId));
    } catch (LinealException e) {
      // A client takes any other error as a refusal of the submit.
      throw e.getCode() == ErrorCode.NOT_LEADER
          ? e
          : JobService.createUnknownOutcomeError(jobId, e);
    }
  }
}
