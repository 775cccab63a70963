package io.lineal.coordinator.leader;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a logged {@link LogRecord.JobSubmitted} that are needed to resolve the job's intent,
 * end it and clean up after it. The rest is skipped without being decoded. See
 * journal/unloadable-plans.md.
 */
@JsonIgnoreProperties(ignoreUnknown = true)
record JobOutline(String jobId, @Nullable Submission submission) {
  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Submission(
      @Nullable String submissionKey,
      Plan plan,
      String rootUri,
      long submitTimeMillis,
      String attachment) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Plan(String sql, List<Stage> stages) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Output(@Nullable TableTarget target) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Stage(int id, String description, Output output, int commitGroup) {
    StagePlan createEmptyStage() {
      TableTarget target = output.target();
      return new StagePlan(
          id,
          description,
          new PlanNode.Values(List.of(), List.of()),
          1,
          List.of(),
          target == null ? new StageOutput.Result(List.of()) : new StageOutput.TableWrite(target),
          commitGroup,
          Determinism.DETERMINISTIC,
          Determinism.DETERMINISTIC,
          List.of(),
          List.of(),
          0);
    }
  }

  /**
   * Returns the records that replace the one at {@code parser}, whose decoding threw {@code
   * failure}.
   *
   * @throws IOException if that record is no submission
   */
  static List<LogRecord> readRecords(JsonParser parser, Exception failure) throws IOException {
    JobOutline outline = Serialization.BINARY.readValue(parser, JobOutline.class);
    String jobId = outline.jobId();
    Submission job = outline.submission();
    if (job == null) {
      throw new IOException("Cannot decode a log record of job " + jobId, failure);
    }
    JobPlan plan =
        new JobPlan(
            job.plan().sql(),
            job.plan().stages().stream().map(Stage::createEmptyStage).toList(),
            Settings.DEFAULT,
            0,
            List.of());
    return List.of(
        new LogRecord.JobSubmitted(
            jobId,
            new JobSubmission(
                jobId,
                job.submissionKey(),
                plan,
                job.rootUri(),
                job.submitTimeMillis(),
                job.attachment())),
        describeFailure(jobId, failure));
  }

  private static LogRecord.PlanDiscarded describeFailure(String jobId, Exception failure) {
    // Jackson wraps the exceptions of its parser.
    Throwable cause = failure.getCause() instanceof LinealException wrapped ? wrapped : failure;
    return new LogRecord.PlanDiscarded(
        jobId,
        cause instanceof LinealException refusal ? refusal.getCode() : ErrorCode.STORE_UNSUPPORTED,
        "A new leader cannot load the job's plan: %s. Submit the statements whose tables are not yet published again, with a new submission key."
            .formatted(
                cause instanceof JsonProcessingException undecodable
                    ? undecodable.getOriginalMessage()
                    : cause.getMessage()));
  }
}
