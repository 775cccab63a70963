package io.lineal.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What identifies a job to an operator. It is fixed at the submit.
 *
 * @param submitter the name of the token that submitted the job
 * @param inputTables the tables that the plan scans
 * @param outputTables the tables that the plan writes, whether or not the job has published them
 * @param redacted whether its literals, parameters and messages are removed from what is shown
 * @param literalNameOffsets of the quoted names in its SQL that are made from literals or input
 *     values
 */
public record JobMetadata(
    @Nullable String name,
    @Nullable String submitter,
    Pool pool,
    Map<String, String> labels,
    Map<String, String> parameters,
    List<String> inputTables,
    List<String> outputTables,
    boolean redacted,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> literalNameOffsets) {
  public JobMetadata {
    literalNameOffsets = Objects.requireNonNullElse(literalNameOffsets, List.of());
  }

  /** Describes a job that a release up to 0.3.0 has logged. */
  public static final JobMetadata NONE = createForPool(Pool.DEFAULT);

  public static JobMetadata createForPool(Pool pool) {
    return new JobMetadata(
        null, null, pool, Map.of(), Map.of(), List.of(), List.of(), false, List.of());
  }

  /** Keeps only whether the job is redacted. */
  public JobMetadata removeDetails() {
    return new JobMetadata(
        null, null, Pool.DEFAULT, Map.of(), Map.of(), List.of(), List.of(), redacted, List.of());
  }
}
