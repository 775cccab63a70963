package io.lineal.cli.command;

import io.lineal.cli.option.ConfigurationFile;
import io.lineal.cli.option.EngineOptions;
import io.lineal.cli.option.JobOptions;
import io.lineal.cli.output.ProgressPrinter;
import io.lineal.cli.output.ReportFile;
import io.lineal.cli.output.ResultFormat;
import io.lineal.cli.output.ResultPrinter;
import io.lineal.cli.process.ExitCodes;
import io.lineal.cli.process.Termination;
import io.lineal.cli.process.TextFiles;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "run", description = "Runs a SQL script and commits its output tables.")
@SuppressWarnings("NullAway.Init")
public final class RunCommand implements Callable<Integer> {
  @Parameters(paramLabel = "JOB.sql", description = "The script; - reads standard input.")
  Path sqlFile;

  @Spec CommandSpec command;
  @Mixin JobOptions job;
  @Mixin EngineOptions engineOptions;

  @Option(names = "--report", paramLabel = "FILE", description = "Writes the final status as JSON.")
  @Nullable Path reportFile;

  @Override
  public Integer call() {
    checkReportFile();
    ReportFile report = new ReportFile(reportFile);
    Termination.setAbortListener(report::writeFailure);
    try {
      JobRequest request = job.createRequest(TextFiles.readText(sqlFile));
      return engineOptions.runWithEngine(
          request.warehouse(),
          engine -> {
            JobStatus status = engine.runJob(request, new ProgressPrinter());
            return ExitCodes.reportOutcome(
                status,
                List.of(
                    () -> report.writeStatus(status.withAttached(false)),
                    () -> printResult(engine.getJobService(), request, status)));
          });
    } catch (IOException | RuntimeException | Error e) {
      LinealException failure = ExitCodes.translateFailure(e);
      report.writeFailure(failure);
      throw failure;
    }
  }

  /** The report is truncated first, which must not destroy a file that the run reads. */
  private void checkReportFile() {
    Path file = reportFile;
    if (file == null
        || !Files.isRegularFile(file)
        || file.toFile().length() == 0
        || ReportFile.isReport(file)) {
      return;
    }
    List<Path> inputs = new ArrayList<>(job.listLocalPaths());
    inputs.add(sqlFile.toString().equals("-") ? Path.of("/dev/stdin") : sqlFile);
    Stream.ofNullable(System.getenv(ConfigurationFile.FILE_VARIABLE))
        .map(Path::of)
        .forEach(inputs::add);
    for (OptionSpec option : command.options()) {
      if (!option.longestName().equals("--report")
          && option.getValue() instanceof Path path
          && Files.isRegularFile(path)) {
        inputs.add(path);
      }
    }
    for (Path input : inputs) {
      if (isAtOrBelow(file, input)) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "--report %s is no earlier report, and belongs to the input %s; choose another file"
                .formatted(file, input));
      }
    }
  }

  private static boolean isAtOrBelow(Path file, Path input) {
    try {
      return Files.isSameFile(file, input) || file.toRealPath().startsWith(input.toRealPath());
    } catch (IOException _) {
      return false;
    }
  }

  /** Replaces the report of an earlier run, when the options of this one are invalid. */
  public void reportUsageError(String message) {
    try {
      // The parser applies no default after an error.
      String configured =
          reportFile == null ? ConfigurationFile.findValue(command, "--report") : null;
      Path file = configured == null ? reportFile : Path.of(configured);
      if (file != null && ReportFile.isReport(file)) {
        new ReportFile(file).writeFailure(new LinealException(ErrorCode.INVALID_ARGUMENT, message));
      }
    } catch (LinealException _) {
      // The configuration or the report is unusable too, which the next run reports.
    }
  }

  private static void printResult(JobService service, JobRequest request, JobStatus status)
      throws IOException {
    try {
      ResultPrinter.printResult(service, request, status, ResultFormat.TABLE);
    } catch (LinealException e) {
      // A repeated run reports the commit of the first, which has printed the rows.
      if (e.getCode() != ErrorCode.RESULT_UNAVAILABLE
          || !status.attached()
          || status.outputs().isEmpty()) {
        throw e;
      }
      System.err.println("The rows of the earlier job's query are no longer stored.");
    }
  }
}
