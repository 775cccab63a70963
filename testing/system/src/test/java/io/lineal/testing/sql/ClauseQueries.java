package io.lineal.testing.sql;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates a query that combines grouping sets, generators, windows, HAVING, QUALIFY, DISTINCT and
 * ORDER BY. Its rows do not depend on the order of ties.
 */
final class ClauseQueries {
  /** Each line lists spellings of one expression. */
  private static final List<List<String>> KEYS =
      List.of(
          List.of("a", "t.a", "A"),
          List.of("b", "`b`"),
          List.of("c"),
          List.of("a + b", "b + a", "(t.a + b)"),
          List.of("a - b"),
          List.of("b - a"),
          List.of("a + b + c", "c + (b + a)"),
          List.of("a % 2"),
          List.of("int(a < b)", "int(b > a)", "int(NOT a >= b)"),
          List.of("coalesce(a, 0)"),
          List.of("greatest(a, c)", "greatest(c, a)"),
          List.of("CASE WHEN a = 1 THEN b END", "CASE WHEN 1 = a THEN b END"),
          List.of("4 + 5", "5 + 4"),
          List.of("length('xy')"));

  private final Random random;
  private final List<List<String>> keys = new ArrayList<>();
  private final List<String> aliases = new ArrayList<>();
  private final List<String> items = new ArrayList<>();
  private boolean isAggregated;
  private boolean hasSets;

  private ClauseQueries(long seed) {
    random = new Random(new Random(seed).nextLong());
  }

  static String createQuery(long seed) {
    return new ClauseQueries(seed).createSelect().formatQuery();
  }

  static String createReference(long seed) {
    return new ClauseQueries(seed).createSelect().formatLayers();
  }

  private ClauseQuery createSelect() {
    isAggregated = random.nextInt(4) > 0;
    String groupBy = isAggregated && random.nextInt(8) > 0 ? createGroupBy() : "";
    if (isAggregated) {
      addItem(ClauseQuery.markValue(createAggregate()));
    }
    for (int i = random.nextInt(1, 4); i > 0; i--) {
      addItem(random.nextInt(4) == 0 ? createWindow(this::createValue) : createValue());
    }
    String generator = random.nextInt(3) == 0 ? createGenerator() : "";
    String select = draw("SELECT", "SELECT", "SELECT DISTINCT");
    String source = createSource();
    String having = isAggregated && random.nextInt(3) == 0 ? createCondition() : "";
    String qualify =
        random.nextInt(5) == 0 ? createWindow(this::createOutputValue) + draw(" > 1", " <= 2") : "";
    String orderBy = random.nextInt(4) == 0 ? createOrderBy() : "";
    return new ClauseQuery(
        isAggregated,
        keys.containsAll(KEYS.subList(0, 2)),
        select,
        items,
        generator,
        aliases,
        source,
        groupBy,
        having,
        qualify,
        orderBy);
  }

  private String createSource() {
    return "VALUES (1, 1, 2), "
        + joinDraws(
            random.nextInt(1, 6),
            () -> "(" + joinDraws(3, () -> draw("0", "1", "2", "3", "NULL")) + ")")
        + " t(a, b, c) "
        + draw(
            "",
            "",
            "",
            "",
            "WHERE a > 9",
            "WHERE b < 2",
            "LATERAL VIEW explode(array(a, b)) v AS e",
            "LATERAL VIEW OUTER posexplode(filter(array(a, c), n -> n > 1)) v AS p, e");
  }

  private String createGroupBy() {
    List<List<String>> candidates = new ArrayList<>(KEYS);
    Collections.shuffle(candidates.subList(random.nextBoolean() ? 0 : 2, KEYS.size()), random);
    keys.addAll(candidates.subList(0, random.nextInt(1, 4)));
    List<String> references = new ArrayList<>();
    for (List<String> spellings : keys) {
      String key = SampleValues.drawElement(spellings, random);
      if (random.nextBoolean()) {
        addItem(ClauseQuery.markValue(key));
        key = draw(key, aliases.getLast(), Integer.toString(items.size()));
      }
      references.add(key);
    }
    String list = String.join(", ", references);
    hasSets = random.nextInt(5) > 0;
    if (!hasSets) {
      return "GROUP BY " + list;
    }
    String sets =
        joinDraws(
            random.nextInt(1, 4), () -> "(" + joinDraws(random.nextInt(3), this::drawKey) + ")");
    return "GROUP BY "
        + draw(
            "ROLLUP(" + list + ")",
            "CUBE(" + list + ")",
            list + draw(" WITH ROLLUP", " WITH CUBE"),
            list + " GROUPING SETS (" + sets + ")",
            "GROUPING SETS (" + sets + ", (" + list + "))",
            drawKey() + ", ROLLUP(" + list + ")",
            "ROLLUP((" + list + "), " + drawKey() + "), CUBE(" + drawKey() + ")");
  }

  private void addItem(String expression) {
    aliases.add("x" + aliases.size());
    items.add(expression + " AS " + aliases.getLast());
  }

  private String createGenerator() {
    // Spark turns the NULL of an omitted key into 0 in a generator, unless the argument is
    // nullable.
    String values = joinDraws(2, () -> "nullif(" + createValue() + ", -9)");
    String generator =
        draw(
            "explode(array(%s)) AS g",
            "explode_outer(filter(array(%s), n -> n > 1)) AS g",
            "explode(filter(array(%s), n -> n > 1)) AS g",
            "posexplode(array(%s)) AS (g, h)",
            "explode(map(7, 8, 9, coalesce(%s))) AS (g, h)",
            "inline(transform(array(%s), n -> struct(n, n + 1))) AS (g, h)",
            "stack(2, %s) AS g");
    aliases.addAll(generator.endsWith("h)") ? List.of("g", "h") : List.of("g"));
    return generator.formatted(values);
  }

  private String createValue() {
    return ClauseQuery.markValue(createUnmarkedValue());
  }

  private String createUnmarkedValue() {
    if (!isAggregated) {
      return SampleValues.drawElement(SampleValues.drawElement(KEYS, random), random);
    }
    return switch (keys.isEmpty() ? 0 : random.nextInt(hasSets ? 7 : 5)) {
      case 0 -> createAggregate();
      case 1 -> "coalesce(" + drawKey() + ", -1)";
      case 2 -> "(" + drawKey() + ")" + draw(" + ", " * ", " - ") + "(" + drawKey() + ")";
      case 5 -> "int(grouping(" + drawKey() + "))";
      case 6 -> "int(grouping_id())";
      default -> drawKey();
    };
  }

  private String createAggregate() {
    String argument = keys.isEmpty() || random.nextBoolean() ? draw("a", "b", "c") : drawKey();
    return "int("
        + draw(
                "count(*)",
                "count(%s)",
                "sum(%s)",
                "min(%s)",
                "count(DISTINCT %s)",
                "sum(DISTINCT %s)")
            .formatted(argument)
        + draw("", "", "", " FILTER (WHERE b > 0)")
        + ")";
  }

  /** Spark resolves little more than the select list in QUALIFY. */
  private String createOutputValue() {
    return random.nextInt(4) == 0 ? createValue() : SampleValues.drawElement(aliases, random);
  }

  private String createWindow(Supplier<String> values) {
    String partition = random.nextBoolean() ? "PARTITION BY " + values.get() : "";
    String order = " ORDER BY " + values.get() + drawDirection();
    return random.nextInt(3) == 0
        ? draw("rank()", "dense_rank()") + " OVER (" + partition + order + ")"
        : draw("count(*)", "count(%s)", "sum(%s)", "max(%s)").formatted(values.get())
            + " OVER ("
            + partition
            + draw("", order, order + " RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING")
            + ")";
  }

  private String createCondition() {
    return "("
        + (random.nextInt(3) == 0 ? SampleValues.drawElement(aliases, random) : createValue())
        + ")"
        + draw(" > 0", " < 2", " IS NULL", " IS NOT NULL", " BETWEEN 1 AND 2");
  }

  /** LIMIT makes the order visible, and the aliases at the end break all ties. */
  private String createOrderBy() {
    return "ORDER BY "
        + draw("", createValue() + drawDirection() + ", ")
        + IntStream.range(0, aliases.size())
            .mapToObj(i -> draw(aliases.get(i), Integer.toString(i + 1)) + drawDirection())
            .collect(Collectors.joining(", "))
        + draw(" LIMIT 2", " LIMIT 3 OFFSET 1");
  }

  private String drawKey() {
    return SampleValues.drawElement(SampleValues.drawElement(keys, random), random);
  }

  private String drawDirection() {
    return draw("", " DESC", " NULLS LAST", " DESC NULLS FIRST");
  }

  private String draw(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static String joinDraws(int count, Supplier<String> values) {
    return Stream.generate(values).limit(count).collect(Collectors.joining(", "));
  }
}
