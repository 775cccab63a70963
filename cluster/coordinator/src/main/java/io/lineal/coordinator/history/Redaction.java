package io.lineal.coordinator.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.client.JobStatus;
import io.lineal.core.Serialization;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.TableCommit;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.parser.LiteralMask;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Removes a job's literals and parameters from its record. Messages and plans have values in any
 * spelling, also folded or cast, so they are removed whole. Redacting twice changes nothing.
 */
public final class Redaction {
  public static final String REPLACEMENT = "[redacted]";

  private static final Pattern WORD = Pattern.compile("[\\p{L}_][\\p{L}\\p{N}_]*");

  private Redaction() {}

  public static JobRecord redactIfRequested(JobRecord job) {
    return job.status().metadata().redacted() ? redactRecord(job) : job;
  }

  /** For a list of jobs, whose users read no result, and so need none of its names. */
  public static JobStatus redactIfRequested(JobStatus status) {
    return status.metadata().redacted() ? hideValues(status) : status;
  }

  /** Returns a job as a token sees it that may not read its result. The stored job is unchanged. */
  public static JobStatus hideValues(JobStatus status) {
    return redactStatus(status, _ -> true, status.metadata().redacted());
  }

  public static JobRecord hideValues(JobRecord job) {
    return replaceStatus(job, hideValues(job.status()), JobAttachment.decodeText(job.attachment()));
  }

  static JobRecord redactRecord(JobRecord job) {
    JobAttachment attachment = JobAttachment.decodeText(job.attachment());
    return replaceStatus(
        job,
        redactStatus(job.status(), findLiteralNames(job.status(), attachment), true),
        attachment);
  }

  private static JobRecord replaceStatus(
      JobRecord job, JobStatus status, JobAttachment attachment) {
    List<String> plans = attachment.stagePlans().stream().map(_ -> REPLACEMENT + "\n").toList();
    return new JobRecord(
        status,
        new JobAttachment(
                attachment.requestDigest(),
                plans,
                attachment.stateUri(),
                attachment.volumes(),
                attachment.submitId(),
                List.of(),
                attachment.viewChanges(),
                attachment.warehouse())
            .encodeText(),
        job.resultFiles(),
        job.transactionUris());
  }

  /**
   * A name that the masked SQL shows anyway stays, such as that of {@code named_struct('city',
   * city)}. Releases up to 0.4.0 did not record where a name came from, so of their jobs only a
   * word stays that is no literal.
   */
  private static Predicate<String> findLiteralNames(JobStatus status, JobAttachment attachment) {
    LiteralMask sql = maskSql(status);
    Set<String> words =
        WORD.matcher(sql.text()).results().map(MatchResult::group).collect(Collectors.toSet());
    List<String> names = attachment.literalNames();
    Predicate<String> isLiteral =
        names != null
            ? Set.copyOf(names)::contains
            : name ->
                !WORD.matcher(name).matches()
                    || sql.values().contains(name)
                    || status.metadata().parameters().containsValue(name);
    return name -> !words.contains(name) && isLiteral.test(name);
  }

  private static LiteralMask maskSql(JobStatus status) {
    return LiteralMask.maskSql(status.sql(), Set.copyOf(status.metadata().literalNameOffsets()));
  }

  private static JobStatus redactStatus(
      JobStatus status, Predicate<String> isLiteralName, boolean isRedacted) {
    ObjectNode root = Serialization.JSON.valueToTree(status);
    root.put("sql", maskSql(status).text());
    root.withObjectProperty("metadata").put("redacted", isRedacted);
    ObjectNode parameters = root.withObject("/metadata/parameters");
    status.metadata().parameters().keySet().forEach(name -> parameters.put(name, REPLACEMENT));
    if (status.errorMessage() != null) {
      root.put("error_message", redactError(status.errorMessage()));
    }
    replaceText(root.path("progress"), "wait_message");
    root.path("timeline").forEach(event -> replaceText(event, "message"));
    for (JsonNode origin : root.path("stages").findParents("expression")) {
      replaceText(origin, "expression");
      ((ObjectNode) origin).putArray("path");
    }
    if (status.resultSchema() != null) {
      root.set(
          "result_schema",
          Serialization.JSON.valueToTree(renameFields(status.resultSchema(), isLiteralName)));
    }
    return Serialization.JSON.convertValue(root, JobStatus.class);
  }

  /** Keeps the notices of what the job has published, which {@link JobStatus#releasesKey} reads. */
  private static String redactError(String message) {
    return REPLACEMENT
        + (message.contains(TableCommit.ABORT_NOTICE) ? " " + TableCommit.ABORT_NOTICE : "")
        + (message.contains(CatalogChange.APPLIED_NOTICE)
            ? CatalogChange.APPLIED_NOTICE + REPLACEMENT
            : "");
  }

  /** Result files are read by position, at every level. */
  private static List<Field> renameFields(List<Field> fields, Predicate<String> isLiteralName) {
    return IntStream.range(0, fields.size())
        .mapToObj(
            index ->
                new Field(
                    isLiteralName.test(fields.get(index).name())
                        ? "_c" + index
                        : fields.get(index).name(),
                    renameNestedFields(fields.get(index).type(), isLiteralName)))
        .toList();
  }

  private static DataType renameNestedFields(DataType type, Predicate<String> isLiteralName) {
    return switch (type.kind()) {
      case STRUCT -> DataType.createStruct(renameFields(type.children(), isLiteralName));
      case ARRAY -> DataType.createArray(renameNestedFields(type.getElementType(), isLiteralName));
      case MAP ->
          DataType.createMap(
              renameNestedFields(type.getKeyType(), isLiteralName),
              renameNestedFields(type.getValueType(), isLiteralName));
      default -> type;
    };
  }

  private static void replaceText(JsonNode parent, String fieldName) {
    if (parent.path(fieldName).isTextual()) {
      ((ObjectNode) parent).put(fieldName, REPLACEMENT);
    }
  }
}
