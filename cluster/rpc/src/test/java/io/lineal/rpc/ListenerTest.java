package io.lineal.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class ListenerTest {
  @Test
  void closeEndsTheThreadThatHoldsThePort() {
    TransportSecurity security = new TransportSecurity(Secret.generateRandom(), null);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    for (int round = 0; round < 20; round++) {
      Listener listener = Listener.startListening(anyPort, security, _ -> {});
      String threadName = "listener-" + listener.getAddress().getPort();
      Thread acceptThread =
          Thread.getAllStackTraces().keySet().stream()
              .filter(thread -> thread.getName().equals(threadName))
              .findFirst()
              .orElseThrow();

      listener.close();

      assertThat(acceptThread.isAlive()).isFalse();
    }
  }
}
