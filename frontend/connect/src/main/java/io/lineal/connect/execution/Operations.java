package io.lineal.connect.execution;

import io.lineal.client.JobStatus;
import io.lineal.connect.session.ConnectException;
import io.lineal.connect.session.OperationRecord;
import io.lineal.connect.session.Session;
import io.lineal.connect.session.SessionRecord;
import io.lineal.connect.translation.PlanTranslator;
import io.lineal.coordinator.common.Threads;
import io.lineal.coordinator.service.SessionJobService;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.spark.connect.proto.AnalyzePlanRequest;
import org.apache.spark.connect.proto.AnalyzePlanResponse;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.apache.spark.connect.proto.InterruptRequest;
import org.apache.spark.connect.proto.ReattachExecuteRequest;

/**
 * Runs, resumes and interrupts operations. The job of one is found by its submission key, its
 * position in the result by the client's last response id, and the rest in its {@link
 * OperationLog}.
 */
public final class Operations {
  /** An operation holds a few copies of one batch. */
  private static final int MAX_OPERATION_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / (16 << 20), 16, 1024);

  private final SessionJobService jobs;
  private final Set<Operation> activeOperations = ConcurrentHashMap.newKeySet();
  private final SharedStarts<PlanExecutor.Outcome> starts = new SharedStarts<>();
  private final Semaphore permits = new Semaphore(MAX_OPERATION_COUNT);

  public Operations(SessionJobService jobs) {
    this.jobs = jobs;
  }

  /** {@code sink} blocks while the client is behind, and throws once it has disconnected. */
  public void executePlan(
      Session session, ExecutePlanRequest request, Consumer<ExecutePlanResponse> sink) {
    // Without an id, a client's retry of a command could not be told from a new command.
    String operationId =
        request.hasOperationId()
                || (request.getPlan().hasCommand()
                    && !request.getPlan().getCommand().hasRemoveCachedRemoteRelationCommand())
            ? request.getOperationId()
            : UUID.randomUUID().toString();
    String key = OperationKeys.formatKey(session, operationId, request.getTagsList());
    if (request.getPlan().hasCommand()) {
      key = OperationKeys.markCommand(key);
    } else if (request.getRequestOptionsList().stream()
        .anyMatch(option -> option.getResultChunkingOptions().getAllowArrowBatchChunking())) {
      key = OperationKeys.markChunked(key);
    }
    runOperation(
        new Operation(jobs, session, key),
        operation ->
            new PlanExecutor(
                    operation, new Responses(operation, sink), new PlanTranslator(operation))
                .executePlan(request.getPlan(), starts));
  }

  public void resumeOperation(
      Supplier<Session> sessionOpener,
      ReattachExecuteRequest request,
      Consumer<ExecutePlanResponse> sink) {
    Session session = Operation.callResumable(sessionOpener);
    String key = OperationKeys.formatKey(session, request.getOperationId(), List.of());
    if (!request.hasLastResponseId()) {
      // The client answers by sending its request again.
      throw new ConnectException(
          ConnectException.OPERATION_NOT_FOUND,
          "Operation %s has sent no response".formatted(request.getOperationId()));
    }
    Responses.Position position = Responses.Position.parseId(request.getLastResponseId());
    if (position == null) {
      new Responses(new Operation(jobs, session, key), sink).sendCompletion();
      return;
    }
    JobStatus job = Operation.callResumable(() -> jobs.getJobStatus(position.jobId()));
    String jobKey = job.submissionKey();
    if (jobKey == null || !jobKey.startsWith(key)) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Response %s belongs to another operation than %s"
              .formatted(request.getLastResponseId(), request.getOperationId()));
    }
    runOperation(
        new Operation(jobs, session, jobKey),
        operation -> new Responses(operation, sink).sendJob(job, position));
  }

  public AnalyzePlanResponse.Builder analyzePlan(Session session, AnalyzePlanRequest request) {
    String key = OperationKeys.formatKey(session, UUID.randomUUID().toString(), List.of());
    Operation operation = new Operation(jobs, session, key);
    AnalyzePlanResponse.Builder response;
    try {
      response = operation.runOnOneState(() -> new PlanInspector(operation).analyzePlan(request));
    } finally {
      Threads.runLoggingFailure(() -> operation.log.endPreparation(List.of()));
    }
    if (request.hasUnpersist()) {
      deleteRetiredCaches(session);
    }
    return response;
  }

  /** Returns the ids of the operations that were running. */
  public Set<String> interruptOperations(Session session, InterruptRequest request) {
    if (request.hasOperationId()) {
      // Its request may still be on its way.
      recordInterruptions(
          session, Set.of(OperationKeys.formatKey(session, request.getOperationId(), List.of())));
    }
    return interruptMatches(
        session,
        switch (request.getInterruptType()) {
          case INTERRUPT_TYPE_ALL -> _ -> true;
          case INTERRUPT_TYPE_TAG -> key -> OperationKeys.hasTag(key, request.getOperationTag());
          case INTERRUPT_TYPE_OPERATION_ID ->
              key -> OperationKeys.getOperationId(key).equals(request.getOperationId());
          default ->
              throw new LinealException(
                  ErrorCode.INVALID_ARGUMENT, "The interrupt request has no known type");
        });
  }

  public void interruptSession(Session session) {
    stopOperations(session, _ -> true);
  }

  /** Stops an operation whose responses the client no longer reads. */
  public void releaseOperation(Session session, String operationId) {
    String prefix = OperationKeys.formatKey(session, operationId, List.of());
    activeOperations.stream()
        .filter(operation -> operation.key.startsWith(prefix))
        .forEach(Operation::interruptOperation);
  }

  /**
   * The record comes first, so a request that is sent again finds either it or the cancellation.
   */
  private Set<String> interruptMatches(Session session, Predicate<String> keyFilter) {
    String prefix = OperationKeys.formatPrefix(session);
    Set<String> keys = new HashSet<>();
    activeOperations.forEach(operation -> keys.add(operation.key));
    jobs.listRunningJobs().forEach(job -> keys.add(String.valueOf(job.submissionKey())));
    session.getRecord().operations().stream()
        .filter(operation -> operation.state() == OperationRecord.State.PREPARING)
        .forEach(operation -> keys.add(operation.key()));
    keys.removeIf(key -> !key.startsWith(prefix) || !keyFilter.test(key));
    Set<String> ids = new TreeSet<>(keys.stream().map(OperationKeys::getOperationId).toList());
    try {
      recordInterruptions(session, keys);
    } finally {
      stopOperations(session, key -> ids.contains(OperationKeys.getOperationId(key)));
    }
    cancelCacheJobs(session, keyFilter);
    return ids;
  }

  /**
   * After a failover, no operation waits for the cache job of an interrupted one. The entry gets
   * another id, so a repeated interruption cannot cancel the job of a later action.
   */
  private void cancelCacheJobs(Session session, Predicate<String> keyFilter) {
    for (OperationRecord operation : session.getRecord().operations()) {
      String cacheId = operation.cacheId();
      if (cacheId == null
          || operation.state() != OperationRecord.State.INTERRUPTED
          || !keyFilter.test(operation.key())) {
        continue;
      }
      String cacheKey = OperationKeys.formatCacheKey(session, cacheId);
      jobs.listRunningJobs().stream()
          .filter(job -> cacheKey.equals(job.submissionKey()))
          .forEach(job -> jobs.cancelJob(job.jobId()));
      session.updateCaches(
          entries ->
              entries.replaceAll(
                  (_, entry) ->
                      entry.id().equals(cacheId) && entry.layout() == null
                          ? entry.discardRows()
                          : entry));
    }
  }

  /** Keeps the metrics, because a write whose commit is under way can still succeed. */
  private static void recordInterruptions(Session session, Set<String> keys) {
    session.updateRecord(
        record -> {
          SessionRecord changed = record;
          for (String key : keys) {
            String id = OperationKeys.getOperationId(key);
            List<String> metrics = record.listMetrics(id);
            OperationRecord earlier = record.findOperation(id);
            String cacheId = earlier == null ? null : earlier.cacheId();
            changed =
                changed.putOperation(
                    new OperationRecord(
                        id, key, OperationRecord.State.INTERRUPTED, metrics, cacheId));
          }
          return changed;
        });
  }

  private void stopOperations(Session session, Predicate<String> keyFilter) {
    String prefix = OperationKeys.formatPrefix(session);
    for (Operation operation : activeOperations) {
      if (operation.key.startsWith(prefix) && keyFilter.test(operation.key)) {
        operation.interruptOperation();
      }
    }
    for (JobStatus job : jobs.listRunningJobs()) {
      String key = job.submissionKey();
      if (key != null && key.startsWith(prefix) && keyFilter.test(key)) {
        jobs.cancelJob(job.jobId());
      }
    }
  }

  private void runOperation(Operation operation, Consumer<Operation> action) {
    if (!permits.tryAcquire()) {
      throw new LinealException(
          ErrorCode.COORDINATOR_UNAVAILABLE,
          "The server already runs %d operations".formatted(MAX_OPERATION_COUNT));
    }
    activeOperations.add(operation);
    try {
      if (Operation.callResumable(
          () -> operation.log.findState() == OperationRecord.State.INTERRUPTED)) {
        operation.interruptOperation();
      }
      action.accept(operation);
    } finally {
      activeOperations.remove(operation);
      operation.collectedRows.releaseBytes();
      permits.release();
    }
    deleteRetiredCaches(operation.session);
  }

  /** Waits for a later call while an action of the session runs, which may have planned a read. */
  private void deleteRetiredCaches(Session session) {
    Threads.runLoggingFailure(
        () -> {
          Set<String> retiredIds = session.getRecord().retiredCacheIds();
          String prefix = OperationKeys.formatPrefix(session);
          if (!retiredIds.isEmpty()
              && activeOperations.stream().noneMatch(operation -> operation.key.startsWith(prefix))
              && jobs.listRunningJobs().stream()
                  .noneMatch(job -> String.valueOf(job.submissionKey()).startsWith(prefix))) {
            session.deleteCaches(retiredIds);
          }
        });
  }
}
