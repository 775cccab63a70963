import io.lineal.cli.Logging;
import io.lineal.protocol.Secret;
import io.lineal.protocol.TransportSecurity;
import io.lineal.storage.Stores;
import io.lineal.worker.Worker;
import io.lineal.worker.WorkerConfig;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * Runs many one-slot workers in one JVM, and logs what each serves. Arguments: the coordinator's
 * control port, the data directory, the number of workers, and the MiB that each takes for its heap.
 */
public final class WorkerGroup {
  private static final Logger TRAFFIC_LOG =
      Logger.getLogger("io.lineal.shuffle.transport.network.ServedTraffic");

  private WorkerGroup() {}

  public static void main(String[] arguments) throws InterruptedException {
    Logging.configureLogging(Level.ALL);
    Logger.getLogger("").setLevel(Level.INFO);
    TRAFFIC_LOG.setLevel(Level.FINE);
    WorkerConfig config =
        WorkerConfig.createLocal(
            List.of(new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[0]))),
            Path.of(arguments[1]),
            1,
            Long.parseLong(arguments[3]) << 20,
            new TransportSecurity(new Secret(System.getenv("LINEAL_WORKER_SECRET")), null));
    Stores store = Stores.create();
    for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
      var _ = Worker.startWorker(config, store);
    }
    Thread.currentThread().join();
  }
}
