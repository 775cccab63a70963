package io.lineal.testing.ui;

import io.lineal.coordinator.Coordinator;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.rpc.Secret;
import io.lineal.rpc.TransportSecurity;
import io.lineal.storage.Uris;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The coordinators of one cluster in this process. The first one leads. */
final class LocalCoordinators implements AutoCloseable {
  final Secret token = Secret.generateRandom();
  final TransportSecurity workerSecurity = new TransportSecurity(Secret.generateRandom(), null);

  private final Path stateDirectory;
  private final List<Coordinator> coordinators = new ArrayList<>();

  LocalCoordinators(Path stateDirectory) {
    this.stateDirectory = stateDirectory;
  }

  Coordinator startCoordinator() throws InterruptedException {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    CoordinatorConfig.Http http =
        new CoordinatorConfig.Http(
            anyPort, "127.0.0.1", new TransportSecurity(token, null), _ -> {});
    coordinators.add(
        Coordinator.start(
            new CoordinatorConfig(
                Uris.convertToUri(stateDirectory),
                null,
                anyPort,
                workerSecurity,
                http,
                null,
                1,
                Duration.ofDays(1),
                false)));
    while (!coordinators.getFirst().isLeader()) {
      Thread.sleep(10);
    }
    return coordinators.getLast();
  }

  @Override
  public void close() {
    coordinators.reversed().forEach(Coordinator::close);
  }
}
