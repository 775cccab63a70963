package io.lineal.cli.option;

import io.lineal.client.JobRequest;
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.JobSettings;
import io.lineal.planner.parser.ScriptNotices;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.TableDefinitions;
import io.lineal.table.location.Globs;
import io.lineal.table.location.TableDefinition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** The inputs and settings of a job. */
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
public final class JobOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(
      names = "--table",
      paramLabel = "NAME=PATH",
      description = "An input table: a file, directory, glob or Iceberg table; local or s3://.")
  List<String> tables = new ArrayList<>();

  @Option(
      names = "--warehouse",
      paramLabel = "DIR",
      description = "The directory of Iceberg tables; local or s3://.")
  @Nullable String warehouse;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A job setting.")
  List<String> settings = new ArrayList<>();

  @Option(
      names = "--param",
      paramLabel = "NAME=VALUE",
      description = "The value of :NAME or ${NAME} in the SQL text.")
  List<String> parameters = new ArrayList<>();

  @Option(
      names = "--pool",
      paramLabel = "NAME",
      description = "The pool whose slots the job shares.")
  @Nullable String pool;

  @Option(
      names = "--name",
      paramLabel = "TEXT",
      description = "The job's name in lists and reports.")
  @Nullable String jobName;

  @Option(
      names = "--label",
      paramLabel = "KEY=VALUE",
      description = "A label by which the job can be found.")
  List<String> labels = new ArrayList<>();

  @Option(names = "--jar", paramLabel = "FILE", description = "An archive of user functions.")
  List<String> jars = new ArrayList<>();

  @Option(
      names = "--submission-key",
      paramLabel = "KEY",
      description =
          "A repeated submit with this key attaches to the same job, unless that ended without success and published nothing.")
  @Nullable String submissionKey;

  /**
   * Returns a request whose locations do not depend on the working directory, and prints the
   * notices of {@code sql}.
   */
  public JobRequest createRequest(String sql) {
    Map<String, String> parameterValues = Assignments.mergeValues(command, "--param", parameters);
    ScriptNotices.findNotices(sql, parameterValues)
        .forEach(notice -> System.err.println("Notice: " + notice));
    Map<String, String> definitions = new HashMap<>();
    Assignments.mergeValues(command, "--table", tables)
        .forEach(
            (name, definition) ->
                definitions.put(name, TableDefinitions.normalizeDefinition(definition)));
    return new JobRequest(
        sql,
        definitions,
        warehouse == null ? null : TableDefinitions.normalizeWarehouse(warehouse),
        Settings.parse(mergeSettings()).values(),
        parameterValues,
        jars.stream().map(Uris::normalizeUri).toList(),
        submissionKey);
  }

  /**
   * Returns the local jars, tables and warehouse. A glob gives the directory above its wildcards.
   */
  public List<Path> listLocalPaths() {
    List<String> locations = new ArrayList<>(jars);
    if (warehouse != null && !CatalogRegistry.isCatalogUrl(warehouse)) {
      locations.add(warehouse);
    }
    Assignments.mergeValues(command, "--table", tables).values().stream()
        .filter(definition -> !CatalogRegistry.isCatalogUrl(definition))
        .flatMap(definition -> TableDefinition.parseDefinition(definition).getUris().stream())
        .map(
            uri ->
                Stream.of(uri.split("/", -1))
                    .takeWhile(segment -> !Globs.hasWildcard(segment))
                    .collect(Collectors.joining("/", "", "/")))
        .map(Globs::unescapeText)
        .forEach(locations::add);
    return locations.stream()
        .map(Uris::normalizeUri)
        .filter(Uris::isLocal)
        .map(Uris::convertToPath)
        .toList();
  }

  /**
   * Either form of a setting on the command line overrides both forms in the configuration file.
   */
  private Map<String, String> mergeSettings() {
    Map<String, String> values = Assignments.mergeValues(command, "--set", List.of());
    putSettings(values, Assignments.mergeValues(command, "--label", List.of()), pool, jobName);
    values.putAll(Assignments.parseValues("--set", settings));
    ParseResult arguments = command.commandLine().getParseResult();
    putSettings(
        values,
        Assignments.parseValues("--label", labels),
        arguments.hasMatchedOption("--pool") ? pool : null,
        arguments.hasMatchedOption("--name") ? jobName : null);
    return values;
  }

  private static void putSettings(
      Map<String, String> values,
      Map<String, String> labels,
      @Nullable String pool,
      @Nullable String jobName) {
    labels.forEach((key, value) -> values.put(JobSettings.LABEL_PREFIX + key, value));
    if (pool != null) {
      values.put(JobSettings.POOL.name(), pool);
    }
    if (jobName != null) {
      values.put(JobSettings.NAME.name(), jobName);
    }
  }
}
