package io.lineal.testing.process;

import io.lineal.client.JobRequest;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Input of the main job from the independent generator, which also checks an output with DuckDB.
 */
public record AttributionData(Path directory) {
  public static final Path JOB_FILE = LinealCommand.HOME.resolve("examples/attribution.sql");

  private static final List<String> TABLES = List.of("clicks", "orders", "hot_visitors", "salts");

  public static AttributionData generateData(Path directory, long clickCount, long seed) {
    runScript(
            "attribution",
            "generate",
            directory.toString(),
            "--clicks=" + clickCount,
            "--seed=" + seed)
        .getCheckedOutput();
    return new AttributionData(directory);
  }

  /** Generates long irregular URLs and string identifiers. */
  public static AttributionData generateRealisticData(Path directory, long clickCount, long seed) {
    runScript(
            "realistic_logs",
            directory.toString(),
            "--clicks=" + clickCount,
            "--seed=" + seed,
            "--files=4")
        .getCheckedOutput();
    return new AttributionData(directory);
  }

  /**
   * Returns exit code 0 if the table matches the reference, and otherwise prints the differences.
   */
  public LinealCommand.Result checkOutput(Path warehouse) {
    return runScript(
        "attribution",
        "check",
        directory.toString(),
        warehouse.resolve("attributed_clicks").toString());
  }

  public JobRequest createRequest(Path warehouse, Map<String, String> settings) throws IOException {
    Map<String, String> tables =
        TABLES.stream()
            .collect(
                Collectors.toMap(
                    table -> table, table -> Uris.convertToUri(directory.resolve(table))));
    return new JobRequest(Files.readString(JOB_FILE), tables, Uris.convertToUri(warehouse))
        .withSettings(settings);
  }

  /** Returns the arguments of {@code run} or {@code explain} for the main job. */
  public List<String> createArguments(String command, String... options) {
    List<String> arguments = new ArrayList<>(List.of(command, JOB_FILE.toString()));
    TABLES.forEach(table -> arguments.add("--table=" + table + "=" + directory.resolve(table)));
    arguments.addAll(List.of(options));
    return arguments;
  }

  private static LinealCommand.Result runScript(String... arguments) {
    return LinealCommand.DEFAULT
        .startProgram(LinealCommand.HOME.resolve("benchmarks/run").toString(), List.of(arguments))
        .waitForExit();
  }
}
