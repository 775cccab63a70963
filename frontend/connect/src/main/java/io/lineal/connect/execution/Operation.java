package io.lineal.connect.execution;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.connect.arrow.ArrowRows;
import io.lineal.connect.session.Listings;
import io.lineal.connect.session.Session;
import io.lineal.connect.session.SessionRecord;
import io.lineal.connect.translation.QueryRunner;
import io.lineal.coordinator.service.SessionJobService;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.ColumnDescription;
import io.lineal.planner.ScriptAnalysis;
import io.lineal.planner.session.SessionState;
import io.lineal.table.planning.SharedInputs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.spark.connect.proto.Catalog;
import org.apache.spark.connect.proto.ExecutePlanResponse.ObservedMetrics;
import org.jspecify.annotations.Nullable;

/** One request of a session, and the jobs that it runs. */
final class Operation implements QueryRunner {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  private static final int MAX_ATTEMPT_COUNT = 20;
  private static final Set<ErrorCode> STORE_ERRORS =
      Set.of(ErrorCode.STORE_UNAVAILABLE, ErrorCode.ACCESS_DENIED);

  final SessionJobService jobs;
  final CollectedRows collectedRows = new CollectedRows();
  final Session session;
  final String key;
  final OperationLog log;
  private final Listings listings;
  final SharedInputs inputs;
  final Set<String> filledCacheKeys = new HashSet<>();
  private volatile boolean isInterrupted;

  Operation(SessionJobService jobs, Session session, String key) {
    this.listings = new Listings(session);
    this.inputs = new SharedInputs(listings);
    this.jobs = jobs.restrictToCaller(session.caller()).shareInputs(inputs);
    this.session = session;
    this.key = key;
    this.log = new OperationLog(session, key);
  }

  /** Makes the client retry after any failure of the store, because its job may exist or go on. */
  static <T extends @Nullable Object> T callResumable(Supplier<T> call) {
    try {
      return call.get();
    } catch (LinealException e) {
      throw STORE_ERRORS.contains(e.getCode())
          ? new LinealException(ErrorCode.OUTCOME_UNKNOWN, String.valueOf(e.getMessage()), e)
          : e;
    }
  }

  /**
   * Runs {@code action}, which may start several jobs, until all have read one state of the tables.
   */
  <T> T runOnOneState(Supplier<T> action) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return action.get();
      } catch (SharedInputs.OutdatedException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  String getId() {
    return OperationKeys.getOperationId(key);
  }

  void interruptOperation() {
    isInterrupted = true;
  }

  void checkNotInterrupted() {
    if (isInterrupted) {
      throw new LinealException(ErrorCode.CANCELLED, "The operation was interrupted");
    }
  }

  ScriptAnalysis analyzeScript(String sql) {
    return jobs.analyzeScript(
        session.createRequest(sql), session.createSqlState(session.getRecord(), sql));
  }

  /**
   * Applies the session statements {@code sql} once. They are analyzed outside the session's lock,
   * which the planner's thread needs for a listing, and again if the state has changed meanwhile.
   */
  void updateSqlState(String sql) {
    while (true) {
      SessionRecord before = session.getRecord();
      if (before.operationIds().contains(getId())) {
        return;
      }
      SessionState after =
          jobs.analyzeScript(session.createRequest(sql), session.createDefinitionState(before, sql))
              .session();
      session.updateRecord(
          record ->
              record.sqlState().equals(before.sqlState())
                      && !record.operationIds().contains(getId())
                  ? record.withSqlState(after).addOperation(getId())
                  : record);
    }
  }

  /** Returns the job that an earlier copy of the operation's request has started, or null. */
  @Nullable JobStatus findJob() {
    return findJob(key);
  }

  @Nullable JobStatus findJob(String submissionKey) {
    return Operation.<@Nullable JobStatus>callResumable(() -> jobs.findJobByKey(submissionKey));
  }

  /** Returns the operation's job, which an earlier copy of its request may have started. */
  JobStatus submitJob(String sql, List<ObservedMetrics> metrics) {
    // The earlier copy of a write may have discarded the cached rows that it read.
    JobStatus earlierJob =
        OperationKeys.isCommand(key) && !listCacheKeys().isEmpty() ? findJob() : null;
    if (earlierJob != null) {
      return earlierJob.markAttached();
    }
    SessionState state = new CacheFiller(this).fillCaches(sql);
    log.endPreparation(metrics);
    return submitJob(sql, key, state);
  }

  /**
   * Returns the job once it has succeeded. An interrupted job is followed to its end too, because
   * its commit may be under way.
   */
  JobStatus waitForSuccess(JobStatus firstStatus, Consumer<JobStatus> progressListener) {
    JobStatus job = firstStatus;
    while (!job.state().isTerminal()) {
      if (isInterrupted) {
        jobs.cancelJob(job.jobId());
      }
      job = callResumable(() -> jobs.waitForJob(firstStatus.jobId(), PROGRESS_INTERVAL));
      if (!job.state().isTerminal()) {
        progressListener.accept(job);
        renewSession();
      }
    }
    if (job.state() != JobState.SUCCEEDED) {
      throw new JobFailedException(job);
    }
    return job;
  }

  /** Fails only if the session has ended. A failed renewal says nothing about the job. */
  private void renewSession() {
    try {
      session.getRecord();
    } catch (LinealException e) {
      System.getLogger(Operation.class.getName())
          .log(System.Logger.Level.WARNING, "Cannot renew session " + session.id(), e);
    }
  }

  @Override
  public List<ColumnDescription> describeQuery(String sql) {
    return analyzeScript(sql).columns();
  }

  /** Like {@link #analyzeScript}, for columns that the client receives and can act on. */
  ScriptAnalysis analyzeForClient(String sql) {
    ScriptAnalysis analysis = analyzeScript(sql);
    inputs.markSampledPathsDescribed();
    return analysis;
  }

  @Override
  public List<List<@Nullable Object>> collectRows(
      String sql, UnaryOperator<List<@Nullable Object>> rowMapper) {
    log.beginPreparation();
    SessionState state = new CacheFiller(this).fillCaches(sql);
    JobStatus job = submitJob(sql, key + "/" + UUID.randomUUID(), state);
    return readRows(waitForSuccess(job, _ -> {}), rowMapper);
  }

  List<List<@Nullable Object>> readRows(
      JobStatus job, UnaryOperator<List<@Nullable Object>> rowMapper) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    jobs.readResult(job.jobId(), 0, row -> collectedRows.addRow(rows, rowMapper.apply(row)));
    return rows;
  }

  @Override
  public List<Integer> loadIntColumns(String readerKey, Supplier<List<Integer>> inference) {
    return listings.loadIntColumns(readerKey, inference);
  }

  /** DESCRIBE has one row per column, and then those of the partition fields. */
  @Override
  public boolean isPartitioned(String quotedName) {
    return analyzeScript("DESCRIBE TABLE " + quotedName).inspectionRows().size()
        > describeQuery("TABLE " + quotedName).size();
  }

  @Override
  public ArrowRows readCatalog(Catalog request) {
    return new CatalogRequests(this).handleRequest(request);
  }

  @Override
  public String qualifyTableName(String name) {
    return new CatalogRequests(this).qualifyTableName(name);
  }

  @Override
  public String storeFiles(String filesKey, List<Supplier<byte[]>> files) {
    return session.store().writeFiles(session, filesKey, files);
  }

  @Override
  public String storeCode(byte[] code) {
    return session.store().writeCode(session, "function.pickle", code);
  }

  @Override
  public boolean hasNondeterministicFunction() {
    return session.getRecord().sqlState().python().functions().values().stream()
        .anyMatch(function -> !function.isMovable());
  }

  @Override
  public Set<String> listCacheKeys() {
    return session.getRecord().caches().keySet();
  }

  @Override
  public String registerSplitPart(
      String prefix, long planId, double lowerBound, double upperBound) {
    return new Caching(this).registerSplitPart(prefix, planId, lowerBound, upperBound);
  }

  @Override
  public void closeSplits(long planId) {
    new Caching(this).closeSplits(planId);
  }

  @Override
  public byte[] readArtifact(String hash) {
    return session.store().readArtifact(session, hash);
  }

  @Override
  public @Nullable String getConfiguration(String name) {
    return session.findProperty(name);
  }

  private JobStatus submitJob(String sql, String submissionKey, SessionState state) {
    checkNotInterrupted();
    return new CacheInvalidation(this)
        .trackSubmit(
            submissionKey,
            () ->
                jobs.submitJob(session.createRequest(sql).withSubmissionKey(submissionKey), state));
  }
}
