package io.lineal.coordinator.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpListenerTest {
  @Test
  void serverWithBlockedDispatcherIsReplacedOnItsPort() throws Exception {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    CountDownLatch probes = new CountDownLatch(5);
    try (HttpListener listener = new HttpListener(address, null, Duration.ofMillis(100))) {
      // The handler runs on the dispatcher thread, so a missing request body blocks the server.
      listener.startServing(
          exchange -> {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(204, -1);
          },
          task -> {
            task.run();
            probes.countDown();
          });
      probes.await();

      assertThat(sendRequest(listener.getAddress(), 1)).isEmpty();

      String response = "";
      while (response.isEmpty()) {
        Thread.sleep(10);
        response = sendRequest(listener.getAddress(), 0);
      }
      assertThat(response).startsWith("HTTP/1.1 204");
    }
  }

  /** Sends no body, and returns an empty string if the connection is refused or closed. */
  private static String sendRequest(InetSocketAddress address, int contentLength)
      throws IOException {
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      socket.setSoTimeout(30_000);
      String request = "POST / HTTP/1.1\r\nConnection: close\r\nContent-Length: %d\r\n\r\n";
      socket.getOutputStream().write(request.formatted(contentLength).getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    } catch (SocketException _) {
      return "";
    }
  }
}
