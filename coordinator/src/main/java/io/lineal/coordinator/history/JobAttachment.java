package io.lineal.coordinator.history;

import io.lineal.core.Serialization;
import io.lineal.core.plan.JobPlan;
import io.lineal.planner.explain.Explainer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * What the coordinator keeps with a job in the log and in history.
 *
 * @param requestDigest detects the reuse of a submission key for another request
 * @param stagePlans the text of each stage's plan, in stage order
 */
public record JobAttachment(String requestDigest, List<String> stagePlans) {
  /** Long IN lists and VALUES make long plans, and the scheduler retains many ended jobs. */
  private static final int MAX_TOTAL_PLAN_LENGTH = 256 << 10;

  public static JobAttachment describePlan(String requestDigest, JobPlan plan) {
    int maxLength = MAX_TOTAL_PLAN_LENGTH / Math.max(plan.stages().size(), 1);
    return new JobAttachment(
        requestDigest,
        plan.stages().stream()
            .map(stage -> Texts.abbreviateText(Explainer.formatStage(stage), maxLength))
            .toList());
  }

  public static JobAttachment decodeText(String text) {
    try {
      return Serialization.JSON.readValue(text, JobAttachment.class);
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
}
