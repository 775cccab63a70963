package io.lineal.format.parquet.write;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.lineal.core.codec.ByteWriter;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageType;

/**
 * Compresses and checksums pages. The files of one thread share its buffers and its zstd context.
 */
public final class PageCompressor implements AutoCloseable {
  /** A page with its header. */
  record StoredPage(byte[] bytes, int headerBytes, int uncompressedBytes) {
    double getCompressionRatio() {
      return (double) (bytes.length - headerBytes) / uncompressedBytes;
    }
  }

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

  private final ZstdCompressCtx zstd = new ZstdCompressCtx();
  private final CRC32 crc = new CRC32();
  private final ByteWriter content = new ByteWriter();
  private final ByteWriter compressed = new ByteWriter();

  /** Returns the empty buffer for the next page's content. */
  ByteWriter startPage() {
    content.setSize(0);
    return content;
  }

  /** Returns the content as a page of {@code valueCount} entries. */
  StoredPage finishPage(PageType type, Encoding encoding, int valueCount, Effort effort) {
    int size = content.getSize();
    byte[] target = compressed.reserveBytes(Zstd.compressBound(size));
    zstd.setLevel(effort.level).setHashLog(effort.hashLog).setMinMatch(effort.minMatch);
    int compressedSize =
        zstd.compressByteArray(target, 0, target.length, content.getBytes(), 0, size);
    crc.reset();
    crc.update(target, 0, compressedSize);
    ByteWriter header = new ByteWriter();
    PageHeaders.writeHeader(
        type, encoding, valueCount, size, compressedSize, (int) crc.getValue(), header);
    byte[] bytes = Arrays.copyOf(header.getBytes(), header.getSize() + compressedSize);
    System.arraycopy(target, 0, bytes, header.getSize(), compressedSize);
    return new StoredPage(bytes, header.getSize(), size);
  }

  @Override
  public void close() {
    zstd.close();
  }
}
