package io.lineal.coordinator.leader;

import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.EndedJob;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;

/** Runs the cleanup passes of one term. First passes do not queue behind repeated ones. */
final class CleanupExecutor {
  private final LeaderTerm term;
  private final EventLoop events;
  private final CleanupTasks cleanupTasks;
  private final ExecutorService cleanupExecutor;
  private final ExecutorService repeatedCleanupExecutor;
  private final Set<String> cleaningJobIds = ConcurrentHashMap.newKeySet();
  private final PassLimiter passLimiter = new PassLimiter();
  private final PassLimiter firstPassLimiter = new PassLimiter();

  CleanupExecutor(LeaderTerm term, EventLoop events, CleanupTasks cleanupTasks) {
    this.term = term;
    this.events = events;
    this.cleanupTasks = cleanupTasks;
    this.cleanupExecutor = term.createTransientExecutor("cleanup", PassLimiter.MAX_PASS_COUNT);
    this.repeatedCleanupExecutor =
        term.createTransientExecutor("repeated-cleanup", PassLimiter.MAX_PASS_COUNT);
  }

  void startPass(Command.CleanJob command) {
    Runnable pass = () -> events.postEvent(cleanupTasks.finishJob(command));
    if (command.urgent()) {
      term.executeBlockingTask(cleanupExecutor, () -> firstPassLimiter.runPass(pass));
    } else {
      term.executeBlockingTask(repeatedCleanupExecutor, () -> passLimiter.runPass(pass));
    }
  }

  /** Starts a pass that the scheduler has not asked for, unless the previous one still runs. */
  void cleanStoppedJob(EndedJob job) {
    String jobId = job.status().jobId();
    if (cleaningJobIds.add(jobId)) {
      term.executeBlockingTask(
          cleanupExecutor,
          () -> {
            firstPassLimiter.runPass(
                () -> cleanupTasks.finishJob(new Command.CleanJob(job, true, true)));
            cleaningJobIds.remove(jobId);
          });
    }
  }
}
