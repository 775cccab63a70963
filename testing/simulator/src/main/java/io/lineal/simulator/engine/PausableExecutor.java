package io.lineal.simulator.engine;

import java.util.ArrayDeque;
import java.util.Deque;

/** Runs the actions of one process or link in order. It can be paused, and stopped for good. */
public final class PausableExecutor {
  private final VirtualEventLoop loop;
  private final Deque<Runnable> heldActions = new ArrayDeque<>();
  private int pauseCount;
  private boolean stopped;

  public PausableExecutor(VirtualEventLoop loop) {
    this.loop = loop;
  }

  public void runAction(Runnable action) {
    heldActions.add(action);
    if (heldActions.size() == 1) {
      runHeldActions();
    }
  }

  public void scheduleAction(long delayMillis, Runnable action) {
    loop.scheduleAction(delayMillis, () -> runAction(action));
  }

  /** Runs an action at a fixed interval, until the executor stops. */
  public void repeatAction(long intervalMillis, Runnable action) {
    scheduleAction(
        intervalMillis,
        () -> {
          repeatAction(intervalMillis, action);
          action.run();
        });
  }

  public void pauseFor(long durationMillis) {
    pauseCount++;
    loop.scheduleAction(
        durationMillis,
        () -> {
          pauseCount--;
          runHeldActions();
        });
  }

  private void runHeldActions() {
    while (isRunning() && !heldActions.isEmpty()) {
      heldActions.removeFirst().run();
    }
  }

  public void stopForever() {
    stopped = true;
  }

  public boolean isRunning() {
    return !stopped && pauseCount == 0;
  }

  public boolean isStopped() {
    return stopped;
  }
}
