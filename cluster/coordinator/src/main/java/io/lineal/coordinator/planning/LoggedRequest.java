package io.lineal.coordinator.planning;

import io.lineal.client.JobRequest;
import io.lineal.core.Serialization;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.RevisionRequest;
import io.lineal.planner.logical.DigestKey;
import io.lineal.planner.session.SessionState;
import io.lineal.planner.stage.PlanningContext;
import io.lineal.table.planning.InputVersions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a job's first planning has depended on, besides the SQL, jars and time in its plan. Only the
 * log has it, and only until the job ends.
 */
public record LoggedRequest(
    Map<String, String> tables,
    @Nullable String warehouse,
    Map<String, String> settings,
    Map<String, String> parameters,
    SessionState session,
    int slotCount,
    boolean hasRemoteWorkers,
    DigestKey digestKey,
    InputVersions versions) {
  public static LoggedRequest decodeText(String text) {
    try {
      return Serialization.JSON.readValue(text, LoggedRequest.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String encodeText() {
    try {
      return Serialization.JSON.writeValueAsString(this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  JobRequest restoreRequest(JobPlan plan) {
    return new JobRequest(plan.sql(), tables, warehouse, settings, parameters, List.of(), null);
  }

  PlanningContext restoreContext(JobPlan plan, @Nullable RevisionRequest revision) {
    return new PlanningContext(
        parameters,
        slotCount,
        plan.submitTimeMicros(),
        plan.jarUris(),
        hasRemoteWorkers,
        digestKey,
        revision);
  }
}
