package io.lineal.table.files;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.InputFile;
import io.lineal.format.FileSample;
import io.lineal.format.schema.Samples;
import io.lineal.storage.ObjectArchivedException;
import io.lineal.storage.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;

/**
 * A sample that omits archived files, so that they fail only a scan that reads them.
 *
 * @param byteCount the size of the files to which {@code sample} is extrapolated
 */
public record ReadableSample(FileSample sample, long byteCount) {
  private static final int PROBED_FILE_COUNT = 64;

  /** Applies {@code sampler} to {@code files}, or to evenly spaced ones that are not archived. */
  public static ReadableSample readSample(
      Store store,
      List<InputFile> files,
      int minFileCount,
      Function<List<InputFile>, FileSample> sampler) {
    try {
      return new ReadableSample(sampler.apply(files), sumBytes(files));
    } catch (ObjectArchivedException archived) {
      List<InputFile> candidates =
          Samples.selectEvenly(
              files.stream().filter(file -> file.size() > 0).toList(),
              Math.max(minFileCount, PROBED_FILE_COUNT));
      List<InputFile> readableFiles =
          RecursiveLister.mapConcurrently(
              candidates, file -> isArchived(store, file) ? List.of() : List.of(file));
      try {
        return new ReadableSample(sampler.apply(readableFiles), sumBytes(readableFiles));
      } catch (LinealException e) {
        if (!readableFiles.isEmpty()) {
          throw e;
        }
        throw new LinealException(
            ErrorCode.ACCESS_DENIED,
            "All %d sampled files, such as %s, are archived; restore one, or declare the table option schema"
                .formatted(candidates.size(), candidates.getLast().uri()),
            archived);
      }
    }
  }

  private static boolean isArchived(Store store, InputFile file) {
    try {
      store.readRange(file.uri(), file.version(), 0, ByteBuffer.allocate(1));
      return false;
    } catch (ObjectArchivedException _) {
      return true;
    }
  }

  private static long sumBytes(List<InputFile> files) {
    return files.stream().mapToLong(InputFile::size).sum();
  }
}
