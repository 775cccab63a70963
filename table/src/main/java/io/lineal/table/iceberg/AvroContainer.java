package io.lineal.table.iceberg;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** Checks the blocks of an Avro file. Avro's own reader takes a truncated block for the end. */
final class AvroContainer {
  /** Avro's libraries end a block at 16,000 or 64,000 bytes, and a smaller one only at the end. */
  private static final int MIN_FULL_BLOCK_BYTES = 16_000;

  private AvroContainer() {}

  static boolean hasMagic(byte[] content) {
    int length = DataFileConstants.MAGIC.length;
    return content.length >= length
        && Arrays.equals(content, 0, length, DataFileConstants.MAGIC, 0, length);
  }

  /** Returns the number of records, or throws CORRUPT_INPUT if a block is incomplete. */
  static long countRecords(String location, byte[] content) {
    try {
      BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(content, null);
      decoder.skipFixed(DataFileConstants.MAGIC.length);
      for (long count = decoder.skipMap(); count > 0; count = decoder.skipMap()) {
        for (long i = 0; i < count; i++) {
          decoder.skipString();
          decoder.skipBytes();
        }
      }
      byte[] marker = readSyncMarker(decoder);
      long recordCount = 0;
      while (!decoder.isEnd()) {
        recordCount += decoder.readLong();
        decoder.skipBytes();
        if (!Arrays.equals(readSyncMarker(decoder), marker)) {
          throw new IOException("A block has the wrong sync marker");
        }
      }
      return recordCount;
    } catch (IOException | RuntimeException e) {
      throw createDamageException(location, "has an incomplete Avro block (" + e + ")");
    }
  }

  /** Returns whether a writer would have stopped after the last block only at the file's end. */
  static boolean endsWithPartialBlock(byte[] content) throws IOException {
    try (DataFileStream<Object> stream =
        new DataFileStream<>(new ByteArrayInputStream(content), new GenericDatumReader<>())) {
      boolean isPartial = false;
      while (stream.hasNext()) {
        ByteBuffer block = stream.nextBlock();
        isPartial = block.remaining() < MIN_FULL_BLOCK_BYTES;
      }
      return isPartial;
    }
  }

  static LinealException createDamageException(String location, String finding) {
    return new LinealException(
        ErrorCode.CORRUPT_INPUT,
        "Table metadata file %s is truncated or damaged: it %s. Restore it from a backup"
            .formatted(location, finding));
  }

  private static byte[] readSyncMarker(BinaryDecoder decoder) throws IOException {
    byte[] marker = new byte[DataFileConstants.SYNC_SIZE];
    decoder.readFixed(marker);
    return marker;
  }
}
