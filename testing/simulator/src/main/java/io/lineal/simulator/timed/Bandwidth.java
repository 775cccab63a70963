package io.lineal.simulator.timed;

import io.lineal.simulator.engine.VirtualEventLoop;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** A link, disk, processor or store whose rate is shared equally by its current requests. */
final class Bandwidth {
  /** A number of units that are being served. */
  final class Request {
    private final double units;
    private final double finalLevel;
    private final long sequence = nextSequence++;
    private final Runnable listener;

    private Request(double units, Runnable listener) {
      this.units = units;
      this.finalLevel = level + units;
      this.listener = listener;
    }

    double getRemainingShare() {
      advanceLevel();
      return Math.clamp((finalLevel - level) / units, 0, 1);
    }

    void cancelRequest() {
      advanceLevel();
      if (requests.remove(this)) {
        scheduleCompletion();
      }
    }
  }

  private final VirtualEventLoop loop;
  private final int channelCount;
  private final NavigableSet<Request> requests =
      new TreeSet<>(
          Comparator.<Request>comparingDouble(request -> request.finalLevel)
              .thenComparingLong(request -> request.sequence));
  private double unitsPerSecond;

  /** The units that one request would have received if it had always been present. */
  private double level;

  private long levelMillis;
  private long completionMillis = Long.MAX_VALUE;
  private long nextSequence;
  private double totalUnits;

  Bandwidth(VirtualEventLoop loop, double unitsPerSecond) {
    this(loop, unitsPerSecond, 1);
  }

  /** Each of the channels has the rate, and a request uses at most one, as with cores. */
  Bandwidth(VirtualEventLoop loop, double unitsPerSecond, int channelCount) {
    this.loop = loop;
    this.unitsPerSecond = unitsPerSecond;
    this.channelCount = channelCount;
  }

  Request startRequest(double units, Runnable listener) {
    advanceLevel();
    Request request = new Request(units, listener);
    requests.add(request);
    scheduleCompletion();
    return request;
  }

  /** Applies to the current requests too. With a rate of 0 they wait. */
  void setRate(double newUnitsPerSecond) {
    advanceLevel();
    unitsPerSecond = newUnitsPerSecond;
    scheduleCompletion();
  }

  double getRate() {
    return unitsPerSecond;
  }

  double getTotalUnits() {
    return totalUnits;
  }

  private double getRequestUnitsPerMilli() {
    return unitsPerSecond / 1000 * Math.min(1, (double) channelCount / requests.size());
  }

  private void advanceLevel() {
    if (!requests.isEmpty()) {
      level += (loop.getNowMillis() - levelMillis) * getRequestUnitsPerMilli();
    }
    levelMillis = loop.getNowMillis();
  }

  /** An earlier timer is kept, and schedules the next one. */
  private void scheduleCompletion() {
    if (requests.isEmpty() || unitsPerSecond == 0) {
      return;
    }
    long delayMillis =
        Math.max(
            0, (long) Math.ceil((requests.first().finalLevel - level) / getRequestUnitsPerMilli()));
    long timeMillis = loop.getNowMillis() + delayMillis;
    if (timeMillis < completionMillis) {
      completionMillis = timeMillis;
      loop.scheduleAction(delayMillis, this::completeRequests);
    }
  }

  private void completeRequests() {
    if (loop.getNowMillis() != completionMillis) {
      return;
    }
    completionMillis = Long.MAX_VALUE;
    advanceLevel();
    while (!requests.isEmpty() && requests.first().finalLevel <= level) {
      Request request = requests.removeFirst();
      totalUnits += request.units;
      request.listener.run();
    }
    scheduleCompletion();
  }
}
