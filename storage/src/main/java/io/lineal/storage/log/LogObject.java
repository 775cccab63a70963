package io.lineal.storage.log;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The stored form of an entry or a snapshot: a versioned header, the payload and a CRC32C. */
record LogObject(Kind kind, long sequence, String writerId, byte[] payload) {
  /** The codes are part of the stored format. */
  enum Kind {
    RECORDS('R'),
    TAKEOVER('T'),
    SNAPSHOT('S');

    private final byte code;

    Kind(char code) {
      this.code = (byte) code;
    }
  }

  private static final int MAGIC = 0x4c4e4c47;
  private static final short FORMAT_VERSION = 1;
  private static final int FIXED_BYTES = 4 + 2 + 1 + 8 + 4 + 4;

  byte[] encodeObject() {
    byte[] writer = writerId.getBytes(StandardCharsets.UTF_8);
    ByteBuffer buffer = ByteBuffer.allocate(FIXED_BYTES + writer.length + payload.length);
    buffer.putInt(MAGIC).putShort(FORMAT_VERSION).put(kind.code).putLong(sequence);
    buffer.putInt(writer.length).put(writer).put(payload);
    return buffer.putInt(computeChecksum(buffer.array())).array();
  }

  static LogObject decodeObject(String uri, byte[] content) {
    ByteBuffer buffer = ByteBuffer.wrap(content);
    if (content.length < FIXED_BYTES
        || buffer.getInt() != MAGIC
        || buffer.getInt(content.length - Integer.BYTES) != computeChecksum(content)) {
      throw createCorruptionException(uri, "its checksum does not match");
    }
    short formatVersion = buffer.getShort();
    if (formatVersion != FORMAT_VERSION) {
      throw new LinealException(
          ErrorCode.STORE_UNSUPPORTED,
          "Log object %s has format version %d, but this release reads version %d"
              .formatted(uri, formatVersion, FORMAT_VERSION));
    }
    byte code = buffer.get();
    Kind kind =
        Arrays.stream(Kind.values())
            .filter(candidate -> candidate.code == code)
            .findFirst()
            .orElseThrow(() -> createCorruptionException(uri, "its kind " + code + " is unknown"));
    long sequence = buffer.getLong();
    byte[] writer = new byte[buffer.getInt()];
    byte[] payload = new byte[buffer.get(writer).remaining() - Integer.BYTES];
    buffer.get(payload);
    return new LogObject(kind, sequence, new String(writer, StandardCharsets.UTF_8), payload);
  }

  static LinealException createCorruptionException(String uri, String reason) {
    return new LinealException(
        ErrorCode.CORRUPT_INPUT,
        "Log object %s is corrupt: %s; restore it, or start with a new log directory"
            .formatted(uri, reason));
  }

  private static int computeChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content, 0, content.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
