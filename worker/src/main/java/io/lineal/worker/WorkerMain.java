package io.lineal.worker;

import io.lineal.protocol.Addresses;
import io.lineal.protocol.Secret;
import io.lineal.protocol.TransportSecurity;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The entry point of the workers that a local cluster starts. It loads no command line library, and
 * takes its secret from the environment, where other users cannot read it.
 */
public final class WorkerMain {
  public static final String SECRET_VARIABLE = "LINEAL_WORKER_SECRET";

  private WorkerMain() {}

  /**
   * Takes the coordinators' comma-separated control addresses, the data directory, the core count,
   * and optionally the id of a process whose exit ends this one.
   */
  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length < 3 || arguments.length > 4) {
      System.err.println(
          "Usage: WorkerMain HOST:PORT[,HOST:PORT...] DATA_DIRECTORY CORE_COUNT [PARENT_PID]");
      System.exit(2);
    }
    if (arguments.length == 4) {
      exitWithProcess(Long.parseLong(arguments[3]));
    }
    String secret = System.getenv(SECRET_VARIABLE);
    Worker.runProcess(
        WorkerConfig.createLocal(
            Stream.of(arguments[0].split(",")).map(Addresses::parseAddress).toList(),
            Path.of(arguments[1]),
            Integer.parseInt(arguments[2]),
            Runtime.getRuntime().maxMemory(),
            secret == null
                ? TransportSecurity.NONE
                : new TransportSecurity(new Secret(secret), null)));
  }

  private static void exitWithProcess(long processId) {
    CompletableFuture<?> exit =
        ProcessHandle.of(processId)
            .map(ProcessHandle::onExit)
            .orElseGet(() -> CompletableFuture.completedFuture(null));
    var _ = exit.thenRun(() -> System.exit(1));
  }
}
