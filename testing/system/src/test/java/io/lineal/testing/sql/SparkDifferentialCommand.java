package io.lineal.testing.sql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The program behind {@code bin/spark-differential}. */
@Command(
    name = "spark-differential",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Prints each unexplained difference from Spark, and exits with 1 if there is one.")
final class SparkDifferentialCommand implements Callable<Integer> {
  @Option(names = "--seed", description = "Selects the argument types and values.")
  long seed = 1;

  @Option(
      names = "--family",
      description = "A regular expression for titles in docs/reference/functions.md.")
  Pattern family = Pattern.compile("");

  @Option(names = "--template", description = "A regular expression for calls, such as ^lpad.")
  Pattern template = Pattern.compile("");

  @Option(names = "--samples", description = "Lists of argument types per template.")
  int sampleCount = 40;

  @Option(names = "--threads", description = "Concurrent comparisons.")
  int threadCount = 4;

  @Option(names = "--queries", description = "Compares this file instead, one query per line.")
  Path queryFile;

  @Option(names = "--time-zone", description = "The time zone of --queries.")
  String timeZone = "America/Los_Angeles";

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SparkDifferentialCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Path directory = Files.createTempDirectory("spark-differential");
    try (SparkDifferential differential = new SparkDifferential(directory)) {
      return (queryFile == null ? compareTemplates(differential) : compareQueries(differential))
          ? 0
          : 1;
    } finally {
      org.assertj.core.util.Files.delete(directory.toFile());
    }
  }

  private boolean compareTemplates(SparkDifferential differential) {
    List<ExpressionTemplate> templates =
        ExpressionTemplate.listTemplates().stream()
            .filter(each -> family.matcher(each.family()).find())
            .filter(each -> template.matcher(each.text()).find())
            .toList();
    SparkExpressionRun run = new SparkExpressionRun(differential, seed, sampleCount);
    run.compareTemplates(templates, threadCount);
    run.getUnexplained()
        .forEach((text, list) -> list.forEach(each -> System.out.println(text + "\t" + each)));
    System.out.println(
        "Without a value in common: "
            + templates.stream()
                .map(ExpressionTemplate::text)
                .filter(text -> !run.getConfirmedTemplates().contains(text))
                .toList());
    System.out.println(templates.size() + " templates: " + run.getCounts());
    return run.getUnexplained().isEmpty();
  }

  private boolean compareQueries(SparkDifferential differential) throws IOException {
    List<SparkComparison> comparisons =
        Files.readAllLines(queryFile).stream()
            .filter(line -> !line.isBlank())
            .map(sql -> differential.compareQuery(sql, timeZone))
            .toList();
    comparisons.forEach(System.out::println);
    return comparisons.stream().allMatch(SparkComparison::isEqualOrRefused);
  }
}
