package io.lineal.coordinator.history;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.lineal.client.JobRequest;
import io.lineal.core.Digests;
import io.lineal.core.Serialization;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.settings.JobSettings;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.core.table.Volume;
import io.lineal.planner.explain.Explainer;
import io.lineal.rpc.MessageChannel;
import io.lineal.table.catalog.ViewChange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator keeps with a job in the log and in history.
 *
 * @param requestDigest detects the reuse of a submission key for another request
 * @param stagePlans the text of each stage's plan, in stage order
 * @param stateUri the state directory to which the job was submitted; null before release 0.3.0
 * @param volumes those of the plan, which cleanup outlives
 * @param submitId identifies the client's call, whose resends attach even after a failure
 * @param literalNames see {@link StageOutput.Result}; null up to release 0.4.0
 * @param viewChanges null unless the job changes namespaces, names or views, and up to release
 *     0.4.0
 * @param warehouse has the counter of a job that writes; null up to release 0.4.1
 */
@JsonIgnoreProperties("mounts") // Stored by release 0.3.0.
public record JobAttachment(
    String requestDigest,
    List<String> stagePlans,
    @Nullable String stateUri,
    List<Volume> volumes,
    @Nullable Long submitId,
    @Nullable List<String> literalNames,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ViewChanges viewChanges,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String warehouse) {
  /** The key of a job without a transaction is checked against these. */
  public record ViewChanges(String warehouse, List<ViewChange> changes) {}

  /** Long IN lists and VALUES make long plans, and the scheduler retains many ended jobs. */
  private static final int MAX_TOTAL_PLAN_LENGTH = 256 << 10;

  public JobAttachment {
    volumes = Objects.requireNonNullElse(volumes, List.of());
  }

  public static JobAttachment describePlan(String requestDigest, JobPlan plan, String stateUri) {

    return new JobAttachment(
        requestDigest,
        formatStages(plan.stages()),
        stateUri,
        plan.volumes(),
        null,
        plan.stages().stream()
            .flatMap(
                stage ->
                    stage.output() instanceof StageOutput.Result result
                        ? result.literalNames().stream()
                        : Stream.empty())
            .toList(),
        findViewChanges(plan.catalogUpdate()),
        null);
  }

  private static List<String> formatStages(List<StagePlan> stages) {
    int maxLength = MAX_TOTAL_PLAN_LENGTH / Math.max(stages.size(), 1);
    return stages.stream()
        .map(stage -> Texts.abbreviateText(Explainer.formatStage(stage), maxLength))
        .toList();
  }

  /** Adds the texts of a revision's stages. */
  public JobAttachment addStages(List<StagePlan> stages) {
    List<String> texts = Stream.concat(stagePlans.stream(), formatStages(stages).stream()).toList();
    return new JobAttachment(
        requestDigest, texts, stateUri, volumes, submitId, literalNames, viewChanges, warehouse);
  }

  public JobAttachment withStateUri(String uri) {
    return new JobAttachment(
        requestDigest, stagePlans, uri, volumes, submitId, literalNames, viewChanges, warehouse);
  }

  private static @Nullable ViewChanges findViewChanges(@Nullable CatalogUpdate update) {
    if (update == null || update.warehouse() == null) {
      return null;
    }
    List<ViewChange> changes =
        update.changes().stream().map(ViewChange::findChange).filter(Objects::nonNull).toList();
    return update.changes().isEmpty() ? null : new ViewChanges(update.warehouse(), changes);
  }

  public JobAttachment withSubmitId(@Nullable Long id) {
    return new JobAttachment(
        requestDigest, stagePlans, stateUri, volumes, id, literalNames, viewChanges, warehouse);
  }

  public JobAttachment withWarehouse(@Nullable String uri) {
    return new JobAttachment(
        requestDigest, stagePlans, stateUri, volumes, submitId, literalNames, viewChanges, uri);
  }

  static JobAttachment describeRequest(String requestDigest) {
    return new JobAttachment(requestDigest, List.of(), null, List.of(), null, null, null, null);
  }

  public static String digestRequest(JobRequest request) {
    Map<String, String> settings = new TreeMap<>(request.settings());
    settings.remove(SqlSettings.RESTART.name());
    // A retry may have another pool, name or label, such as its attempt number.
    settings.keySet().removeIf(JobSettings::isJobSetting);
    List<Object> parts =
        List.of(
            request.sql(),
            new TreeMap<>(request.tables()),
            String.valueOf(request.warehouse()),
            settings,
            new TreeMap<>(request.parameters()),
            request.jars());
    String session = request.session();
    return Digests.computeDigest(
        MessageChannel.encodeMessage(session == null ? parts : List.of(parts, session)));
  }

  /** The text of an archived job is empty. */
  public static JobAttachment decodeText(String text) {
    if (text.isEmpty()) {
      return describeRequest("");
    }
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
