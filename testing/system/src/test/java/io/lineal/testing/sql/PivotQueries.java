package io.lineal.testing.sql;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates a PIVOT whose cells have no row, only NULL, or both NULL and values. Spark's rules
 * depend on the types of all aggregates, so a second aggregate varies them.
 */
final class PivotQueries {
  private static final List<String> CALLS =
      List.of(
          "first(x)",
          "last(x)",
          "first_value(x, false)",
          "last_value(x) RESPECT NULLS",
          "first(x) IGNORE NULLS",
          "first(x) IS NULL",
          "array(last(x))",
          "first(x) FILTER (WHERE x IS NULL OR g > 0)",
          "count(x)",
          "count(DISTINCT x)",
          "min(x)",
          "coalesce(max(x), first(x))",
          "size(collect_list(x))");
  private static final List<String> TYPES =
      List.of("STRING", "STRING", "INT", "DECIMAL(5,2)", "DATE", "BOOLEAN", "ARRAY<INT>");
  private static final List<String> OTHER_CALLS =
      List.of("", "", ", count(*) AS b", ", max(string(x)) AS b");
  private static final SampleValues VALUES =
      new SampleValues(new ExpressionTemplate("Aggregates", "", List.of()));

  private PivotQueries() {}

  static String createQuery(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    String type = SampleValues.drawElement(TYPES, random);
    String rows =
        IntStream.range(0, 12)
            .mapToObj(
                i ->
                    "(%d, %s, %s)"
                        .formatted(
                            i / 7,
                            SampleValues.drawElement(List.of("'a'", "'a'", "'b'", "NULL"), random),
                            random.nextBoolean()
                                ? "CAST(NULL AS " + type + ")"
                                : VALUES.drawValue(type, 0, random)))
            .collect(Collectors.joining(", "));
    return "SELECT * FROM (SELECT * FROM VALUES %s t(g, n, x)) PIVOT (%s AS a%s FOR n IN ('a', 'b', 'c', NULL))"
        .formatted(
            rows,
            CALLS.get(Math.floorMod(seed, CALLS.size())),
            SampleValues.drawElement(OTHER_CALLS, random));
  }
}
