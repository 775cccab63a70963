package io.lineal.testing.faults.cluster;

import io.lineal.fixtures.TcpProxy;
import io.lineal.testing.faults.cluster.ClusterProcess.Link;
import io.lineal.testing.faults.history.FaultKind;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A fault that leaves a worker registered but unable to do some of its work, until it is closed.
 */
interface BrokenWorker extends AutoCloseable {
  @Override
  void close() throws IOException;

  static BrokenWorker breakWorker(FaultKind kind, ClusterProcess worker) throws IOException {
    return switch (kind) {
      case BAD_CREDENTIALS -> {
        String secretKey = restartWithSecretKey(worker, "invalid-secret-key");
        yield () -> restartWithSecretKey(worker, secretKey);
      }
      case UNREACHABLE_STORE -> {
        worker.getProxies(Link.STORE).forEach(TcpProxy::blockTraffic);
        yield () -> worker.getProxies(Link.STORE).forEach(TcpProxy::unblockTraffic);
      }
      case EXHAUSTED_DESCRIPTORS -> {
        String limit =
            runPrlimit(worker, "--nofile", "--output=SOFT", "--noheadings").getCheckedOutput();
        // Descriptors 0 to 2 stay open, so a closed one frees none below this limit.
        runPrlimit(worker, "--nofile=3:").getCheckedOutput();
        // The worker may have exited meanwhile.
        yield () -> runPrlimit(worker, "--nofile=" + limit.strip() + ":");
      }
      default -> throw new IllegalArgumentException("Fault " + kind + " cannot be permanent");
    };
  }

  /** Returns the previous key. */
  private static String restartWithSecretKey(ClusterProcess worker, String secretKey)
      throws IOException {
    Map<String, String> environment = worker.getCommand().environment();
    String previous = environment.put("AWS_SECRET_ACCESS_KEY", secretKey);
    worker.killProcess();
    worker.startIfStopped();
    return Objects.requireNonNull(previous, "BAD_CREDENTIALS needs --store=minio");
  }

  private static LinealCommand.Result runPrlimit(ClusterProcess worker, String... options) {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.add("--pid=" + worker.getProcess().pid());
    return LinealCommand.DEFAULT.startProgram("prlimit", arguments).waitForExit();
  }
}
