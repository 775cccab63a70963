package io.lineal.shuffle.transport.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.rpc.Connection;
import io.lineal.rpc.Listener;
import io.lineal.rpc.TransportSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class MonitoredInputTest {
  /** The peer sends one byte once this is open. */
  private final CountDownLatch response = new CountDownLatch(1);

  @Test
  void aSilentPeerTimesOut() {
    assertThatThrownBy(() -> readByte(() -> Duration.ofMillis(250)))
        .isInstanceOf(SocketTimeoutException.class)
        .hasMessageContaining("300 ms");
  }

  @Test
  void theReaderThrowsThePolicysException() {
    RuntimeException cancellation = new IllegalStateException("cancelled");

    assertThatThrownBy(
            () ->
                readByte(
                    () -> {
                      throw cancellation;
                    }))
        .isSameAs(cancellation);
  }

  @Test
  void aReadOutlastsTheChecksThatAllowIt() throws IOException {
    StallPolicy policy =
        () -> {
          response.countDown();
          return Duration.ofHours(1);
        };

    assertThat(readByte(policy)).isEqualTo(42);
  }

  private int readByte(StallPolicy policy) throws IOException {
    Listener.Handler handler =
        peer -> {
          response.await();
          peer.getOutput().write(42);
          peer.getOutput().flush();
        };
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Listener listener = Listener.startListening(address, TransportSecurity.NONE, handler);
        Connection connection =
            Connection.connectTo(
                listener.getAddress(), TransportSecurity.NONE, Duration.ofSeconds(30));
        MonitoredInput input = new MonitoredInput(connection, new PollingWait(policy))) {
      byte[] target = new byte[8];
      assertThat(input.readBytes(target, 0, target.length)).isOne();
      return target[0];
    } finally {
      response.countDown();
    }
  }
}
