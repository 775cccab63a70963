package io.lineal.rpc;

import io.lineal.core.Release;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.time.Duration;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated, blocking connection. One thread may read while another writes. {@link #close}
 * from any thread, or an interrupt, fails both. After an exception the connection is unusable.
 */
public final class Connection implements Closeable {
  private static final int BUFFER_SIZE = 8 << 10;

  /** A write must move this many bytes per write timeout. */
  private static final int WRITE_CHUNK_SIZE = 256 << 10;

  private static final int COPY_BUFFER_SIZE = 64 << 10;

  /** The type of service that Linux maps to its interactive priority band. */
  private static final int LOW_DELAY_SERVICE = 0x10;

  private final SocketChannel channel;
  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;
  private final String peerName;
  private volatile Duration writeTimeout = Duration.ofSeconds(30);

  private Connection(SocketChannel channel, @Nullable SSLContext tls, boolean client)
      throws IOException {
    InetSocketAddress peer = (InetSocketAddress) channel.getRemoteAddress();
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
    this.channel = channel;
    this.peerName = Addresses.formatAddress(peer);
    this.socket = tls == null ? channel.socket() : wrapInTls(channel.socket(), peer, tls, client);
    this.input =
        new DataInputStream(
            new BufferedInputStream(new SingleReadStream(socket.getInputStream()), BUFFER_SIZE));
    this.output =
        new DataOutputStream(
            new BufferedOutputStream(new TimedOutputStream(socket.getOutputStream()), BUFFER_SIZE));
  }

  /**
   * Connects and authenticates. Reads have no timeout until {@link #setReadTimeout} is called.
   *
   * @param timeout applies to the TCP connection and to each read of the handshake
   * @throws AuthenticationException if the peer has another secret
   */
  public static Connection connectTo(
      InetSocketAddress address, TransportSecurity security, Duration timeout) throws IOException {
    SocketChannel channel = SocketChannel.open();
    try {
      channel.socket().connect(Addresses.resolveAddress(address), (int) timeout.toMillis());
      return authenticatePeer(channel, security, timeout, true);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  static Connection authenticatePeer(
      SocketChannel channel, TransportSecurity security, Duration timeout, boolean client)
      throws IOException {
    Connection connection = new Connection(channel, security.tls(), client);
    connection.setReadTimeout(timeout);
    Handshake handshake =
        new Handshake(connection, security.secret(), connection.exportChannelBinding());
    if (client) {
      handshake.authenticateAsClient();
    } else {
      handshake.authenticateAsServer();
    }
    handshake.exchangeRelease(Release.VERSION);
    connection.setReadTimeout(Duration.ZERO);
    return connection;
  }

  /** A read that gets no byte in this time throws SocketTimeoutException; zero means no limit. */
  public void setReadTimeout(Duration timeout) throws IOException {
    socket.setSoTimeout((int) timeout.toMillis());
  }

  /** The connection is closed if the peer accepts no data for this long; the default is 30 s. */
  public void setWriteTimeout(Duration timeout) {
    writeTimeout = timeout;
  }

  /** Has this host's packet queue, and routers that honor the mark, send its packets first. */
  public void prioritizePackets() throws IOException {
    channel.setOption(StandardSocketOptions.IP_TOS, LOW_DELAY_SERVICE);
  }

  public DataInputStream getInput() {
    return input;
  }

  /** Returns a buffered stream, which the caller flushes. */
  public DataOutputStream getOutput() {
    return output;
  }

  /** Returns the local address, which is one that the peer's network can route to. */
  public InetAddress getLocalAddress() {
    return socket.getLocalAddress();
  }

  /** Writes a length-prefixed frame, and flushes. */
  public void sendFrame(byte[] payload) throws IOException {
    output.writeInt(payload.length);
    output.write(payload);
    output.flush();
  }

  /** Reads a frame; one that is larger than {@code maxSize} is refused before any allocation. */
  public byte[] receiveFrame(int maxSize) throws IOException {
    int size = input.readInt();
    if (size < 0 || size > maxSize) {
      throw new ProtocolException(
          "Frame size %d from %s is outside 0 to %d".formatted(size, peerName, maxSize));
    }
    byte[] payload = new byte[size];
    input.readFully(payload);
    return payload;
  }

  /**
   * Flushes, then sends the remaining bytes of {@code buffer} within one write timeout. Without TLS
   * a direct buffer is not copied.
   */
  public void sendBuffer(ByteBuffer buffer) throws IOException {
    output.flush();
    WritableByteChannel target =
        socket instanceof SSLSocket ? Channels.newChannel(socket.getOutputStream()) : channel;
    Watchdog.setDeadline(this, writeTimeout);
    try {
      while (buffer.hasRemaining()) {
        target.write(buffer);
      }
    } finally {
      Watchdog.clearDeadline(this);
    }
  }

  /** Flushes, then sends a range of a file; without TLS the kernel copies it. */
  public void transferFile(FileChannel file, long position, long length) throws IOException {
    output.flush();
    long end = position + length;
    long offset = position;
    while (offset < end) {
      long count = socket instanceof SSLSocket ? 0 : transferChunk(file, offset, end - offset);
      // transferTo does not wait for a full socket buffer on a virtual thread; a write does.
      offset += count > 0 ? count : copyChunk(file, offset, end - offset);
    }
  }

  /** Closes without TLS's closing message, which could block on a paused peer. */
  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return peerName;
  }

  private long transferChunk(FileChannel file, long offset, long remaining) throws IOException {
    Watchdog.setDeadline(this, writeTimeout);
    try {
      return file.transferTo(offset, Math.min(remaining, WRITE_CHUNK_SIZE), channel);
    } finally {
      Watchdog.clearDeadline(this);
    }
  }

  private int copyChunk(FileChannel file, long offset, long remaining) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(remaining, COPY_BUFFER_SIZE));
    int count = file.read(buffer, offset);
    if (count < 0) {
      throw new EOFException("File ends at offset %d, %d bytes early".formatted(offset, remaining));
    }
    output.write(buffer.array(), 0, count);
    output.flush();
    return count;
  }

  private byte[] exportChannelBinding() throws IOException {
    if (!(socket instanceof SSLSocket tlsSocket)) {
      return new byte[0];
    }
    tlsSocket.startHandshake();
    return ((ExtendedSSLSession) tlsSocket.getSession())
        .exportKeyingMaterialData("EXPORTER-Channel-Binding", new byte[0], 32);
  }

  private static Socket wrapInTls(
      Socket socket, InetSocketAddress peer, SSLContext tls, boolean client) throws IOException {
    SSLSocket tlsSocket =
        (SSLSocket)
            tls.getSocketFactory().createSocket(socket, peer.getHostString(), peer.getPort(), true);
    tlsSocket.setUseClientMode(client);
    tlsSocket.setEnabledProtocols(new String[] {"TLSv1.3"});
    return tlsSocket;
  }

  /** After a short read, a buffered stream asks for the available bytes: a second system call. */
  private static final class SingleReadStream extends FilterInputStream {
    SingleReadStream(InputStream source) {
      super(source);
    }

    @Override
    public int available() {
      return 0;
    }
  }

  private final class TimedOutputStream extends OutputStream {
    private final OutputStream target;

    TimedOutputStream(OutputStream target) {
      this.target = target;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      try {
        for (int written = 0; written < length; written += WRITE_CHUNK_SIZE) {
          Watchdog.setDeadline(Connection.this, writeTimeout);
          target.write(bytes, offset + written, Math.min(length - written, WRITE_CHUNK_SIZE));
        }
      } finally {
        Watchdog.clearDeadline(Connection.this);
      }
    }
  }
}
