package io.lineal.testing.tables;

import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Uris;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import java.util.logging.Logger;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The program behind {@code bin/table-differential}. */
@Command(
    name = "table-differential",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Prints each sequence whose tables differ, and exits with 1 if there is one.")
public final class TableDifferentialCommand implements Callable<Integer> {
  @Option(names = "--seed", description = "The seed of the first sequence; the others count up.")
  long firstSeed = 1;

  @Option(names = "--sequences", description = "The number of sequences.")
  int sequenceCount = 20;

  @Option(names = "--steps", description = "Random statements per sequence.")
  int stepCount = 20;

  @Option(names = "--reads", description = "Compares reads of tables that only Spark changes.")
  boolean comparesReads;

  @Option(
      names = "--ddl",
      description = "Compares ALTER, DROP and TRUNCATE TABLE, and with --rest views.")
  boolean comparesDefinitions;

  @Option(
      names = "--procedures",
      description = "Compares branches, tags, write-audit-publish and CALL.")
  boolean comparesProcedures;

  @Option(names = "--exports", description = "Compares INSERT OVERWRITE DIRECTORY.")
  boolean comparesExports;

  @Option(
      names = "--rest",
      description = "Uses a REST catalog, and lets Spark commit during some of Lineal's commits.")
  boolean usesRestCatalog;

  @Option(names = "--directory", required = true, description = "A new directory for the tables.")
  Path directory = Path.of("");

  public static void main(String[] arguments) {
    Logger.getLogger("").setLevel(Level.WARNING);
    System.exit(new CommandLine(new TableDifferentialCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Path root = Files.createDirectory(directory).toAbsolutePath();
    Map<String, Integer> counts = new TreeMap<>();
    int differenceCount = 0;
    String location = Uris.convertToUri(root.resolve("warehouse"));
    try (RestCatalogServer catalog = usesRestCatalog ? new RestCatalogServer(location) : null;
        LinealWarehouse lineal =
            new LinealWarehouse(root, catalog == null ? location : catalog.getUrl());
        SparkWarehouse spark = new SparkWarehouse(root, lineal.getUri())) {
      for (String namespace : List.of("expected", "actual", "read")) {
        spark.readRows("CREATE NAMESPACE " + namespace);
      }
      for (long seed = firstSeed; seed < firstSeed + sequenceCount; seed++) {
        Sequence sequence;
        if (comparesReads) {
          sequence = new ReadSequence(lineal, spark, seed, counts);
        } else if (comparesDefinitions) {
          sequence = new DefinitionSequence(lineal, spark, usesRestCatalog, seed, counts);
        } else if (comparesProcedures) {
          sequence = new SnapshotSequence(lineal, spark, seed, counts);
        } else if (comparesExports) {
          sequence = new ExportSequence(lineal, spark, root.resolve("exports"), seed, counts);
        } else {
          sequence = new StatementSequence(lineal, spark, catalog, seed, counts);
        }
        try {
          sequence.runSteps(stepCount);
        } catch (AssertionError | RuntimeException e) {
          differenceCount++;
          System.out.printf(
              "Seed %d:%n  %s%n%s%n", seed, String.join("\n  ", sequence.getLog()), e);
        }
      }
    }
    counts.forEach((event, count) -> System.out.printf("%6d %s%n", count, event));
    System.out.printf("%d of %d sequences differ%n", differenceCount, sequenceCount);
    return differenceCount == 0 ? 0 : 1;
  }
}
