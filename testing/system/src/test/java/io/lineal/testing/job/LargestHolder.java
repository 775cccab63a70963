package io.lineal.testing.job;

import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The worker whose disk has the most output of a stage, so that its kill always loses some. */
record LargestHolder(Function<JobStatus, StageStatus> stageSelector, boolean needsRunningBatch)
    implements KilledRun.Victim {
  private static final String DIRECTORY_OPTION = "--data-directory=";

  /** Covers the root of a complete segment's index, which has the segment's name. */
  private static final int TAIL_BYTES = 16 << 10;

  @Override
  public long selectWorker(List<Long> processIds, JobStatus status) {
    String name = "%s-stage-%d-".formatted(status.jobId(), stageSelector.apply(status).id());
    return processIds.stream()
        .map(id -> Map.entry(id, sumSegmentBytes(findDataDirectory(id), name)))
        .max(Map.Entry.comparingByValue())
        .orElseThrow()
        .getKey();
  }

  private static File findDataDirectory(long processId) {
    try {
      return Arrays.stream(Files.readString(Path.of("/proc/" + processId, "cmdline")).split("\0"))
          .filter(argument -> argument.startsWith(DIRECTORY_OPTION))
          .map(argument -> new File(argument.substring(DIRECTORY_OPTION.length())))
          .findFirst()
          .orElseThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long sumSegmentBytes(File path, String name) {
    File[] children = path.listFiles();
    if (children != null) {
      return Arrays.stream(children).mapToLong(child -> sumSegmentBytes(child, name)).sum();
    }
    try (RandomAccessFile file = new RandomAccessFile(path, "r")) {
      long length = file.length();
      byte[] tail = new byte[(int) Math.min(length, TAIL_BYTES)];
      file.seek(length - tail.length);
      file.readFully(tail);
      return new String(tail, StandardCharsets.ISO_8859_1).contains(name) ? length : 0;
    } catch (IOException _) {
      // The worker has deleted the file.
      return 0;
    }
  }
}
