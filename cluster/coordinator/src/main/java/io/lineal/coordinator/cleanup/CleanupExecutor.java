package io.lineal.coordinator.cleanup;

import io.lineal.coordinator.term.EventLoop;
import io.lineal.coordinator.term.LeaderTerm;
import io.lineal.coordinator.term.ServerExecutors;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.EndedJob;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Runs the cleanup passes of one term. First passes do not queue behind repeated ones. */
public final class CleanupExecutor {
  private final EventLoop events;
  private final CleanupTasks cleanupTasks;
  private final ServerExecutors executors;
  private final Set<String> cleaningJobIds = ConcurrentHashMap.newKeySet();
  private final PassLimiter passLimiter = new PassLimiter();
  private final PassLimiter firstPassLimiter = new PassLimiter();

  public CleanupExecutor(LeaderTerm term, EventLoop events, CleanupTasks cleanupTasks) {
    this.events = events;
    this.cleanupTasks = cleanupTasks;
    this.executors = new ServerExecutors(term, PassLimiter.MAX_PASS_COUNT);
  }

  public void startPass(Command.CleanJob command) {
    Runnable pass = () -> events.postEvent(cleanupTasks.finishJob(command));
    if (command.urgent()) {
      executePass("cleanup", command.job(), () -> firstPassLimiter.runPass(pass));
    } else {
      executePass("repeated-cleanup", command.job(), () -> passLimiter.runPass(pass));
    }
  }

  public void startDeletion(Command.DeleteCheckpoints command) {
    executors.executeTask(
        "checkpoint-deletion",
        List.of(),
        Stream.of(command.job().rootUri()),
        () -> cleanupTasks.deleteCheckpoints(command));
  }

  /** Starts a pass that the scheduler has not asked for, unless the previous one still runs. */
  public void cleanStoppedJob(EndedJob job) {
    String jobId = job.status().jobId();
    if (cleaningJobIds.add(jobId)) {
      executePass(
          "cleanup",
          job,
          () -> {
            firstPassLimiter.runPass(
                () -> cleanupTasks.finishJob(new Command.CleanJob(job, true, true)));
            cleaningJobIds.remove(jobId);
          });
    }
  }

  private void executePass(String name, EndedJob job, LeaderTerm.Loop pass) {
    executors.executeTask(
        name, job.targets(), job.targets().stream().map(TableTarget::getAddress), pass);
  }
}
