package io.lineal.format.text;

import io.lineal.core.file.InputFile;
import io.lineal.core.task.Cancellation;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.Samples;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;

/** Reads the parts of a text file from which its schema and size are estimated. */
public final class TextSampling {
  /** The share of each file in the sample is at least this, unless the whole sample is smaller. */
  private static final long MIN_FILE_BYTES = 64 << 10;

  private static final int MAX_WHOLE_FILE_COUNT = 256;
  private static final Set<String> SAMPLE_OPTIONS = Set.of("sample_files", "sample_bytes");

  /** The most columns that an inferred schema has. */
  public static final int MAX_COLUMN_COUNT = 100_000;

  /** A longer value is text, so a sample keeps only its start. */
  public static final int MAX_VALUE_BYTES = 4 << 10;

  /** The records of a sample, and the number of stored bytes that they take. */
  public record Extent(long recordCount, long storedBytes) {}

  private TextSampling() {}

  /** Spark infers types from all rows, which a table that is small enough allows here too. */
  public static boolean isSampledWhole(List<InputFile> files, ReadOptions options) {
    return options.followsSpark()
        && !options.hasDeclaredSchema()
        && options.values().keySet().stream().noneMatch(SAMPLE_OPTIONS::contains)
        && !"false".equalsIgnoreCase(options.values().get("infer_types"))
        && files.size() <= MAX_WHOLE_FILE_COUNT
        && files.stream().mapToLong(InputFile::size).sum() <= options.getSampleBytes();
  }

  /** Returns the amount of text to read from each of the sampled {@code files}. */
  public static ToLongFunction<PinnedFile> divideSample(
      List<InputFile> files, ReadOptions options) {
    long share =
        Math.max(
            options.getSampleBytes() / Math.max(files.size(), 1),
            Math.min(options.getSampleBytes(), MIN_FILE_BYTES));
    boolean isWhole = isSampledWhole(files, options);
    return file -> isWhole ? Math.max(share, file.getSize()) : share;
  }

  /**
   * Reads the file's start and, where it can seek, its middle and end, whose values often differ.
   *
   * @param consumer called with the count of each group of records read
   */
  public static Extent readSample(
      TextInput input,
      RecordSource records,
      ReadOptions options,
      long byteCount,
      IntConsumer consumer) {
    long size = input.getFile().getSize();
    boolean isSpread = size > byteCount && records.isSplittable() && options.getFlag("split", true);
    long[] starts = isSpread ? new long[] {0, size / 2, size - byteCount / 3} : new long[] {0};
    long recordCount = 0;
    long textBytes = 0;
    for (long start : starts) {
      if (input.getOffset() < start) {
        records.seekRecord(start);
      }
      long firstOffset = input.getOffset();
      long endOffset = firstOffset + Math.ceilDiv(byteCount, starts.length);
      for (int count = records.readRecords(endOffset);
          count > 0;
          count = records.readRecords(endOffset)) {
        Cancellation.checkCancelled();
        recordCount += count;
        consumer.accept(count);
      }
      textBytes += input.getOffset() - firstOffset;
    }
    boolean isComplete = !isSpread && input.isAtEnd() && input.getPosition() == input.getLimit();
    return new Extent(
        recordCount, isComplete ? size : Math.round(textBytes * input.getCompressionRatio()));
  }

  /** Returns the files to sample, which are all files of a small table. */
  public static List<InputFile> selectFiles(List<InputFile> files, ReadOptions options) {
    return isSampledWhole(files, options)
        ? files
        : Samples.selectEvenly(
            files, options.getSampleFileCount(ReadOptions.DEFAULT_SAMPLE_FILE_COUNT));
  }
}
