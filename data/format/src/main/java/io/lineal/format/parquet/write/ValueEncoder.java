package io.lineal.format.parquet.write;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.column.Column;
import io.lineal.format.parquet.encoding.BitPacking;
import io.lineal.format.parquet.encoding.HybridEncoder;
import org.apache.parquet.format.Encoding;

/**
 * Encodes the non-null values of one column chunk, page by page, choosing encodings from the data.
 */
interface ValueEncoder {

  /** Adds values, none of which is null, to the current page. */
  void addValues(Column values);

  /** Returns whether the current page has reached its byte limit. */
  boolean isPageFull();

  /** Writes the value section of the current page, and starts another. */
  Encoding writePage(ByteWriter output);

  /** Writes the dictionary page's content after the last page, and returns its entry count. */
  int writeDictionary(ByteWriter output);

  /** Returns the bounds of all values; call it after the last page. */
  ValueBounds getBounds();

  long getRetainedBytes();

  /** Follows the last page. */
  default void releaseBuffers() {}

  /** Writes a value section of dictionary ids; the array has the encoder's padding. */
  static Encoding writeIds(int[] ids, int count, int dictionarySize, ByteWriter output) {
    int bitWidth = getIdWidth(dictionarySize);
    output.writeByte(bitWidth);
    HybridEncoder.writeValues(ids, count, bitWidth, output);
    return Encoding.RLE_DICTIONARY;
  }

  static int getIdWidth(int dictionarySize) {
    return BitPacking.getBitWidth(Math.max(dictionarySize - 1, 1));
  }
}
