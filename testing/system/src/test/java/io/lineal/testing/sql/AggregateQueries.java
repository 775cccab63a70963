package io.lineal.testing.sql;

import io.lineal.functions.BuiltInFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates a query with one aggregate or window function over edge values of one type. The columns
 * are x and y, the group g, a unique key i and a key k with ties. Consecutive seeds cycle through
 * all calls.
 */
final class AggregateQueries {
  /** The arguments of the aggregates that take more than one column. */
  private static final Map<String, List<String>> ARGUMENTS =
      Map.of(
          "count", List.of("x", "x, y", "*"),
          "corr|covar_.*|regr_.*", List.of("x, y"),
          "m.._by", List.of("x, i", "x, x"),
          "first.*|last.*|any_value", List.of("x", "x, true"),
          "string_agg|listagg", List.of("x", "x, ';'"),
          "percentile", List.of("x, 0.3", "x, array(0, 0.5, 1)"),
          "percentile_approx|approx_percentile", List.of("x, 0.5", "x, array(0, 0.25, 1), 1000"),
          "percentile_(cont|disc)", List.of("0.3) WITHIN GROUP (ORDER BY x"),
          "approx_count_distinct", List.of("x", "x, 0.1"));

  private static final List<String> WINDOW_CALLS =
      List.of(
          "row_number() OVER (PARTITION BY x ORDER BY i)",
          "ntile(3) OVER (ORDER BY x%s, i)",
          "rank() OVER (PARTITION BY g ORDER BY x%s)",
          "dense_rank() OVER (ORDER BY x%s)",
          "percent_rank() OVER (PARTITION BY g ORDER BY x%s)",
          "cume_dist() OVER (PARTITION BY g ORDER BY x%s)",
          "count(*) OVER (ORDER BY x%s RANGE BETWEEN 1 PRECEDING AND 2.5 FOLLOWING)",
          "count(*) OVER (ORDER BY x%s RANGE BETWEEN 1 FOLLOWING AND 7 FOLLOWING)",
          "count(*) OVER (ORDER BY x%s RANGE BETWEEN INTERVAL 1 DAY PRECEDING AND CURRENT ROW)",
          "count(*) OVER (ORDER BY x%s RANGE BETWEEN CURRENT ROW AND INTERVAL 1 MONTH FOLLOWING)");

  private static final List<String> OFFSET_CALLS =
      List.of(
          "lag(x)",
          "lag(x, 2, y)",
          "lag(x, 0, y)",
          "lead(x, -1, y)",
          "lead(x, 0)",
          "lead(x, 2, y)",
          "nth_value(x, 2)");

  private static final List<String> CALLS =
      Stream.of(
              listAggregateCalls(),
              WINDOW_CALLS,
              OFFSET_CALLS,
              List.of(
                  "listagg(x, ';') WITHIN GROUP (ORDER BY i DESC)",
                  "listagg(DISTINCT x) WITHIN GROUP (ORDER BY x)"))
          .flatMap(List::stream)
          .toList();

  private static final SampleValues VALUES =
      new SampleValues(new ExpressionTemplate("Aggregates", "", List.of()));
  private static final List<String> BOUNDS =
      List.of(
          "UNBOUNDED PRECEDING",
          "2 PRECEDING",
          "1 PRECEDING",
          "CURRENT ROW",
          "1 FOLLOWING",
          "2 FOLLOWING",
          "UNBOUNDED FOLLOWING");

  private final Random random;
  private final String call;

  private AggregateQueries(long seed) {
    random = new Random(new Random(seed).nextLong());
    call = CALLS.get(Math.floorMod(seed, CALLS.size()));
  }

  static int getCallCount() {
    return CALLS.size();
  }

  static String createQuery(long seed) {
    return new AggregateQueries(seed).createSelect();
  }

  private static List<String> listAggregateCalls() {
    return IntStream.range(0, BuiltInFunctions.FAMILY_COUNT)
        .mapToObj(i -> BuiltInFunctions.createFamily(i).indexFunctions().entrySet())
        .flatMap(Set::stream)
        .filter(entry -> entry.getValue().overloads().getFirst().isAggregate())
        .map(Map.Entry::getKey)
        .sorted()
        .flatMap(
            name ->
                ARGUMENTS.entrySet().stream()
                    .filter(entry -> name.matches(entry.getKey()))
                    .map(Map.Entry::getValue)
                    .findFirst()
                    .orElse(List.of("x"))
                    .stream()
                    .map(arguments -> name + "(" + arguments + ")"))
        .toList();
  }

  private String createSelect() {
    String source = createSource();
    String direction = draw("", " DESC", " NULLS LAST", " DESC NULLS FIRST");
    if (WINDOW_CALLS.contains(call)) {
      return "SELECT i, " + call.formatted(direction) + " FROM " + source;
    }
    boolean skipsNulls = call.matches("(lag|lead|nth_value).*|(first|last|any_value).*\\(x\\)");
    String nullTreatment = skipsNulls ? draw("", " IGNORE NULLS", " RESPECT NULLS") : "";
    String filter = OFFSET_CALLS.contains(call) ? "" : draw("", "", " FILTER (WHERE i % 3 > 0)");
    boolean observesOrder =
        skipsNulls
            || call.matches("(first|last|any_value|collect_list|array_agg|string_agg|listagg).*");
    if (OFFSET_CALLS.contains(call) || (random.nextInt(3) == 0 && !call.startsWith("mode"))) {
      String window =
          call.matches("(lag|lead).*")
              ? "ORDER BY i" + direction
              : call.matches("median.*|.*WITHIN.*") ? "" : createFrame(direction, observesOrder);
      return "SELECT i, %s FROM %s"
          .formatted(
              sortSet(call + filter + nullTreatment + " OVER (PARTITION BY g " + window + ")"),
              source);
    }
    boolean distinct =
        !observesOrder && !call.matches("mode.*|.*(\\*|WITHIN).*") && random.nextInt(3) == 0;
    String value =
        sortSet(
            (distinct ? call.replaceFirst("\\(", "(DISTINCT ") : call)
                + (call.startsWith("mode") ? "" : filter)
                + nullTreatment);
    String input =
        observesOrder ? "(SELECT * FROM " + source + " ORDER BY i" + direction + ")" : source;
    return draw(
            "SELECT g, %s FROM %s GROUP BY g",
            "SELECT g, %s FROM %s GROUP BY g",
            // Beside a distinct aggregate, Spark loses the order of its input.
            "SELECT g, %s, count(" + (observesOrder ? "" : "DISTINCT ") + "k) FROM %s GROUP BY g",
            "SELECT %s FROM %s WHERE g = 0",
            "SELECT %s FROM %s WHERE g = 0",
            "SELECT %s FROM %s WHERE g > 9")
        .formatted(value, input);
  }

  private String sortSet(String value) {
    return call.startsWith("collect_set") ? "sort_array(" + value + ")" : value;
  }

  private String createFrame(String direction, boolean observesOrder) {
    int start = random.nextInt(BOUNDS.size() - 1);
    String bounds =
        " BETWEEN "
            + BOUNDS.get(start)
            + " AND "
            + BOUNDS.get(random.nextInt(Math.max(start, 1), BOUNDS.size()));
    String order = "ORDER BY " + (observesOrder ? "i" : "k") + direction;
    return draw(order, order + " RANGE" + bounds, "ORDER BY i" + direction + " ROWS" + bounds);
  }

  /** Group 0 has several values, group 1 has one, and group 2 has only NULL. */
  private String createSource() {
    String type = drawType();
    String otherType = random.nextInt(4) == 0 ? drawType() : type;
    List<String> values = new ArrayList<>();
    for (int i = random.nextInt(2, 6); i > 0; i--) {
      values.add(random.nextInt(5) == 0 ? "NULL" : VALUES.drawValue(type, 0, random));
    }
    // Duplicates matter to DISTINCT, and a majority leaves mode without a tie.
    String repeated =
        Stream.generate(() -> VALUES.drawValue(type, 0, random))
            .filter(value -> !value.startsWith("CAST(NULL"))
            .findFirst()
            .orElseThrow();
    for (int i = call.startsWith("mode") ? 6 : random.nextInt(3); i > 0; i--) {
      values.add(repeated);
    }
    int groupSize = values.size();
    values.addAll(List.of(repeated, "NULL"));
    return IntStream.range(0, values.size())
        .mapToObj(
            i ->
                "(%d, %d, %s, %s, %s)"
                    .formatted(
                        Math.max(i - groupSize + 1, 0),
                        i,
                        draw("0", "1", "1", "3", "CAST(NULL AS INT)"),
                        values.get(i),
                        VALUES.drawValue(otherType, 0, random)))
        .collect(Collectors.joining(", ", "VALUES ", " t(g, i, k, x, y)"));
  }

  private String drawType() {
    String usualType =
        call.matches("(bool_|count_if|every|any\\(|some).*")
            ? "BOOLEAN"
            : call.contains("INTERVAL") ? draw("DATE", "TIMESTAMP", "TIMESTAMP_NTZ") : "NUMERIC";
    return VALUES.drawType(random.nextBoolean() ? usualType : "T", random);
  }

  private String draw(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
