package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.sql.SparkComparison.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares generated queries with Spark, and writes all comparisons to files in target/. */
class SparkQueryTest {
  private static final long FIRST_SEED = Long.getLong("lineal.first_seed", 0);

  private static final String UNEXPLAINED = "unexplained";
  private static final List<Pattern> EXPLANATIONS =
      SampleValues.readLines("explained_queries.txt").stream().map(Pattern::compile).toList();

  /** The aggregates whose rounding depends on the order of their floating-point operations. */
  private static final Pattern ROUNDED =
      Pattern.compile("\\b((try_)?(sum|avg)|mean|std\\w*|var\\w+|covar\\w+|corr|regr\\w+)\\(");

  private static final Pattern NUMBER = Pattern.compile("-?\\d+\\.\\d+(E-?\\d+)?");
  private static final double RELATIVE_TOLERANCE = 1e-12;

  @TempDir static Path directory;
  private static SparkDifferential differential;

  @BeforeAll
  static void startSpark() throws IOException {
    differential = new SparkDifferential(directory);
  }

  @AfterAll
  static void stopSpark() {
    differential.close();
  }

  @Test
  void combinesClausesAsSparkDoes() throws IOException {
    compareQueries("clauses", ClauseQueries::createQuery, 40);
  }

  @Test
  void computesAggregateAndWindowFunctionsAsSparkDoes() throws IOException {
    compareQueries("aggregates", AggregateQueries::createQuery, AggregateQueries.getCallCount());
  }

  @Test
  void pivotsAsSparkDoes() throws IOException {
    compareQueries("pivots", PivotQueries::createQuery, 26);
  }

  @Test
  void computesTimeWindowsAndRangeFramesAsSparkDoes() throws IOException {
    compareQueries("time-ranges", TimeRangeQueries::createQuery, 16);
  }

  private static void compareQueries(String name, LongFunction<String> queries, int defaultCount)
      throws IOException {
    int queryCount = Integer.getInteger("lineal.query_count", defaultCount);
    Map<String, List<SparkComparison>> comparisons =
        LongStream.range(FIRST_SEED, FIRST_SEED + queryCount)
            .parallel()
            .mapToObj(seed -> differential.compareQuery(queries.apply(seed), "America/Los_Angeles"))
            .collect(
                Collectors.groupingBy(
                    SparkQueryTest::classifyComparison, TreeMap::new, Collectors.toList()));
    comparisons.forEach(
        (label, list) -> System.out.println(name + ", " + label + ": " + list.size()));
    Files.write(
        Path.of("target", "spark-" + name + ".txt"),
        comparisons.entrySet().stream()
            .flatMap(entry -> entry.getValue().stream().map(each -> entry.getKey() + "\t" + each))
            .toList());

    assertThat(comparisons.get(UNEXPLAINED)).isNullOrEmpty();
    assertThat(comparisons.get("equal rows")).hasSizeGreaterThan(queryCount / 2);
  }

  private static String classifyComparison(SparkComparison comparison) {
    if (comparison.getVerdict() == Verdict.EQUAL) {
      return comparison.lineal().kind() == EngineResult.Kind.ROWS ? "equal rows" : "both fail";
    }
    if (comparison.getVerdict() == Verdict.REFUSED) {
      return comparison.spark().kind() == EngineResult.Kind.ROWS ? "refused" : "both fail";
    }
    if (ROUNDED.matcher(comparison.sql()).find()
        && differsByRounding(comparison.lineal().text(), comparison.spark().text())) {
      return "equal but for rounding";
    }
    String line = comparison.toString();
    return EXPLANATIONS.stream().anyMatch(pattern -> pattern.matcher(line).find())
        ? "explained " + comparison.getVerdict()
        : UNEXPLAINED;
  }

  private static boolean differsByRounding(String actual, String expected) {
    if (!actual.contains("double")
        || !NUMBER
            .matcher(actual)
            .replaceAll("#")
            .equals(NUMBER.matcher(expected).replaceAll("#"))) {
      return false;
    }
    double[] left = parseNumbers(actual);
    double[] right = parseNumbers(expected);
    return IntStream.range(0, left.length)
        .allMatch(i -> Math.abs(left[i] - right[i]) <= RELATIVE_TOLERANCE * Math.abs(right[i]));
  }

  private static double[] parseNumbers(String text) {
    return NUMBER
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .mapToDouble(Double::parseDouble)
        .toArray();
  }
}
