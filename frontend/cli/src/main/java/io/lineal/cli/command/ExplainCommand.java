package io.lineal.cli.command;

import io.lineal.cli.option.EngineOptions;
import io.lineal.cli.option.JobOptions;
import io.lineal.cli.process.ExitCodes;
import io.lineal.cli.process.TerminalText;
import io.lineal.cli.process.TextFiles;
import io.lineal.client.ExplainFormat;
import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "explain", description = "Prints a script's stages with their determinism.")
@SuppressWarnings("NullAway.Init")
public final class ExplainCommand implements Callable<Integer> {
  @Parameters(paramLabel = "JOB.sql", description = "The script; - reads standard input.")
  Path sqlFile;

  @Mixin JobOptions job;
  @Mixin EngineOptions engineOptions;

  @Option(names = "--format", defaultValue = "text", description = "text or json.")
  ExplainFormat format;

  @Option(
      names = "--analyze",
      fallbackValue = "true",
      description = "Runs the script, commits included, and adds each stage's measurements.")
  boolean analyze;

  @Override
  public Integer call() throws IOException {
    JobRequest request = job.createRequest(TextFiles.readText(sqlFile));
    if (!analyze) {
      System.out.println(engineOptions.explainJob(request, format));
      return ExitCodes.SUCCESS;
    }
    return engineOptions.runWithEngine(
        request.warehouse(),
        engine -> {
          JobStatus status = engine.runJob(request, _ -> {});
          ExitCodes.OutputWriter writer =
              format == ExplainFormat.JSON
                  ? () -> TerminalText.printJson(status)
                  : () ->
                      System.out.println(engine.getJobService().getAnalyzedPlan(status.jobId()));
          return ExitCodes.reportOutcome(status, List.of(writer));
        });
  }
}
