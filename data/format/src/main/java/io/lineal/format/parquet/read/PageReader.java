package io.lineal.format.parquet.read;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.lineal.core.BufferPool;
import io.lineal.format.parquet.encoding.ByteInput;
import io.lineal.format.parquet.encoding.MalformedDataException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Reads the pages of one column's chunks, verifies their CRCs and decompresses them. */
final class PageReader {
  /** A smaller page stays in the L3 cache, so streaming would only add a copy. */
  private static final int MAX_BUFFERED_PAGE_BYTES = 8 << 20;

  /** A stream holds about this much itself, mostly zstd's window. */
  private static final int STREAM_BYTES = 3 << 20;

  private static final Set<CompressionCodec> STREAMED_CODECS =
      EnumSet.of(CompressionCodec.UNCOMPRESSED, CompressionCodec.SNAPPY, CompressionCodec.ZSTD);

  private final Decompressor decompressor;
  private final Deque<ChunkInput> inputs = new ArrayDeque<>();
  private final CRC32 crc = new CRC32();
  private CompressionCodec codec = CompressionCodec.UNCOMPRESSED;
  private byte[] pageBytes = new byte[0];
  private @Nullable PageHeader nextHeader;
  private @Nullable StreamedPage streamedPage;
  private @Nullable ZstdInputStreamNoFinalizer zstdStream;

  PageReader(Decompressor decompressor) {
    this.decompressor = decompressor;
  }

  /** Starts a chunk whose pages are the concatenation of {@code parts}. */
  void startChunk(CompressionCodec chunkCodec, List<ChunkInput> parts) {
    codec = chunkCodec;
    streamedPage = null;
    releaseInputs();
    inputs.addAll(parts);
  }

  /** Returns the next header, or null at the end. The caller then reads or skips the page. */
  @Nullable PageHeader readHeader() throws IOException {
    PageHeader header = peekHeader();
    nextHeader = null;
    return header;
  }

  /** Returns whether the current page's bytes are still being read, which precede a header. */
  boolean isStreaming() {
    return streamedPage != null;
  }

  /** Returns what {@link #readHeader} will. */
  @Nullable PageHeader peekHeader() throws IOException {
    if (nextHeader != null) {
      return nextHeader;
    }
    while (!inputs.isEmpty() && inputs.getFirst().getRemaining() == 0) {
      inputs.removeFirst().releaseWindow();
    }
    nextHeader = inputs.isEmpty() ? null : Util.readPageHeader(inputs.getFirst());
    return nextHeader;
  }

  long getRetainedBytes() {
    return (streamedPage == null ? pageBytes.length : streamedPage.getBytes().length + STREAM_BYTES)
        + (inputs.isEmpty() ? 0 : inputs.getFirst().getExcessBytes());
  }

  void releaseBuffers() {
    releaseInputs();
    BufferPool.releaseBytes(pageBytes);
    pageBytes = new byte[0];
    streamedPage = null;
    if (zstdStream != null) {
      try {
        zstdStream.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      zstdStream = null;
    }
  }

  private void releaseInputs() {
    inputs.forEach(ChunkInput::releaseWindow);
    inputs.clear();
    nextHeader = null;
  }

  /** Must follow the last value that is read from a data page. */
  void finishPage() throws IOException {
    if (streamedPage != null) {
      streamedPage.verifyEnd();
      pageBytes = streamedPage.getBytes();
      streamedPage = null;
    }
  }

  void skipPage(PageHeader header) {
    inputs.getFirst().skipBytes(header.getCompressed_page_size());
  }

  /** Returns the uncompressed page, valid until the next call. */
  ByteInput readPage(PageHeader header) throws IOException {
    // A CRC must be verified before any value is used, and a batch may read only a part of a page.
    return header.getUncompressed_page_size() > MAX_BUFFERED_PAGE_BYTES
            && !header.isSetCrc()
            && !header.isSetDictionary_page_header()
            && STREAMED_CODECS.contains(codec)
        ? openStream(header)
        : decompressPage(header);
  }

  private ByteInput openStream(PageHeader header) throws IOException {
    CompressedPage source = new CompressedPage(inputs.getFirst(), header.getCompressed_page_size());
    byte[] levels = source.readNBytes(getLevelBytes(header));
    if (pageBytes.length - ByteInput.PADDING < levels.length) {
      pageBytes = new byte[levels.length + ByteInput.PADDING];
    }
    System.arraycopy(levels, 0, pageBytes, 0, levels.length);
    int size = header.getUncompressed_page_size();
    InputStream content =
        switch (size == levels.length ? CompressionCodec.UNCOMPRESSED : getPageCodec(header)) {
          case SNAPPY -> new SnappyInputStream().startBlock(source, size - levels.length);
          case ZSTD -> openZstdStream(source);
          default -> source;
        };
    streamedPage = new StreamedPage(content, size, pageBytes, levels.length);
    return streamedPage;
  }

  private InputStream openZstdStream(InputStream source) throws IOException {
    if (zstdStream == null) {
      zstdStream = new ZstdInputStreamNoFinalizer(source, RecyclingBufferPool.INSTANCE);
    } else {
      zstdStream.resetSession(source);
    }
    return zstdStream;
  }

  private ByteInput decompressPage(PageHeader header) throws IOException {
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
      int length = Math.addExact(size, Math.min(size / 8, 1 << 20) + ByteInput.PADDING);
      if (header.isSetDictionary_page_header()) {
        // A dictionary is often the largest page, and a wide table cannot afford a buffer of its
        // size per column.
        bytes = new byte[length];
      } else {
        pageBytes = BufferPool.growBytes(pageBytes, 0, length);
        bytes = pageBytes;
      }
    }
    ByteBuffer target = ByteBuffer.wrap(bytes, 0, size);
    int levelBytes = getLevelBytes(header);
    target.put(source.slice(0, levelBytes));
    decompressor.decompressPage(getPageCodec(header), source.position(levelBytes), target);
    inputs.getFirst().shrinkWindow();
    return new ByteInput(bytes, 0, size);
  }

  /** Returns the size of the levels that a version 2 page stores before its compressed values. */
  private static int getLevelBytes(PageHeader header) {
    DataPageHeaderV2 details = header.getData_page_header_v2();
    return details == null
        ? 0
        : details.getRepetition_levels_byte_length() + details.getDefinition_levels_byte_length();
  }

  private CompressionCodec getPageCodec(PageHeader header) {
    return header.isSetData_page_header_v2() && !header.getData_page_header_v2().isIs_compressed()
        ? CompressionCodec.UNCOMPRESSED
        : codec;
  }
}
