package io.lineal.coordinator.history;

import io.lineal.client.JobFilter;
import io.lineal.client.JobMetadata;
import io.lineal.client.JobStatus;
import io.lineal.client.JobSummary;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a search keeps of a job in memory.
 *
 * @param tableNames in lower case, each after a dot
 * @param text the searchable text in lower case, or null if it is too long to keep
 */
public record IndexedJob(JobSummary summary, List<String> tableNames, @Nullable String text) {
  /** Bounds the cache of 10,000 jobs at about 40 MB. */
  private static final int MAX_TEXT_LENGTH = 4096;

  /** A job of a release up to 0.3.0 has only the tables that it has published. */
  public static IndexedJob indexStatus(JobStatus status) {
    String text = extractText(status);
    return new IndexedJob(
        JobRecord.summarizeStatus(status),
        Stream.of(
                status.metadata().inputTables().stream(),
                status.metadata().outputTables().stream(),
                status.outputs().stream().map(JobStatus.Output::table))
            .flatMap(names -> names)
            .map(name -> "." + name.toLowerCase(Locale.ROOT))
            .toList(),
        text.length() > MAX_TEXT_LENGTH ? null : text);
  }

  /** {@code statusReader} is called only for a long text, and only if all else matches. */
  public boolean matchesFilter(JobFilter filter, Supplier<@Nullable JobStatus> statusReader) {
    JobMetadata metadata = summary.metadata();
    String table = filter.table();
    return (filter.state() == null || filter.state() == summary.state())
        && (filter.pool() == null || filter.pool().equals(metadata.pool().name()))
        && (filter.submitter() == null || filter.submitter().equals(metadata.submitter()))
        && (filter.label() == null || hasLabel(filter.label()))
        && (table == null
            || tableNames.stream()
                .anyMatch(name -> name.endsWith("." + table.toLowerCase(Locale.ROOT))))
        && (filter.text() == null
            || readText(statusReader).contains(filter.text().toLowerCase(Locale.ROOT)));
  }

  private boolean hasLabel(String label) {
    String[] parts = label.split("=", 2);
    String value = summary.metadata().labels().get(parts[0]);
    return value != null && (parts.length == 1 || value.equals(parts[1]));
  }

  private String readText(Supplier<@Nullable JobStatus> statusReader) {
    if (text != null) {
      return text;
    }
    JobStatus status = statusReader.get();
    return status == null ? "" : extractText(status);
  }

  private static String extractText(JobStatus status) {
    JobMetadata metadata = status.metadata();
    return Stream.concat(
            Stream.of(
                status.jobId(),
                metadata.name(),
                status.submissionKey(),
                status.errorCode(),
                status.errorMessage(),
                status.sql()),
            Stream.concat(
                metadata.parameters().entrySet().stream(), metadata.labels().entrySet().stream()))
        .filter(Objects::nonNull)
        .map(Object::toString)
        .collect(Collectors.joining("\n"))
        .toLowerCase(Locale.ROOT);
  }
}
