package io.lineal.core.file;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a table's write properties prescribe for its Parquet files.
 *
 * @param compressionLevel null lets the writer choose
 * @param pageBytes the size of a page's values before encoding
 * @param dictionaryBytes the size of a dictionary from which later pages stop using it
 * @param usesDeltaEncodings smaller and faster to write, but off by default because Iceberg's
 *     vectorized reader needs version 1.11 for them (journal/portable-parquet-encodings.md)
 * @param boundLengths by column index: the characters or bytes of a bound in the manifest, {@link
 *     #NO_METRICS}, {@link #NO_BOUNDS} or {@link #FULL_BOUNDS}
 */
public record FileOptions(
    Codec codec,
    @Nullable Integer compressionLevel,
    long targetFileBytes,
    long rowGroupBytes,
    int rowGroupRowCount,
    int pageBytes,
    int pageRowCount,
    int dictionaryBytes,
    boolean usesDeltaEncodings,
    List<Integer> boundLengths) {
  public enum Codec {
    ZSTD,
    SNAPPY,
    GZIP,
    LZ4_RAW,
    UNCOMPRESSED
  }

  public static final int NO_METRICS = -1;
  public static final int NO_BOUNDS = 0;
  public static final int FULL_BOUNDS = Integer.MAX_VALUE;

  private static final int DEFAULT_BOUND_LENGTH = 16;

  public static final FileOptions DEFAULT =
      new FileOptions(
          Codec.ZSTD,
          null,
          128 << 20,
          64 << 20,
          1 << 20,
          512 << 10,
          16_384,
          2 << 20,
          false,
          List.of());

  public int getBoundLength(int column) {
    return column < boundLengths.size() ? boundLengths.get(column) : DEFAULT_BOUND_LENGTH;
  }
}
