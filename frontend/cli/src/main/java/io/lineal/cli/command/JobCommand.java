package io.lineal.cli.command;

import io.lineal.cli.launch.Engine;
import io.lineal.cli.option.ClientOptions;
import io.lineal.cli.option.JobOptions;
import io.lineal.cli.output.ProgressPrinter;
import io.lineal.cli.output.ProgressText;
import io.lineal.cli.output.ReportFormat;
import io.lineal.cli.process.ExitCodes;
import io.lineal.cli.process.TerminalText;
import io.lineal.cli.process.Termination;
import io.lineal.cli.process.TextFiles;
import io.lineal.client.JobFilter;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.client.JobSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "job", description = "Manages the jobs of a running cluster.")
public final class JobCommand {
  /** The options that all job commands share. */
  @SuppressWarnings("NullAway.Init")
  static final class CommonOptions {
    @Mixin ClientOptions client;

    @Option(names = "--format", defaultValue = "text", description = "text or json.")
    ReportFormat format;

    void printStatus(JobStatus status, String text) throws IOException {
      if (format == ReportFormat.JSON) {
        TerminalText.printJson(status);
      } else {
        System.out.print(text);
      }
    }
  }

  /**
   * The names differ from those of a job's options, which a configuration file may set for all
   * commands.
   */
  static final class FilterOptions {
    @Option(
        names = "--state",
        paramLabel = "STATE",
        description = "Only jobs in this state, such as RUNNING or FAILED.")
    @Nullable String state;

    @Option(
        names = "--with-table",
        paramLabel = "NAME",
        description = "Only jobs that read or write this table.")
    @Nullable String table;

    @Option(
        names = "--with-text",
        paramLabel = "TEXT",
        description = "Only jobs with this text in their name, SQL, parameters, labels or error.")
    @Nullable String text;

    @Option(
        names = "--with-label",
        paramLabel = "KEY[=VALUE]",
        description = "Only jobs with this label.")
    @Nullable String label;

    @Option(names = "--with-pool", paramLabel = "NAME", description = "Only jobs of this pool.")
    @Nullable String pool;

    @Option(
        names = "--with-submitter",
        paramLabel = "NAME",
        description = "Only jobs of the token with this name.")
    @Nullable String submitter;

    JobFilter createFilter() {
      return new JobFilter(JobFilter.parseState(state), table, text, label, pool, submitter);
    }
  }

  @Command(name = "submit", description = "Submits a script and prints its job id.")
  int submitJob(
      @Parameters(paramLabel = "JOB.sql") Path sqlFile,
      @Mixin JobOptions job,
      @Mixin CommonOptions options) {
    JobRequest request = job.createRequest(TextFiles.readText(sqlFile));
    // The submit notices a signal by itself, and needs only the time to learn its outcome.
    Termination.addSignalAction(() -> {});
    JobStatus status = Engine.submitJob(options.client.createClient(), request);
    return ExitCodes.reportSubmit(
        status.jobId(), () -> options.printStatus(status, status.jobId() + "\n"));
  }

  @Command(
      name = "wait",
      description =
          "Waits for a job and exits with its exit code. A signal leaves the job running.")
  int waitForJob(@Parameters(paramLabel = "JOB_ID") String jobId, @Mixin CommonOptions options) {
    JobStatus status =
        options
            .client
            .createClient()
            .followJob(jobId, Engine.PROGRESS_INTERVAL, new ProgressPrinter());
    return ExitCodes.reportOutcome(status, List.of(() -> options.printStatus(status, "")));
  }

  @Command(
      name = "status",
      description = "Prints a job's state, stages, progress and running tasks.")
  void printStatus(@Parameters(paramLabel = "JOB_ID") String jobId, @Mixin CommonOptions options)
      throws IOException {
    JobStatus status = options.client.createClient().getJobStatus(jobId);
    String error =
        status.errorCode() == null ? "" : status.errorCode() + ": " + status.errorMessage() + "\n";
    options.printStatus(
        status,
        ProgressText.formatMetadata(status.metadata())
            + ProgressPrinter.formatStatus(status)
            + error);
  }

  @Command(
      name = "cancel",
      description =
          "Cancels a job and prints its final state; a commit under way can still succeed.")
  void cancelJob(@Parameters(paramLabel = "JOB_ID") String jobId, @Mixin CommonOptions options)
      throws IOException {
    JobService service = options.client.createClient();
    JobStatus status =
        service.followJob(service.cancelJob(jobId), Engine.PROGRESS_INTERVAL, _ -> {});
    options.printStatus(status, status.state() + "\n");
  }

  @Command(
      name = "redact",
      description =
          "Removes an ended job's literals, parameters, plans and messages from history and the job log.")
  void redactJob(@Parameters(paramLabel = "JOB_ID") String jobId, @Mixin CommonOptions options)
      throws IOException {
    JobStatus status = options.client.createClient().redactJob(jobId);
    options.printStatus(status, "Redacted " + jobId + "\n");
  }

  @Command(name = "list", description = "Lists jobs, newest first.")
  void listJobs(
      @Option(
              names = "--limit",
              paramLabel = "N",
              defaultValue = "50",
              description = "The most jobs to list.")
          int limit,
      @Option(
              names = "--before",
              paramLabel = "JOB_ID",
              description = "Lists only jobs older than this one.")
          @Nullable String beforeJobId,
      @Mixin FilterOptions filter,
      @Mixin CommonOptions options)
      throws IOException {
    List<JobSummary> jobs =
        options.client.createClient().listJobs(filter.createFilter(), limit, beforeJobId);
    if (options.format == ReportFormat.JSON) {
      TerminalText.printJson(jobs);
      return;
    }
    List<List<String>> rows =
        new ArrayList<>(
            List.of(
                List.of(
                    "Job",
                    "State",
                    "Submitted",
                    "Seconds",
                    "Rollbacks",
                    "Pool",
                    "Progress",
                    "Name",
                    "Parameters",
                    "Description")));
    for (JobSummary job : jobs) {
      rows.add(
          List.of(
              job.jobId(),
              job.state().name(),
              Instant.ofEpochMilli(job.submitTimeMillis()).toString(),
              String.format(Locale.ROOT, "%.1f", job.wallSeconds()),
              Integer.toString(job.rollbackCount()),
              job.metadata().pool().name(),
              job.progress() == null ? "" : ProgressText.formatEstimate(job.progress()),
              Objects.toString(job.metadata().name(), ""),
              ProgressText.formatAssignments(job.metadata().parameters()),
              job.description()));
    }
    System.out.print(TerminalText.formatTable(rows));
  }
}
