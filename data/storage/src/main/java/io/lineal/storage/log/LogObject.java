package io.lineal.storage.log;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/** The stored form of an entry or a snapshot: a versioned header, the payload and a CRC32C. */
record LogObject(Kind kind, long sequence, LogPayload payload) {
  /** The codes are part of the stored format. */
  enum Kind {
    RECORDS('R', 1),
    TAKEOVER('T', 1),
    SNAPSHOT('S', 1),

    /** The start of the payload of the next RECORDS entry. A TAKEOVER before that discards it. */
    PART('P', 2);

    private final byte code;

    /** The first version that has the kind. */
    private final short formatVersion;

    Kind(char code, int formatVersion) {
      this.code = (byte) code;
      this.formatVersion = (short) formatVersion;
    }
  }

  /** The most that a reader holds of the entries of one update, and of a snapshot. */
  static final long MAX_BUFFERED_BYTES = 8 << 20;

  private static final int MAGIC = 0x4c4e4c47;
  private static final short MAX_FORMAT_VERSION = 2;
  private static final int HEADER_BYTES = 4 + 2 + 1 + 8 + 4;

  static byte[] encodeObject(Kind kind, long sequence, String writerId, byte[]... payloadParts) {
    byte[] writer = writerId.getBytes(StandardCharsets.UTF_8);
    long payloadSize = Arrays.stream(payloadParts).mapToLong(part -> part.length).sum();
    ByteBuffer buffer =
        ByteBuffer.allocate(
            Math.toIntExact(HEADER_BYTES + writer.length + payloadSize + Integer.BYTES));
    buffer.putInt(MAGIC).putShort(kind.formatVersion).put(kind.code).putLong(sequence);
    buffer.putInt(writer.length).put(writer);
    Arrays.stream(payloadParts).forEach(buffer::put);
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.array(), 0, buffer.position());
    return buffer.putInt((int) checksum.getValue()).array();
  }

  /**
   * Verifies an object, and keeps it in memory if it has at most {@code maxBufferedBytes}. Returns
   * null if a truncation has deleted or replaced it.
   */
  static @Nullable LogObject readObject(
      Store store, Store.ObjectInfo object, long maxBufferedBytes) {
    try {
      if (object.size() > maxBufferedBytes) {
        return decodeObject(object.uri(), LogPayload.wrapObject(store, object));
      }
      byte[] content = store.readObject(object.uri());
      return content == null || content.length != object.size()
          ? null
          : decodeObject(object.uri(), LogPayload.wrapBytes(content));
    } catch (ObjectChangedException e) {
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static LogObject decodeObject(String uri, LogPayload content) throws IOException {
    long payloadEnd = content.getSize() - Integer.BYTES;
    CRC32C checksum = new CRC32C();
    ByteBuffer header;
    try (DataInputStream input =
        new DataInputStream(new CheckedInputStream(content.openStream(), checksum))) {
      header = ByteBuffer.wrap(input.readNBytes(HEADER_BYTES));
      input.skipNBytes(payloadEnd - HEADER_BYTES);
      if (payloadEnd < HEADER_BYTES
          || header.getInt() != MAGIC
          || (int) checksum.getValue() != input.readInt()) {
        throw createCorruptionException(uri, "its checksum does not match");
      }
    }
    short formatVersion = header.getShort();
    if (formatVersion < 1 || formatVersion > MAX_FORMAT_VERSION) {
      throw new LinealException(
          ErrorCode.STORE_UNSUPPORTED,
          "Log object %s has format version %d, but this release reads versions 1 to %d"
              .formatted(uri, formatVersion, MAX_FORMAT_VERSION));
    }
    byte code = header.get();
    Kind kind =
        Arrays.stream(Kind.values())
            .filter(candidate -> candidate.code == code)
            .findFirst()
            .orElseThrow(() -> createCorruptionException(uri, "its kind " + code + " is unknown"));
    long sequence = header.getLong();
    int writerLength = header.getInt();
    return new LogObject(
        kind, sequence, content.sliceRange(HEADER_BYTES + writerLength, payloadEnd));
  }

  static LinealException createCorruptionException(String uri, String reason) {
    return new LinealException(
        ErrorCode.CORRUPT_INPUT,
        "Log object %s is corrupt: %s; restore it, or start with a new log directory"
            .formatted(uri, reason));
  }
}
