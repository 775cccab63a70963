package io.lineal.format.text;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.format.scan.PinnedFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;

/** A pinned text file, as a stream of UTF-8 bytes. Offsets count those bytes. */
final class TextFile {
  private static final byte[] GZIP_MAGIC = HexFormat.of().parseHex("1f8b");
  private static final byte[] ZSTD_MAGIC = HexFormat.of().parseHex("28b52ffd");

  /** The skippable frame with which pzstd starts a file. */
  private static final byte[] PARALLEL_ZSTD_MAGIC = HexFormat.of().parseHex("502a4d18");

  private static final Pattern UNSUPPORTED_CODEC =
      Pattern.compile("(?i)\\.(?:7z|br|deflate|lz4|lzo|snappy|xz|zip)$");

  /** The marks of UTF-8, UTF-32 and UTF-16, in hexadecimal. */
  private static final Pattern BYTE_ORDER_MARK =
      Pattern.compile("efbbbf|fffe0000|0000feff|fffe|feff");

  private static final int MAX_MARK_BYTES = 4;

  private final PinnedFile file;
  private final Charset encoding;
  private StoreInputStream source;
  private InputStream stream;
  private long readAheadEnd;

  TextFile(PinnedFile file, Charset encoding) {
    if (UNSUPPORTED_CODEC.matcher(file.getUri()).find()) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "The compression of %s is not supported; use gzip, zstd, bzip2 or none"
              .formatted(file.getUri()));
    }
    this.file = file;
    this.encoding = encoding;
    source = openSource(0);
    stream = decodeStream(source);
  }

  PinnedFile getFile() {
    return file;
  }

  /** Returns whether offsets are those of the stored bytes, so that seeking is cheap. */
  boolean isSeekable() {
    return stream instanceof StoreInputStream;
  }

  /** Returns the offset in the stored bytes up to which they have been decoded. */
  long getStoredOffset() {
    return source.getOffset();
  }

  void setReadAheadEnd(long storedOffset) {
    readAheadEnd = storedOffset;
  }

  /** Moves in a seekable file. */
  void seekTo(long offset) {
    source = openSource(offset);
    stream = source;
  }

  /** Returns fewer than {@code length} bytes only at the end of the file. */
  int readBytes(byte[] target, int offset, int length) {
    try {
      return stream.readNBytes(target, offset, length);
    } catch (IOException e) {
      throw createDecodingError(e);
    }
  }

  /**
   * Returns "line L, column C" for an offset. It reads the file from its start, so it is for errors
   * only.
   */
  String describeOffset(long offset) {
    readAheadEnd = offset;
    long line = 1;
    long column = 1;
    try (InputStream text = decodeStream(openSource(0))) {
      byte[] bytes = new byte[64 << 10];
      byte previous = 0;
      for (long start = 0; start < offset; start += bytes.length) {
        int count = text.readNBytes(bytes, 0, (int) Math.min(bytes.length, offset - start));
        for (int i = 0; i < count; previous = bytes[i++]) {
          boolean isLineBreak = bytes[i] == '\n' || bytes[i] == '\r';
          line += isLineBreak && !(bytes[i] == '\n' && previous == '\r') ? 1 : 0;
          column = isLineBreak ? 1 : column + ((bytes[i] & 0xC0) == 0x80 ? 0 : 1);
        }
      }
    } catch (IOException e) {
      throw createDecodingError(e);
    }
    return "line " + line + ", column " + column;
  }

  void close() {
    try {
      stream.close();
    } catch (IOException e) {
      throw createDecodingError(e);
    }
  }

  private StoreInputStream openSource(long offset) {
    return new StoreInputStream(file, offset, () -> readAheadEnd);
  }

  private InputStream decodeStream(StoreInputStream stored) {
    try {
      InputStream bytes = stored;
      if (stored.startsWith(GZIP_MAGIC)) {
        bytes = new StrictGzipInputStream(stored);
      } else if (stored.startsWith(ZSTD_MAGIC) || stored.startsWith(PARALLEL_ZSTD_MAGIC)) {
        bytes = new ZstdInputStreamNoFinalizer(stored);
      } else if (file.getUri().toLowerCase(Locale.ROOT).endsWith(".bz2")) {
        // Text can start with bzip2's magic number, "BZh", so the name decides.
        bytes = new BZip2CompressorInputStream(stored, /* decompressConcatenated= */ true);
      }
      return encoding.equals(StandardCharsets.UTF_8)
          ? bytes
          : new TranscodingInputStream(checkByteOrderMark(bytes), encoding);
    } catch (IOException e) {
      throw createDecodingError(e);
    }
  }

  /** Fails if the text starts with the byte order mark of another encoding. */
  private InputStream checkByteOrderMark(InputStream bytes) throws IOException {
    PushbackInputStream text = new PushbackInputStream(bytes, MAX_MARK_BYTES);
    byte[] start = text.readNBytes(MAX_MARK_BYTES);
    text.unread(start);
    Matcher mark = BYTE_ORDER_MARK.matcher(HexFormat.of().formatHex(start));
    if (mark.lookingAt() && !new String(start, 0, mark.end() / 2, encoding).matches("\uFEFF?")) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "%s starts with the byte order mark 0x%s, which contradicts the option encoding=%s. Correct the option, or define one table for each encoding"
              .formatted(file.getUri(), mark.group(), encoding));
    }
    return text;
  }

  private LinealException createDecodingError(IOException cause) {
    return new LinealException(
        ErrorCode.CORRUPT_INPUT,
        "Cannot decompress or decode %s as %s: %s. The file is truncated or damaged, or needs another option encoding"
            .formatted(file.getUri(), encoding, cause),
        cause);
  }
}
