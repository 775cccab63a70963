package io.lineal.cli;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Lets a command react to SIGINT and SIGTERM, and still exit with its own code. */
public final class Termination {
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(3);
  private static final CompletableFuture<Integer> EXIT_CODE = new CompletableFuture<>();

  private Termination() {}

  /** On a signal, runs {@code action}, which must make the command return. */
  public static void addSignalAction(Runnable action) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  if (!EXIT_CODE.isDone()) {
                    Thread.startVirtualThread(action);
                    Runtime.getRuntime()
                        .halt(
                            EXIT_CODE
                                .completeOnTimeout(
                                    ExitCodes.OUTCOME_UNKNOWN,
                                    EXIT_TIMEOUT.toMillis(),
                                    TimeUnit.MILLISECONDS)
                                .join());
                  }
                }));
  }

  static void exitProcess(int exitCode) {
    System.out.flush();
    EXIT_CODE.complete(exitCode);
    System.exit(exitCode);
  }
}
