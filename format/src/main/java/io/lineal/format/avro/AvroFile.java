package io.lineal.format.avro;

import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.format.scan.DecodingErrors;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.text.StoreInputStream;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.SeekableInput;
import org.apache.avro.io.DatumReader;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;

/** The records of an Avro container file. A block belongs to the offset of the marker before it. */
final class AvroFile {
  static {
    AvroSnappyCodec.registerCodec();
  }

  /** Leaves room for the index of a record in its block. */
  private static final int RECORD_INDEX_BITS = 24;

  private final PinnedFile file;
  private final DataFileReader<Boolean> blocks;
  private ValueReader recordReader = (_, _) -> {};
  private ColumnBuilder target = new BytesColumnBuilder();
  private long readAheadEnd;
  private long blockOffset;
  private int recordIndex;

  AvroFile(PinnedFile file) {
    this.file = file;
    blocks = translateFailures(() -> new DataFileReader<>(new Input(), new RecordAdapter()));
    if (blocks.getSchema().getType() != Schema.Type.RECORD) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "The values of the Avro file %s are of type %s, not records"
              .formatted(file.getUri(), blocks.getSchema().getType()));
    }
  }

  Schema getSchema() {
    return blocks.getSchema();
  }

  /** Returns whether Spark has marked the dates before 1582 as Julian. */
  boolean hasLegacyCalendar() {
    return blocks.getMeta("org.apache.spark.legacyDateTime") != null
        || Objects.toString(blocks.getMetaString("org.apache.spark.version"), "").startsWith("2.");
  }

  /** Moves forward to the first block of the range that starts at {@code startOffset}. */
  void seekBlock(long startOffset, long newReadAheadEnd) {
    readAheadEnd = newReadAheadEnd;
    if (getBlockOffset() - DataFileConstants.SYNC_SIZE < startOffset
        && getBlockOffset() < file.getSize()) {
      translateFailures(
          () -> {
            blocks.sync(startOffset);
            return true;
          });
    }
  }

  /** Returns the offset of the block of the next record. */
  long getBlockOffset() {
    return blocks.previousSync();
  }

  /** Returns a number that identifies the last record in the file. */
  long getRecordPosition() {
    return (blockOffset << RECORD_INDEX_BITS) + recordIndex;
  }

  /** Appends a record, or returns false if the range that ends at {@code endOffset} has no more. */
  boolean readRecord(long endOffset, ValueReader reader, ColumnBuilder builder) {
    recordReader = reader;
    target = builder;
    return translateFailures(
        () -> {
          while (!blocks.pastSync(endOffset)) {
            recordIndex = getBlockOffset() == blockOffset ? recordIndex + 1 : 0;
            blockOffset = getBlockOffset();
            if (blocks.hasNext()) {
              return blocks.next(true);
            }
            skipEmptyBlock();
          }
          return false;
        });
  }

  /** The library takes both an incomplete block and one of zero records for the end of the file. */
  private void skipEmptyBlock() throws IOException {
    StoreInputStream stream = new StoreInputStream(file, blockOffset, () -> blockOffset);
    Decoder header = DecoderFactory.get().directBinaryDecoder(stream, null);
    long recordCount = header.readLong();
    long endOffset = header.readLong() + stream.getOffset() + DataFileConstants.SYNC_SIZE;
    if (recordCount != 0 || endOffset > file.getSize()) {
      throw new IOException("the block at offset %d is truncated".formatted(blockOffset));
    }
    // This throws if the block has data after all, as when a bit of its count has flipped.
    var _ = blocks.hasNext();
    blocks.seek(endOffset);
  }

  private <T> T translateFailures(Callable<T> action) {
    try {
      return action.call();
    } catch (Exception e) {
      throw DecodingErrors.translateFailure(
          file.getUri(), "Cannot read the Avro file %s: %s".formatted(file.getUri(), e), e);
    } catch (NoClassDefFoundError e) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "The codec of the Avro file %s is not supported; use deflate, snappy, zstandard or bzip2"
              .formatted(file.getUri()),
          e);
    }
  }

  private final class RecordAdapter implements DatumReader<Boolean> {
    @Override
    public void setSchema(Schema schema) {}

    @Override
    public Boolean read(Boolean reuse, Decoder decoder) throws IOException {
      recordReader.readValue(decoder, target);
      return true;
    }
  }

  private final class Input implements SeekableInput {
    private StoreInputStream stream = new StoreInputStream(file, 0, () -> readAheadEnd);

    @Override
    public void seek(long offset) {
      stream = new StoreInputStream(file, offset, () -> readAheadEnd);
    }

    @Override
    public long tell() {
      return stream.getOffset();
    }

    @Override
    public long length() {
      return file.getSize();
    }

    @Override
    public int read(byte[] bytes, int offset, int length) {
      return stream.read(bytes, offset, length);
    }

    @Override
    public void close() {}
  }
}
