package io.lineal.rpc;

import io.lineal.core.Serialization;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Messages over a connection. Sending never blocks: a writer thread encodes and writes in order. An
 * idle writer sends empty frames, so a peer that is silent for the timeout is known to be paused or
 * unreachable. The connection then closes, which also bounds the queue.
 */
public final class MessageChannel implements Closeable {
  public static final int MAX_MESSAGE_SIZE = 512 << 20;

  private static final System.Logger LOG = System.getLogger(MessageChannel.class.getName());
  private static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private static final int MIN_COMPRESSED_BYTES = 2 << 10;
  private static final int MAX_COMPRESSED_BYTES = 4 << 20;

  /** The first byte of a zlib stream. A message in Smile starts with a colon. */
  private static final int ZLIB_MARKER = 0x78;

  private final Connection connection;
  private final BlockingQueue<Supplier<byte[]>> queue = new LinkedBlockingQueue<>();
  private final Thread writer;
  private volatile boolean closed;

  public MessageChannel(Connection connection, Thread.Builder threadBuilder) throws IOException {
    this.connection = connection;
    connection.prioritizePackets();
    connection.setReadTimeout(TIMEOUT);
    connection.setWriteTimeout(TIMEOUT);
    writer = threadBuilder.name("writer-" + connection).unstarted(this::writeFrames);
    writer.start();
  }

  public static byte[] encodeMessage(Object message) {
    try {
      return Serialization.BINARY.writeValueAsBytes(message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Encodes a message that many channels may send. Segment lists, which every worker gets and which
   * name every worker, shrink to about a third.
   */
  public static byte[] compressMessage(Object message) {
    byte[] encoded = encodeMessage(message);
    if (encoded.length < MIN_COMPRESSED_BYTES || encoded.length > MAX_COMPRESSED_BYTES) {
      return encoded;
    }
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new DeflaterOutputStream(compressed)) {
      output.write(encoded);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteArray();
  }

  /** Queues an immutable message; it is dropped if the channel closes first. */
  public void sendMessage(Object message) {
    sendEncoded(() -> encodeMessage(message));
  }

  /** Queues a message whose encoding several channels share; the writer thread calls it. */
  public void sendEncoded(Supplier<byte[]> encoder) {
    if (!closed) {
      queue.add(encoder);
    }
  }

  /** Blocks until the next message arrives. */
  public <T> T receiveMessage(Class<T> type) throws IOException {
    return Serialization.BINARY.readValue(receiveEncoded(), type);
  }

  /** Like {@link #receiveMessage}, and returns the result of {@link #encodeMessage}. */
  public byte[] receiveEncoded() throws IOException {
    byte[] frame;
    do {
      frame = connection.receiveFrame(MAX_MESSAGE_SIZE);
    } while (frame.length == 0);
    return decompressFrame(frame, MAX_COMPRESSED_BYTES);
  }

  /** Returns an uncompressed frame as it is, and the first {@code maxBytes} of a compressed one. */
  public static byte[] decompressFrame(byte[] frame, int maxBytes) throws IOException {
    if (frame.length == 0 || frame[0] != ZLIB_MARKER) {
      return frame;
    }
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(frame))) {
      return input.readNBytes(maxBytes);
    }
  }

  public InetAddress getLocalAddress() {
    return connection.getLocalAddress();
  }

  @Override
  public void close() {
    closed = true;
    connection.close();
    writer.interrupt();
  }

  private void writeFrames() {
    try (connection) {
      while (!closed) {
        Supplier<byte[]> encoder = queue.poll(KEEPALIVE_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        byte[] frame = encoder == null ? new byte[0] : encoder.get();
        connection.getOutput().writeInt(frame.length);
        connection.getOutput().write(frame);
        if (queue.isEmpty()) {
          connection.getOutput().flush();
        }
      }
    } catch (IOException | InterruptedException e) {
      LOG.log(Level.DEBUG, () -> "Writer to " + connection + " ended: " + e);
    } finally {
      closed = true;
      queue.clear();
    }
  }
}
