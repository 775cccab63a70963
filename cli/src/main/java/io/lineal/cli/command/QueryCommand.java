package io.lineal.cli.command;

import io.lineal.cli.ExitCodes;
import io.lineal.cli.launch.Engine;
import io.lineal.cli.option.EngineOptions;
import io.lineal.cli.option.JobOptions;
import io.lineal.cli.option.TextFiles;
import io.lineal.cli.output.ResultFormat;
import io.lineal.cli.output.ResultPrinter;
import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.core.plan.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "query", description = "Runs a query and prints its rows.")
@SuppressWarnings("NullAway.Init")
public final class QueryCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SQL", description = "The query; - reads standard input.")
  String sql;

  @Mixin JobOptions job;
  @Mixin EngineOptions engineOptions;

  @Option(names = "--format", defaultValue = "table", description = "table, csv or json.")
  ResultFormat format;

  @Override
  public Integer call() throws IOException {
    JobRequest request =
        job.createRequest(sql.equals("-") ? TextFiles.readText(Path.of(sql)) : sql);
    Map<String, String> settings = new HashMap<>(request.settings());
    settings.put(Settings.READ_ONLY.name(), "true");
    try (Engine engine = engineOptions.openEngine(null)) {
      JobStatus status = engine.runJob(request.withSettings(settings), _ -> {});
      ResultPrinter.printResult(engine.getJobService(), request, status, format);
      return ExitCodes.reportOutcome(status);
    }
  }
}
