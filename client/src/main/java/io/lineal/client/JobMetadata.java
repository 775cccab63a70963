package io.lineal.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What identifies a job to an operator. It is fixed at the submit.
 *
 * @param submitter the name of the token that submitted the job
 * @param inputTables the tables that the plan scans
 * @param outputTables the tables that the plan writes, whether or not the job has published them
 * @param redacted whether its literals, parameters and messages are removed from what is shown
 */
public record JobMetadata(
    @Nullable String name,
    @Nullable String submitter,
    Pool pool,
    Map<String, String> labels,
    Map<String, String> parameters,
    List<String> inputTables,
    List<String> outputTables,
    boolean redacted) {

  /** Describes a job that a release up to 0.3.0 has logged. */
  public static final JobMetadata NONE = createForPool(Pool.DEFAULT);

  public static JobMetadata createForPool(Pool pool) {
    return new JobMetadata(null, null, pool, Map.of(), Map.of(), List.of(), List.of(), false);
  }

  /** Keeps only whether the job is redacted. */
  public JobMetadata removeDetails() {
    return new JobMetadata(
        null, null, Pool.DEFAULT, Map.of(), Map.of(), List.of(), List.of(), redacted);
  }
}
