package io.lineal.planner.stage;

import io.lineal.core.plan.RevisionRequest;
import io.lineal.planner.logical.DigestKey;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The facts of a submission that its plan depends on.
 *
 * @param parameters the values of {@code :name} and <code>${name}</code> in the script
 * @param slotCount the number of tasks that the cluster runs at once
 * @param hasRemoteWorkers whether shuffles may cross a network
 * @param revision null for the first plan
 */
public record PlanningContext(
    Map<String, String> parameters,
    int slotCount,
    long submitTimeMicros,
    List<String> jarUris,
    boolean hasRemoteWorkers,
    DigestKey digestKey,
    @Nullable RevisionRequest revision) {
  /** Creates the context of a job's first plan. */
  public PlanningContext(
      Map<String, String> parameters,
      int slotCount,
      long submitTimeMicros,
      List<String> jarUris,
      boolean hasRemoteWorkers) {
    this(
        parameters,
        slotCount,
        submitTimeMicros,
        jarUris,
        hasRemoteWorkers,
        DigestKey.generateKey(),
        null);
  }

  /** Creates the context of a job on one host. */
  public PlanningContext(
      Map<String, String> parameters, int slotCount, long submitTimeMicros, List<String> jarUris) {
    this(parameters, slotCount, submitTimeMicros, jarUris, false);
  }
}
