package io.lineal.cli.process;

import io.lineal.coordinator.common.Futures;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Lets a command react to SIGINT, SIGTERM and SIGHUP, and still exit with its own code. */
public final class Termination {
  /** For a command that has started no job, but may be blocked, as on its standard input. */
  private static final Duration IDLE_EXIT_TIMEOUT = Duration.ofSeconds(2);

  /** The property lets a test avoid a wait of minutes. */
  private static final Duration ACTION_EXIT_TIMEOUT =
      Duration.ofSeconds(Long.getLong("lineal.exit_timeout_seconds", 180));

  /** Bounds the last message and the JVM's shutdown, which block if standard error does. */
  private static final Duration HALT_TIMEOUT = Duration.ofSeconds(5);

  private static final CompletableFuture<Integer> EXIT_CODE = new CompletableFuture<>();
  private static final List<Runnable> ACTIONS = new ArrayList<>();

  private static boolean isHandlerInstalled;
  private static boolean detachesOnHangup;
  private static Duration exitTimeout = IDLE_EXIT_TIMEOUT;
  private static volatile boolean isSignalled;
  private static volatile Consumer<LinealException> abortListener = _ -> {};

  private Termination() {}

  /**
   * From now on a signal makes {@link #checkSignal} throw, and ends the process as cancelled. A
   * shutdown hook could neither tell signals apart nor keep the exit code. {@code sun.misc.Signal}
   * is called by reflection, because the compiler's warning about it cannot be suppressed.
   */
  public static synchronized void catchSignals() {
    if (isHandlerInstalled) {
      return;
    }
    isHandlerInstalled = true;
    if (BlockedSignals.tryReceiveSignals(Termination::handleSignal)) {
      return;
    }
    InvocationHandler invocationHandler =
        (_, _, arguments) -> {
          handleSignal(arguments[0].toString().equals("SIGHUP"));
          return null;
        };
    try {
      Class<?> signal = Class.forName("sun.misc.Signal");
      Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
      Object handler =
          Proxy.newProxyInstance(
              Termination.class.getClassLoader(), new Class<?>[] {handlerType}, invocationHandler);
      for (String name : List.of("TERM", "INT", "HUP")) {
        signal
            .getMethod("handle", signal, handlerType)
            .invoke(null, signal.getConstructor(String.class).newInstance(name), handler);
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot handle signals; remove the JVM option -Xrs", e);
    }
  }

  public static boolean isSignalled() {
    return isSignalled;
  }

  /** Throws CANCELLED after a signal. */
  public static void checkSignal() {
    if (isSignalled) {
      throw createCancellation();
    }
  }

  /** On a signal, runs {@code action}, which must make the command return. */
  public static void addSignalAction(Runnable action) {
    addSignalAction(action, Duration.ZERO);
  }

  /** {@code actionTimeout} is the time that {@code action} may take by the user's options. */
  public static synchronized void addSignalAction(Runnable action, Duration actionTimeout) {
    catchSignals();
    checkSignal();
    ACTIONS.add(action);
    exitTimeout = ACTION_EXIT_TIMEOUT.plus(actionTimeout);
  }

  /** {@code listener} gets the reason if a signal ends the process before the command returns. */
  public static void setAbortListener(Consumer<LinealException> listener) {
    abortListener = listener;
  }

  /** Makes SIGHUP end the process without running the signal actions. */
  public static synchronized void detachOnHangup() {
    detachesOnHangup = true;
  }

  public static void exitProcess(int exitCode) {
    System.out.flush();
    EXIT_CODE.complete(exitCode);
    System.exit(EXIT_CODE.join());
  }

  private static void handleSignal(boolean isHangup) {
    LinealException reason;
    Duration timeout;
    synchronized (Termination.class) {
      if (isSignalled) {
        return;
      }
      isSignalled = true;
      timeout = exitTimeout;
      if (ACTIONS.isEmpty()) {
        reason = createCancellation();
      } else if (isHangup && detachesOnHangup) {
        timeout = Duration.ZERO;
        reason =
            new LinealException(
                ErrorCode.OUTCOME_UNKNOWN,
                "The terminal was closed. A submitted job continues; see: lineal job list");
      } else {
        ACTIONS.forEach(Thread::startVirtualThread);
        reason =
            new LinealException(
                ErrorCode.OUTCOME_UNKNOWN,
                "The command did not end within %d s of the signal".formatted(timeout.toSeconds()));
      }
    }
    boolean hasReturned = Futures.awaitCompletion(EXIT_CODE, timeout);
    CompletableFuture.delayedExecutor(HALT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
        .execute(() -> Runtime.getRuntime().halt(EXIT_CODE.getNow(ExitCodes.getExitCode(reason))));
    if (!hasReturned) {
      abortListener.accept(reason);
      EXIT_CODE.complete(ExitCodes.reportFailure(reason));
    }
    System.exit(EXIT_CODE.join());
  }

  private static LinealException createCancellation() {
    return new LinealException(
        ErrorCode.CANCELLED, "A signal ended the command before it started a job");
  }
}
