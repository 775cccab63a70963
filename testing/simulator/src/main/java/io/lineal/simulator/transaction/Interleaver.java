package io.lineal.simulator.transaction;

import io.lineal.simulator.check.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking code as processes, of which exactly one runs at a time. A seeded choice at each
 * request decides which continues, and whether it is first paused or killed.
 */
final class Interleaver {
  private static final int MAX_STEP_COUNT = 200_000;
  private static final int MAX_PAUSE_STEP_COUNT = 400;

  /** Unwinds a killed process. The protocol catches no {@link Error}. */
  private static final class Kill extends Error {}

  private static final class SimulatedProcess {
    final Semaphore turn = new Semaphore(0);
    long resumeStep;
  }

  private final SplittableRandom random;
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private final Semaphore completion = new Semaphore(0);
  private @Nullable SimulatedProcess current;
  private @Nullable Throwable failure;
  private double killRate;
  private double pauseRate;
  private long step;

  Interleaver(SplittableRandom random) {
    this.random = random;
  }

  void setFaultRates(double newKillRate, double newPauseRate) {
    killRate = newKillRate;
    pauseRate = newPauseRate;
  }

  long getStep() {
    return step;
  }

  void startProcess(int maxDelayStepCount, Runnable body) {
    SimulatedProcess process = new SimulatedProcess();
    process.resumeStep = step + random.nextInt(maxDelayStepCount + 1);
    processes.add(process);
    Thread.startVirtualThread(
        () -> {
          process.turn.acquireUninterruptibly();
          try {
            body.run();
          } catch (Kill _) {
            // The process has ended.
          } catch (RuntimeException | Error e) {
            failure = Objects.requireNonNullElse(failure, e);
          }
          processes.remove(process);
          passTurn();
        });
  }

  /** Called by the running process before each request. */
  void awaitTurn() {
    SimulatedProcess process = Objects.requireNonNull(current);
    Violation.checkThat(step < MAX_STEP_COUNT, "Termination: processes run after %d steps", step);
    if (random.nextDouble() < pauseRate) {
      process.resumeStep = step + random.nextInt(MAX_PAUSE_STEP_COUNT);
    }
    passTurn();
    process.turn.acquireUninterruptibly();
    if (failure != null || random.nextDouble() < killRate) {
      throw new Kill();
    }
  }

  /** Returns when all processes have ended, and throws the first failure of any. */
  void runProcesses() {
    passTurn();
    completion.acquireUninterruptibly();
    if (failure instanceof RuntimeException exception) {
      throw exception;
    }
    if (failure != null) {
      throw (Error) failure;
    }
  }

  private void passTurn() {
    if (processes.isEmpty()) {
      completion.release();
      return;
    }
    step =
        Math.max(
            step + 1,
            processes.stream().mapToLong(process -> process.resumeStep).min().orElseThrow());
    List<SimulatedProcess> runnable =
        processes.stream().filter(process -> process.resumeStep <= step).toList();
    SimulatedProcess next = runnable.get(random.nextInt(runnable.size()));
    current = next;
    next.turn.release();
  }
}
