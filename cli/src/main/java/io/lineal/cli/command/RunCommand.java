package io.lineal.cli.command;

import io.lineal.cli.ExitCodes;
import io.lineal.cli.launch.Engine;
import io.lineal.cli.option.EngineOptions;
import io.lineal.cli.option.JobOptions;
import io.lineal.cli.option.TextFiles;
import io.lineal.cli.output.ProgressPrinter;
import io.lineal.cli.output.ResultFormat;
import io.lineal.cli.output.ResultPrinter;
import io.lineal.client.JobRequest;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "run", description = "Runs a SQL script and commits its output tables.")
@SuppressWarnings("NullAway.Init")
public final class RunCommand implements Callable<Integer> {
  @Parameters(paramLabel = "JOB.sql", description = "The script; - reads standard input.")
  Path sqlFile;

  @Mixin JobOptions job;
  @Mixin EngineOptions engineOptions;

  @Option(names = "--report", paramLabel = "FILE", description = "Writes the final status as JSON.")
  @Nullable Path reportFile;

  @Override
  public Integer call() throws IOException {
    // Opened first: an unwritable file is refused before the job commits, and no old report stays.
    try (OutputStream report = openReport()) {
      boolean reported = false;
      try {
        JobRequest request = job.createRequest(TextFiles.readText(sqlFile));
        try (Engine engine = engineOptions.openEngine(request.warehouse())) {
          JobStatus status = engine.runJob(request, new ProgressPrinter());
          writeReport(report, status);
          reported = true;
          ResultPrinter.printResult(engine.getJobService(), request, status, ResultFormat.TABLE);
          return ExitCodes.reportOutcome(status);
        }
      } catch (LinealException e) {
        if (!reported) {
          writeReport(report, describeFailure(e));
        }
        throw e;
      }
    }
  }

  private static Map<String, Object> describeFailure(LinealException failure) {
    String state =
        failure.getCode() == ErrorCode.OUTCOME_UNKNOWN ? "UNKNOWN" : JobState.FAILED.name();
    return Map.of(
        "state",
        state,
        "error_code",
        failure.getCode(),
        "error_message",
        String.valueOf(failure.getMessage()));
  }

  private static void writeReport(OutputStream report, Object content) throws IOException {
    report.write(Serialization.JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(content));
  }

  private OutputStream openReport() {
    try {
      return reportFile == null
          ? OutputStream.nullOutputStream()
          : Files.newOutputStream(reportFile);
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "Cannot write --report " + reportFile + ": " + e, e);
    }
  }
}
