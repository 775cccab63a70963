package io.lineal.cli.command;

import io.lineal.cli.option.EngineOptions;
import io.lineal.cli.option.JobOptions;
import io.lineal.cli.output.ResultFormat;
import io.lineal.cli.output.ResultPrinter;
import io.lineal.cli.process.ExitCodes;
import io.lineal.cli.process.TextFiles;
import io.lineal.client.ExplainFormat;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.core.settings.SqlSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "query", description = "Runs a query and prints its rows.")
@SuppressWarnings("NullAway.Init")
public final class QueryCommand implements Callable<Integer> {
  private static final Pattern EXPLAIN_PREFIX =
      Pattern.compile("(?i)\\s*EXPLAIN\\b(?<analyze>\\s+ANALYZE\\b)?");

  @Parameters(
      paramLabel = "SQL",
      description =
          "The query, optionally after EXPLAIN or EXPLAIN ANALYZE; - reads standard input.")
  String sql;

  @Mixin JobOptions job;
  @Mixin EngineOptions engineOptions;

  @Option(names = "--format", defaultValue = "table", description = "table, csv or json.")
  ResultFormat format;

  @Override
  public Integer call() throws IOException {
    String text = sql.equals("-") ? TextFiles.readText(Path.of(sql)) : sql;
    Matcher explain = EXPLAIN_PREFIX.matcher(text);
    if (!explain.lookingAt()) {
      return runQuery(createReadOnlyRequest(text), false);
    }
    // Spaces replace the prefix, so that lines and columns still refer to the user's text.
    String statement = explain.group().replaceAll("\\S", " ") + text.substring(explain.end());
    if (explain.group("analyze") != null) {
      return runQuery(createReadOnlyRequest(statement), true);
    }
    ExplainFormat planFormat =
        format == ResultFormat.JSON ? ExplainFormat.JSON : ExplainFormat.TEXT;
    System.out.println(engineOptions.explainJob(job.createRequest(statement), planFormat));
    return ExitCodes.SUCCESS;
  }

  private JobRequest createReadOnlyRequest(String text) {
    JobRequest request = job.createRequest(text);
    Map<String, String> settings = new HashMap<>(request.settings());
    settings.put(SqlSettings.READ_ONLY.name(), "true");
    return request.withSettings(settings);
  }

  private int runQuery(JobRequest request, boolean analyze) throws IOException {
    return engineOptions.runWithEngine(
        null,
        engine -> {
          JobStatus status = engine.runJob(request, _ -> {});
          JobService service = engine.getJobService();
          ExitCodes.OutputWriter writer =
              analyze
                  ? () -> System.out.println(service.getAnalyzedPlan(status.jobId()))
                  : () -> ResultPrinter.printResult(service, request, status, format);
          return ExitCodes.reportOutcome(status, List.of(writer));
        });
  }
}
