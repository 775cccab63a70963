package io.lineal.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.Release;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class RefusedConnectionTest {
  private static final byte[] VERSION_1_NONCE = ByteBuffer.allocate(36).putInt(0x4c4e4c01).array();
  private static final int ATTEMPT_COUNT = 4;

  private final Logger logger = Logger.getLogger("io.lineal.rpc");
  private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
  private final StreamHandler logHandler =
      new StreamHandler() {
        @Override
        public void publish(LogRecord record) {
          messages.add(record.getMessage());
        }
      };

  @BeforeEach
  void addLogHandler() {
    logger.addHandler(logHandler);
  }

  @AfterEach
  void removeLogHandler() {
    logger.removeHandler(logHandler);
  }

  @Test
  void serverAnswersWithItsVersionAndLogsOnce() throws Exception {
    try (Listener listener =
        Listener.startListening(ConnectionTest.ANY_PORT, TransportSecurity.NONE, _ -> {})) {
      for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
        try (Socket socket = new Socket()) {
          socket.connect(listener.getAddress());
          socket.getOutputStream().write(VERSION_1_NONCE);
          assertThat(new DataInputStream(socket.getInputStream()).readInt())
              .isEqualTo(0x4c4e4c00 | Handshake.VERSION);
        }
      }
    }

    assertThat(messages.take()).contains("protocol version 1", "has version " + Handshake.VERSION);
    assertThat(messages).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"36,protocol version 1", "0,without answering the handshake"})
  void workerLogsOnce(int replyLength, String expectedReason) throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, ConnectionTest.ANY_PORT.getAddress());
        LeaderLink<String> link = createLink((InetSocketAddress) server.getLocalSocketAddress())) {
      link.startConnecting();
      for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
        try (Socket socket = server.accept()) {
          socket.getInputStream().skipNBytes(VERSION_1_NONCE.length);
          socket.getOutputStream().write(VERSION_1_NONCE, 0, replyLength);
        }
      }

      assertThat(messages)
          .singleElement()
          .asString()
          .contains(expectedReason, "has version " + Handshake.VERSION);
    }
  }

  @Test
  void peerOfAnotherReleaseIsRefused() throws Exception {
    try (Listener listener =
            Listener.startListening(ConnectionTest.ANY_PORT, TransportSecurity.NONE, _ -> {});
        Socket socket = new Socket()) {
      socket.connect(listener.getAddress());
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(0x4c4e4c00 | Handshake.VERSION);
      // The nonce, and the proof of a cluster without a secret.
      output.write(new byte[64]);
      output.writeUTF("0.0.1");

      assertThat(messages.poll(30, TimeUnit.SECONDS))
          .contains("Refused a connection", "Lineal 0.0.1", "runs " + Release.VERSION);
    }
  }

  private static LeaderLink<String> createLink(InetSocketAddress address) {
    return new LeaderLink<>(
        List.of(address),
        TransportSecurity.NONE,
        String.class,
        new LeaderLink.Handler<>() {
          @Override
          public void onLeaderConnected(long epoch, MessageChannel channel) {}

          @Override
          public void onMessage(String message) {}

          @Override
          public void onLeaderDisconnected() {}
        });
  }
}
