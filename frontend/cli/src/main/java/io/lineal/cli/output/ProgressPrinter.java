package io.lineal.cli.output;

import io.lineal.cli.process.TerminalText;
import io.lineal.client.JobProgress;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.client.TimelineEvent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Shows a job on standard error: redrawn on a terminal, and as occasional lines elsewhere. */
public final class ProgressPrinter implements Consumer<JobStatus> {
  private static final double LINE_INTERVAL_SECONDS = 10;
  private static final int MAX_DESCRIPTION_LENGTH = 28;
  private static final int MAX_REDRAWN_BATCH_COUNT = 3;

  private final boolean terminal = isTerminal();
  private final Set<TimelineEvent> printedEvents = new HashSet<>();
  private long drawnLineCount;
  private double nextLineSeconds = LINE_INTERVAL_SECONDS;

  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again when there is no terminal.
  private static boolean isTerminal() {
    return System.console() != null;
  }

  @Override
  public void accept(JobStatus status) {
    StringBuilder text = new StringBuilder(eraseStages());
    for (TimelineEvent event : status.timeline()) {
      // The final status reports the job's failure or cancellation.
      if (!event.kind().equals(status.state().name()) && printedEvents.add(event)) {
        text.append(formatLine(event.seconds(), event.kind() + ": " + event.message()));
      }
    }
    if (status.state().isTerminal()) {
      text.append(formatStatus(status));
    } else if (terminal) {
      String stages = formatStages(status) + formatProgress(status, MAX_REDRAWN_BATCH_COUNT);
      drawnLineCount = stages.lines().count();
      // Line wrapping is off meanwhile, because it would change the number of lines to erase.
      text.append("\033[?7l").append(stages).append("\033[?7h");
    } else if (status.wallSeconds() >= nextLineSeconds) {
      nextLineSeconds = status.wallSeconds() + LINE_INTERVAL_SECONDS;
      text.append(formatRunningStages(status));
    }
    System.err.print(text);
  }

  /** Prints a line between the job's events. */
  public void printMessage(JobStatus status, String message) {
    System.err.print(eraseStages() + formatLine(status.wallSeconds(), message));
  }

  /** Returns the stage table and a summary line. */
  public static String formatStatus(JobStatus status) {
    return formatStages(status)
        + formatProgress(status, Integer.MAX_VALUE)
        + String.format(
            Locale.ROOT,
            "Job %s %s: %.2f s, %.1f CPU s, %d rollbacks%n",
            status.jobId(),
            status.state(),
            status.wallSeconds(),
            status.cpuSeconds(),
            status.rollbackCount());
  }

  private static String formatProgress(JobStatus status, int maxBatchCount) {
    return status.progress() == null
        ? ""
        : ProgressText.formatProgress(status.progress(), maxBatchCount);
  }

  private static String formatStages(JobStatus status) {
    List<List<String>> rows =
        new ArrayList<>(List.of(List.of("Stage", "Determinism", "Attempt", "Tasks", "Rows")));
    for (StageStatus stage : status.stages()) {
      String description =
          stage.description().length() > MAX_DESCRIPTION_LENGTH
              ? stage.description().substring(0, MAX_DESCRIPTION_LENGTH - 3) + "..."
              : stage.description();
      String label =
          stage.determinism() == stage.effectiveDeterminism()
              ? stage.determinism().name()
              : "reads " + stage.effectiveDeterminism();
      rows.add(
          List.of(
              stage.id() + " " + description,
              label,
              Integer.toString(stage.attemptCount()),
              stage.completedTaskCount() + "/" + stage.taskCount(),
              String.format(Locale.ROOT, "%,d", stage.rowCount())));
    }
    return TerminalText.formatTable(rows);
  }

  private static String formatRunningStages(JobStatus status) {
    String stages =
        status.stages().stream()
            .filter(stage -> stage.runningTaskCount() > 0)
            .map(
                stage ->
                    "stage %d: %d/%d tasks"
                        .formatted(stage.id(), stage.completedTaskCount(), stage.taskCount()))
            .collect(Collectors.joining(", "));
    JobProgress progress = status.progress();
    return formatLine(
        status.wallSeconds(),
        progress == null
            ? status.state() + " " + stages
            : status.state()
                + " "
                + ProgressText.formatEstimate(progress)
                + (stages.isEmpty() ? "" : "; " + stages)
                + ProgressText.formatOldestBatch(progress)
                + ProgressText.formatWait(progress));
  }

  private static String formatLine(double seconds, String message) {
    return String.format(
        Locale.ROOT, "[%6.1f s] %s%n", seconds, TerminalText.escapeControls(message));
  }

  /** Returns the escape sequence that erases the stage table, if one is drawn. */
  private String eraseStages() {
    String sequence = drawnLineCount == 0 ? "" : "\033[" + drawnLineCount + "A\033[J";
    drawnLineCount = 0;
    return sequence;
  }
}
