package io.lineal.cli;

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

  private static final CompletableFuture<Integer> EXIT_CODE = new CompletableFuture<>();
  private static final List<Runnable> ACTIONS = new ArrayList<>();

  private static boolean isHookAdded;
  private static Duration exitTimeout = IDLE_EXIT_TIMEOUT;
  private static volatile boolean isSignalled;
  private static volatile Consumer<LinealException> abortListener = _ -> {};

  private Termination() {}

  /** From now on a signal makes {@link #checkSignal} throw, and ends the process as cancelled. */
  static synchronized void catchSignals() {
    if (!isHookAdded) {
      isHookAdded = true;
      Runtime.getRuntime().addShutdownHook(new Thread(Termination::handleSignal));
    }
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

  /**
   * Makes SIGHUP end the process without running the signal actions. Only {@code sun.misc.Signal}
   * tells signals apart, and the compiler's warning about it cannot be suppressed.
   */
  public static void detachOnHangup() {
    InvocationHandler handler =
        (_, _, _) -> {
          abortProcess(
              new LinealException(
                  ErrorCode.OUTCOME_UNKNOWN,
                  "The terminal was closed. A submitted job continues; see: lineal job list"));
          return null;
        };
    try {
      Class<?> signal = Class.forName("sun.misc.Signal");
      Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
      signal
          .getMethod("handle", signal, handlerType)
          .invoke(
              null,
              signal.getConstructor(String.class).newInstance("HUP"),
              Proxy.newProxyInstance(
                  Termination.class.getClassLoader(), new Class<?>[] {handlerType}, handler));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot handle SIGHUP", e);
    }
  }

  static void exitProcess(int exitCode) {
    System.out.flush();
    EXIT_CODE.complete(exitCode);
    System.exit(exitCode);
  }

  /** It also runs at a normal exit, whose code a signal could otherwise replace. */
  private static void handleSignal() {
    if (!EXIT_CODE.isDone()) {
      LinealException reason;
      Duration timeout;
      synchronized (Termination.class) {
        isSignalled = true;
        ACTIONS.forEach(Thread::startVirtualThread);
        timeout = exitTimeout;
        reason =
            ACTIONS.isEmpty()
                ? createCancellation()
                : new LinealException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "The command did not end within %d s of the signal"
                        .formatted(timeout.toSeconds()));
      }
      if (EXIT_CODE
          .thenApply(_ -> false)
          .completeOnTimeout(true, timeout.toMillis(), TimeUnit.MILLISECONDS)
          .join()) {
        abortProcess(reason);
      }
    }
    Runtime.getRuntime().halt(EXIT_CODE.join());
  }

  private static void abortProcess(LinealException reason) {
    if (!EXIT_CODE.isDone()) {
      abortListener.accept(reason);
      EXIT_CODE.complete(ExitCodes.reportFailure(reason));
    }
    Runtime.getRuntime().halt(EXIT_CODE.join());
  }

  private static LinealException createCancellation() {
    return new LinealException(
        ErrorCode.CANCELLED, "A signal ended the command before it started a job");
  }
}
