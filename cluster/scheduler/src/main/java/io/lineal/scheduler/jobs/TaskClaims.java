package io.lineal.scheduler.jobs;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.policy.TaskWeights;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Divides the tasks that lack readable output into pending tasks and claims. A claim is a range
 * with its live executions: one, or several if it was duplicated. Claims never overlap.
 */
public final class TaskClaims {
  public record Claim(TaskRange tasks, List<Execution> executions) {}

  public final PendingTasks pending;

  private final WorkerPool workers;
  private final JobRuntime job;
  private final AttemptState attempt;
  private final NavigableMap<Integer, Claim> claims = new TreeMap<>();
  private final Set<String> droppedInputWorkerIds = new HashSet<>();
  private int claimedTaskCount;

  /** Starts with the tasks that were never accepted. */
  public TaskClaims(WorkerPool workers, JobRuntime job, AttemptState attempt, TaskWeights weights) {
    this.workers = workers;
    this.job = job;
    this.attempt = attempt;
    this.pending = new PendingTasks(weights);
    int nextTask = 0;
    for (Segment segment : attempt.getSegments()) {
      pending.addTasks(new TaskRange(nextTask, segment.getTasks().start()));
      nextTask = segment.getTasks().end();
    }
    pending.addTasks(new TaskRange(nextTask, attempt.getTaskCount()));
  }

  /**
   * Makes the execution count for its tasks. Returns false unless they are all pending and a valid
   * batch, or exactly the tasks of a claim.
   */
  public boolean tryClaim(Execution execution) {
    TaskRange tasks = execution.getBatch().tasks();
    Claim claim = findClaim(tasks);
    if (claim == null) {
      if (!pending.containsAll(tasks) || tasks.end() > attempt.getBatchLimit(tasks.start())) {
        return false;
      }
      pending.removeTasks(tasks);
      claim = new Claim(tasks, new ArrayList<>(1));
      claims.put(tasks.start(), claim);
      claimedTaskCount += tasks.getTaskCount();
    }
    if (!claim.executions().contains(execution)) {
      claim.executions().add(execution);
      job.changeExecutionCount(1);
    }
    return true;
  }

  /** Removes a failed execution. Its tasks are pending again unless a duplicate is live. */
  void releaseClaim(Execution execution) {
    Claim claim = findClaim(execution.getBatch().tasks());
    if (claim != null && claim.executions().remove(execution)) {
      job.changeExecutionCount(-1);
      if (claim.executions().isEmpty()) {
        removeClaim(claim);
        pending.addTasks(claim.tasks());
      }
    }
  }

  /** Ends the claim of an accepted execution, and cancels its duplicates. */
  public void completeClaim(Execution winner) {
    Claim claim = Objects.requireNonNull(findClaim(winner.getBatch().tasks()));
    removeClaim(claim);
    for (Execution execution : claim.executions()) {
      if (!execution.equals(winner)) {

        cancelExecution(execution);
      }
    }
  }

  /** Cancels the batches inside a range, whose tasks are then pending. */
  public void cancelClaims(TaskRange range) {
    for (Claim claim : List.copyOf(claims.subMap(range.start(), range.end()).values())) {
      removeClaim(claim);
      pending.addTasks(claim.tasks());
      claim.executions().forEach(this::cancelExecution);
    }
  }

  /** Takes back an execution whose input is being repaired or restored. */
  public void postponeExecution(Execution execution) {
    revokeExecution(execution);
    returnToOwner(execution);
  }

  /**
   * Leaves the tasks of an execution that has ended for lack of input to its worker, if that has
   * prefetched the rest. Any other worker would fetch all of it again.
   */
  public void returnToOwner(Execution execution) {
    TaskRange tasks = execution.getBatch().tasks();
    if (execution.isOwned() && pending.containsAll(tasks)) {
      pending.owners.removeTasks(tasks);
      pending.assignOwner(tasks, execution.getWorker());
    }
    if (execution.isDependentOnPrefetch()) {
      droppedInputWorkerIds.add(execution.getWorker().getId());
    }
  }

  /**
   * Returns whether a batch has lacked input that its worker had reported as prefetched. Further
   * batches there would fail at once, and be assigned again without a delay until the repair ends.
   */
  public boolean hasDroppedInput(RegisteredWorker worker) {
    return droppedInputWorkerIds.contains(worker.getId());
  }

  /**
   * Takes back an execution, which no record concerns. Its tasks are pending unless a duplicate is
   * live.
   */
  public void revokeExecution(Execution execution) {
    releaseClaim(execution);
    execution.markCancelled();
    abandonExecution(execution);
    job.channel.sendAfterDecisions(
        execution.getWorker(), new CoordinatorMessage.CancelBatch(execution.getBatch()));
  }

  /** Forgets all claims. The caller tells the workers, with one message for all batches. */
  public void abandonClaims() {
    for (Claim claim : List.copyOf(claims.values())) {
      removeClaim(claim);
      claim.executions().forEach(this::abandonExecution);
    }
  }

  /** Stops an execution that no claim contains, or deletes its segment. */
  private void cancelExecution(Execution execution) {
    execution.markCancelled();
    abandonExecution(execution);
    job.channel.sendMessage(
        execution.getWorker(), new CoordinatorMessage.CancelBatch(execution.getBatch()));
  }

  private void abandonExecution(Execution execution) {
    job.markLateWritesPossible();
    if (execution.findReport() != null) {
      workers.removeExecution(execution);
    }
  }

  private void removeClaim(Claim claim) {
    claims.remove(claim.tasks().start());
    claimedTaskCount -= claim.tasks().getTaskCount();
    job.changeExecutionCount(-claim.executions().size());
  }

  private @Nullable Claim findClaim(TaskRange tasks) {
    Claim claim = claims.get(tasks.start());
    return claim != null && claim.tasks().equals(tasks) ? claim : null;
  }

  public Collection<Claim> getClaims() {
    return claims.values();
  }

  int getClaimedTaskCount() {
    return claimedTaskCount;
  }

  /** Returns the live executions of exactly these tasks. */
  public List<Execution> getExecutions(TaskRange tasks) {
    Claim claim = findClaim(tasks);
    return claim == null ? List.of() : claim.executions();
  }

  public List<Execution> listExecutions() {
    return claims.values().stream().flatMap(claim -> claim.executions().stream()).toList();
  }
}
