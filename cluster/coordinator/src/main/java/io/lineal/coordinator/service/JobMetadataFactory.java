package io.lineal.coordinator.service;

import io.lineal.client.JobMetadata;
import io.lineal.client.JobRequest;
import io.lineal.client.Pool;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.coordinator.history.Texts;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.settings.JobSettings;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the pool, name, labels and tables of a planned job. */
final class JobMetadataFactory {
  /** Job lists keep the metadata of thousands of jobs in memory. */
  private static final int MAX_ENTRY_COUNT = 100;

  private static final int MAX_PARAMETER_LENGTH = 256;

  private final Map<String, Pool> pools = new TreeMap<>(Map.of(Pool.DEFAULT.name(), Pool.DEFAULT));
  private final boolean standalone;

  JobMetadataFactory(CoordinatorConfig config) {
    config.pools().forEach(pool -> pools.put(pool.name(), pool));
    standalone = config.standalone();
  }

  JobMetadata createMetadata(JobRequest request, JobPlan plan, @Nullable String submitter) {
    String name = plan.settings().getValue(JobSettings.NAME);
    Map<String, String> labels = JobSettings.extractLabels(plan.settings().values());
    if (labels.size() > MAX_ENTRY_COUNT) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The job has %d labels; expected at most %d".formatted(labels.size(), MAX_ENTRY_COUNT));
    }
    Map<String, String> parameters = new TreeMap<>();
    request.parameters().entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .limit(MAX_ENTRY_COUNT)
        .forEach(
            entry ->
                parameters.put(
                    Texts.abbreviateText(entry.getKey(), MAX_PARAMETER_LENGTH),
                    Texts.abbreviateText(entry.getValue(), MAX_PARAMETER_LENGTH)));
    return new JobMetadata(
        name.isEmpty() ? null : name,
        submitter,
        getPool(plan.settings().getValue(JobSettings.POOL)),
        labels,
        parameters,
        PlanScans.listScans(plan).stream().map(scan -> scan.tableName()).distinct().toList(),
        plan.stages().stream()
            .flatMap(
                stage ->
                    stage.output() instanceof StageOutput.TableWrite write
                        ? Stream.of(write.target().name())
                        : Stream.empty())
            .distinct()
            .toList(),
        plan.settings().getValue(JobSettings.REDACT),
        plan.literalNameOffsets());
  }

  /** A run without a cluster shares no slots, so its script may name a cluster's pool. */
  private Pool getPool(String name) {
    Pool pool = standalone ? Pool.DEFAULT : pools.get(name);
    if (pool == null) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Unknown pool '%s'; the pools are %s. A coordinator's --define-pool adds one"
              .formatted(name, pools.keySet()));
    }
    return pool;
  }
}
