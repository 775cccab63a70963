package io.lineal.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ConnectionTest {
  static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final TransportSecurity SECURITY =
      new TransportSecurity(Secret.generateRandom(), null);

  private final AtomicInteger servedCount = new AtomicInteger();

  @Test
  void exchangesFramesWithTheRightSecret() throws IOException {
    try (Listener listener = startEchoListener(SECURITY);
        Connection connection = Connection.connectTo(listener.getAddress(), SECURITY, TIMEOUT)) {
      connection.sendFrame(new byte[] {1, 2, 3});
      assertThat(connection.receiveFrame(3)).containsExactly(1, 2, 3);
    }
  }

  @Test
  void refusesAMissingOrWrongSecret() {
    try (Listener listener = startEchoListener(SECURITY)) {
      for (TransportSecurity security :
          List.of(TransportSecurity.NONE, new TransportSecurity(Secret.generateRandom(), null))) {
        assertThatThrownBy(() -> Connection.connectTo(listener.getAddress(), security, TIMEOUT))
            .isInstanceOf(AuthenticationException.class)
            .hasMessageContaining("refused the worker secret");
      }
    }
    assertThat(servedCount).hasValue(0);
  }

  @Test
  void clientRefusesAServerThatAcceptsWithoutKnowingTheSecret() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, ANY_PORT.getAddress());
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      InetSocketAddress address = (InetSocketAddress) server.getLocalSocketAddress();
      Future<Connection> client =
          executor.submit(() -> Connection.connectTo(address, SECURITY, TIMEOUT));
      try (Socket socket = server.accept()) {
        socket.getOutputStream().write(socket.getInputStream().readNBytes(36));
        byte[] clientProof = socket.getInputStream().readNBytes(32);
        socket.getOutputStream().write(1);
        socket.getOutputStream().write(clientProof);
        assertThatThrownBy(client::get)
            .cause()
            .hasMessageContaining("does not know the worker secret");
      }
    }
  }

  @Test
  void closesAConnectionOfAnotherProtocolWithoutAnswering() throws IOException {
    try (Listener listener = startEchoListener(SECURITY);
        Socket socket = new Socket()) {
      socket.connect(listener.getAddress());
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(servedCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 101, Integer.MAX_VALUE})
  void refusesAFrameSizeOutsideTheLimit(int size) throws IOException {
    Listener.Handler handler =
        peer -> {
          peer.getOutput().writeInt(size);
          peer.getOutput().flush();
        };
    try (Listener listener = Listener.startListening(ANY_PORT, SECURITY, handler);
        Connection connection = Connection.connectTo(listener.getAddress(), SECURITY, TIMEOUT)) {
      assertThatThrownBy(() -> connection.receiveFrame(100))
          .isInstanceOf(ProtocolException.class)
          .hasMessageContaining("Frame size " + size);
    }
  }

  @Test
  void listensBeyondLoopbackOnlyWithASecret() {
    assertThatThrownBy(
            () ->
                Listener.startListening(new InetSocketAddress(0), TransportSecurity.NONE, _ -> {}))
        .isInstanceOf(LinealException.class)
        .hasMessageContaining("without a secret");
  }

  @Test
  void readsAndWritesTimeOutOnAPausedPeer() throws IOException {
    CountDownLatch resumed = new CountDownLatch(1);
    try (Listener listener = Listener.startListening(ANY_PORT, SECURITY, _ -> resumed.await());
        Connection connection = Connection.connectTo(listener.getAddress(), SECURITY, TIMEOUT)) {
      connection.setReadTimeout(Duration.ofMillis(50));
      connection.setWriteTimeout(Duration.ofMillis(50));
      assertThatThrownBy(() -> connection.receiveFrame(1))
          .isInstanceOf(SocketTimeoutException.class);
      assertThatThrownBy(() -> connection.sendFrame(new byte[64 << 20]))
          .isInstanceOf(IOException.class);
    } finally {
      resumed.countDown();
    }
  }

  @Test
  void sendBufferTimesOutOnAPausedPeer() throws IOException {
    CountDownLatch resumed = new CountDownLatch(1);
    try (Listener listener = Listener.startListening(ANY_PORT, SECURITY, _ -> resumed.await());
        Connection connection = Connection.connectTo(listener.getAddress(), SECURITY, TIMEOUT)) {
      connection.setWriteTimeout(Duration.ofMillis(50));
      assertThatThrownBy(() -> connection.sendBuffer(ByteBuffer.allocateDirect(64 << 20)))
          .isInstanceOf(IOException.class);
    } finally {
      resumed.countDown();
    }
  }

  @Test
  void messagesQueueForAPausedPeerAndArriveInOrder() throws Exception {
    int messageCount = 64;
    CountDownLatch resumed = new CountDownLatch(1);
    BlockingQueue<Integer> receivedSizes = new LinkedBlockingQueue<>();
    Listener.Handler handler =
        peer -> {
          resumed.await();
          try (MessageChannel channel = new MessageChannel(peer, Thread.ofVirtual())) {
            while (true) {
              receivedSizes.add(channel.receiveMessage(byte[].class).length);
            }
          }
        };
    try (Listener listener = Listener.startListening(ANY_PORT, SECURITY, handler);
        MessageChannel channel =
            new MessageChannel(
                Connection.connectTo(listener.getAddress(), SECURITY, TIMEOUT),
                Thread.ofVirtual())) {
      IntStream.range(0, messageCount)
          .forEach(index -> channel.sendMessage(new byte[(1 << 20) + index]));
      resumed.countDown();
      for (int index = 0; index < messageCount; index++) {
        assertThat(receivedSizes.take()).isEqualTo((1 << 20) + index);
      }
    }
  }

  @Test
  void transfersAFileRangeLargerThanTheSocketBuffers(@TempDir Path directory) throws IOException {
    byte[] content = new byte[24 << 20];
    new Random(1).nextBytes(content);
    Path path = Files.write(directory.resolve("segment"), content);
    Listener.Handler handler =
        peer -> {
          try (FileChannel file = FileChannel.open(path)) {
            peer.getOutput().writeInt(7);
            peer.transferFile(file, 5, content.length - 10);
          }
        };
    try (Listener listener = Listener.startListening(ANY_PORT, SECURITY, handler);
        Connection connection = Connection.connectTo(listener.getAddress(), SECURITY, TIMEOUT)) {
      assertThat(connection.getInput().readInt()).isEqualTo(7);
      assertThat(
              Arrays.mismatch(
                  connection.getInput().readAllBytes(),
                  Arrays.copyOfRange(content, 5, content.length - 5)))
          .isEqualTo(-1);
    }
  }

  @Test
  void secretsAreValidatedAndNeverPrinted() {
    assertThat(SECURITY.toString()).doesNotContain(SECURITY.secret().revealText());
    assertThat(new Secret("0123456789abcdef\r\n").matchesText("0123456789abcdef")).isTrue();
    assertThatThrownBy(() -> new Secret("hunter2"))
        .hasMessageContaining("at least 16")
        .hasMessageNotContaining("hunter2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"host:1", "10.0.0.5:7401", "[::1]:65535"})
  void addressesRoundTrip(String text) {
    assertThat(Addresses.formatAddress(Addresses.parseAddress(text))).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "host", "host:65536", "http://host:1", "::1:80"})
  void refusesMalformedAddresses(String text) {
    assertThatThrownBy(() -> Addresses.parseAddress(text))
        .hasMessageContaining("expected host:port");
  }

  private Listener startEchoListener(TransportSecurity security) {
    return Listener.startListening(
        ANY_PORT,
        security,
        peer -> {
          servedCount.incrementAndGet();
          peer.sendFrame(peer.receiveFrame(100));
        });
  }
}
