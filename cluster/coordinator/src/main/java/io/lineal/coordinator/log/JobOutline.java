package io.lineal.coordinator.log;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.lineal.client.JobMetadata;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a log record that are needed to resolve its job's intent, end the job and clean up
 * after it. The rest is skipped without being decoded. See journal/unloadable-plans.md.
 */
@JsonIgnoreProperties(ignoreUnknown = true)
record JobOutline(
    @JsonProperty("@type") String type,
    String jobId,
    @Nullable Submission submission,
    @Nullable EndedJobOutline job) {
  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Submission(
      @Nullable String submissionKey,
      Plan plan,
      String rootUri,
      long submitTimeMillis,
      String attachment,
      JobMetadata metadata) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Plan(
      String sql,
      List<Stage> stages,
      JsonNode settings,
      long submitTimeMicros,
      List<String> jarUris) {}

  /** Finds the name and location of each scanned table, in a plan of any release and size. */
  static final class ScanFinder extends JsonDeserializer<Map<String, String>> {
    @Override
    public Map<String, String> deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      Map<String, String> locations = new HashMap<>();
      String tableName = null;
      for (int depth = 1; depth > 0; ) {
        JsonToken token = parser.nextToken();
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        if (token == JsonToken.VALUE_STRING) {
          if (tableName != null && "location".equals(parser.currentName())) {
            locations.put(tableName, parser.getText());
          }
          tableName = "table_name".equals(parser.currentName()) ? parser.getText() : null;
        }
      }
      return locations;
    }
  }

  /** The records that mean nothing without the job's plan. */
  static final Set<String> EXECUTION_RECORD_TYPES =
      Set.of(
          "AttemptStarted",
          "BatchAccepted",
          "CheckpointChanged",
          "CheckpointingEnabled",
          "RolledBack",
          "FallbackStarted",
          "PlanRevised",
          "StallMeasured",
          "CpuMeasured");

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Output(@JsonProperty("@type") String type, @Nullable JsonNode target) {
    /** Returns null if the stage writes no table, or if its target is undecodable. */
    @Nullable TableTarget decodeTarget() {
      try {
        return target == null ? null : Serialization.BINARY.treeToValue(target, TableTarget.class);
      } catch (JsonProcessingException _) {
        return null;
      }
    }

    boolean mayWriteUnknownTable() {
      return !List.of("Shuffle", "Result", "Discard").contains(type) && decodeTarget() == null;
    }

    StageOutput createEmptyOutput() {
      TableTarget decodedTarget = decodeTarget();
      if (decodedTarget != null) {
        return new StageOutput.TableWrite(decodedTarget);
      }
      return type.equals("Shuffle")
          ? new StageOutput.Shuffle(new Partitioning.ByTask(1))
          : new StageOutput.Result(List.of());
    }
  }

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Stage(
      int id,
      String description,
      Output output,
      int commitGroup,
      @JsonProperty("root") @JsonDeserialize(using = ScanFinder.class)
          Map<String, String> scanLocations) {
    StagePlan createEmptyStage() {
      return new StagePlan(
          id,
          description,
          new PlanNode.Values(List.of(), List.of()),
          1,
          List.of(),
          output.createEmptyOutput(),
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
   * @throws IOException if the outline cannot be decoded either
   */
  static List<LogRecord> readRecords(JsonParser parser, Exception failure) throws IOException {
    JobOutline outline = Serialization.BINARY.readValue(parser, JobOutline.class);
    String jobId = outline.jobId();
    if (outline.submission() != null) {
      return outlineSubmission(jobId, outline.submission(), failure);
    }
    if (unwrapFailure(failure) instanceof LinealException refusal
        && refusal.getCode() == ErrorCode.OUT_OF_MEMORY) {
      // Only a plan can outgrow a heap for good, so another attempt loses nothing.
      throw refusal;
    }
    if (outline.job() != null) {
      return List.of(
          new LogRecord.JobEnded(jobId, outline.job().createJobWithoutTables(jobId), false));
    }
    return List.of(
        switch (outline.type()) {
          case String type when EXECUTION_RECORD_TYPES.contains(type) ->
              describeFailure(jobId, "record " + type, failure);
          case "CommitBlocked", "StopRequested", "TimelineExtended" ->
              describeFailure(jobId, "record " + outline.type(), failure);
          case "JobCleaned" -> new LogRecord.JobCleaned(jobId);
          case "JobArchived" -> new LogRecord.JobArchived(jobId);
          case "JobForgotten" -> new LogRecord.JobForgotten(jobId);
          case "CommitStarted" -> new LogRecord.CommitStarted(jobId);
          // A record of an unknown type may concern a commit, too.
          case null, default -> describeLostCommit(jobId, "record " + outline.type(), failure);
        });
  }

  /** Reads the {@code JobSubmitted} record of an earlier release, without decoding its plan. */
  static OutdatedJob readOutdatedJob(JsonParser parser) throws IOException {
    JobOutline outline = Serialization.BINARY.readValue(parser, JobOutline.class);
    Submission job = Objects.requireNonNull(outline.submission());
    Map<String, String> scanLocations = new HashMap<>();
    job.plan().stages().forEach(stage -> scanLocations.putAll(stage.scanLocations()));
    Map<String, String> settings = new HashMap<>();
    job.plan()
        .settings()
        .path("values")
        .properties()
        .forEach(setting -> settings.put(setting.getKey(), setting.getValue().asText()));
    LinealException cause =
        new LinealException(
            ErrorCode.STORE_UNSUPPORTED,
            "an earlier release made it, and the job cannot be planned again");
    return new OutdatedJob(
        outlineSubmission(outline.jobId(), job, cause),
        scanLocations,
        settings,
        job.plan().jarUris(),
        job.plan().submitTimeMicros());
  }

  private static List<LogRecord> outlineSubmission(
      String jobId, Submission job, Exception failure) {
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
                job.attachment(),
                job.metadata())),
        job.plan().stages().stream().anyMatch(stage -> stage.output().mayWriteUnknownTable())
            ? describeLostCommit(jobId, "table target", failure)
            : describeFailure(jobId, "plan", failure));
  }

  private static LogRecord.PlanDiscarded describeLostCommit(
      String jobId, String partName, Exception failure) {
    return new LogRecord.PlanDiscarded(
        jobId,
        ErrorCode.OUTCOME_UNKNOWN,
        "A new leader cannot load the job's %s: %s. Its files are kept. Check its tables before you run it again."
            .formatted(partName, getReason(failure)));
  }

  private static LogRecord.PlanDiscarded describeFailure(
      String jobId, String partName, Exception failure) {
    return new LogRecord.PlanDiscarded(
        jobId,
        unwrapFailure(failure) instanceof LinealException refusal
            ? refusal.getCode()
            : ErrorCode.STORE_UNSUPPORTED,
        "A new leader cannot load the job's %s: %s. Submit the statements whose tables are not yet published again, with a new submission key."
            .formatted(partName, getReason(failure)));
  }

  private static @Nullable String getReason(Exception failure) {
    Throwable cause = unwrapFailure(failure);
    return cause instanceof JsonProcessingException undecodable
        ? undecodable.getOriginalMessage()
        : cause.getMessage();
  }

  /** Jackson wraps the exceptions of its parser. */
  private static Throwable unwrapFailure(Exception failure) {
    return failure.getCause() instanceof LinealException wrapped ? wrapped : failure;
  }
}
