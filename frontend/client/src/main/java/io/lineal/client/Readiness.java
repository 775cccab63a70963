package io.lineal.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code /ready}, which needs no credential.
 *
 * @param coordinatorUrls all known coordinators, so that a client given one URL survives its loss
 * @param clusterId equal for the coordinators of one state directory; null from an older release
 * @param coordinatorId new for each process; null from an older release
 * @param timeMillis the coordinator's clock, which also gives each job its submit time
 * @param proof the answer to a valid challenge; see {@link TokenProof}
 */
public record Readiness(
    boolean leader,
    List<String> coordinatorUrls,
    @Nullable String clusterId,
    @Nullable String coordinatorId,
    long timeMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String proof) {
  public Readiness {
    Objects.requireNonNull(coordinatorUrls, "coordinator_urls is required");
  }

  public Readiness withProof(@Nullable String newProof) {
    return new Readiness(leader, coordinatorUrls, clusterId, coordinatorId, timeMillis, newProof);
  }
}
