package io.lineal.connect.execution;

import io.lineal.client.JobStatus;
import io.lineal.connect.session.ConnectException;
import io.lineal.connect.session.Session;
import io.lineal.connect.translation.PlanTranslator;
import io.lineal.coordinator.common.Threads;
import io.lineal.coordinator.service.SessionJobService;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.spark.connect.proto.AnalyzePlanRequest;
import org.apache.spark.connect.proto.AnalyzePlanResponse;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.apache.spark.connect.proto.InterruptRequest;
import org.apache.spark.connect.proto.ReattachExecuteRequest;

/**
 * Runs, resumes and interrupts operations. One has no durable state of its own: its job is found by
 * its submission key, and its position in the result by the client's last response id.
 */
public final class Operations {
  /** An operation holds a few copies of one batch. */
  private static final int MAX_OPERATION_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / (16 << 20), 16, 1024);

  private final SessionJobService jobs;
  private final Set<Operation> activeOperations = ConcurrentHashMap.newKeySet();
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
    runOperation(
        new Operation(
            jobs, session, request.getPlan().hasCommand() ? OperationKeys.markCommand(key) : key),
        operation ->
            new PlanExecutor(
                    operation, new Responses(operation, sink), new PlanTranslator(operation))
                .executePlan(request.getPlan()));
  }

  public void resumeOperation(
      Session session, ReattachExecuteRequest request, Consumer<ExecutePlanResponse> sink) {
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
        operation -> new Responses(operation, sink).sendJob(job, position.rowIndex()));
  }

  public AnalyzePlanResponse.Builder analyzePlan(Session session, AnalyzePlanRequest request) {
    String key = OperationKeys.formatKey(session, UUID.randomUUID().toString(), List.of());
    AnalyzePlanResponse.Builder response =
        new PlanInspector(new Operation(jobs, session, key)).analyzePlan(request);
    if (request.hasUnpersist()) {
      deleteRetiredCaches(session);
    }
    return response;
  }

  /** Returns the ids of the operations that were running. */
  public Set<String> interruptOperations(Session session, InterruptRequest request) {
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
    interruptMatches(session, _ -> true);
  }

  /** Stops an operation whose responses the client no longer reads. */
  public void releaseOperation(Session session, String operationId) {
    String prefix = OperationKeys.formatKey(session, operationId, List.of());
    activeOperations.stream()
        .filter(operation -> operation.key.startsWith(prefix))
        .forEach(Operation::interruptOperation);
  }

  private Set<String> interruptMatches(Session session, Predicate<String> keyFilter) {
    String prefix = OperationKeys.formatPrefix(session);
    Set<String> operationIds = new TreeSet<>();
    for (Operation operation : activeOperations) {
      if (operation.key.startsWith(prefix) && keyFilter.test(operation.key)) {
        operation.interruptOperation();
        operationIds.add(operation.getId());
      }
    }
    for (JobStatus job : jobs.listRunningJobs()) {
      String key = job.submissionKey();
      if (key != null && key.startsWith(prefix) && keyFilter.test(key)) {
        jobs.cancelJob(job.jobId());
        operationIds.add(OperationKeys.getOperationId(key));
      }
    }
    return operationIds;
  }

  private void runOperation(Operation operation, Consumer<Operation> action) {
    if (!permits.tryAcquire()) {
      throw new LinealException(
          ErrorCode.COORDINATOR_UNAVAILABLE,
          "The server already runs %d operations".formatted(MAX_OPERATION_COUNT));
    }
    activeOperations.add(operation);
    try {
      action.accept(operation);
    } finally {
      activeOperations.remove(operation);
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
