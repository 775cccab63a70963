package io.lineal.testing.sql;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates a chain of CTEs with calls of {@link CountingFunctions}. Each CTE has one column with
 * the ids from 0 to {@link #ROW_COUNT} - 1, so the expected number of calls is known.
 */
final class CountingQuery {
  static final int ROW_COUNT = 12;

  /**
   * Each line has the calls per id, the function (r: random, d: deterministic, *: either) and a
   * query. {@code $} is the previous CTE, and {@code {x}} a counted expression with the value x.
   */
  static final List<String> RELATIONS =
      """
      1 * SELECT {id} id FROM $
      1 * SELECT id + {0L} id FROM $
      1 * SELECT id FROM $ WHERE {id} >= 0
      1 * SELECT id FROM $ WHERE id >= 0 AND {id} >= 0 AND int(string(id)) >= 0
      1 * SELECT id FROM $ WHERE ({id} >= 0 AND id < 5) OR id >= 5
      1 * SELECT v id FROM (SELECT {id} v FROM $) WHERE v >= 0 AND v < 99
      1 * SELECT a + b - c id FROM (SELECT {id} a, a b, b c FROM $)
      1 * SELECT id - k + v id FROM (SELECT id, k, {k} v FROM (SELECT id, id % 2 k FROM $))
      1 * SELECT a.id FROM (SELECT {id} id FROM $) a JOIN range(12) b ON a.id = b.id WHERE b.id < 99
      1 * SELECT a.id FROM (SELECT {id} id FROM $) a JOIN $ b ON a.id <= b.id AND a.id >= b.id
      1 * SELECT /*+ BROADCAST(a) */ a.id FROM (SELECT {id} id FROM $) a JOIN range(12) b USING (id)
      1 * SELECT v id FROM (SELECT id, {max(id)} v FROM $ GROUP BY id) a JOIN $ b USING (id)
      1 * SELECT v id FROM $ b LEFT JOIN (SELECT id, {max(id)} v FROM $ GROUP BY id) a USING (id)
      1 * SELECT a.id FROM $ a JOIN $ b ON a.id = b.id AND {a.id} >= 0
      1 * SELECT b.id FROM $ a LEFT JOIN $ b ON a.id = b.id AND {b.id} >= 0
      1 * SELECT b.id FROM $ a FULL JOIN $ b ON a.id = b.id AND {a.id} <= b.id
      1 * SELECT a.id FROM $ a LEFT SEMI JOIN $ b ON a.id = b.id AND {a.id} >= 0
      1 * SELECT a.id FROM $ a LEFT ANTI JOIN $ b ON a.id = b.id AND {b.id} < 0
      12 * SELECT b.id FROM $ a LEFT JOIN $ b ON {a.id} <= b.id AND a.id + 0 * b.id >= b.id OR false
      12 r SELECT a.id FROM $ a JOIN $ b ON {a.id} = b.id
      1 d SELECT a.id FROM $ a JOIN $ b ON {a.id} = b.id
      1 d SELECT b.id FROM $ a FULL JOIN $ b ON a.id = {b.id}
      1 d SELECT a.id FROM $ a, $ b, range(12) c WHERE {a.id} = c.id AND b.id = c.id
      1 * SELECT id FROM (SELECT {id} id FROM $) GROUP BY id HAVING id >= 0
      1 * SELECT {id} id FROM $ GROUP BY 1
      1 * SELECT {id} id FROM $ GROUP BY ALL
      1 * SELECT v id FROM (SELECT {id} v FROM $ GROUP BY v HAVING v >= 0)
      1 * SELECT {max(id)} id FROM $ GROUP BY id
      1 * SELECT id FROM $ GROUP BY id HAVING {min(id)} >= 0
      1 * SELECT sum({id}) FILTER (WHERE id >= 0) id FROM $ GROUP BY id
      1 * SELECT sum(id + 0) FILTER (WHERE {id} >= 0) id FROM $ GROUP BY id
      1 * SELECT sum(DISTINCT {id}) + count(DISTINCT id % 2) - size(collect_list(id)) id FROM $ GROUP BY id
      1 * SELECT v id FROM (SELECT max({id}) v, grouping(id) g FROM $ GROUP BY CUBE (id, id % 2)) WHERE g = 0 GROUP BY v
      1 * SELECT v id FROM (SELECT {id} v FROM $ GROUP BY ROLLUP (v)) WHERE v IS NOT NULL
      1 * SELECT DISTINCT {id} id FROM $
      1 * SELECT max({id}) OVER (PARTITION BY id) id FROM $
      1 * SELECT bigint(row_number() OVER (ORDER BY {id}) - 1) id FROM $
      1 * SELECT max(id) OVER (ORDER BY {id} RANGE BETWEEN 1 PRECEDING AND CURRENT ROW) id FROM $
      1 * SELECT sum(id) FILTER (WHERE {id} >= 0) OVER (PARTITION BY id) id FROM $
      1 * SELECT id FROM $ QUALIFY row_number() OVER (PARTITION BY {id} ORDER BY id) = 1
      1 * SELECT id FROM $ ORDER BY {id} LIMIT 99
      1 * SELECT {id} id FROM $ ORDER BY id LIMIT 2000000
      1 * SELECT {id} id FROM $ DISTRIBUTE BY id
      1 * SELECT {id} id FROM $ UNION SELECT id FROM $
      1 * SELECT {id} id FROM $ INTERSECT ALL SELECT id FROM $
      1 * SELECT {id} id FROM $ EXCEPT SELECT -1
      1 * SELECT DISTINCT explode(array_repeat({id}, 2)) id FROM $
      1 * SELECT a + b id FROM (SELECT inline(array(named_struct('a', {id}, 'b', 0))) FROM $)
      2 * SELECT get(transform(array(0L, 0L), e -> id + {e}), 1) id FROM $
      1 * SELECT coalesce(a, b) id FROM (SELECT id, id v, id % 2 p FROM $) PIVOT (sum({v}) FOR p IN (0 a, 1 b))
      1 * SELECT coalesce(a, b) id FROM (SELECT id, id v, id % 2 p FROM $) PIVOT (sum(v) FILTER (WHERE {v} >= 0) FOR p IN (0 a, 1 b))
      1 * SELECT DISTINCT v id FROM (SELECT {id} a, id b FROM $) UNPIVOT (v FOR n IN (a, b))
      1 * SELECT id FROM $ WHERE {id} IN (SELECT id FROM $)
      1 * SELECT id FROM $ WHERE {id} NOT IN (SELECT -1 - id FROM $)
      1 * SELECT id FROM $ WHERE id NOT IN (SELECT -1 - {id} FROM $)
      1 * SELECT id FROM $ WHERE ({id}, 0) NOT IN (SELECT -1 - id, 0 FROM $)
      1 * SELECT id - k + v id FROM (SELECT id, id % 2 k FROM $) o, LATERAL (SELECT {o.k} v) x
      1 * SELECT id - k + v id FROM (SELECT id, id % 2 k FROM $) o LEFT JOIN LATERAL (SELECT max({o.k} + id) v FROM range(1)) x ON v >= 0
      1 * SELECT id - k + (SELECT {o.k}) id FROM (SELECT id, id % 2 k FROM $) o
      1 * SELECT id - k + (SELECT {o.k} + count(*) FROM range(0)) id FROM (SELECT id, id % 2 k FROM $) o
      1 * SELECT id - k + (SELECT {o.k} FROM range(1) ORDER BY 1 LIMIT 1) id FROM (SELECT id, id % 2 k FROM $) o
      1 * SELECT id - k + (SELECT {o.k} UNION SELECT o.k) id FROM (SELECT id, id % 2 k FROM $) o
      1 r SELECT id - k + (SELECT max({i.id}) FROM range(2) i WHERE i.id = o.k) id FROM (SELECT id, id % 2 k FROM $) o
      1 d SELECT (SELECT max(i.id) FROM $ i WHERE {i.id} = o.id) id FROM $ o
      1 * SELECT id FROM (SELECT id, id % 2 k FROM $) o WHERE EXISTS (SELECT 1 FROM range(2) i WHERE i.id = o.k AND {o.k} >= 0)
      1 * SELECT id FROM (SELECT id, id % 2 k FROM $) o WHERE k IN (SELECT {o.k})
      1 * SELECT (SELECT max(i.id) FROM range(12) i WHERE i.id <= o.id) id FROM (SELECT {id} id FROM $) o
      """
          .lines()
          .toList();

  /** Predicates that use their operand {@code #} once. */
  private static final List<String> PREDICATES =
      """
      # BETWEEN 2 AND 7
      # NOT BETWEEN 2 AND 7
      CASE # WHEN 1 THEN true WHEN 2 THEN false ELSE true END
      decode(#, 1, true, 2, false, true)
      # IN (1, 2)
      # NOT IN (1, 2, 3, 4, 5)
      (#, 1) IN ((1, 1), (2, 1))
      string(#) LIKE ANY ('1%', '%2')
      nullif(#, 3) IS NULL
      nullifzero(#) > 1
      zeroifnull(#) > 1
      coalesce(#, 1) > 1
      nvl2(#, true, false)
      greatest(#, 3) > 4
      # IS DISTINCT FROM 3
      (# > 3) IS NOT TRUE
      # > 3 OR true
      # > 3 AND false
      # = NULL
      struct(#, 1).col2 = 1
      regexp_extract(string(#), '(1)') = '1'
      get_json_object(string(#), '$.a') IS NULL
      exists(array(#), y -> y BETWEEN 1 AND 2)
      """
          .lines()
          .toList();

  private static final Pattern COUNTED_EXPRESSION = Pattern.compile("\\{([^}]*)}");

  private final Random random;
  private final List<String> definitions =
      new ArrayList<>(List.of("t0 AS (SELECT id FROM range(" + ROW_COUNT + "))"));
  private final Map<Integer, Integer> expectedCallCounts = new HashMap<>();

  /** Every relation occurs in one of any {@code RELATIONS.size()} consecutive seeds. */
  CountingQuery(int seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    int relationCount = random.nextInt(1, 4);
    int requiredIndex = random.nextInt(relationCount);
    for (int i = 0; i < relationCount; i++) {
      addRelation(
          RELATIONS.get(
              i == requiredIndex ? seed % RELATIONS.size() : random.nextInt(RELATIONS.size())));
    }
  }

  String getSql() {
    return "WITH %s\nSELECT id FROM t%d ORDER BY id"
        .formatted(String.join(",\n", definitions), definitions.size() - 1);
  }

  Map<Integer, Integer> getExpectedCallCounts() {
    return expectedCallCounts;
  }

  private void addRelation(String template) {
    String[] parts = template.split(" ", 3);
    int callSite = definitions.size();
    boolean isRandom = parts[1].equals("*") ? random.nextBoolean() : parts[1].equals("r");
    String function = isRandom ? "count_random" : "count_deterministic";
    String query =
        COUNTED_EXPRESSION
            .matcher(parts[2].replace("$", "t" + (callSite - 1)))
            .replaceAll(
                match ->
                    Matcher.quoteReplacement(
                        wrapCall(
                            "%s(%d, %s)".formatted(function, callSite, match.group(1)),
                            match.group(1))));
    definitions.add("t%d AS (%s)".formatted(callSite, query));
    expectedCallCounts.put(callSite, Integer.parseInt(parts[0]) * ROW_COUNT);
  }

  /** Nests {@code call} in up to two predicates, and keeps its {@code value}. */
  private String wrapCall(String call, String value) {
    String expression = call;
    for (int depth = random.nextInt(3); depth > 0; depth--) {
      String predicate = PREDICATES.get(random.nextInt(PREDICATES.size())).replace("#", expression);
      expression = "(%s + if(%s, 0, 0))".formatted(value, predicate);
    }
    return expression;
  }
}
