package io.lineal.format.parquet.write;

import com.github.luben.zstd.Zstd;
import io.airlift.compress.v3.Compressor;
import io.airlift.compress.v3.lz4.Lz4JavaCompressor;
import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.file.FileOptions;
import io.lineal.format.parquet.write.ZstdContext.Parameter;
import io.lineal.format.parquet.zstd.FixedWidthCompressor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;

/**
 * Compresses and checksums pages. The files of one thread share its buffers and its zstd context.
 */
public final class PageCompressor implements AutoCloseable {
  /** A page; both sizes include its header. */
  record StoredPage(List<ByteBuffer> parts, int storedBytes, int uncompressedBytes) {}

  /** The values of a page's content, which extend from {@code start} to its end. */
  record FixedWidthValues(int start, int width) {}

  /** The zstd parameters of a page; 0 selects the level's own value. */
  enum Effort {
    /** Skips entropy coding and nearly all searching, and so runs at copying speed. */
    COPY(-1000, 6, 0, 0),
    /** Mostly entropy coding, for random text such as hexadecimal identifiers. */
    SPARSE_SEARCH(1, 12, 7, 16),
    /** The hash table stays in the L1 cache, and finds only recent and long repetitions. */
    SMALL_TABLE(1, 10, 7, 0),
    /** For text whose similar values are adjacent. The hash table fits the L1 cache. */
    MEDIUM_TABLE(1, 12, 7, 4),
    /** Saves 1 to 3 bytes of a URL over {@link #MEDIUM_TABLE}, for about 15 ns per byte. */
    DENSE_SEARCH(1, 13, 7, 2),

    DEFAULT(1, 0, 0, 0),
    /** For text with distant repetitions. The larger table more than repays the skipped bytes. */
    LARGE_TABLE(1, 15, 7, 2);

    private final int level;
    private final int hashLog;
    private final int minMatch;

    /** The search tries two positions in about this many bytes, or all of them if it is 0. */
    private final int searchStep;

    Effort(int level, int hashLog, int minMatch, int searchStep) {
      this.level = level;
      this.hashLog = hashLog;
      this.minMatch = minMatch;
      this.searchStep = searchStep;
    }
  }

  /** Matches may reach over a whole page of the usual size. */
  private static final int WINDOW_LOG = 20;

  private static final int MAX_HEADER_BYTES = 64;

  private final FileOptions options;
  private final EncodingHistory history;
  private final boolean favorsCompression;
  private final ZstdContext zstd = new ZstdContext();
  private final CRC32 crc = new CRC32();
  private final ByteWriter content = ByteWriter.createPooled();
  private final ByteWriter header = new ByteWriter();
  private final ByteWriter compressed = ByteWriter.createPooled();
  private @Nullable FixedWidthCompressor fixedWidthCompressor;
  private int[] rowBuffer = new int[0];
  private int compressedSize;
  private @Nullable Effort configuredEffort;

  public PageCompressor(FileOptions options, EncodingHistory history) {
    this(options, history, false);
  }

  /** With {@code favorsCompression}, strings get a slower search. */
  public PageCompressor(FileOptions options, EncodingHistory history, boolean favorsCompression) {
    this.favorsCompression = favorsCompression;
    this.history = history;
    this.options = options;
  }

  ColumnHistory getHistory(LeafColumn column) {
    return history.getColumnHistory(column);
  }

  boolean favorsCompression() {
    return favorsCompression;
  }

  FileOptions getOptions() {
    return options;
  }

  CompressionCodec getCodec() {
    return CompressionCodec.valueOf(options.codec().name());
  }

  /**
   * Returns whether an {@link Effort} has an effect, which a table's own codec or level prevents.
   */
  boolean isAdaptive() {
    return options.codec() == FileOptions.Codec.ZSTD && options.compressionLevel() == null;
  }

  /** Returns the empty buffer for the next page's content. */
  ByteWriter startPage() {
    content.setSize(0);
    return content;
  }

  /** Returns an array for one call of an encoder. All columns use it, so it stays in the cache. */
  int[] getRowBuffer(int rowCount) {
    rowBuffer = Buffers.ensureCapacity(rowBuffer, rowCount);
    return rowBuffer;
  }

  int getContentBytes() {
    return content.getSize();
  }

  /** Compresses the content, and returns the size of the result. */
  int compressPage(Effort effort) {
    compressedSize =
        switch (options.codec()) {
          case ZSTD -> writeFrame(effort, content.getSize(), MAX_HEADER_BYTES);
          case SNAPPY -> writeBlock(new SnappyJavaCompressor());
          case LZ4_RAW -> writeBlock(new Lz4JavaCompressor());
          case GZIP -> writeGzip();
          case UNCOMPRESSED -> copyResult(content.getBytes(), content.getSize());
        };
    return compressedSize;
  }

  /**
   * Like {@link #compressPage} for content that ends with {@code values}, which {@link
   * FixedWidthCompressor#supportsPage} accepts.
   */
  int compressValues(FixedWidthValues values) {
    compressedSize = writeFrame(values, MAX_HEADER_BYTES);
    return compressedSize;
  }

  /** Returns the size that {@link #compressValues} gives. The previous result remains. */
  int measureValues(FixedWidthValues values) {
    return writeFrame(values, MAX_HEADER_BYTES + compressedSize);
  }

  private int writeFrame(FixedWidthValues values, int offset) {
    if (fixedWidthCompressor == null) {
      fixedWidthCompressor = new FixedWidthCompressor(favorsCompression);
    }
    int size = content.getSize();
    byte[] target =
        compressed.reserveBytes((long) offset + FixedWidthCompressor.getMaxFrameBytes(size));
    return fixedWidthCompressor.writeFrame(
            content.reserveBytes(0), values.start(), size, values.width(), target, offset)
        - offset;
  }

  private int writeBlock(Compressor codec) {
    int maxSize = codec.maxCompressedLength(content.getSize());
    byte[] target = compressed.reserveBytes((long) MAX_HEADER_BYTES + maxSize);
    return codec.compress(
        content.getBytes(), 0, content.getSize(), target, MAX_HEADER_BYTES, maxSize);
  }

  private int writeGzip() {
    GzipParameters parameters = new GzipParameters();
    parameters.setCompressionLevel(
        Objects.requireNonNullElse(options.compressionLevel(), Deflater.DEFAULT_COMPRESSION));
    ByteArrayOutputStream result = new ByteArrayOutputStream();
    try (OutputStream gzip = new GzipCompressorOutputStream(result, parameters)) {
      gzip.write(content.getBytes(), 0, content.getSize());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return copyResult(result.toByteArray(), result.size());
  }

  private int copyResult(byte[] bytes, int size) {
    System.arraycopy(
        bytes, 0, compressed.reserveBytes((long) MAX_HEADER_BYTES + size), MAX_HEADER_BYTES, size);
    return size;
  }

  /**
   * Returns the compressed size of the content's last {@code sampleBytes}, which follow any levels
   * and lengths. The result of {@link #compressPage} remains.
   */
  int measureSample(Effort effort, int sampleBytes) {
    return writeFrame(
        effort, Math.min(sampleBytes, content.getSize()), MAX_HEADER_BYTES + compressedSize);
  }

  /** Compresses the content's last {@code size} bytes to {@code offset} in the output buffer. */
  private int writeFrame(Effort effort, int size, int offset) {
    byte[] target = compressed.reserveBytes(offset + Zstd.compressBound(size));
    if (options.compressionLevel() != null) {
      zstd.setParameter(Parameter.LEVEL, options.compressionLevel());
    } else if (effort != configuredEffort) {
      zstd.setParameter(Parameter.LEVEL, effort.level);
      zstd.setParameter(Parameter.WINDOW_LOG, WINDOW_LOG);
      zstd.setParameter(Parameter.HASH_LOG, effort.hashLog);
      zstd.setParameter(Parameter.MIN_MATCH, effort.minMatch);
      zstd.setParameter(Parameter.TARGET_LENGTH, effort.searchStep);
      zstd.setParameter(Parameter.LITERAL_COMPRESSION, effort == Effort.COPY ? 0 : 1);
      configuredEffort = effort;
    }
    return zstd.compressFrame(
        MemorySegment.ofArray(content.getBytes()).asSlice(content.getSize() - size, size),
        MemorySegment.ofArray(target).asSlice(offset));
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
    content.releaseBytes();
    compressed.releaseBytes();
    zstd.close();
  }
}
