package io.lineal.format.parquet.read;

import io.lineal.format.parquet.encoding.ByteInput;
import io.lineal.format.parquet.encoding.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Reads the pages of one column's chunks, verifies their CRCs and decompresses them. */
final class PageReader {
  private final Decompressor decompressor;
  private final Deque<ChunkInput> inputs = new ArrayDeque<>();
  private final CRC32 crc = new CRC32();
  private CompressionCodec codec = CompressionCodec.UNCOMPRESSED;
  private byte[] pageBytes = new byte[0];

  PageReader(Decompressor decompressor) {
    this.decompressor = decompressor;
  }

  /** Starts a chunk whose pages are the concatenation of {@code parts}. */
  void startChunk(CompressionCodec chunkCodec, List<ChunkInput> parts) {
    codec = chunkCodec;
    inputs.clear();
    inputs.addAll(parts);
  }

  /** Returns the next header, or null at the end. The caller then reads or skips the page. */
  @Nullable PageHeader readHeader() throws IOException {
    while (!inputs.isEmpty() && inputs.getFirst().getRemaining() == 0) {
      inputs.removeFirst();
    }
    return inputs.isEmpty() ? null : Util.readPageHeader(inputs.getFirst());
  }

  long getRetainedBytes() {
    return pageBytes.length + (inputs.isEmpty() ? 0 : inputs.getFirst().getExcessBytes());
  }

  void releaseBuffers() {
    inputs.clear();
    pageBytes = new byte[0];
  }

  void skipPage(PageHeader header) {
    inputs.getFirst().skipBytes(header.getCompressed_page_size());
  }

  /** Returns the uncompressed page, valid until the next call. */
  ByteInput readPage(PageHeader header) throws IOException {
    ByteBuffer source = inputs.getFirst().readSlice(header.getCompressed_page_size());
    if (header.isSetCrc()) {
      crc.reset();
      crc.update(source.duplicate());
      if ((int) crc.getValue() != header.getCrc()) {
        throw new MalformedDataException(
            "a page has the CRC %08x, but its header states %08x"
                .formatted(crc.getValue(), header.getCrc()));
      }
    }
    int size = header.getUncompressed_page_size();
    byte[] bytes = pageBytes;
    if (bytes.length - ByteInput.PADDING < size) {
      // The margin avoids a new array for each slightly larger page.
      bytes = new byte[Math.addExact(size, Math.min(size / 8, 1 << 20) + ByteInput.PADDING)];
      // A dictionary is often the largest page, and a wide table cannot afford a buffer of its size
      // per column.
      pageBytes = header.isSetDictionary_page_header() ? pageBytes : bytes;
    }
    ByteBuffer target = ByteBuffer.wrap(bytes, 0, size);
    boolean isCompressed = true;
    if (header.isSetData_page_header_v2()) {
      DataPageHeaderV2 details = header.getData_page_header_v2();
      int levelBytes =
          details.getRepetition_levels_byte_length() + details.getDefinition_levels_byte_length();
      target.put(source.slice(0, levelBytes));
      source.position(levelBytes);
      isCompressed = details.isIs_compressed();
    }
    decompressor.decompressPage(
        isCompressed ? codec : CompressionCodec.UNCOMPRESSED, source, target);
    inputs.getFirst().shrinkWindow();
    return new ByteInput(bytes, 0, size);
  }
}
