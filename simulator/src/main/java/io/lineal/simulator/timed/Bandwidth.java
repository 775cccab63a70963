package io.lineal.simulator.timed;

import io.lineal.simulator.engine.EventLoop;

/** A link or a store that serves requests in order of arrival, at a fixed rate. */
final class Bandwidth {
  private final EventLoop loop;
  private final double unitsPerSecond;
  private double busyUntilMillis;
  private double totalUnits;

  Bandwidth(EventLoop loop, double unitsPerSecond) {
    this.loop = loop;
    this.unitsPerSecond = unitsPerSecond;
  }

  /** Returns the milliseconds from now until the units have been served. */
  long reserveUnits(double units) {
    if (units == 0) {
      return 0;
    }
    totalUnits += units;
    busyUntilMillis =
        Math.max(busyUntilMillis, (double) loop.getNowMillis()) + 1000 * units / unitsPerSecond;
    return (long) Math.ceil(busyUntilMillis) - loop.getNowMillis();
  }

  /**
   * Returns the capacity of a cancelled request that would have ended in {@code remainingMillis}.
   */
  void releaseUnits(double units, long remainingMillis) {
    double unservedMillis =
        Math.clamp(1000 * units / unitsPerSecond, 0, (double) Math.max(0, remainingMillis));
    busyUntilMillis -= unservedMillis;
    totalUnits -= unservedMillis * unitsPerSecond / 1000;
  }

  double getTotalUnits() {
    return totalUnits;
  }
}
