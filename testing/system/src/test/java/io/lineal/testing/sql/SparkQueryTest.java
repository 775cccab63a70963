package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.sql.SparkComparison.Verdict;
import io.lineal.testsupport.Slow;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares generated queries with Spark, and writes all comparisons to files in target/. */
@Slow
class SparkQueryTest {
  private static final long FIRST_SEED = Long.getLong("lineal.first_seed", 0);

  private static final String TIME_ZONE = "America/Los_Angeles";
  private static final String UNEXPLAINED = "unexplained";
  private static final List<Pattern> EXPLANATIONS =
      SampleValues.readLines("explained_queries.txt").stream().map(Pattern::compile).toList();

  /** The aggregates whose rounding depends on the order of their floating-point operations. */
  private static final Pattern ROUNDED =
      Pattern.compile("\\b((try_)?(sum|avg)|mean|std\\w*|var\\w+|covar\\w+|corr|regr\\w+)\\(");

  private static final Pattern APPROXIMATE_PERCENTILE =
      Pattern.compile("percentile_approx|approx_percentile");
  private static final Pattern INNER_LIST = Pattern.compile("(?<=\\[|, )\\[([^\\[\\]]*)]");
  private static final Pattern FILTERED_DISTINCT =
      Pattern.compile("\\(DISTINCT x(.*? FILTER \\(WHERE ([^)]*)\\))");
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
    compareQueries("clauses", ClauseQueries::createQuery, SparkQueryTest::matchesLayeredQuery, 40);
  }

  @Test
  void computesAggregateAndWindowFunctionsAsSparkDoes() throws IOException {
    compareQueries(
        "aggregates",
        AggregateQueries::createQuery,
        (_, comparison) -> matchesExactSum(comparison) || matchesFilteredArgument(comparison),
        AggregateQueries.getCallCount());
  }

  /** Covers linear counting, the bias correction and the raw estimate. */
  @ParameterizedTest
  @CsvSource({"0.39, 16", "0.25, 32", "0.18, 64", "0.05, 512", "0.02, 4096"})
  void estimatesDistinctCountsAsSparkDoes(double deviation, int registerCount) {
    SparkComparison comparison =
        differential.compareQuery(
            "SELECT g, approx_count_distinct(id %% (g * %d) + g * 1000000, %s) FROM range(%d), range(1, 25) r(g) GROUP BY g"
                .formatted(registerCount / 4, deviation, registerCount * 6),
            TIME_ZONE);

    assertThat(comparison.lineal().kind()).isEqualTo(EngineResult.Kind.ROWS);
    assertThat(comparison.lineal()).isEqualTo(comparison.spark());
  }

  /** Constants run from before to after a clock change, and the rows are around it. */
  @ParameterizedTest
  @CsvSource({
    "TIMESTAMP_NTZ, 2024-03-10 01:10:00, TIMESTAMP, 0",
    "TIMESTAMP, 2024-11-03 00:10:00, TIMESTAMP_NTZ, 7"
  })
  void comparesCastTimestampsAsSparkDoesOrRefuses(
      String sourceType, String firstTime, String targetType, int refusalCount) {
    List<SparkComparison> comparisons = new ArrayList<>();
    for (String time : List.of("00:30", "01:00", "01:30", "02:00", "03:00", "03:15", "04:00")) {
      for (String condition :
          List.of(
              "%s >= %s",
              "%s <= %s",
              "%2$s > %1$s",
              "%s IN (%s)",
              "%s BETWEEN %2$s AND %2$s + INTERVAL 1 DAY")) {
        String constant = "%s '%s %s:00'".formatted(targetType, firstTime.substring(0, 10), time);
        comparisons.add(
            differential.compareQuery(
                "SELECT id FROM (SELECT id, %s '%s' + id * INTERVAL 10 MINUTES t FROM range(24)) WHERE %s"
                    .formatted(
                        sourceType, firstTime, condition.formatted("t::" + targetType, constant)),
                TIME_ZONE));
      }
    }

    assertThat(comparisons).allMatch(SparkComparison::isEqualOrRefused);
    assertThat(comparisons)
        .filteredOn(comparison -> comparison.lineal().kind() != EngineResult.Kind.ROWS)
        .hasSize(refusalCount);
  }

  /** Spark substitutes variables before it parses, so it gets the literal's text in two parts. */
  @Test
  void rawReplacementStringNamesAGroup() {
    String query = "SELECT regexp_replace('ab', '(?<last>b)', %s)";

    EngineResult result =
        differential.compareQuery(query.formatted("r'-${last}'"), TIME_ZONE).lineal();

    assertThat(result.text()).isEqualTo("string = ['a-b']");
    assertThat(result)
        .isEqualTo(differential.runInSpark(query.formatted("'-$' || '{last}'"), TIME_ZONE));
  }

  @ParameterizedTest
  @ValueSource(strings = {"BROADCAST(a)", "BROADCAST(b)", "MERGE(a)", "SHUFFLE_HASH(a)"})
  void computesEachJoinKeyForAllRowsAsSparkDoes(String hint) {
    SparkComparison comparison =
        differential.compareQuery(
            "SELECT /*+ %s */ count(*) FROM range(3) a JOIN range(1, 3) b ON a.id = b.id AND 2 DIV a.id = 2 DIV b.id"
                .formatted(hint),
            TIME_ZONE);

    assertThat(comparison.lineal().text()).startsWith("FAILED").contains("division by zero");
    assertThat(comparison.spark().text()).startsWith("FAILED").contains("DIVIDE_BY_ZERO");
  }

  @Test
  void castsAllRowsOfASharedRandomViewAsSparkDoes() {
    SparkComparison comparison =
        differential.compareQuery(
            "WITH v AS (SELECT * FROM (SELECT id, int(if(id = 0, 'x', '1')) n FROM range(3)) WHERE rand() + id < 2)"
                + " SELECT max(n) FROM v WHERE id > 0 UNION ALL SELECT count(*) FROM v",
            TIME_ZONE);

    assertThat(comparison.lineal().text()).startsWith("FAILED CAST('x' AS INT)");
    assertThat(comparison.spark().text()).startsWith("FAILED [CAST_INVALID_INPUT]");
  }

  @Test
  void dividesInTheRowsThatQualifyRejectsAsSparkDoes() {
    SparkComparison comparison =
        differential.compareQuery(
            "SELECT 6 DIV (1 - id) FROM range(2) QUALIFY row_number() OVER (ORDER BY id) = 1",
            TIME_ZONE);

    assertThat(comparison.lineal().text()).startsWith("FAILED").contains("division by zero");
    assertThat(comparison.spark().text()).startsWith("FAILED [DIVIDE_BY_ZERO]");
  }

  @Test
  void pivotsAsSparkDoes() throws IOException {
    compareQueries("pivots", PivotQueries::createQuery, (_, _) -> false, 26);
  }

  @Test
  void computesTimeWindowsAndRangeFramesAsSparkDoes() throws IOException {
    compareQueries("time-ranges", TimeRangeQueries::createQuery, (_, _) -> false, 16);
  }

  /** Spark fails to resolve some standard SQL, but runs it with one subquery for each clause. */
  private static boolean matchesLayeredQuery(long seed, SparkComparison comparison) {
    return comparison.getVerdict() == Verdict.ACCEPTED
        && comparison
            .lineal()
            .equals(differential.runInSpark(ClauseQueries.createReference(seed), TIME_ZONE));
  }

  /**
   * Whether a partial sum overflows in Spark depends on the row order, so it only lists the terms.
   */
  private static boolean matchesExactSum(SparkComparison comparison) {
    String overflow =
        comparison.sql().contains(" try_sum(")
            ? ".*NULL.*"
            : "FAILED \\[(INTERVAL_)?ARITHMETIC_OVERFLOW.*";
    String listing = comparison.sql().replaceFirst(" (try_)?sum\\(", " collect_list(");
    if (!comparison.spark().text().matches(overflow)
        || !comparison.lineal().text().matches("(int, )?(bigint|decimal|interval).*")
        || listing.equals(comparison.sql())) {
      return false;
    }
    String terms = differential.runInSpark(listing, TIME_ZONE).text();
    String sums =
        INNER_LIST
            .matcher(terms)
            .replaceAll(
                list ->
                    Stream.of(list.group(1).split(", "))
                        .filter(term -> !term.isEmpty())
                        .map(BigDecimal::new)
                        .reduce(BigDecimal::add)
                        .map(BigDecimal::toString)
                        .orElse("NULL"));
    return comparison.lineal().text().endsWith(sums.replaceFirst(".*? = ", " = "));
  }

  /** With DISTINCT, Spark also casts the rows that FILTER rejects, so it gets NULL for them. */
  private static boolean matchesFilteredArgument(SparkComparison comparison) {
    String equivalent =
        FILTERED_DISTINCT.matcher(comparison.sql()).replaceFirst("(DISTINCT IF($2, x, NULL)$1");
    return comparison.spark().text().startsWith("FAILED [CAST_INVALID_INPUT]")
        && !equivalent.equals(comparison.sql())
        && comparison.lineal().equals(differential.runInSpark(equivalent, TIME_ZONE));
  }

  /** {@code matchesEquivalent} compares Lineal's rows with Spark's for an equivalent query. */
  private static void compareQueries(
      String name,
      LongFunction<String> queries,
      BiPredicate<Long, SparkComparison> matchesEquivalent,
      int defaultCount)
      throws IOException {
    int queryCount = Integer.getInteger("lineal.query_count", defaultCount);
    Map<String, List<SparkComparison>> comparisons =
        LongStream.range(FIRST_SEED, FIRST_SEED + queryCount)
            .parallel()
            .mapToObj(
                seed -> {
                  SparkComparison comparison =
                      differential.compareQuery(queries.apply(seed), TIME_ZONE);
                  return Map.entry(
                      !comparison.isEqualOrRefused() && matchesEquivalent.test(seed, comparison)
                          ? "equal to an equivalent query"
                          : classifyComparison(comparison),
                      comparison);
                })
            .collect(
                Collectors.groupingBy(
                    Map.Entry::getKey,
                    TreeMap::new,
                    Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
    comparisons.forEach(
        (label, list) -> System.out.println(name + ", " + label + ": " + list.size()));
    // Unlike a writer, getBytes accepts an unpaired surrogate.
    Files.write(
        Path.of("target", "spark-" + name + ".txt"),
        comparisons.entrySet().stream()
            .flatMap(entry -> entry.getValue().stream().map(each -> entry.getKey() + "\t" + each))
            .collect(Collectors.joining("\n", "", "\n"))
            .getBytes(StandardCharsets.UTF_8));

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
    if (APPROXIMATE_PERCENTILE.matcher(comparison.sql()).find()
        && comparison.spark().kind() == EngineResult.Kind.ROWS
        && equalsAsDoubles(comparison.lineal().text(), comparison.spark().text())) {
      return "equal as doubles";
    }
    String line = comparison.toString();
    return EXPLANATIONS.stream().anyMatch(pattern -> pattern.matcher(line).find())
        ? "explained " + comparison.getVerdict()
        : UNEXPLAINED;
  }

  /**
   * Spark converts each input of percentile_approx to a double. The largest value of a decimal type
   * then exceeds the type, and becomes NULL.
   */
  private static boolean equalsAsDoubles(String actual, String expected) {
    String[] left = actual.split("[\\[\\] ,;]", -1);
    String[] right = expected.split("[\\[\\] ,;]", -1);
    return left.length == right.length
        && IntStream.range(0, left.length)
            .allMatch(
                i ->
                    left[i].equals(right[i])
                        || (right[i].equals("NULL") && left[i].matches("-?(0\\.)?[9.]{16,}"))
                        || convertToDouble(left[i]) == convertToDouble(right[i]));
  }

  /** Returns a number, the microseconds of a timestamp, or NaN. */
  private static double convertToDouble(String text) {
    if (text.matches("[-+\\d]+T[:.\\d]+Z?")) {
      LocalDateTime time = LocalDateTime.parse(text.replace("Z", ""));
      return ChronoUnit.MICROS.between(LocalDate.EPOCH.atStartOfDay(), time);
    }
    return text.matches("-?[.\\d]{16,}") ? Double.parseDouble(text) : Double.NaN;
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
