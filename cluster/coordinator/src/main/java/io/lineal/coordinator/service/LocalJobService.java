package io.lineal.coordinator.service;

import io.lineal.client.ClusterStatus;
import io.lineal.client.ExplainFormat;
import io.lineal.client.JobFilter;
import io.lineal.client.JobPage;
import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.client.JobSummary;
import io.lineal.client.Mismatch;
import io.lineal.coordinator.access.Caller;
import io.lineal.coordinator.access.Permissions;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.coordinator.history.IndexedJob;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.history.Redaction;
import io.lineal.coordinator.leader.Leader;
import io.lineal.coordinator.leader.Leadership;
import io.lineal.coordinator.planning.JobPlanner;
import io.lineal.coordinator.term.LeaderContext;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.planner.ScriptAnalysis;
import io.lineal.planner.session.ClientSession;
import io.lineal.planner.session.SessionState;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.catalog.TableDefinitions;
import io.lineal.table.planning.SharedInputs;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The job service of a coordinator in this process. The HTTP API is a thin layer over it. */
public final class LocalJobService implements SessionJobService {
  private static final String READ_RESULT = "read the result of";

  private final CoordinatorConfig config;
  private final ResultReader results;
  private final Leadership leadership;
  private final JobPlanner planner;
  private final JobSubmitter submitter;
  private final VolumeGuard volumeGuard;
  private final Permissions permissions;

  public LocalJobService(CoordinatorConfig config, LeaderContext context, Leadership leadership) {
    this.config = config;
    this.permissions = new Permissions(Caller.LOCAL, config.defaultWarehouse());
    this.volumeGuard = new VolumeGuard(context.store());
    this.results = new ResultReader(context.store(), context.clock());
    this.leadership = leadership;
    this.planner =
        JobPlanner.createForCoordinator(config, context.store())
            .allowEarlyCreations(
                context.store(), context.layout(), () -> leadership.getLeader().checkLeadership());
    this.submitter =
        new JobSubmitter(
            context,
            Objects.requireNonNullElse(config.checkpointUri(), config.stateUri()),
            config.historyRetention(),
            () -> writeCheckpointProbe(config, context.store()),
            leadership,
            new JobMetadataFactory(config),
            this::getPlanningSlotCount);
  }

  private LocalJobService(LocalJobService service, Caller caller, JobPlanner planner) {
    this.config = service.config;
    this.permissions = new Permissions(caller, config.defaultWarehouse());
    this.volumeGuard = service.volumeGuard;
    this.results = service.results;
    this.leadership = service.leadership;
    this.planner = planner.restrictTo(permissions);
    this.submitter = service.submitter;
  }

  @Override
  public LocalJobService restrictToCaller(Caller caller) {
    return new LocalJobService(this, caller, planner);
  }

  @Override
  public SessionJobService shareInputs(SharedInputs inputs) {
    return new LocalJobService(this, permissions.caller(), planner.shareInputs(inputs));
  }

  /**
   * Workers recognize the checkpoint directory's mount by a probe, which is gone once the directory
   * has been emptied between jobs. The state directory has its own.
   */
  public static void writeCheckpointProbe(CoordinatorConfig config, Store store) {
    String uri = config.checkpointUri();
    if (uri != null && Uris.isLocal(uri) && !ConditionalWrites.hasProbe(store, uri)) {
      ConditionalWrites.verifyPutIfAbsent(store, uri);
    }
  }

  @Override
  public JobStatus submitJob(JobRequest request) {
    return submitRepeatableJob(request, null);
  }

  /** A resend has the {@code submitId} of the first request, and a rerun another one or null. */
  public JobStatus submitRepeatableJob(JobRequest request, @Nullable Long submitId) {
    JobRequest admitted = permissions.scopeSubmissionKey(permissions.admitRequest(request));
    return restrictStatus(
        callSubmitter(admitted, () -> submitter.submitJob(admitted, submitId, planner)));
  }

  @Override
  public JobStatus submitJob(JobRequest request, SessionState session) {
    String key = Objects.requireNonNull(request.submissionKey());
    JobRequest admitted = permissions.admitRequest(request);
    return callSubmitter(
        admitted, () -> submitter.submitOnce(key, null, admitted, session, planner).status());
  }

  @Override
  public @Nullable JobStatus findJobByKey(String submissionKey) {
    Leader leader = leadership.getLeader();
    JobRecord job = leadership.findJobByKey(leader, submissionKey);
    if (job == null) {
      leader.checkLeadership();
    }
    return job == null ? null : job.status();
  }

  @Override
  public List<JobStatus> listRunningJobs() {
    return leadership.getLeader().getJobs().listRunningJobs();
  }

  @Override
  public ScriptAnalysis analyzeScript(JobRequest request, SessionState session) {
    JobRequest admitted = permissions.admitRequest(request);
    return guardPlanning(admitted, () -> planner.analyzeScript(admitted, session, false));
  }

  @Override
  public ScriptAnalysis prepareScript(JobRequest request, SessionState session) {
    JobRequest admitted = permissions.admitRequest(request);
    return guardPlanning(admitted, () -> planner.analyzeScript(admitted, session, true));
  }

  @Override
  public JobRequest updateSession(JobRequest request) {
    SessionState state = analyzeScript(request, JobPlanner.NO_SESSION).session();
    ClientSession.checkScript(request.sql(), request.parameters(), request.session());
    return request
        .withSql("")
        .withSettings(state.settings().values())
        .withSession(ClientSession.encodeState(state));
  }

  private <T> T guardPlanning(JobRequest request, Supplier<T> planning) {
    return leadership.guardPlanning(JobAttachment.digestRequest(request), planning);
  }

  @Override
  public JobPlan previewPlan(JobRequest request, SessionState session, Instant submitTime) {
    return planner.previewPlan(
        permissions.admitRequest(request), session, getPlanningSlotCount(), submitTime);
  }

  @Override
  public void readResultPages(String jobId, long offset, Consumer<Page> pageConsumer) {
    results.readPages(getOwnJob(jobId, READ_RESULT), offset, pageConsumer);
  }

  @Override
  public long findEpoch() {
    Leader leader = leadership.findLeader();
    return leader == null ? NO_EPOCH : leader.getEpoch();
  }

  @Override
  public void checkLeadership() {
    leadership.getLeader().checkLeadership();
  }

  private JobStatus callSubmitter(JobRequest request, Supplier<JobStatus> submit) {
    try {
      return callLeader(submit);
    } catch (LinealException e) {
      throw explainRefusal(e, planner.getWarehouse(request), volumeGuard, this::reportMissingMount);
    }
  }

  /**
   * Returns the error for a refused submit. One that lacks its warehouse's mount starts no job
   * whose failed write would make a standby take over, so {@code failureListener} gets its URI.
   */
  static LinealException explainRefusal(
      LinealException refusal,
      @Nullable String warehouse,
      VolumeGuard volumeGuard,
      Consumer<String> failureListener) {
    if (warehouse == null
        || (refusal.getCode() != ErrorCode.TABLE_NOT_FOUND
            && refusal.getCode() != ErrorCode.TRANSACTION_BLOCKED
            && refusal.getCode() != ErrorCode.STORE_UNAVAILABLE)) {
      return refusal;
    }
    String warehouseUri = TableDefinitions.normalizeWarehouse(warehouse);
    LinealException missingMount = volumeGuard.findMissingMount(warehouseUri);
    if (missingMount == null) {
      return refusal;
    }
    failureListener.accept(warehouseUri);
    return missingMount;
  }

  private void reportMissingMount(String warehouseUri) {
    Leader leader = leadership.findLeader();
    if (leader != null) {
      leader.recordMissingMount(warehouseUri);
    }
  }

  @Override
  public JobStatus waitForJob(String jobId, Duration timeout) {
    return callLeader(
        () -> {
          if (timeout.isPositive()) {
            leadership.getLeader().getJobs().awaitJobEnd(jobId, timeout);
          }
          return restrictStatus(getJob(jobId).status());
        });
  }

  @Override
  public JobStatus redactJob(String jobId) {
    Leader leader = leadership.getLeader();
    JobRecord job = getOwnJob(jobId, "redact");
    if (!job.status().state().isTerminal()) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Job %s is %s; redact it once it has ended".formatted(jobId, job.status().state()));
    }
    leader.redactJob(job);
    return getJob(jobId).status();
  }

  @Override
  public JobStatus cancelJob(String jobId) {
    return callLeader(
        () -> {
          if (!permissions.isAdmin()) {
            getOwnJob(jobId, "cancel");
          }
          leadership.getLeader().cancelJob(jobId);
          return getJob(jobId).status();
        });
  }

  @Override
  public JobPage searchJobs(JobFilter filter, int limit, @Nullable String beforeJobId) {
    Leader leader = leadership.getLeader();
    NavigableMap<String, JobSummary> jobs = new TreeMap<>();
    for (JobStatus running : leader.getJobs().listRunningJobs()) {
      JobStatus status = restrictStatus(running);
      IndexedJob job = IndexedJob.indexStatus(status);
      if ((beforeJobId == null || status.jobId().compareTo(beforeJobId) < 0)
          && job.matchesFilter(filter, () -> status)) {
        jobs.put(status.jobId(), job.summary());
      }
    }
    JobPage ended =
        filter.state() != null && !filter.state().isTerminal()
            ? new JobPage(List.of(), null)
            : leader.getHistory().searchJobs(filter, limit, beforeJobId, permissions::ownsJob);
    ended.jobs().forEach(job -> jobs.putIfAbsent(job.jobId(), job));
    String nextBefore = ended.nextBefore();
    return JobPage.limitJobs(
        List.copyOf(
            (nextBefore == null ? jobs : jobs.tailMap(nextBefore, true)).descendingMap().values()),
        limit,
        nextBefore);
  }

  @Override
  public void readResult(String jobId, long offset, Consumer<List<@Nullable Object>> rowConsumer) {
    results.readRows(getOwnJob(jobId, READ_RESULT), offset, rowConsumer);
  }

  @Override
  public String explainJob(JobRequest request, ExplainFormat format) {
    JobRequest admitted = permissions.admitRequest(request);
    return guardPlanning(
        admitted, () -> planner.explainRequest(admitted, format, getPlanningSlotCount()));
  }

  @Override
  public String getAnalyzedPlan(String jobId) {
    JobRecord job = getJob(jobId);
    return AnalyzedPlan.formatJob(
        permissions.ownsJob(job.status().metadata()) ? job : Redaction.hideValues(job));
  }

  @Override
  public ClusterStatus getClusterStatus() {
    return leadership.getLeader().describeCluster(leadership.listCoordinators());
  }

  @Override
  public List<Mismatch> listMismatches() {
    permissions.checkAdmin("list mismatches");
    return leadership.getLeader().getMismatches().listMismatches(config.defaultWarehouse());
  }

  @Override
  public List<Mismatch> acceptMismatches() {
    permissions.checkAdmin("accept mismatches");
    Leader leader = leadership.getLeader();
    leader.checkLeadership();
    return leader.getMismatches().acceptMismatches(config.defaultWarehouse());
  }

  private JobStatus restrictStatus(JobStatus status) {
    return permissions.ownsJob(status.metadata()) ? status : Redaction.hideValues(status);
  }

  private JobRecord getOwnJob(String jobId, String action) {
    JobRecord job = getJob(jobId);
    permissions.checkOwner(job.status(), action);
    return job;
  }

  private JobRecord getJob(String jobId) {
    Leader leader = leadership.getLeader();
    JobRecord job = leader.getJobs().findJob(jobId);
    if (job == null) {
      // A leader that was paused does not know the jobs of its successor.
      leader.checkLeadership();
      throw new LinealException(
          ErrorCode.JOB_NOT_FOUND,
          "No job has id '%s', or its history has expired; see: lineal job list".formatted(jobId));
    }
    return job;
  }

  private int getPlanningSlotCount() {
    Leader leader = config.standalone() ? leadership.findLeader() : leadership.getLeader();
    return Math.max(
        Math.max(config.minimumSlotCount(), 1), leader == null ? 0 : leader.getSlotCount());
  }

  /** A standalone run has no other leader to ask once its term has failed. */
  private JobStatus callLeader(Supplier<JobStatus> call) {
    try {
      return call.get();
    } catch (LinealException e) {
      if (config.standalone() && e.getCode() == ErrorCode.NOT_LEADER) {
        throw new LinealException(
            ErrorCode.OUTCOME_UNKNOWN,
            e.getMessage() + ". The next run in this warehouse resolves any commit and cleans up",
            e);
      }
      throw e;
    }
  }
}
