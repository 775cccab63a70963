package io.lineal.simulator.timed;

import io.lineal.client.JobStatus;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.SchedulerConfig;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Counts the segment lists and changes that the leader sends, as the cluster grows. */
public final class MessageStudy {
  private long eventCount;
  private long messageCount;
  private long entryCount;
  private long maxChangeMessageCount;

  private MessageStudy() {}

  public static void printMeasurements() {
    System.out.println(
        "workers kills   state      seconds   events  messages  entries  most change messages of one event");
    for (int workerCount : List.of(100, 400, 1000)) {
      for (int killCount : List.of(0, workerCount / 20)) {
        new MessageStudy().printRun(workerCount, killCount);
      }
    }
  }

  /** One-core workers have 2 million clicks each, and {@code killCount} are replaced every 30 s. */
  private void printRun(int workerCount, int killCount) {
    Hardware hardware = new Hardware(workerCount, 1, 125e6, 20e6 * workerCount, 50e3);
    TimedWorkload workload = new TimedWorkload(0.02 * workerCount, 60 * workerCount);
    TimedCluster cluster = new TimedCluster(workload, hardware, SchedulerConfig.DEFAULT, 1);
    cluster.setCommandListener(this::countMessages);
    JobStatus status =
        cluster
            .runJob(
                Map.of("checkpoint", "always"), new KillSchedule(killCount, 30_000, 1000), 600_000)
            .status();
    System.out.printf(
        Locale.ROOT,
        "%7d %7d %-9s %8.0f %8d %9d %7dM %6d%n",
        workerCount,
        killCount,
        status.state(),
        status.wallSeconds(),
        eventCount,
        messageCount,
        entryCount / 1_000_000,
        maxChangeMessageCount);
  }

  private void countMessages(List<Command> commands) {
    long changeMessageCount = 0;
    for (Command command : commands) {
      if (command instanceof Command.SendMessage send
          && send.message() instanceof CoordinatorMessage.UpdateSegments update) {
        int recipientCount = send.connectionIds().size();
        messageCount += recipientCount;
        changeMessageCount += update.complete() ? 0 : recipientCount;
        entryCount +=
            recipientCount
                * update.sources().stream().mapToLong(source -> source.segments().size()).sum();
      }
    }
    eventCount++;
    maxChangeMessageCount = Math.max(maxChangeMessageCount, changeMessageCount);
  }
}
