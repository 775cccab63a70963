package io.lineal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.CoordinatorMessage.ProbeConnections;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage.ConnectionsProbed;
import io.lineal.rpc.Listener;
import io.lineal.rpc.TransportSecurity;
import io.lineal.storage.Stores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConnectionProbeTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @TempDir Path directory;

  /** The kernel accepts its connections, and nothing answers their handshakes. */
  @AutoClose private final ServerSocket silentSocket = new ServerSocket(0, 10, LOOPBACK);

  @AutoClose
  private final Listener listener =
      Listener.startListening(new InetSocketAddress(LOOPBACK, 0), TransportSecurity.NONE, _ -> {});

  private final WorkerAddress silent =
      new WorkerAddress("silent", LOOPBACK.getHostAddress(), silentSocket.getLocalPort());
  private final WorkerAddress healthy =
      new WorkerAddress("healthy", LOOPBACK.getHostAddress(), listener.getAddress().getPort());

  ConnectionProbeTest() throws IOException {}

  private ConnectionsProbed runProbe(long timeoutMillis, String storeUri, WorkerAddress... peers) {
    return ConnectionProbe.runProbe(
        new ProbeConnections(7, List.of(peers), storeUri, timeoutMillis),
        TransportSecurity.NONE,
        Stores.create());
  }

  @Test
  void namesThePeersThatDoNotAnswer() {
    assertThat(runProbe(4000, "file://" + directory.resolve("missing"), silent, healthy))
        .isEqualTo(new ConnectionsProbed(7, List.of("silent"), true));
  }

  @Test
  void triesNoOtherPeerIfTheFirstAnswers() {
    assertThat(runProbe(60_000, "file://" + directory, healthy, silent).unreachableWorkerIds())
        .isEmpty();
  }

  @Test
  void reportsAStoreThatFails() {
    assertThat(runProbe(200, "unknown://store/probe", silent).storeReachable()).isFalse();
  }
}
