package io.lineal.coordinator.log;

import io.lineal.core.Serialization;
import io.lineal.core.file.FileList;
import io.lineal.core.file.SplitSource;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanCopier;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.StagePlan;
import io.lineal.format.splits.ManifestFormat;
import io.lineal.scheduler.api.JobSubmission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A job whose plan names split manifests in place of its large file lists, and their content. */
public record StoredSplits(JobSubmission job, List<ManifestFormat.EncodedManifest> manifests) {
  /** About 2,000 files. A plan with fewer needs no request to write or to read a manifest. */
  private static final long MAX_INLINE_BYTES = 256 << 10;

  /** Such a list is no larger than the rest of its scan. */
  private static final long ALWAYS_INLINE_BYTES = 1 << 10;

  /** Keeps the smallest lists in the plan, which holds one copy for each scan. */
  public static StoredSplits extractManifests(JobSubmission job) {
    Map<FileList, Integer> scanCounts = new HashMap<>();
    for (StagePlan stage : job.plan().listAllStages()) {
      PlanScans.listScans(stage)
          .forEach(scan -> scanCounts.merge(scan.getFileList(), 1, Integer::sum));
    }
    List<Map.Entry<FileList, Long>> sizes = new ArrayList<>();
    scanCounts.forEach(
        (files, scanCount) -> {
          long size = measureList(files);
          sizes.add(Map.entry(files, size <= ALWAYS_INLINE_BYTES ? 0 : size * scanCount));
        });
    sizes.sort(Map.Entry.comparingByValue());
    Map<SplitSource, ManifestFormat.EncodedManifest> manifests = new HashMap<>();
    long totalBytes = 0;
    for (Map.Entry<FileList, Long> size : sizes) {
      totalBytes += size.getValue();
      if (totalBytes > MAX_INLINE_BYTES) {
        manifests.put(size.getKey(), ManifestFormat.encodeManifest(size.getKey()));
      }
    }
    if (manifests.isEmpty()) {
      return new StoredSplits(job, List.of());
    }
    JobPlan plan =
        PlanCopier.replaceScans(
            job.plan(),
            scan -> {
              ManifestFormat.EncodedManifest encoded = manifests.get(scan.splits());
              return encoded == null ? scan : scan.withSplits(encoded.manifest());
            });
    return new StoredSplits(job.withPlan(plan), List.copyOf(manifests.values()));
  }

  /** Returns the serialized size, or a lower bound of it that exceeds MAX_INLINE_BYTES. */
  private static long measureList(FileList files) {
    long contentBytes = files.blocks().stream().mapToLong(block -> block.content().length).sum();
    return contentBytes > MAX_INLINE_BYTES ? contentBytes : Serialization.measureBinarySize(files);
  }
}
