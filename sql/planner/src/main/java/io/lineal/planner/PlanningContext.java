package io.lineal.planner;

import java.util.List;
import java.util.Map;

/**
 * The facts of a submission that its plan depends on.
 *
 * @param parameters the values of {@code :name} and <code>${name}</code> in the script
 * @param slotCount the number of tasks that the cluster runs at once
 * @param hasRemoteWorkers whether shuffles may cross a network
 */
public record PlanningContext(
    Map<String, String> parameters,
    int slotCount,
    long submitTimeMicros,
    List<String> jarUris,
    boolean hasRemoteWorkers) {
  /** Creates the context of a job on one host. */
  public PlanningContext(
      Map<String, String> parameters, int slotCount, long submitTimeMicros, List<String> jarUris) {
    this(parameters, slotCount, submitTimeMicros, jarUris, false);
  }
}
