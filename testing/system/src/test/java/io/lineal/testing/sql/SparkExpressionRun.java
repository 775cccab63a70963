package io.lineal.testing.sql;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares templates with Spark over sampled argument types and values, and counts the verdicts.
 */
final class SparkExpressionRun {
  private static final List<String> TIME_ZONES = List.of("UTC", "America/Los_Angeles");
  private static final int ROW_COUNT = 16;
  private static final int MAX_ATTEMPTS_PER_SAMPLE = 8;
  private static final List<Pattern> EXPLANATIONS =
      Stream.of("explained.txt", "accepted.txt")
          .flatMap(name -> SampleValues.readLines(name).stream())
          .map(Pattern::compile)
          .toList();

  private static final Pattern TRANSCENDENTAL_RESULTS =
      Pattern.compile(
          "^DIFFERENT (?:a?(?:sin|cos|tan)h?|cot|sec|csc|cbrt)\\(.* Lineal: double = \\[([-.E\\d]+)]"
              + " \\| Spark: double = \\[([-.E\\d]+)]");

  private static final Pattern NEGATED_DECIMALS =
      Pattern.compile(
          "^DIFFERENT (?:- |negative\\(|abs\\().* Lineal: (decimal\\S+) = \\[([-.\\d]+)]"
              + " \\| Spark: \\1 = \\[([-.\\d]+)]");

  private final SparkDifferential differential;
  private final long seed;
  private final int sampleCount;
  private final Set<String> confirmedTemplates = new HashSet<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<String, List<SparkComparison>> unexplained = new TreeMap<>();

  /**
   * @param sampleCount how many lists of argument types, among those that Lineal accepts, to
   *     compare for each template. Half of them follow a signature
   */
  SparkExpressionRun(SparkDifferential differential, long seed, int sampleCount) {
    this.differential = differential;
    this.seed = seed;
    this.sampleCount = sampleCount;
  }

  void compareTemplates(List<ExpressionTemplate> templates, int threadCount) {
    try (ForkJoinPool pool = new ForkJoinPool(threadCount)) {
      templates.stream()
          .map(template -> pool.submit(() -> compareTemplate(template)))
          .toList()
          .forEach(task -> task.join());
    }
  }

  /** Returns the number of expressions by verdict. */
  Map<String, Long> getCounts() {
    return counts;
  }

  /** Returns the templates for which both engines gave the same value at least once. */
  Set<String> getConfirmedTemplates() {
    return confirmedTemplates;
  }

  /** Returns the differences that explained.txt and accepted.txt lack, by template. */
  Map<String, List<SparkComparison>> getUnexplained() {
    return unexplained;
  }

  private void compareTemplate(ExpressionTemplate template) {
    Random random = new Random(seed * 1_000_003 + template.text().hashCode());
    SampleValues values = new SampleValues(template);
    if (template.getParameterCount() == 0) {
      TIME_ZONES.forEach(
          zone -> addComparison(template, differential.compareExpression(template.text(), zone)));
      return;
    }
    int remainingCount = sampleCount;
    for (List<String> types : listArgumentTypes(template, values, random)) {
      if (compareTypes(template, values, types, random) && --remainingCount == 0) {
        return;
      }
    }
  }

  /** Alternates between the signatures and all combinations; above two parameters, a sample. */
  private List<List<String>> listArgumentTypes(
      ExpressionTemplate template, SampleValues values, Random random) {
    List<String> all = values.listTypes();
    int count = template.getParameterCount();
    List<List<String>> combinations = new ArrayList<>();
    for (String first : all) {
      for (String second : all) {
        List<String> types = drawDeclaredTypes(template, values, random);
        int index = random.nextInt(count);
        types.set(count > 2 ? index : 0, first);
        if (count == 2 || (count > 2 && random.nextBoolean())) {
          types.set(count > 2 ? (index + 1) % count : 1, second);
        }
        combinations.add(types);
      }
    }
    Collections.shuffle(combinations, random);
    // Most overloads that an implicit cast can hide take one other type in place of STRING.
    List<List<String>> substitutions = new ArrayList<>();
    for (String type : all) {
      List<String> declared = drawDeclaredTypes(template, values, random);
      declared.replaceAll(each -> each.equals("STRING") ? type : each);
      substitutions.add(declared);
    }
    Collections.shuffle(substitutions, random);
    for (int i = 0; i < substitutions.size(); i++) {
      combinations.add(2 * i, substitutions.get(i));
    }
    return combinations.stream()
        .distinct()
        .flatMap(types -> Stream.of(drawDeclaredTypes(template, values, random), types))
        .limit((long) MAX_ATTEMPTS_PER_SAMPLE * sampleCount)
        .toList();
  }

  private static List<String> drawDeclaredTypes(
      ExpressionTemplate template, SampleValues values, Random random) {
    List<String> signature = SampleValues.drawElement(template.signatures(), random);
    String variable = values.drawType("T", random);
    List<String> types = new ArrayList<>();
    for (int i = 0; i < template.getParameterCount(); i++) {
      String declared = i < signature.size() ? signature.get(i) : "T";
      types.add(declared.equals("T") ? variable : values.drawType(declared, random));
    }
    return types;
  }

  /** Passes the arguments as columns, as literals, and mixed. Returns false if all are refused. */
  private boolean compareTypes(
      ExpressionTemplate template, SampleValues values, List<String> types, Random random) {
    String zone = SampleValues.drawElement(TIME_ZONES, random);
    List<List<String>> rows =
        Stream.generate(
                () ->
                    IntStream.range(0, types.size())
                        .mapToObj(i -> values.drawValue(types.get(i), i, random))
                        .toList())
            .limit(ROW_COUNT)
            .distinct()
            .toList();
    List<SparkComparison> comparisons =
        new ArrayList<>(
            differential.compareRows(template.fillPlaceholders(i -> "c" + i), rows, zone));
    List<String> literals = rows.getFirst();
    comparisons.add(differential.compareExpression(template.fillPlaceholders(literals::get), zone));
    if (types.size() > 1) {
      int columnIndex = random.nextInt(3) > 0 ? 0 : random.nextInt(types.size());
      String mixed =
          template.fillPlaceholders(i -> i == columnIndex ? "c0" : rows.getLast().get(i));
      comparisons.addAll(
          differential.compareRows(
              mixed,
              rows.stream().map(row -> List.of(row.get(columnIndex))).distinct().toList(),
              zone));
    }
    comparisons.forEach(comparison -> addComparison(template, comparison));
    return comparisons.stream()
        .anyMatch(comparison -> comparison.getVerdict() != SparkComparison.Verdict.REFUSED);
  }

  private void addComparison(ExpressionTemplate template, SparkComparison comparison) {
    boolean isDifference = !comparison.isEqualOrRefused();
    String line = isDifference ? comparison.toString() : "";
    boolean isExplained =
        isDifference
            && (differsInLastBits(line)
                || differsByDecimalRounding(line)
                || EXPLANATIONS.stream().anyMatch(pattern -> pattern.matcher(line).find()));
    synchronized (this) {
      counts.merge((isExplained ? "explained " : "") + comparison.getVerdict(), 1L, Long::sum);
      if (comparison.getVerdict() == SparkComparison.Verdict.EQUAL
          && comparison.lineal().kind() == EngineResult.Kind.ROWS) {
        confirmedTemplates.add(template.text());
      }
      if (isDifference && !isExplained) {
        unexplained.computeIfAbsent(template.text(), _ -> new ArrayList<>()).add(comparison);
      }
    }
  }

  /** Spark rounds a negated decimal to 34 digits, so that {@code x + -x} is not zero. */
  private static boolean differsByDecimalRounding(String line) {
    Matcher matcher = NEGATED_DECIMALS.matcher(line);
    return matcher.find()
        && new BigDecimal(matcher.group(2), MathContext.DECIMAL128)
                .compareTo(new BigDecimal(matcher.group(3)))
            == 0;
  }

  /** Spark uses Math, whose last bits depend on the processor, and Lineal uses StrictMath. */
  private static boolean differsInLastBits(String line) {
    Matcher matcher = TRANSCENDENTAL_RESULTS.matcher(line);
    if (!matcher.find()) {
      return false;
    }
    double expected = Double.parseDouble(matcher.group(2));
    return Math.abs(Double.parseDouble(matcher.group(1)) - expected) <= 2 * Math.ulp(expected);
  }
}
