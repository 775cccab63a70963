package io.lineal.scheduler.effects;

import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.state.JobTable;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Applies and collects log records, and holds each command until the records that justify it are
 * durable (invariant 7). Commands keep their order within a {@link Channel}.
 */
public final class Outbox {
  private final JobTable jobTable;
  private final boolean writeAhead;
  private final Set<Channel> blockedChannels = new LinkedHashSet<>();
  private final Channel sharedChannel = new Channel(this);
  private List<LogRecord> records = new ArrayList<>();
  private List<Command> commands = new ArrayList<>();
  private long emittedRecordCount;
  private long durableRecordCount;

  public Outbox(JobTable jobTable, boolean writeAhead) {
    this.jobTable = jobTable;
    this.writeAhead = writeAhead;
  }

  public Channel createChannel() {
    return new Channel(this);
  }

  public void emitRecord(LogRecord record) {
    jobTable.applyRecord(record);
    records.add(record);
    emittedRecordCount++;
  }

  /** Issues a command that depends on no record. */
  public void issueNow(Command command) {
    commands.add(command);
  }

  /** Returns the channel of the commands that belong to no running job. */
  public Channel getSharedChannel() {
    return sharedChannel;
  }

  long getEmittedRecordCount() {
    return emittedRecordCount;
  }

  boolean isDurable(long recordCount) {
    return !writeAhead || recordCount <= durableRecordCount;
  }

  void addBlockedChannel(Channel channel) {
    blockedChannels.add(channel);
  }

  public void markDurable(long recordCount) {
    durableRecordCount = Math.max(durableRecordCount, recordCount);
    blockedChannels.removeIf(Channel::releaseActions);
  }

  public List<LogRecord> takeRecords() {
    if (records.isEmpty()) {
      return List.of();
    }
    List<LogRecord> taken = records;
    records = new ArrayList<>();
    return taken;
  }

  public List<Command> takeCommands() {
    if (commands.isEmpty()) {
      return List.of();
    }
    List<Command> taken = commands;
    commands = new ArrayList<>();
    return taken;
  }
}
