package io.lineal.table.iceberg;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** Checks the blocks of an Avro file. Avro's own reader takes a truncated block for the end. */
final class AvroContainer {
  private record Layout(long recordCount, List<Integer> markerOffsets) {}

  /** Starts a sync marker that ends with the CRC32C of all bytes outside the markers. */
  private static final byte[] CHECKSUM_PREFIX = "lineal-crc-1".getBytes(StandardCharsets.US_ASCII);

  /** Avro's libraries end a block at 16,000 or 64,000 bytes, and a smaller one only at the end. */
  private static final int MIN_FULL_BLOCK_BYTES = 16_000;

  private AvroContainer() {}

  static boolean hasMagic(byte[] content) {
    return hasBytesAt(content, 0, DataFileConstants.MAGIC);
  }

  /** Returns the number of records, or throws CORRUPT_INPUT if the file is damaged. */
  static long countRecords(String location, byte[] content) {
    Layout layout = parseLayout(location, content);
    int offset = layout.markerOffsets().getFirst();
    if (hasBytesAt(content, offset, CHECKSUM_PREFIX)
        && !hasBytesAt(content, offset, computeMarker(content, layout))) {
      throw createDamageException(location, "does not match its CRC32C");
    }
    return layout.recordCount();
  }

  /**
   * Replaces the random sync marker with one that holds the file's checksum. Avro allows any
   * marker, whereas not every engine reads the codecs with a checksum, which also omit the header.
   */
  static void embedChecksum(String location, byte[] content) {
    Layout layout = parseLayout(location, content);
    byte[] marker = computeMarker(content, layout);
    layout.markerOffsets().forEach(offset -> ByteBuffer.wrap(content).put(offset, marker));
  }

  /**
   * Returns a file with the header of {@code template} and the blocks of {@code files}, which are
   * not decoded. All must have the same codec and binary encoding.
   */
  static byte[] concatenateBlocks(String location, byte[] template, List<byte[]> files) {
    int headerLength = parseLayout(location, template).markerOffsets().getFirst();
    byte[] marker = new byte[DataFileConstants.SYNC_SIZE];
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(template, 0, headerLength);
    output.writeBytes(marker);
    for (byte[] file : files) {
      List<Integer> offsets = parseLayout(location, file).markerOffsets();
      for (int block = 1; block < offsets.size(); block++) {
        int start = offsets.get(block - 1) + marker.length;
        output.write(file, start, offsets.get(block) - start);
        output.writeBytes(marker);
      }
    }
    return output.toByteArray();
  }

  private static byte[] computeMarker(byte[] content, Layout layout) {
    CRC32C checksum = new CRC32C();
    int start = 0;
    for (int offset : layout.markerOffsets()) {
      checksum.update(content, start, offset - start);
      start = offset + DataFileConstants.SYNC_SIZE;
    }
    return ByteBuffer.allocate(DataFileConstants.SYNC_SIZE)
        .put(CHECKSUM_PREFIX)
        .putInt((int) checksum.getValue())
        .array();
  }

  private static Layout parseLayout(String location, byte[] content) {
    try {
      ByteArrayInputStream input = new ByteArrayInputStream(content);
      BinaryDecoder decoder = DecoderFactory.get().directBinaryDecoder(input, null);
      decoder.skipFixed(DataFileConstants.MAGIC.length);
      for (long count = decoder.skipMap(); count > 0; count = decoder.skipMap()) {
        for (long i = 0; i < count; i++) {
          decoder.skipString();
          decoder.skipBytes();
        }
      }
      List<Integer> markerOffsets = new ArrayList<>(List.of(content.length - input.available()));
      byte[] marker = readSyncMarker(decoder);
      long recordCount = 0;
      while (input.available() > 0) {
        recordCount += decoder.readLong();
        decoder.skipBytes();
        markerOffsets.add(content.length - input.available());
        if (!Arrays.equals(readSyncMarker(decoder), marker)) {
          throw new IOException("A block has the wrong sync marker");
        }
      }
      return new Layout(recordCount, markerOffsets);
    } catch (IOException | RuntimeException e) {
      throw createDamageException(location, "has an incomplete Avro block (" + e + ")");
    }
  }

  private static boolean hasBytesAt(byte[] content, int offset, byte[] expected) {
    int end = offset + expected.length;
    return end <= content.length
        && Arrays.equals(content, offset, end, expected, 0, expected.length);
  }

  /** Returns the table schema in the header of a manifest. */
  static String readTableSchema(byte[] content) throws IOException {
    try (DataFileStream<Object> stream =
        new DataFileStream<>(new ByteArrayInputStream(content), new GenericDatumReader<>())) {
      return stream.getMetaString("schema");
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
