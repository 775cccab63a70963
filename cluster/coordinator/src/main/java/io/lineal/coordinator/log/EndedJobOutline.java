package io.lineal.coordinator.log;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.file.DataFile;
import io.lineal.core.type.Field;
import io.lineal.scheduler.api.EndedJob;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The parts of an undecodable {@link EndedJob} that are decoded separately. */
@JsonIgnoreProperties(ignoreUnknown = true)
record EndedJobOutline(
    JsonNode status, long endTimeMillis, String rootUri, String attachment, JsonNode resultFiles) {
  /** The fields of a status on which a client acts. None of them may get a default value. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Outcome(
      JobState state,
      @Nullable ErrorCode errorCode,
      @Nullable String errorMessage,
      List<JobStatus.Output> outputs,
      @Nullable List<Field> resultSchema) {}

  private static final Outcome UNKNOWN_OUTCOME =
      new Outcome(
          JobState.FAILED,
          ErrorCode.OUTCOME_UNKNOWN,
          "The job has ended, but a new leader cannot decode its outcome. Its files are kept. Check its tables before you run it again.",
          List.of(),
          null);

  /** Without its commits, the job's tables must not be cleaned. */
  EndedJob createJobWithoutTables(String jobId) {
    JobStatus decodedStatus;
    List<DataFile> files = List.of();
    try {
      decodedStatus = decodeStatus(jobId);
      files = Serialization.BINARY.readerForListOf(DataFile.class).readValue(resultFiles);
    } catch (IOException | IllegalArgumentException _) {
      decodedStatus = createPartialStatus(jobId, UNKNOWN_OUTCOME);
    }
    return new EndedJob(
        decodedStatus, endTimeMillis, rootUri, attachment, files, List.of(), List.of(), List.of());
  }

  private JobStatus decodeStatus(String jobId) throws IOException {
    try {
      return Serialization.BINARY.treeToValue(status, JobStatus.class);
    } catch (IOException _) {
      // It is the one field that a valid output may lack.
      for (JsonNode output : status.path("outputs")) {
        if (output instanceof ObjectNode fields) {
          fields.putIfAbsent("change", fields.nullNode());
        }
      }
      return createPartialStatus(
          jobId,
          Serialization.BINARY
              .readerFor(Outcome.class)
              .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
              .readValue(status));
    }
  }

  /** It has no stages, by which {@code JobRecord.isPartial} recognizes it. */
  private JobStatus createPartialStatus(String jobId, Outcome outcome) {
    return new JobStatus(
        jobId,
        outcome.state(),
        outcome.errorCode(),
        outcome.errorMessage(),
        status.path("sql").asText(),
        status.path("submission_key").textValue(),
        status.path("submit_time_millis").asLong(),
        status.path("wall_seconds").asDouble(),
        status.path("cpu_seconds").asDouble(),
        status.path("rollback_count").asInt(),
        List.of(),
        List.of(),
        outcome.outputs(),
        Map.of(),
        outcome.resultSchema(),
        false);
  }
}
