package io.lineal.coordinator.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class JettyServerTest {
  private static final Duration RECEIVE_TIMEOUT = Duration.ofSeconds(2);
  private static final String HEADERS = "POST / HTTP/1.1\r\nHost: a\r\n";

  @AutoClose
  private final JettyServer server =
      new JettyServer(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, RECEIVE_TIMEOUT);

  @ParameterizedTest
  @ValueSource(strings = {"Padding: ", "Content-Length: 100000\r\n\r\n"})
  void closesARequestThatKeepsArriving(String lastHeader) throws IOException {
    server.startServing(exchange -> exchange.receiveBody(OutputStream.nullOutputStream()));
    try (Socket socket = connectAndSend(HEADERS + lastHeader)) {
      assertThatThrownBy(
              () -> {
                for (int index = 0; index < 600; index++) {
                  socket.getOutputStream().write('x');
                  Thread.sleep(50);
                }
              })
          .isInstanceOf(SocketException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\r\n", "Content-Length: 1\r\n\r\nx"})
  void answersAReceivedRequestAfterAnyTime(String end) throws IOException {
    server.startServing(
        exchange -> {
          if (exchange.getMaxBodyBytes() > 0) {
            exchange.receiveBody(OutputStream.nullOutputStream());
          }
          Uninterruptibles.sleepUninterruptibly(RECEIVE_TIMEOUT.plusMillis(500));
          exchange.sendText(HttpCall.TEXT_TYPE, "done");
        });

    assertThat(sendRequest(HEADERS + "Connection: close\r\n" + end)).endsWith("done");
  }

  @Test
  void abortsAStartedResponseAfterAnError() throws IOException {
    server.startServing(
        exchange -> {
          exchange.openStream(HttpCall.TEXT_TYPE).write('x');
          throw new LinkageError();
        });

    assertThat(sendRequest(HEADERS + "\r\n")).contains("chunked").endsWith("\r\n1\r\nx");
  }

  @Test
  void malformedRequestGetsAnApiError() throws IOException {
    server.startServing(_ -> {});

    assertThat(sendRequest(HEADERS + "Content-Length: x\r\n\r\n"))
        .startsWith("HTTP/1.1 400")
        .contains("\"error_code\":\"INVALID_ARGUMENT\"", "Content-Length");
  }

  private String sendRequest(String request) throws IOException {
    try (Socket socket = connectAndSend(request)) {
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }

  private Socket connectAndSend(String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }
}
