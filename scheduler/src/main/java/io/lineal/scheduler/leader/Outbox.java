package io.lineal.scheduler.leader;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.cluster.Worker;
import io.lineal.scheduler.state.JobTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Applies and collects log records, and holds each command until the records that justify it are
 * durable (invariant 7). Commands keep their order within a {@link Channel}.
 */
final class Outbox {
  private record HeldAction(long recordCount, Runnable action) {}

  /** An ordered stream of commands, which one job's log writes delay but another's do not. */
  final class Channel {
    private final Deque<HeldAction> heldActions = new ArrayDeque<>();
    private long requiredRecordCount;

    /** Makes all later commands wait for every record emitted so far. */
    void addBarrier() {
      requiredRecordCount = emittedRecordCount;
    }

    void issueCommand(Command command) {
      runWhenDurable(() -> commands.add(command));
    }

    void sendMessage(Worker worker, CoordinatorMessage message) {
      issueCommand(new Command.SendMessage(List.of(worker.getConnectionId()), message));
    }

    /** Sends to the connected ones of {@code workers}, and removes the others from the set. */
    void multicastMessage(Set<Worker> workers, CoordinatorMessage message) {
      workers.removeIf(worker -> worker.hasCondition(Worker.Condition.DISCONNECTED));
      if (!workers.isEmpty()) {
        issueCommand(
            new Command.SendMessage(
                workers.stream().map(Worker::getConnectionId).toList(), message));
      }
    }

    void runWhenDurable(Runnable action) {
      if (!writeAhead || (heldActions.isEmpty() && requiredRecordCount <= durableRecordCount)) {
        action.run();
      } else {
        heldActions.add(new HeldAction(requiredRecordCount, action));
        blockedChannels.add(this);
      }
    }

    private void releaseActions() {
      while (!heldActions.isEmpty() && heldActions.getFirst().recordCount() <= durableRecordCount) {
        heldActions.removeFirst().action().run();
      }
      if (heldActions.isEmpty()) {
        blockedChannels.remove(this);
      }
    }
  }

  private final JobTable jobTable;
  private final boolean writeAhead;
  private final Set<Channel> blockedChannels = new LinkedHashSet<>();
  private final Channel sharedChannel = new Channel();
  private List<LogRecord> records = new ArrayList<>();
  private List<Command> commands = new ArrayList<>();
  private long emittedRecordCount;
  private long durableRecordCount;

  Outbox(JobTable jobTable, boolean writeAhead) {
    this.jobTable = jobTable;
    this.writeAhead = writeAhead;
  }

  Channel createChannel() {
    return new Channel();
  }

  void emitRecord(LogRecord record) {
    jobTable.applyRecord(record);
    records.add(record);
    emittedRecordCount++;
  }

  /** Issues a command that depends on no record. */
  void issueNow(Command command) {
    commands.add(command);
  }

  /** Returns a channel on which the next command waits for every record emitted so far. */
  Channel getDurableChannel() {
    sharedChannel.addBarrier();
    return sharedChannel;
  }

  void markDurable(long recordCount) {
    durableRecordCount = Math.max(durableRecordCount, recordCount);
    List.copyOf(blockedChannels).forEach(Channel::releaseActions);
  }

  List<LogRecord> takeRecords() {
    if (records.isEmpty()) {
      return List.of();
    }
    List<LogRecord> taken = records;
    records = new ArrayList<>();
    return taken;
  }

  List<Command> takeCommands() {
    if (commands.isEmpty()) {
      return List.of();
    }
    List<Command> taken = commands;
    commands = new ArrayList<>();
    return taken;
  }
}
