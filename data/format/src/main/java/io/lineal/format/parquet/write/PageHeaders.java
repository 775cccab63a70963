package io.lineal.format.parquet.write;

import io.lineal.core.codec.ByteWriter;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageType;

/**
 * Writes page headers in Thrift's compact protocol. The library's general writer costs each JVM
 * over a second of JIT compilation for these few integers (journal/parquet-codec.md).
 */
final class PageHeaders {
  private static final int I32_TYPE = 5;
  private static final int STRUCT_TYPE = 12;
  private static final int CRC_FIELD = 4;
  private static final int DATA_PAGE_HEADER_FIELD = 5;
  private static final int DICTIONARY_PAGE_HEADER_FIELD = 7;

  private PageHeaders() {}

  /**
   * Writes the header of a version 1 data page or a dictionary page with {@code valueCount}
   * entries.
   */
  static void writeHeader(
      PageType type,
      Encoding encoding,
      int valueCount,
      int uncompressedBytes,
      int compressedBytes,
      int crc,
      ByteWriter output) {
    boolean isData = type == PageType.DATA_PAGE;
    writeFields(output, type.getValue(), uncompressedBytes, compressedBytes, crc);
    output.writeByte(
        ((isData ? DATA_PAGE_HEADER_FIELD : DICTIONARY_PAGE_HEADER_FIELD) - CRC_FIELD) << 4
            | STRUCT_TYPE);
    writeFields(output, valueCount, encoding.getValue());
    if (isData) {
      writeFields(output, Encoding.RLE.getValue(), Encoding.RLE.getValue());
    }
    // A zero byte ends each of the two structures.
    output.writeByte(0);
    output.writeByte(0);
  }

  /** Writes integer fields, each with the id after that of the previous field. */
  private static void writeFields(ByteWriter output, int... values) {
    for (int value : values) {
      output.writeByte(1 << 4 | I32_TYPE);
      output.writeVarLong(Integer.toUnsignedLong((value << 1) ^ (value >> 31)));
    }
  }
}
