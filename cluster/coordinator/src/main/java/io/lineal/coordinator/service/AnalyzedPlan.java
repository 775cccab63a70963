package io.lineal.coordinator.service;

import io.lineal.client.JobStatus;
import io.lineal.client.Quantiles;
import io.lineal.client.StageStatus;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.coordinator.history.JobRecord;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The text of EXPLAIN ANALYZE: each stage's plan, followed by its measurements. */
final class AnalyzedPlan {
  private static final double BYTES_PER_MIB = 1 << 20;

  private final StringBuilder text = new StringBuilder();

  private AnalyzedPlan() {}

  static String formatJob(JobRecord job) {
    AnalyzedPlan plan = new AnalyzedPlan();
    JobStatus status = job.status();
    plan.addLine(
        "Job %s %s: wall %.3f s, CPU %.3f s, rollbacks %d",
        status.jobId(),
        status.state(),
        status.wallSeconds(),
        status.cpuSeconds(),
        status.rollbackCount());
    status.timeline().stream()
        .filter(event -> event.kind().startsWith("PLAN_"))
        .forEach(event -> plan.addLine("At %.3f s: %s", event.seconds(), event.message()));
    List<String> stagePlans = JobAttachment.decodeText(job.attachment()).stagePlans();
    for (StageStatus stage : status.stages()) {
      plan.addLine("\n%s", stagePlans.get(stage.id() - 1).stripTrailing());
      plan.addMeasurements(stage);
    }
    return plan.text.toString();
  }

  private void addMeasurements(StageStatus stage) {
    addLine(
        "  Tasks: %,d of %,d in %,d batches, attempt %d, recomputed %,d, skew splits %,d",
        stage.completedTaskCount(),
        stage.taskCount(),
        stage.batchCount(),
        stage.attemptCount(),
        stage.recomputedTaskCount(),
        stage.skewSplitCount());
    addLine(
        "  Data: output %,d rows, %.1f MiB; shuffle read %.1f MiB; spilled %.1f MiB",
        stage.rowCount(),
        stage.outputBytes() / BYTES_PER_MIB,
        stage.shuffleReadBytes() / BYTES_PER_MIB,
        stage.spilledBytes() / BYTES_PER_MIB);
    if (stage.startSeconds() != null && stage.endSeconds() != null) {
      addLine(
          "  Time: from %.3f s to %.3f s, CPU %.3f s",
          stage.startSeconds(), stage.endSeconds(), stage.cpuSeconds());
    }
    addQuantiles("  Task seconds: p50 %.3g, p99 %.3g, max %.3g", stage.taskSeconds());
    addQuantiles("  Task rows: p50 %,.0f, p99 %,.0f, max %,.0f", stage.taskRows());
  }

  private void addQuantiles(String format, @Nullable Quantiles quantiles) {
    if (quantiles != null) {
      addLine(format, quantiles.p50(), quantiles.p99(), quantiles.max());
    }
  }

  private void addLine(String format, Object... arguments) {
    text.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
