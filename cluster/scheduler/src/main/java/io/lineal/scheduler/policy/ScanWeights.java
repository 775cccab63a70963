package io.lineal.scheduler.policy;

import io.lineal.core.file.FileFormat;
import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableScan;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Divides a scan stage's estimated bytes among its tasks. Tasks have equal byte ranges, but the one
 * with the middle byte of a compressed text file reads all of it.
 */
final class ScanWeights {
  /** The reader goes by the content. A wrong guess here changes only the order of the batches. */
  private static final Pattern COMPRESSED_NAME = Pattern.compile("(?i)\\.(?:bz2|gz|gzip|zstd?)$");

  private ScanWeights() {}

  /** The leader does not read a split manifest, in which each file is a small share anyway. */
  static long[] estimateWeights(StagePlan stage, int taskCount) {
    List<TableScan> scans = PlanScans.listScans(stage);
    if (scans.size() == 1
        && scans.getFirst().format() != FileFormat.PARQUET
        && scans.getFirst().splits() instanceof FileList files
        && files.byteCount() > 0
        && taskCount > 0) {
      return divideBytes(stage.estimatedBytes(), files.decodeFiles(), taskCount);
    }
    long[] weights = new long[taskCount];
    Arrays.fill(weights, stage.estimatedBytes() / Math.max(1, taskCount));
    return weights;
  }

  static long[] divideBytes(long estimatedBytes, List<InputFile> files, int taskCount) {
    double tasksPerByte = (double) taskCount / files.stream().mapToLong(InputFile::size).sum();
    // In units of one task's range.
    double[] shares = new double[taskCount];
    long offset = 0;
    for (InputFile file : files) {
      double start = offset * tasksPerByte;
      offset += file.size();
      double end = offset * tasksPerByte;
      if (COMPRESSED_NAME.matcher(file.uri()).find()) {
        shares[Math.min((int) ((start + end) / 2), taskCount - 1)] += end - start;
      } else {
        for (int task = (int) start; task < Math.min(end, taskCount); task++) {
          shares[task] += Math.min(end, task + 1) - Math.max(start, task);
        }
      }
    }
    return Arrays.stream(shares)
        .mapToLong(share -> Math.round(share * estimatedBytes / taskCount))
        .toArray();
  }
}
