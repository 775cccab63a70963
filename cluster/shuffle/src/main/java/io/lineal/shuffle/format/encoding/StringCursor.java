package io.lineal.shuffle.format.encoding;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.PackedLongReader;
import io.lineal.core.codec.Prefetcher;
import org.jspecify.annotations.Nullable;

/** The position in the current page of one run's string column. */
final class StringCursor {
  private static final ByteReader NO_BYTES = new ByteReader(new byte[0], 0);

  final StringHeader header;

  /** Reads the ids or length codes. */
  private PackedLongReader numberReader = new PackedLongReader();

  private final PackedLongReader[] fieldReaders;
  private ByteReader byteReader = NO_BYTES;
  private @Nullable ByteWriter decompressedPage;
  private @Nullable RepeatDecoder repeats;
  private boolean hasOnlyMatches;

  StringCursor(StringHeader header) {
    this.header = header;
    fieldReaders = new PackedLongReader[header.getFieldCount()];
    createFieldReaders();
  }

  /** Returns the number of decompressed bytes. */
  long openPage(ByteReader chunk, int rowCount) {
    ByteReader input = chunk;
    if (header.usesZstd()) {
      decompressedPage = decompressedPage == null ? new ByteWriter() : decompressedPage;
      input = ChunkCompressor.decompressChunk(chunk, decompressedPage);
    }
    int matchCount = header.pattern() == null ? 0 : input.readVarInt();
    hasOnlyMatches = matchCount == rowCount;
    int distinctCount = header.hasReferences() ? input.readVarInt() : matchCount;
    repeats = distinctCount < matchCount ? new RepeatDecoder(input, distinctCount) : null;
    for (PackedLongReader reader : fieldReaders) {
      reader.openValues(input, distinctCount);
    }
    numberReader.openValues(input, rowCount);
    byteReader = input;
    return decompressedPage == null ? 0 : decompressedPage.getSize();
  }

  void closePage() {
    numberReader = new PackedLongReader();
    createFieldReaders();
    byteReader = NO_BYTES;
    decompressedPage = null;
    repeats = null;
  }

  /** Returns whether every row of the page matches the run's pattern. */
  boolean hasOnlyMatches() {
    return hasOnlyMatches;
  }

  /** Returns the reader of the strings that the page stores plain. */
  ByteReader getByteReader() {
    return byteReader;
  }

  void prefetchRows(int rowCount, Prefetcher prefetcher) {
    if (!hasOnlyMatches) {
      numberReader.prefetchValues(rowCount, prefetcher);
    }
    for (PackedLongReader reader : fieldReaders) {
      reader.prefetchValues(rowCount, prefetcher);
    }
  }

  /**
   * Reads ids or length codes to {@code numbers[row ..]}, and the fields of the rows that match the
   * pattern to {@code fields[f][match ..]}. Returns the count of those rows.
   */
  int readRows(int rowCount, long[] numbers, int row, long[][] fields, int match) {
    numberReader.readLongs(numbers, row, rowCount);
    int matchCount = countMatches(numbers, row, rowCount);
    if (repeats == null) {
      for (int field = 0; field < fieldReaders.length; field++) {
        fieldReaders[field].readLongs(fields[field], match, matchCount);
      }
      return matchCount;
    }
    // The last field's values replace the indexes.
    long[] indexes = fields[fieldReaders.length - 1];
    int distinctCount = repeats.readIndexes(indexes, match, matchCount);
    for (int field = 0; field < fieldReaders.length; field++) {
      fieldReaders[field].gatherLongs(indexes, fields[field], match, matchCount);
      fieldReaders[field].skipValues(distinctCount);
    }
    return matchCount;
  }

  void skipRows(int rowCount, long[] scratch) {
    if (header.mergedIds() != null) {
      numberReader.skipValues(rowCount);
      return;
    }
    numberReader.readLongs(scratch, 0, rowCount);
    int length = 0;
    for (int row = 0; row < rowCount; row++) {
      length += StringEncoding.getLength(scratch[row]);
    }
    byteReader.skipBytes(length);
    int matchCount = countMatches(scratch, 0, rowCount);
    int distinctCount = repeats == null ? matchCount : repeats.readIndexes(scratch, 0, matchCount);
    for (PackedLongReader reader : fieldReaders) {
      reader.skipValues(distinctCount);
    }
  }

  private int countMatches(long[] codes, int start, int count) {
    if (hasOnlyMatches || header.pattern() == null) {
      return hasOnlyMatches ? count : 0;
    }
    int matchCount = 0;
    for (int row = start; row < start + count; row++) {
      matchCount += StringEncoding.isMatch(codes[row]);
    }
    return matchCount;
  }

  private void createFieldReaders() {
    for (int field = 0; field < fieldReaders.length; field++) {
      fieldReaders[field] = new PackedLongReader();
    }
  }
}
