package io.lineal.cli.command;

import io.lineal.cli.demo.AttributionWorkload;
import io.lineal.cli.demo.GeneratedLogs;
import io.lineal.cli.launch.ScratchDirectory;
import io.lineal.cli.option.EngineOptions;
import io.lineal.cli.output.ProgressPrinter;
import io.lineal.cli.process.ExitCodes;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "generate",
    description =
        "Generates the attribution job's input: Parquet directories on a local path, Iceberg tables on S3.")
@SuppressWarnings("NullAway.Init")
public final class GenerateCommand implements Callable<Integer> {
  enum DataKind {
    SIMPLE,
    REALISTIC
  }

  enum IdType {
    STRING,
    BIGINT
  }

  private static final long MIN_CLICK_COUNT = 10;

  @Option(
      names = "--clicks",
      paramLabel = "N",
      defaultValue = "10000000",
      description = "The number of clicks; there is one order per 10, or per 20 in realistic data.")
  long clickCount;

  @Option(
      names = "--seed",
      paramLabel = "S",
      defaultValue = "1",
      description = "The same seed gives the same rows.")
  long seed;

  @Option(
      names = "--data",
      paramLabel = "KIND",
      defaultValue = "simple",
      description =
          "simple, for short regular rows; or realistic, for long irregular URLs and frequent visitors that hot_visitors omits.")
  DataKind dataKind;

  @Option(
      names = "--id-type",
      paramLabel = "TYPE",
      description =
          "string or bigint. Realistic data defaults to string; simple data has only bigint.")
  @Nullable IdType idType;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      required = true,
      description = "Receives clicks, orders, hot_visitors and salts.")
  String output;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A job setting.")
  Map<String, String> settings = new HashMap<>();

  @Mixin EngineOptions engineOptions;

  @Override
  public Integer call() throws IOException {
    if (clickCount < MIN_CLICK_COUNT) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "--clicks is %d, but must be at least %d".formatted(clickCount, MIN_CLICK_COUNT));
    }
    GeneratedLogs logs = getLogs();
    String outputUri = Uris.normalizeUri(output);
    if (Uris.isRemote(outputUri)) {
      try {
        return generateTables(logs, outputUri, ExitCodes::reportOutcome);
      } catch (LinealException e) {
        throw AttributionWorkload.translateFailure(e, outputUri);
      }
    }
    Path outputDirectory = Uris.convertToPath(outputUri);
    AttributionWorkload.checkNoTableExists(outputDirectory);
    try (ScratchDirectory warehouse = ScratchDirectory.create(outputDirectory)) {
      // The tables' locations in the scratch directory would mislead, so a success prints none.
      int exitCode =
          generateTables(
              logs,
              Uris.convertToUri(warehouse.getPath()),
              status ->
                  status.state() == JobState.SUCCEEDED
                      ? ExitCodes.SUCCESS
                      : ExitCodes.reportOutcome(status));
      if (exitCode == ExitCodes.SUCCESS) {
        AttributionWorkload.exportTables(warehouse.getPath(), outputDirectory);
        System.err.println("Created clicks, orders, hot_visitors and salts in " + outputDirectory);
      }
      return exitCode;
    }
  }

  private GeneratedLogs getLogs() {
    if (dataKind == DataKind.REALISTIC) {
      return idType == IdType.BIGINT ? GeneratedLogs.REALISTIC_BIGINT : GeneratedLogs.REALISTIC;
    }
    if (idType == IdType.STRING) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "--id-type string requires --data realistic");
    }
    return GeneratedLogs.SIMPLE;
  }

  private int generateTables(
      GeneratedLogs logs, String warehouse, ToIntFunction<JobStatus> reporter) throws IOException {
    return engineOptions.runWithEngine(
        warehouse,
        engine ->
            reporter.applyAsInt(
                engine.runJob(
                    logs.createRequest(clickCount, seed, warehouse, settings),
                    new ProgressPrinter())));
  }
}
