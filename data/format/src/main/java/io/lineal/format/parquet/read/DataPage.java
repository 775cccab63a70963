package io.lineal.format.parquet.read;

import io.lineal.format.parquet.encoding.BitPacking;
import io.lineal.format.parquet.encoding.ByteInput;
import io.lineal.format.parquet.encoding.HybridDecoder;
import io.lineal.format.parquet.encoding.MalformedDataException;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.jspecify.annotations.Nullable;

/**
 * The sections of a data page of either version.
 *
 * @param entryCount the number of level entries, which includes nulls and empty lists
 */
record DataPage(
    int entryCount,
    @Nullable HybridDecoder repetitions,
    @Nullable HybridDecoder definitions,
    Encoding encoding,
    ByteInput values) {
  /** Returns the entry count of a data page, and 0 for any other page. */
  static int getEntryCount(PageHeader header) {
    int count = 0;
    if (header.isSetData_page_header()) {
      count = header.getData_page_header().getNum_values();
    } else if (header.isSetData_page_header_v2()) {
      count = header.getData_page_header_v2().getNum_values();
    }
    if (count < 0) {
      throw new MalformedDataException("a page has the negative value count " + count);
    }
    return count;
  }

  /** {@code header} is that of a data page. */
  static Encoding getEncoding(PageHeader header) {
    return header.isSetData_page_header()
        ? header.getData_page_header().getEncoding()
        : header.getData_page_header_v2().getEncoding();
  }

  static DataPage parse(PageHeader header, ByteInput content, FileField field) {
    if (header.isSetData_page_header()) {
      DataPageHeader details = header.getData_page_header();
      return new DataPage(
          details.getNum_values(),
          readPrefixedLevels(
              content, field.repetitionLevel(), details.getRepetition_level_encoding()),
          readPrefixedLevels(
              content, field.definitionLevel(), details.getDefinition_level_encoding()),
          details.getEncoding(),
          content);
    }
    DataPageHeaderV2 details = header.getData_page_header_v2();
    return new DataPage(
        details.getNum_values(),
        readLevels(content, field.repetitionLevel(), details.getRepetition_levels_byte_length()),
        readLevels(content, field.definitionLevel(), details.getDefinition_levels_byte_length()),
        details.getEncoding(),
        content);
  }

  boolean isDictionaryEncoded() {
    return encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY;
  }

  private static @Nullable HybridDecoder readPrefixedLevels(
      ByteInput content, int maximumLevel, Encoding encoding) {
    if (maximumLevel == 0) {
      return null;
    }
    if (encoding != Encoding.RLE) {
      throw new MalformedDataException(
          "the deprecated level encoding " + encoding + " is not supported");
    }
    return readLevels(content, maximumLevel, content.readInt());
  }

  private static @Nullable HybridDecoder readLevels(
      ByteInput content, int maximumLevel, int length) {
    ByteInput levels = content.readSlice(length);
    return maximumLevel == 0
        ? null
        : new HybridDecoder(levels, BitPacking.getBitWidth(maximumLevel));
  }
}
