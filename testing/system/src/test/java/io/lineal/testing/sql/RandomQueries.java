package io.lineal.testing.sql;

import io.lineal.testing.sql.RandomExpressions.Type;
import io.lineal.testing.sql.RandomExpressions.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates queries whose result SQL fully determines, over the tables of {@link #createTables}.
 */
final class RandomQueries {
  /** A query and whether it orders its rows. */
  record Query(String sql, boolean ordered) {}

  /** A query or an item of FROM, with a bound on its row count. */
  private record Relation(String sql, List<Value> columns, long maxRowCount) {}

  private static final Map<String, Integer> ROW_COUNTS =
      new TreeMap<>(Map.of("big", 400, "medium", 60, "small", 12, "tiny", 3, "blank", 0));
  private static final List<Value> TABLE_COLUMNS =
      List.of(
          new Value("id", Type.INTEGER),
          new Value("a", Type.INTEGER),
          new Value("b", Type.INTEGER),
          new Value("c", Type.INTEGER),
          new Value("s", Type.STRING),
          new Value("d", Type.DECIMAL),
          new Value("e", Type.DATE),
          new Value("f", Type.BOOLEAN));
  private static final long MAX_JOIN_ROW_COUNT = 200_000;

  private final Random random;
  private final RandomExpressions expressions;
  private final List<Relation> commonTables = new ArrayList<>();
  private int nameCount;

  RandomQueries(Random random) {
    this.random = random;
    expressions = new RandomExpressions(random);
  }

  /** Returns DuckDB statements that create tables with NULLs, duplicates and one frequent key. */
  static List<String> createTables() {
    String template =
        """
        CREATE TABLE %1$s AS SELECT range AS id,
          CASE WHEN hash(range, 1, '%1$s') %% 8 > 0 THEN (hash(range, 2, '%1$s') %% 10)::INT END AS a,
          CASE WHEN hash(range, 3, '%1$s') %% 3 = 0 THEN 1 ELSE (hash(range, 4, '%1$s') %% 50)::INT END AS b,
          CASE WHEN hash(range, 5, '%1$s') %% 9 > 0 THEN (hash(range, 6, '%1$s') %% 20)::BIGINT - 3 END AS c,
          CASE WHEN hash(range, 7, '%1$s') %% 9 > 0 THEN 's' || hash(range, 8, '%1$s') %% 12 END AS s,
          CASE WHEN hash(range, 9, '%1$s') %% 9 > 0 THEN ((hash(range, 10, '%1$s') %% 40) / 4)::DECIMAL(8, 2) END AS d,
          CASE WHEN hash(range, 11, '%1$s') %% 9 > 0 THEN DATE '2026-01-01' + (hash(range, 12, '%1$s') %% 20)::INT END AS e,
          CASE WHEN hash(range, 13, '%1$s') %% 9 > 0 THEN hash(range, 14, '%1$s') %% 4 > 0 END AS f
        FROM range(%2$d)""";
    return ROW_COUNTS.entrySet().stream()
        .map(table -> template.formatted(table.getKey(), table.getValue()))
        .toList();
  }

  Query generateQuery() {
    List<String> definitions = new ArrayList<>();
    while (expressions.drawChance(30)) {
      Relation body = generateSelect(1, List.of(), chooseTypes());
      commonTables.add(new Relation(createName("w"), body.columns(), body.maxRowCount()));
      definitions.add(commonTables.getLast().sql() + " AS (" + body.sql() + ")");
    }
    Relation query = generateBody(random.nextInt(3), List.of(), chooseTypes());
    boolean ordered = expressions.drawChance(25);
    String with = definitions.isEmpty() ? "" : "WITH " + String.join(",\n", definitions) + "\n";
    return new Query(
        with
            + (ordered
                ? "SELECT * FROM (" + query.sql() + ") ORDER BY " + orderByAll(query.columns())
                : query.sql()),
        ordered);
  }

  private List<Type> chooseTypes() {
    return Stream.generate(expressions::chooseType).limit(random.nextInt(1, 5)).toList();
  }

  private String createName(String prefix) {
    return prefix + nameCount++;
  }

  private Relation generateBody(int depth, List<Value> outer, List<Type> types) {
    Relation query = generateSelect(depth, outer, types);
    if (expressions.drawChance(15)) {
      Relation other = generateSelect(depth - 1, outer, types);
      String operator =
          outer.isEmpty()
              ? expressions.chooseText(
                  "UNION ALL",
                  "UNION ALL",
                  "UNION",
                  "INTERSECT",
                  "EXCEPT",
                  "INTERSECT ALL",
                  "EXCEPT ALL")
              : expressions.chooseText("UNION ALL", "UNION");
      query =
          new Relation(
              "(%s)\n%s (%s)".formatted(query.sql(), operator, other.sql()),
              query.columns(),
              query.maxRowCount() + other.maxRowCount());
    }
    if (expressions.drawChance(12)) {
      int limit = random.nextInt(20);
      String offset = expressions.drawChance(30) ? " OFFSET " + random.nextInt(5) : "";
      query =
          new Relation(
              "%s ORDER BY %s LIMIT %d%s"
                  .formatted(query.sql(), orderByAll(query.columns()), limit, offset),
              query.columns(),
              limit);
    }
    return query;
  }

  private String orderByAll(List<Value> columns) {
    List<Value> keys = new ArrayList<>(columns);
    Collections.shuffle(keys, random);
    return join(
        keys,
        key -> key.sql() + expressions.chooseText("", " DESC", " NULLS LAST", " DESC NULLS FIRST"));
  }

  private Relation generateSelect(int depth, List<Value> outer, List<Type> types) {
    Relation from = generateFrom(depth, outer.isEmpty() ? MAX_JOIN_ROW_COUNT : 1000);
    if (depth > 0 && outer.isEmpty() && from.maxRowCount() < 500 && expressions.drawChance(10)) {
      from = joinLateral(from);
    }
    List<Value> columns = from.columns();
    List<Value> visible = Stream.of(columns, columns, outer).flatMap(List::stream).toList();
    RandomExpressions.Subqueries subqueries =
        depth > 0 && from.maxRowCount() < 5000
            ? (type, scope) -> generateSubquery(type, scope, depth - 1)
            : null;
    List<String> conjuncts = new ArrayList<>();
    if (!outer.isEmpty() && expressions.drawChance(80)) {
      conjuncts.add(generateComparison(columns, outer));
    }
    while (conjuncts.size() < 3 && expressions.drawChance(40)) {
      conjuncts.add(expressions.generateExpression(Type.BOOLEAN, visible, 2, subqueries));
    }
    String tail =
        "\nFROM "
            + from.sql()
            + (conjuncts.isEmpty() ? "" : "\nWHERE " + String.join(" AND ", conjuncts));
    Function<Type, String> item =
        type -> expressions.generateExpression(type, visible, 2, subqueries);
    if (expressions.drawChance(30)) {
      List<Value> keys = chooseSubset(columns);
      item =
          type ->
              expressions.drawChance(50)
                  ? expressions.generateAggregate(type, columns, false)
                  : expressions.generateExpression(type, keys, 1, subqueries);
      tail += generateGroupBy(keys, columns);
    } else if (expressions.drawChance(22)) {
      String partition =
          expressions.drawChance(80)
              ? "PARTITION BY " + expressions.chooseElement(columns).sql()
              : "";
      String totalOrder = partition + " ORDER BY " + orderByAll(columns);
      item =
          type ->
              expressions.drawChance(50)
                  ? generateWindow(type, columns, partition, totalOrder)
                  : expressions.chooseColumn(type, columns);
      tail +=
          expressions.drawChance(40)
              ? " QUALIFY row_number() OVER (%s) %s %d"
                  .formatted(
                      totalOrder, expressions.chooseText("=", "<", "<=", ">"), random.nextInt(1, 4))
              : "";
    }
    List<Value> outputs = types.stream().map(type -> new Value(createName("x"), type)).toList();
    Function<Type, String> itemGenerator = item;
    String items =
        join(outputs, output -> itemGenerator.apply(output.type()) + " AS " + output.sql());
    return new Relation(
        "SELECT " + (expressions.drawChance(12) ? "DISTINCT " : "") + items + tail,
        outputs,
        Math.max(from.maxRowCount(), 1));
  }

  private List<Value> chooseSubset(List<Value> columns) {
    return Stream.generate(() -> expressions.chooseElement(columns))
        .limit(random.nextInt(4))
        .distinct()
        .toList();
  }

  private String generateGroupBy(List<Value> keys, List<Value> columns) {
    String list = join(keys, Value::sql);
    if (!keys.isEmpty() && expressions.drawChance(20)) {
      // Spark gives no grand total for an empty input.
      return " GROUP BY %s (%s) HAVING count(*) > 0"
          .formatted(expressions.chooseText("ROLLUP", "CUBE"), list);
    }
    String having = keys.isEmpty() || expressions.drawChance(20) ? " HAVING count(*) >= 0" : "";
    if (!having.isEmpty() && expressions.drawChance(50)) {
      having +=
          " AND %s %s 5"
              .formatted(
                  expressions.generateAggregate(Type.INTEGER, columns, false),
                  expressions.chooseComparison());
    }
    return (keys.isEmpty() ? "" : " GROUP BY " + list) + having;
  }

  private String generateWindow(
      Type type, List<Value> columns, String partition, String totalOrder) {
    String value = expressions.chooseColumn(type, columns);
    String aggregate = expressions.generateAggregate(type, columns, true);
    String partialOrder =
        partition
            + " ORDER BY "
            + expressions.chooseColumn(Type.INTEGER, columns)
            + expressions.chooseText("", " DESC");
    String bounds =
        "BETWEEN %s AND %s"
            .formatted(
                expressions.chooseText("UNBOUNDED PRECEDING", "2 PRECEDING", "CURRENT ROW"),
                expressions.chooseText("CURRENT ROW", "1 FOLLOWING", "UNBOUNDED FOLLOWING"));
    return switch (random.nextInt(type == Type.INTEGER ? 8 : 6)) {
      case 0 -> "%s OVER (%s)".formatted(aggregate, partition);
      case 1 -> "%s OVER (%s)".formatted(aggregate, partialOrder);
      case 2 -> "%s OVER (%s RANGE %s)".formatted(aggregate, partialOrder, bounds);
      case 3 -> "%s OVER (%s ROWS %s)".formatted(aggregate, totalOrder, bounds);
      case 4 ->
          "%s(%s, %d) OVER (%s)"
              .formatted(
                  expressions.chooseText("lag", "lead"), value, random.nextInt(3), totalOrder);
      case 5 ->
          "%s(%s) OVER (%s ROWS %s)"
              .formatted(
                  expressions.chooseText("first_value", "last_value"), value, totalOrder, bounds);
      case 6 ->
          "%s OVER (%s)".formatted(expressions.chooseText("rank()", "dense_rank()"), partialOrder);
      default ->
          "%s OVER (%s)".formatted(expressions.chooseText("row_number()", "ntile(3)"), totalOrder);
    };
  }

  private String generateSubquery(Type type, List<Value> scope, int depth) {
    List<Value> outer = expressions.drawChance(70) ? scope : List.of();
    if (type == Type.BOOLEAN && expressions.drawChance(45)) {
      return "(%sEXISTS (%s))"
          .formatted(
              expressions.chooseText("", "NOT "), generateBody(depth, outer, chooseTypes()).sql());
    }
    if (type == Type.BOOLEAN) {
      Type valueType = expressions.chooseType();
      return "(%s %s (%s))"
          .formatted(
              expressions.generateExpression(valueType, scope, 1, null),
              expressions.chooseText("IN", "NOT IN"),
              generateBody(depth, outer, List.of(valueType)).sql());
    }
    if (expressions.drawChance(25)) {
      Relation query = generateSelect(depth, outer, List.of(type));
      return "(%s ORDER BY %s LIMIT 1)".formatted(query.sql(), orderByAll(query.columns()));
    }
    Relation from = generateFrom(depth, 1000);
    String where = outer.isEmpty() ? "" : " WHERE " + generateComparison(from.columns(), outer);
    return "(SELECT %s FROM %s%s)"
        .formatted(expressions.generateAggregate(type, from.columns(), false), from.sql(), where);
  }

  private String generateComparison(List<Value> left, List<Value> right) {
    Type type = expressions.chooseType();
    int depth = expressions.drawChance(20) ? 1 : 0;
    return "(%s %s %s)"
        .formatted(
            expressions.generateExpression(type, left, depth, null),
            expressions.drawChance(75) ? "=" : expressions.chooseComparison(),
            expressions.generateExpression(type, right, depth, null));
  }

  private Relation generateFrom(int depth, long maxRowCount) {
    Relation from = generateSource(depth);
    while (expressions.drawChance(45)) {
      Relation right = generateSource(depth - 1);
      long rowCount = (from.maxRowCount() + 1) * (right.maxRowCount() + 1);
      if (rowCount > maxRowCount) {
        break;
      }
      List<Value> columns =
          Stream.concat(from.columns().stream(), right.columns().stream()).toList();
      String kind =
          expressions.chooseText("", "", "INNER", "LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI");
      String condition = generateComparison(from.columns(), right.columns());
      while (expressions.drawChance(35)) {
        condition +=
            " AND "
                + (expressions.drawChance(50)
                    ? generateComparison(from.columns(), right.columns())
                    : expressions.generateExpression(Type.BOOLEAN, columns, 2, null));
      }
      String sql = "%s\n%s JOIN %s ON %s".formatted(from.sql(), kind, right.sql(), condition);
      from =
          kind.equals("SEMI") || kind.equals("ANTI")
              ? new Relation(sql, from.columns(), from.maxRowCount())
              : new Relation(sql, columns, rowCount);
    }
    return from;
  }

  private Relation joinLateral(Relation left) {
    Relation right = generateBody(0, left.columns(), chooseTypes());
    String kind = expressions.chooseText("INNER", "LEFT");
    return new Relation(
        "%s\n%s JOIN LATERAL (%s) %s ON true"
            .formatted(left.sql(), kind, right.sql(), createName("t")),
        Stream.concat(left.columns().stream(), right.columns().stream()).toList(),
        left.maxRowCount() * (right.maxRowCount() + 1));
  }

  private Relation generateSource(int depth) {
    Relation source;
    if (!commonTables.isEmpty() && expressions.drawChance(50)) {
      source = expressions.chooseElement(commonTables);
    } else if (depth > 0 && expressions.drawChance(45)) {
      Relation query = generateBody(depth - 1, List.of(), chooseTypes());
      source = new Relation("(" + query.sql() + ")", query.columns(), query.maxRowCount());
    } else {
      String table =
          expressions.drawChance(3)
              ? "blank"
              : expressions.chooseText("big", "medium", "medium", "small", "small", "tiny");
      source = new Relation(table, TABLE_COLUMNS, ROW_COUNTS.get(table));
    }
    String alias = createName("t");
    List<Value> columns =
        source.columns().stream()
            .map(column -> new Value(alias + "." + column.sql(), column.type()))
            .toList();
    return new Relation(source.sql() + " " + alias, columns, source.maxRowCount());
  }

  private static String join(List<Value> values, Function<Value, String> formatter) {
    return values.stream().map(formatter).collect(Collectors.joining(", "));
  }
}
