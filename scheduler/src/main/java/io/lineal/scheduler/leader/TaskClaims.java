package io.lineal.scheduler.leader;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.batching.PendingTasks;
import io.lineal.scheduler.batching.TaskWeights;
import io.lineal.scheduler.cluster.Execution;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.Segment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Divides the tasks that lack readable output into pending tasks and claims. A claim is a range
 * with its live executions: one, or several if it was duplicated. Claims never overlap.
 */
final class TaskClaims {
  record Claim(TaskRange tasks, List<Execution> executions) {}

  final PendingTasks pending;

  private final LeaderContext context;
  private final JobRun job;
  private final AttemptState attempt;
  private final NavigableMap<Integer, Claim> claims = new TreeMap<>();
  private int claimedTaskCount;

  /** Starts with the tasks that were never accepted. */
  TaskClaims(LeaderContext context, JobRun job, AttemptState attempt, TaskWeights weights) {
    this.context = context;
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
  boolean tryClaim(Execution execution) {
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
      job.executionCount++;
    }
    return true;
  }

  /** Removes a failed execution. Its tasks are pending again unless a duplicate is live. */
  void releaseClaim(Execution execution) {
    Claim claim = findClaim(execution.getBatch().tasks());
    if (claim != null && claim.executions().remove(execution)) {
      job.executionCount--;
      if (claim.executions().isEmpty()) {
        removeClaim(claim);
        pending.addTasks(claim.tasks());
      }
    }
  }

  /** Ends the claim of an accepted execution, and cancels its duplicates. */
  void completeClaim(Execution winner) {
    Claim claim = Objects.requireNonNull(findClaim(winner.getBatch().tasks()));
    removeClaim(claim);
    for (Execution execution : claim.executions()) {
      if (!execution.equals(winner)) {
        job.channel.addBarrier();
        cancelExecution(execution);
      }
    }
  }

  /** Cancels the batches inside a range, whose tasks are then pending. */
  void cancelClaims(TaskRange range) {
    for (Claim claim : List.copyOf(claims.subMap(range.start(), range.end()).values())) {
      removeClaim(claim);
      pending.addTasks(claim.tasks());
      claim.executions().forEach(this::cancelExecution);
    }
  }

  /**
   * Cancels the executions that pass a filter. Their tasks are pending unless a duplicate is live.
   */
  void cancelExecutions(Predicate<Execution> filter) {
    for (Execution execution :
        claims.values().stream()
            .flatMap(claim -> claim.executions().stream())
            .filter(filter)
            .toList()) {
      releaseClaim(execution);
      cancelExecution(execution);
    }
  }

  /** Forgets all claims. The caller tells the workers, with one message for all batches. */
  void abandonClaims() {
    for (Claim claim : List.copyOf(claims.values())) {
      removeClaim(claim);
      claim.executions().forEach(this::abandonExecution);
    }
  }

  /** Stops an execution that no claim contains, or deletes its segment. */
  void cancelExecution(Execution execution) {
    execution.markCancelled();
    abandonExecution(execution);
    job.channel.sendMessage(
        execution.getWorker(), new CoordinatorMessage.CancelBatch(execution.getBatch()));
  }

  private void abandonExecution(Execution execution) {
    job.lateWritesPossible = true;
    if (execution.findReport() != null) {
      context.workers.removeExecution(execution);
    }
  }

  private void removeClaim(Claim claim) {
    claims.remove(claim.tasks().start());
    claimedTaskCount -= claim.tasks().getTaskCount();
    job.executionCount -= claim.executions().size();
  }

  private @Nullable Claim findClaim(TaskRange tasks) {
    Claim claim = claims.get(tasks.start());
    return claim != null && claim.tasks().equals(tasks) ? claim : null;
  }

  Collection<Claim> getClaims() {
    return claims.values();
  }

  int getClaimedTaskCount() {
    return claimedTaskCount;
  }
}
