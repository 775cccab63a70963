package io.lineal.format.parquet.read;

import io.lineal.core.Heap;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.format.parquet.encoding.MalformedDataException;
import io.lineal.format.parquet.encoding.MetadataChecksums;
import io.lineal.format.parquet.read.FooterDecoder.Footer;
import io.lineal.format.scan.DecodingErrors;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.scan.SampleMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;

/** A pinned Parquet file with its footer. */
final class ParquetFile {
  private static final int TAIL_READ_BYTES = 128 << 10;
  private static final int TRAILER_BYTES = 8;
  private static final int MIN_FILE_BYTES = 12;

  private static final FooterCache FOOTERS = new FooterCache();

  private final PinnedFile file;
  private final FileMetaData metadata;
  private final long[] rowGroupBytes;
  private final List<FileField> fields;
  private final SparkSchema sparkSchema;
  private final ArrowDurations durations;

  ParquetFile(PinnedFile file) {
    this.file = file;
    try {
      Footer cached = FOOTERS.findFooter(file);
      Footer footer = cached != null ? cached : readFooter();
      metadata = footer.metadata();
      rowGroupBytes = footer.rowGroupBytes();
      fields = SchemaConverter.convertSchema(metadata.getSchema());
      sparkSchema = SparkSchema.parse(getProperties());
      durations = new ArrowDurations(getProperties(), fields);
      checkRowGroups();
    } catch (IOException | RuntimeException e) {
      throw createReadError("footer", e);
    }
  }

  String getUri() {
    return file.getUri();
  }

  List<FileField> getFields() {
    return fields;
  }

  SparkSchema getSparkSchema() {
    return sparkSchema;
  }

  ArrowDurations getDurations() {
    return durations;
  }

  WriterTrust getWriterTrust() {
    return WriterTrust.classifyWriter(metadata.getCreated_by());
  }

  ChunkStatistics createStatistics(CalendarRebase rebase) {
    return new ChunkStatistics(metadata, getWriterTrust(), rebase);
  }

  /** {@code defaultZone} applies if the footer does not name the writer's time zone. */
  CalendarRebase createRebase(ZoneId defaultZone) {
    try {
      return CalendarRebase.create(getProperties(), defaultZone);
    } catch (DateTimeException e) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "The footer of %s names a time zone that this Java runtime does not know: %s"
              .formatted(file.getUri(), e.getMessage()),
          e);
    }
  }

  private Map<String, String> getProperties() {
    Map<String, String> properties = new HashMap<>();
    if (metadata.isSetKey_value_metadata()) {
      for (KeyValue entry : metadata.getKey_value_metadata()) {
        properties.put(entry.getKey(), entry.isSetValue() ? entry.getValue() : "");
      }
    }
    return properties;
  }

  List<RowGroup> getRowGroups() {
    return metadata.getRow_groups();
  }

  /** Returns the compressed size of a row group's column chunks. */
  long getRowGroupBytes(int rowGroupIndex) {
    return rowGroupBytes[rowGroupIndex];
  }

  /** See {@link PageBoundaries#findRows}. */
  NavigableSet<Long> findPageBoundaries(int rowGroupIndex) {
    try {
      return PageBoundaries.findRows(file, getRowGroups().get(rowGroupIndex));
    } catch (IOException | RuntimeException e) {
      throw createReadError("row group " + rowGroupIndex, e);
    }
  }

  /**
   * Returns the error for a failure while decoding {@code location}. Malformed bytes surface in
   * many ways: from the decoders, from array bounds, and from the Thrift and compression libraries.
   */
  LinealException createReadError(String location, Exception failure) {
    String reason =
        failure instanceof MalformedDataException ? failure.getMessage() : failure.toString();
    return DecodingErrors.translateFailure(
        file.getUri(),
        "Cannot read Parquet file %s (%s): %s. Restore or remove the file"
            .formatted(file.getUri(), location, reason),
        failure);
  }

  private Footer readFooter() throws IOException {
    if (file.getSize() < MIN_FILE_BYTES) {
      throw new MalformedDataException("it has only " + file.getSize() + " bytes");
    }
    byte[] tail = readTail((int) Math.min(file.getSize(), TAIL_READ_BYTES));
    String magic = new String(tail, tail.length - 4, 4, StandardCharsets.ISO_8859_1);
    if (!magic.equals("PAR1")) {
      throw new MalformedDataException(
          magic.equals("PARE")
              ? "encrypted files are not supported"
              : "it does not end with PAR1, so it is truncated or has another format");
    }
    int footerBytes = LittleEndian.getInt(tail, tail.length - TRAILER_BYTES);
    if (footerBytes < 0 || footerBytes > file.getSize() - MIN_FILE_BYTES) {
      throw new MalformedDataException("the footer length " + footerBytes + " is outside the file");
    }
    int prefixedBytes = Math.addExact(footerBytes, MetadataChecksums.PREFIX_BYTES);
    int tailBytes = (int) Math.min(file.getSize(), Math.addExact(prefixedBytes, TRAILER_BYTES));
    if (tailBytes > tail.length) {
      SampleMemory.reserveBytes(tailBytes);
      tail = readTail(tailBytes);
    }
    int prefixOffset = tail.length - TRAILER_BYTES - prefixedBytes;
    if (prefixOffset >= 0) {
      MetadataChecksums.verifyStructure(
          "the footer", ByteBuffer.wrap(tail, prefixOffset, prefixedBytes));
    }
    Footer footer =
        FooterDecoder.decodeFooter(
            tail, tail.length - TRAILER_BYTES - footerBytes, footerBytes, describeFooter());
    FOOTERS.addFooter(file, footer, footerBytes, tail);
    return footer;
  }

  private String describeFooter() {
    return "The footer of " + file.getUri();
  }

  private byte[] readTail(int length) {
    byte[] tail = Heap.allocateObject(describeFooter(), length, () -> new byte[length]);
    file.readVerifiedRange(file.getSize() - length, ByteBuffer.wrap(tail));
    return tail;
  }

  private void checkRowGroups() {
    long leafCount = fields.stream().flatMap(FileField::streamLeaves).count();
    long rowCount = 0;
    for (RowGroup rowGroup : getRowGroups()) {
      if (rowGroup.getNum_rows() < 0 || rowGroup.getColumnsSize() != leafCount) {
        throw new MalformedDataException(
            "a row group has %d rows and %d of %d columns"
                .formatted(rowGroup.getNum_rows(), rowGroup.getColumnsSize(), leafCount));
      }
      rowCount += rowGroup.getNum_rows();
    }
    // Early versions of parquet-rs wrote a total of zero.
    if (metadata.getNum_rows() != 0 && metadata.getNum_rows() != rowCount) {
      throw new MalformedDataException(
          "the footer states %d rows, but its row groups have %d"
              .formatted(metadata.getNum_rows(), rowCount));
    }
  }
}
