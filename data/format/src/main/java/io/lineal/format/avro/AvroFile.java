package io.lineal.format.avro;

import io.lineal.core.Heap;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.format.scan.DecodingErrors;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.text.StoreInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.avro.JsonSchemaParser;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;

/**
 * The records of an Avro container file. A block belongs to the offset of the marker before it. The
 * library's reader is not used, because it allocates any length that a file states.
 */
final class AvroFile {
  /** Leaves room for the index of a record in its block. */
  private static final int RECORD_INDEX_BITS = 24;

  private static final int MARKER_BYTES = DataFileConstants.SYNC_SIZE;

  private final PinnedFile file;
  private final Map<String, String> metadata = new HashMap<>();
  private final byte[] marker = new byte[MARKER_BYTES];
  private final Schema schema;
  private final AvroBlocks blocks;

  /** It is at the start of a block, except within a method. */
  private StoreInputStream stream;

  private BinaryDecoder records = DecoderFactory.get().binaryDecoder(new byte[0], null);
  private long readAheadEnd;
  private long blockOffset;
  private long remainingRecordCount;
  private int recordIndex;

  AvroFile(PinnedFile file) {
    this.file = file;
    stream = new StoreInputStream(file, 0, () -> readAheadEnd);
    schema = translateFailures(this::readHeader);
    blocks =
        new AvroBlocks(
            file.getUri(),
            metadata.getOrDefault(DataFileConstants.CODEC, DataFileConstants.NULL_CODEC));
    if (schema.getType() != Schema.Type.RECORD) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "The values of the Avro file %s are of type %s, not records"
              .formatted(file.getUri(), schema.getType()));
    }
  }

  Schema getSchema() {
    return schema;
  }

  /** Returns whether Spark has marked the dates before 1582 as Julian. */
  boolean hasLegacyCalendar() {
    return metadata.containsKey("org.apache.spark.legacyDateTime")
        || metadata.getOrDefault("org.apache.spark.version", "").startsWith("2.");
  }

  /** Moves forward to the first block of the range that starts at {@code startOffset}. */
  void seekBlock(long startOffset, long newReadAheadEnd) {
    readAheadEnd = newReadAheadEnd;
    if (getBlockOffset() - MARKER_BYTES < startOffset && getBlockOffset() < file.getSize()) {
      remainingRecordCount = 0;
      stream = new StoreInputStream(file, startOffset, () -> readAheadEnd);
      translateFailures(this::skipThroughMarker);
    }
  }

  /** Returns the offset of the block of the next record. */
  long getBlockOffset() {
    return remainingRecordCount > 0 ? blockOffset : stream.getOffset();
  }

  /** Returns a number that identifies the last record in the file. */
  long getRecordPosition() {
    return (blockOffset << RECORD_INDEX_BITS) + recordIndex;
  }

  /** Appends a record, or returns false if the range that ends at {@code endOffset} has no more. */
  boolean readRecord(long endOffset, ValueReader reader, ColumnBuilder builder) {
    return translateFailures(
        () -> {
          while (getBlockOffset() - MARKER_BYTES < endOffset && getBlockOffset() < file.getSize()) {
            if (remainingRecordCount > 0) {
              reader.readValue(records, builder);
              recordIndex++;
              remainingRecordCount--;
              checkBlockEnd();
              return true;
            }
            readBlock();
          }
          return false;
        });
  }

  private Schema readHeader() throws IOException {
    if (!Arrays.equals(
        stream.readNBytes(DataFileConstants.MAGIC.length), DataFileConstants.MAGIC)) {
      throw new IOException("it does not start with the magic number of Avro");
    }
    Decoder decoder = createStreamDecoder();
    for (long count = decoder.readMapStart(); count > 0; count = decoder.mapNext()) {
      for (long i = 0; i < count; i++) {
        metadata.put(readText(decoder), readText(decoder));
      }
    }
    decoder.readFixed(marker);
    String text = metadata.get(DataFileConstants.SCHEMA);
    if (text == null) {
      throw new IOException("its header has no schema");
    }
    return Heap.convertValue(text.length(), () -> JsonSchemaParser.parseInternal(text));
  }

  private String readText(Decoder decoder) throws IOException {
    byte[] bytes = Heap.allocateBytes(readLength(decoder));
    decoder.readFixed(bytes);
    return Heap.convertValue(bytes.length, () -> new String(bytes, StandardCharsets.UTF_8));
  }

  private int readLength(Decoder decoder) throws IOException {
    long length = decoder.readLong();
    if (length < 0 || length > stream.available()) {
      throw new IOException(
          "it is truncated or damaged: the length before offset %d is %d, and %d bytes follow"
              .formatted(stream.getOffset(), length, stream.available()));
    }
    return (int) length;
  }

  private void readBlock() throws IOException {
    blockOffset = stream.getOffset();
    Decoder decoder = createStreamDecoder();
    long recordCount = decoder.readLong();
    int length = readLength(decoder);
    ByteBuffer content = length == 0 ? ByteBuffer.allocate(0) : blocks.readBlock(stream, length);
    if (recordCount < 0 || !Arrays.equals(stream.readNBytes(MARKER_BYTES), marker)) {
      throw new IOException(
          "the block at offset %d is truncated or damaged".formatted(blockOffset));
    }
    records = DecoderFactory.get().binaryDecoder(content.array(), 0, content.limit(), records);
    remainingRecordCount = recordCount;
    recordIndex = -1;
    checkBlockEnd();
  }

  /** A block has further bytes if a bit of its record count has flipped. */
  private void checkBlockEnd() throws IOException {
    if (remainingRecordCount == 0 && !records.isEnd()) {
      throw new IOException(
          "the block at offset %d has more records than it states".formatted(blockOffset));
    }
  }

  /** Returns false at the end of the file. */
  private boolean skipThroughMarker() throws IOException {
    ByteBuffer window = ByteBuffer.wrap(stream.readNBytes(MARKER_BYTES));
    if (window.limit() < MARKER_BYTES) {
      return false;
    }
    long expectedHigh = ByteBuffer.wrap(marker).getLong(0);
    long expectedLow = ByteBuffer.wrap(marker).getLong(Long.BYTES);
    long high = window.getLong(0);
    long low = window.getLong(Long.BYTES);
    while (high != expectedHigh || low != expectedLow) {
      int next = stream.read();
      if (next < 0) {
        return false;
      }
      high = (high << Byte.SIZE) | (low >>> (Long.SIZE - Byte.SIZE));
      low = (low << Byte.SIZE) | next;
    }
    return true;
  }

  /** It has no buffer, so the stream's offset stays exact. */
  private Decoder createStreamDecoder() {
    return DecoderFactory.get().directBinaryDecoder(stream, null);
  }

  private <T> T translateFailures(Callable<T> action) {
    try {
      return action.call();
    } catch (Exception e) {
      throw DecodingErrors.translateFailure(
          file.getUri(), "Cannot read the Avro file %s: %s".formatted(file.getUri(), e), e);
    }
  }
}
