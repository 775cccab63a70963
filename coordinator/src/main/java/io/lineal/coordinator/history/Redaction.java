package io.lineal.coordinator.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.client.JobStatus;
import io.lineal.core.Serialization;
import io.lineal.planner.parser.LiteralMask;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Removes a job's literals and parameters from its record. Messages and plans have values in any
 * spelling, also folded or cast, so they are removed whole. Redacting twice changes nothing.
 */
public final class Redaction {
  public static final String REPLACEMENT = "[redacted]";

  /** A shorter number identifies nobody, and is in names such as {@code count(1)}. */
  private static final Pattern SHORT_NUMBER = Pattern.compile("\\d{1,3}");

  private Redaction() {}

  public static JobRecord redactIfRequested(JobRecord job) {
    return job.status().metadata().redacted() ? redactRecord(job) : job;
  }

  public static JobStatus redactIfRequested(JobStatus status) {
    return status.metadata().redacted() ? redactStatus(status) : status;
  }

  static JobRecord redactRecord(JobRecord job) {
    JobAttachment attachment = JobAttachment.decodeText(job.attachment());
    List<String> plans = attachment.stagePlans().stream().map(_ -> REPLACEMENT + "\n").toList();
    return new JobRecord(
        redactStatus(job.status()),
        new JobAttachment(
                attachment.requestDigest(),
                plans,
                attachment.stateUri(),
                attachment.volumes(),
                attachment.submitId())
            .encodeText(),
        job.resultFiles(),
        job.transactionUris());
  }

  private static JobStatus redactStatus(JobStatus status) {
    LiteralMask sql = LiteralMask.maskSql(status.sql());
    Set<String> values = new HashSet<>(sql.values());
    values.addAll(status.metadata().parameters().values());
    values.removeIf(value -> value.isBlank() || SHORT_NUMBER.matcher(value).matches());

    ObjectNode root = Serialization.JSON.valueToTree(status);
    root.put("sql", sql.text());
    root.withObjectProperty("metadata").put("redacted", true);
    ObjectNode parameters = root.withObject("/metadata/parameters");
    status.metadata().parameters().keySet().forEach(name -> parameters.put(name, REPLACEMENT));
    replaceText(root, "error_message");
    replaceText(root.path("progress"), "wait_message");
    root.path("timeline").forEach(event -> replaceText(event, "message"));
    for (JsonNode origin : root.path("stages").findParents("expression")) {
      replaceText(origin, "expression");
      ((ObjectNode) origin).putArray("path");
    }
    // A column without an alias is named after its expression.
    JsonNode columns = root.path("result_schema");
    for (int index = 0; index < columns.size(); index++) {
      String name = columns.get(index).path("name").asText();
      if (values.stream().anyMatch(value -> containsWord(name, value))) {
        ((ObjectNode) columns.get(index)).put("name", "_c" + index);
      }
    }
    return Serialization.JSON.convertValue(root, JobStatus.class);
  }

  private static boolean containsWord(String text, String word) {
    return text.contains(word)
        && Pattern.compile("(?<!\\p{Alnum})" + Pattern.quote(word) + "(?!\\p{Alnum})")
            .matcher(text)
            .find();
  }

  private static void replaceText(JsonNode parent, String fieldName) {
    if (parent.path(fieldName).isTextual()) {
      ((ObjectNode) parent).put(fieldName, REPLACEMENT);
    }
  }
}
