package io.lineal.format.parquet.write;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.lineal.core.codec.ByteWriter;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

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

  private static final int LEVEL = 1;

  /** A level that skips entropy coding and nearly all searching, and so runs at copying speed. */
  private static final int COPY_LEVEL = -1000;

  private final ZstdCompressCtx zstd = new ZstdCompressCtx();
  private final CRC32 crc = new CRC32();
  private final ByteWriter content = new ByteWriter();
  private final ByteWriter compressed = new ByteWriter();

  /** Returns the empty buffer for the next page's content. */
  ByteWriter startPage() {
    content.setSize(0);
    return content;
  }

  /** Completes {@code header} with the sizes and the CRC of the content. */
  StoredPage finishPage(PageHeader header, boolean isCompressible) {
    int size = content.getSize();
    byte[] target = compressed.reserveBytes(Zstd.compressBound(size));
    zstd.setLevel(isCompressible ? LEVEL : COPY_LEVEL);
    int compressedSize =
        zstd.compressByteArray(target, 0, target.length, content.getBytes(), 0, size);
    crc.reset();
    crc.update(target, 0, compressedSize);
    header
        .setUncompressed_page_size(size)
        .setCompressed_page_size(compressedSize)
        .setCrc((int) crc.getValue());
    byte[] headerBytes = Thrift.serializeStructure(output -> Util.writePageHeader(header, output));
    byte[] bytes = Arrays.copyOf(headerBytes, headerBytes.length + compressedSize);
    System.arraycopy(target, 0, bytes, headerBytes.length, compressedSize);
    return new StoredPage(bytes, headerBytes.length, size);
  }

  @Override
  public void close() {
    zstd.close();
  }
}
