package io.lineal.cli.output;

import io.lineal.cli.process.TerminalText;
import io.lineal.client.JobMetadata;
import io.lineal.client.JobProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The text of a job's metadata and progress. */
public final class ProgressText {
  private ProgressText() {}

  /** Returns one line for each field that has a value. */
  public static String formatMetadata(JobMetadata metadata) {
    return formatField("Name", Objects.toString(metadata.name(), ""))
        + formatField("Submitter", Objects.toString(metadata.submitter(), ""))
        + formatField("Pool", metadata.pool().name())
        + formatField("Labels", formatAssignments(metadata.labels()))
        + formatField("Parameters", formatAssignments(metadata.parameters()))
        + formatField("Reads", String.join(", ", metadata.inputTables()))
        + formatField("Writes", String.join(", ", metadata.outputTables()));
  }

  private static String formatField(String name, String value) {
    return value.isEmpty() ? "" : name + ": " + TerminalText.escapeControls(value) + "\n";
  }

  public static String formatAssignments(Map<String, String> values) {
    return values.entrySet().stream().map(Object::toString).collect(Collectors.joining(", "));
  }

  /** Returns text such as {@code 42%, about 3 min 5 s left}. */
  public static String formatEstimate(JobProgress progress) {
    Double seconds = progress.remainingSeconds();
    return (int) (100 * progress.fraction())
        + "%"
        + (seconds == null ? "" : ", about " + formatSeconds(seconds) + " left");
  }

  static String formatWait(JobProgress progress) {
    return progress.waitMessage() == null ? "" : ". Waiting: " + progress.waitMessage();
  }

  /** Returns the estimate, the reason for waiting, and a table of the oldest batches. */
  static String formatProgress(JobProgress progress, int maxBatchCount) {
    List<List<String>> rows =
        new ArrayList<>(
            List.of(
                List.of(
                    "Stage", "Running tasks", "Age", "CPU", "Input MiB", "Rows read", "Worker")));
    progress.runningBatches().stream()
        .limit(maxBatchCount)
        .map(
            batch ->
                List.of(
                    Integer.toString(batch.stageId()),
                    formatTasks(batch),
                    formatSeconds(batch.ageSeconds()),
                    formatSeconds(batch.cpuSeconds()),
                    String.format(
                        Locale.ROOT, "%,.1f", (double) batch.estimatedInputBytes() / (1 << 20)),
                    String.format(Locale.ROOT, "%,d", batch.inputRowCount()),
                    batch.workerAddress()
                        + (batch.waitingFor() == null
                            ? ""
                            : ", waiting for " + batch.waitingFor())))
        .forEach(rows::add);
    int omittedCount = progress.runningBatchCount() - (rows.size() - 1);
    return (rows.size() > 1 ? TerminalText.formatTable(rows) : "")
        + (omittedCount > 0 ? "... and " + omittedCount + " more\n" : "")
        + formatField("Progress", formatEstimate(progress) + formatWait(progress));
  }

  static String formatOldestBatch(JobProgress progress) {
    return progress.runningBatches().stream()
        .findFirst()
        .map(
            batch ->
                String.format(
                    Locale.ROOT,
                    "; oldest: stage %d, tasks %s, %s, %,d rows read, on %s",
                    batch.stageId(),
                    formatTasks(batch),
                    formatSeconds(batch.ageSeconds()),
                    batch.inputRowCount(),
                    batch.workerAddress()))
        .orElse("");
  }

  private static String formatTasks(JobProgress.RunningBatch batch) {
    return batch.firstTask()
        + (batch.taskCount() == 1 ? "" : "-" + (batch.firstTask() + batch.taskCount() - 1));
  }

  private static String formatSeconds(double seconds) {
    long minutes = (long) seconds / 60;
    if (minutes < 2) {
      return String.format(Locale.ROOT, "%.1f s", seconds);
    }
    return minutes < 60
        ? minutes + " min " + (long) seconds % 60 + " s"
        : minutes / 60 + " h " + minutes % 60 + " min";
  }
}
