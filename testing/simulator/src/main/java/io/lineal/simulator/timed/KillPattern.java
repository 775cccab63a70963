package io.lineal.simulator.timed;

/** When machines vanish, without notice or connection reset. Each is replaced after 60 s. */
public enum KillPattern {
  NONE,
  /** 5% of the workers at once, every 10 minutes. */
  BURSTS,
  /** 5% of the workers every 10 minutes, at even intervals. */
  SPREAD;

  KillSchedule createSchedule(int workerCount) {
    int killCount = this == BURSTS ? Math.ceilDiv(workerCount, 20) : 1;
    return new KillSchedule(killCount, getIntervalMillis(workerCount), 60_000);
  }

  private long getIntervalMillis(int workerCount) {
    return switch (this) {
      case NONE -> Long.MAX_VALUE / 2;
      case BURSTS -> 600_000;
      case SPREAD -> 600_000L * 20 / workerCount;
    };
  }
}
