package io.lineal.format.parquet.write;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.lineal.core.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageType;

/**
 * Compresses and checksums pages. The files of one thread share its buffers and its zstd context.
 */
public final class PageCompressor implements AutoCloseable {
  /** A page; both sizes include its header. */
  record StoredPage(List<ByteBuffer> parts, int storedBytes, int uncompressedBytes) {}

  /** The zstd parameters of a page; 0 selects the level's own value. */
  enum Effort {
    /** Skips entropy coding and nearly all searching, and so runs at copying speed. */
    COPY(-1000, 6, 0),
    /** The hash table stays in the L1 cache, and finds only recent and long repetitions. */
    SMALL_TABLE(1, 10, 7),
    DEFAULT(1, 0, 0);

    private final int level;
    private final int hashLog;
    private final int minMatch;

    Effort(int level, int hashLog, int minMatch) {
      this.level = level;
      this.hashLog = hashLog;
      this.minMatch = minMatch;
    }
  }

  private static final int MAX_HEADER_BYTES = 64;

  private final ZstdCompressCtx zstd = new ZstdCompressCtx();
  private final CRC32 crc = new CRC32();
  private final ByteWriter content = new ByteWriter();
  private final ByteWriter header = new ByteWriter();
  private final ByteWriter compressed = new ByteWriter();
  private int compressedSize;

  /** Returns the empty buffer for the next page's content. */
  ByteWriter startPage() {
    content.setSize(0);
    return content;
  }

  int getContentBytes() {
    return content.getSize();
  }

  /** Compresses the content, and returns the size of the result. */
  int compressPage(Effort effort) {
    int size = content.getSize();
    byte[] target = compressed.reserveBytes(MAX_HEADER_BYTES + Zstd.compressBound(size));
    zstd.setLevel(effort.level).setHashLog(effort.hashLog).setMinMatch(effort.minMatch);
    compressedSize =
        zstd.compressByteArray(
            target,
            MAX_HEADER_BYTES,
            target.length - MAX_HEADER_BYTES,
            content.getBytes(),
            0,
            size);
    return compressedSize;
  }

  /** Stores the last result of {@link #compressPage} as a page of {@code valueCount} entries. */
  StoredPage storePage(PageType type, Encoding encoding, int valueCount, PageArena arena) {
    byte[] page = compressed.getBytes();
    crc.reset();
    crc.update(page, MAX_HEADER_BYTES, compressedSize);
    header.setSize(0);
    PageHeaders.writeHeader(
        type,
        encoding,
        valueCount,
        content.getSize(),
        compressedSize,
        (int) crc.getValue(),
        header);
    int start = MAX_HEADER_BYTES - header.getSize();
    System.arraycopy(header.getBytes(), 0, page, start, header.getSize());
    int storedBytes = header.getSize() + compressedSize;
    return new StoredPage(
        arena.copyBytes(page, start, storedBytes),
        storedBytes,
        header.getSize() + content.getSize());
  }

  @Override
  public void close() {
    zstd.close();
  }
}
