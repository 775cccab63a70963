package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.TableTarget;
import io.lineal.table.WarehouseCatalog;
import io.lineal.testing.tables.LinealWarehouse;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks the planned order of commits, also against a model in which a table is a set of ids. */
class CommitOrderTest {
  private static final int SCRIPT_COUNT = Integer.getInteger("lineal.script_count", 400);
  private static final List<String> DATA_TABLES = List.of("src", "a", "b", "archive");

  private record State(Map<String, Set<Integer>> tables) {
    Set<Integer> getRows(String table) {
      return Objects.requireNonNull(tables.get(table));
    }

    int getMaximum(String table) {
      return getRows(table).stream().reduce(0, Math::max);
    }
  }

  private record Query(String sql, Function<State, Set<Integer>> rows) {}

  private record Condition(String sql, BiPredicate<State, Integer> predicate) {}

  private record Write(String table, String sql, Function<State, Set<Integer>> content) {}

  @TempDir static Path directory;
  private static LinealWarehouse warehouse;

  @BeforeAll
  static void startEngine() throws IOException {
    warehouse = new LinealWarehouse(directory);
    warehouse.runJob(
        """
        CREATE TABLE src (id INT); CREATE TABLE a (id INT); CREATE TABLE b (id INT);
        CREATE TABLE archive (id INT); CREATE TABLE s (id INT); CREATE TABLE wm (v INT);
        CREATE TABLE seen (v INT); CREATE TABLE log (v INT, n BIGINT)
        """);
  }

  @AfterAll
  static void stopEngine() throws IOException {
    warehouse.close();
  }

  /** {@code $NEW} selects the rows above the watermark. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "==>",
      textBlock =
          """
          INSERT INTO a $NEW; UPDATE wm SET v = (SELECT max(id) FROM a); DELETE FROM a WHERE id < 2 ==> a wm
          INSERT INTO a $NEW; INSERT OVERWRITE wm SELECT max(id) FROM a; DELETE FROM a WHERE id < (SELECT max(v) - 30 FROM wm) ==> a wm
          INSERT INTO a $NEW; MERGE INTO wm USING (SELECT max(id) m FROM a) n ON true WHEN MATCHED THEN UPDATE SET v = m WHEN NOT MATCHED THEN INSERT (v) VALUES (m); DELETE FROM a WHERE id < 2 ==> a wm
          INSERT INTO a SELECT id FROM src JOIN wm ON id > v; INSERT OVERWRITE wm SELECT max(id) FROM a; DELETE FROM a WHERE id < 2 ==> a wm
          CREATE TEMP VIEW n AS $NEW; INSERT INTO a TABLE n; INSERT INTO b TABLE n; INSERT INTO wm SELECT max(id) FROM n; UPDATE a SET id = 0 ==> b a wm
          INSERT OVERWRITE s $NEW; INSERT INTO wm SELECT max(id) FROM s; INSERT INTO a TABLE s ==> s wm a
          INSERT OVERWRITE s $NEW; INSERT INTO wm SELECT max(id) FROM s; INSERT INTO a TABLE s; DELETE FROM s ==> a wm s
          INSERT OVERWRITE s $NEW; COMMIT; INSERT INTO a TABLE s; INSERT INTO wm SELECT max(id) FROM a; DELETE FROM a WHERE id < 2 ==> s a wm
          INSERT INTO s $NEW; MERGE INTO a USING s ON a.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *; INSERT INTO wm SELECT max(id) FROM s; DELETE FROM s ==> a wm s
          INSERT OVERWRITE s SELECT * FROM src WHERE id > (SELECT max(id) FROM s); INSERT INTO a TABLE s ==> s a
          INSERT INTO a SELECT id FROM src LEFT JOIN seen ON id = v WHERE v IS NULL; INSERT INTO seen TABLE src; DELETE FROM a WHERE id < 2 ==> a seen
          INSERT INTO a SELECT * FROM src WHERE NOT EXISTS (SELECT 1 FROM log WHERE v = 7); INSERT INTO log SELECT 7, count(*) FROM a; DELETE FROM a WHERE id < 2 ==> a log
          INSERT INTO a SELECT * FROM src WHERE id > (SELECT max(v) FROM log); INSERT INTO log SELECT max(id), count(DISTINCT id) FROM a; DELETE FROM a WHERE id < 2 ==> a log
          INSERT INTO a TABLE src; INSERT INTO log SELECT 1, 1; DELETE FROM a WHERE id < 2 ==> a log
          INSERT INTO log SELECT 0, count(*) FROM a; INSERT OVERWRITE a TABLE src; INSERT INTO log SELECT 1, count(*) FROM a ==> a log
          INSERT INTO log SELECT 0, count(*) FROM a; DELETE FROM a; INSERT INTO log SELECT 1, count(*) FROM b; DELETE FROM b ==> log a b
          INSERT INTO a SELECT * FROM src WHERE id NOT IN (TABLE a); INSERT OVERWRITE b TABLE a ==> a b
          INSERT INTO archive SELECT * FROM a WHERE id < 5; DELETE FROM a WHERE id IN (SELECT id FROM archive); DELETE FROM archive WHERE id < 2 ==> archive a
          INSERT INTO a SELECT * FROM src WHERE id NOT IN (TABLE b); INSERT INTO b SELECT * FROM a WHERE id < 5; DELETE FROM a WHERE id IN (TABLE b) ==> b a
          UPDATE a SET id = (SELECT max(v) FROM log); UPDATE log SET n = (SELECT count(*) FROM a); UPDATE a SET id = id + 1 ==> log a
          INSERT INTO log SELECT 0, 0; INSERT OVERWRITE s TABLE a; INSERT OVERWRITE a TABLE b; INSERT OVERWRITE b TABLE s; INSERT INTO log SELECT 1, 1 ==> s a b log
          INSERT OVERWRITE s SELECT * FROM src WHERE id NOT IN (TABLE a); INSERT INTO a TABLE s; DELETE FROM src WHERE id IN (TABLE s); DELETE FROM s ==> a src s
          INSERT INTO s SELECT * FROM src WHERE id NOT IN (TABLE a) AND id NOT IN (TABLE b); INSERT INTO a SELECT * FROM s WHERE id > 1; INSERT INTO b SELECT * FROM s WHERE id <= 1; DELETE FROM s ==> a b s
          UPDATE log SET n = n + (SELECT count(*) FROM ($NEW)); INSERT INTO wm SELECT max(id) FROM src; UPDATE log SET v = 1 ==> log wm
          UPDATE log SET n = n + (SELECT count(*) FROM src WHERE id NOT IN (TABLE seen)); INSERT INTO seen TABLE src; UPDATE log SET v = 1 ==> log seen
          UPDATE log SET n = n + (SELECT sum(if(v IS NULL, id, 0)) FROM src LEFT JOIN seen ON id = v); INSERT INTO seen TABLE src; DELETE FROM log WHERE v = 1 ==> log seen
          INSERT INTO a SELECT if(id IN (TABLE seen), 0, id) FROM src; INSERT INTO seen TABLE src; DELETE FROM a WHERE id < 2 ==> a seen
          INSERT INTO log SELECT 0, count(*) FROM src WHERE id NOT IN (TABLE a); INSERT INTO a TABLE src; INSERT INTO log SELECT 1, 1 ==> a log
          INSERT INTO archive SELECT * FROM a WHERE id < 5; DELETE FROM a WHERE id < 5 AND id IN (SELECT id FROM archive); DELETE FROM archive WHERE id < 2 ==> archive a
          INSERT INTO a SELECT * FROM src WHERE id NOT IN (TABLE b); INSERT INTO b SELECT * FROM a WHERE id < 5; DELETE FROM a WHERE (id, a.id) IN (SELECT b.id, ID FROM b) ==> b a
          INSERT INTO a SELECT * FROM src WHERE id NOT IN (TABLE b); INSERT INTO b SELECT * FROM a WHERE id < 5; DELETE FROM a WHERE id IN (SELECT * FROM b) ==> b a
          INSERT INTO a SELECT * FROM src WHERE id NOT IN (TABLE b); INSERT INTO b SELECT * FROM a WHERE id < 5; DELETE FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.id = a.id); DELETE FROM b WHERE id < 2 ==> b a
          INSERT INTO a SELECT * FROM src WHERE id NOT IN (TABLE b); INSERT INTO b SELECT * FROM a WHERE id < 5; MERGE INTO a USING b x ON a.id = x.id WHEN MATCHED THEN DELETE; DELETE FROM b WHERE id < 2 ==> b a
          """)
  void acceptsOrdinaryScripts(String sql, String expectedOrder) {
    assertThat(
            planOrder(sql.replace("$NEW", "SELECT * FROM src WHERE id > (SELECT max(v) FROM wm)")))
        .as(sql)
        .containsExactly(expectedOrder.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "|",
      textBlock =
          """
          INSERT INTO a TABLE b; INSERT OVERWRITE b SELECT * FROM a WHERE id < 2 | INSERT OVERWRITE a SELECT * FROM a WHERE id >= 2 | add COMMIT
          INSERT INTO a SELECT * FROM src WHERE id NOT IN (TABLE seen); INSERT INTO seen TABLE a | DELETE FROM a WHERE id < 2 | start a separate job
          INSERT INTO a SELECT * FROM src WHERE id > (SELECT max(v) FROM log); INSERT INTO log SELECT max(id), sum(id) FROM a | DELETE FROM a WHERE id < 2 | start a separate job
          INSERT INTO seen SELECT * FROM a WHERE id < 2; DELETE FROM a WHERE id IN (TABLE seen) | DELETE FROM seen WHERE v < 9 | start a separate job
          INSERT OVERWRITE s TABLE a; INSERT OVERWRITE a TABLE b; INSERT OVERWRITE b TABLE s | INSERT OVERWRITE s SELECT 1 | add COMMIT
          INSERT INTO a SELECT * FROM src WHERE id NOT IN (TABLE b); INSERT INTO b SELECT * FROM a WHERE id < 5 | DELETE FROM a WHERE id IN (SELECT id + 1 FROM b) | start a separate job
          """)
  void refusalOfACycleNamesARemedyThatWorks(String first, String second, String remedy) {
    assertThatThrownBy(() -> planOrder(first + ";\n" + second))
        .hasMessageContaining(remedy + " before the statement at line 2,");

    (remedy.equals("add COMMIT") ? List.of(first + "; COMMIT; " + second) : List.of(first, second))
        .forEach(sql -> assertThat(planOrder(sql)).isNotEmpty());
  }

  /** {@code b} records the load of {@code a}, or refers to its generated keys. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE s SELECT * FROM src WHERE id NOT IN (TABLE a); INSERT INTO a TABLE s; INSERT INTO b TABLE s",
        "INSERT OVERWRITE s SELECT coalesce(a.id, hash(uuid())) FROM src LEFT JOIN a ON a.id = src.id; MERGE INTO a USING s ON a.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *; INSERT INTO b TABLE s"
      })
  void loadsFromAStagingTableKeepTheirOrder(String sql) {
    assertThat(planOrder(sql)).containsExactly("s", "a", "b");
    assertThat(planOrder(sql + "; DELETE FROM s")).containsExactly("a", "b", "s");
    assertThat(
            planOrder(
                "INSERT INTO log SELECT max(v) + 1, 0 FROM log; " + sql + "; UPDATE log SET n = 1"))
        .containsExactly("s", "a", "b", "log");
  }

  @Test
  @Timeout(60)
  void ordersHundredsOfLoads() {
    String loads =
        IntStream.range(0, 600)
            .mapToObj("CREATE TABLE copy%d AS TABLE src;"::formatted)
            .collect(Collectors.joining());

    assertThat(planOrder("INSERT INTO a TABLE b; DELETE FROM b; INSERT INTO a TABLE src;" + loads))
        .hasSize(602)
        .startsWith("a", "b", "copy0");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.LOST_DATA,
      trigger =
          "After a script's first commit and before its last, a standalone run is killed, a writer outside the cluster causes a conflict, or [a table fails for longer than its timeout](tables.md#order-of-commits). The whole script is then rerun, although its published statements are not repeatable, as in a swap",
      effect = "The rerun loses or skips rows, as in Spark. Run only the remaining statements")
  @ExpectedToFail(
      value = "A rerun repeats the published statements",
      withExceptions = AssertionError.class)
  void rerunCompletesAnInterruptedSwap() {
    List<Write> script =
        List.of(
            insertRows("s", selectAll("a"), true),
            insertRows("a", selectAll("b"), true),
            insertRows("b", selectAll("s"), true));
    State stored = new State(Map.of("s", Set.of(), "a", Set.of(1), "b", Set.of(2)));

    assertThat(listReruns(script, planOrder(formatScript(script)), stored))
        .allSatisfy(
            rerun -> assertThat(Sets.union(rerun.getRows("a"), rerun.getRows("b"))).contains(1, 2));
  }

  @Test
  void rerunLosesOnlyRowsThatTheScriptsOwnOrderCanLose() {
    assertRerunsLoseNoRow(true);
  }

  @Test
  @KnownIssue.SameAs("rerunCompletesAnInterruptedSwap")
  @ExpectedToFail(
      value = "A rerun repeats the published statements",
      withExceptions = AssertionError.class)
  void rerunAfterAnyPrefixOfTheCommitsLosesNoRow() {
    assertRerunsLoseNoRow(false);
  }

  private static void assertRerunsLoseNoRow(boolean excusesScriptOrder) {
    int acceptedCount = 0;
    List<String> losses = new ArrayList<>();
    Random random = new Random(23);
    for (int i = 0; i < SCRIPT_COUNT; i++) {
      List<Write> script = generateScript(random);
      String sql = formatScript(script);
      List<State> states =
          List.of(generateState(random), generateState(random), generateState(random));
      try {
        List<String> order = planOrder(sql);
        acceptedCount++;
        assertPrefixesArePublishedFirst(script, order);
        if (states.stream()
            .anyMatch(state -> losesRows(script, order, state, excusesScriptOrder))) {
          losses.add(sql + " ==> " + order);
        }
      } catch (LinealException e) {
        assertThat(e).as(sql).hasMessageContaining("rows in a cycle");
      }
    }
    assertThat(losses).isEmpty();
    assertThat(acceptedCount).isGreaterThan(SCRIPT_COUNT * 3 / 4);
  }

  private static String formatScript(List<Write> script) {
    return script.stream().map(Write::sql).collect(Collectors.joining("; "));
  }

  private static void assertPrefixesArePublishedFirst(List<Write> script, List<String> order) {
    List<String> tables = script.stream().map(Write::table).toList();
    for (int count = 1; count < tables.size(); count++) {
      Set<String> prefix = Set.copyOf(tables.subList(0, count));
      if (Collections.disjoint(prefix, tables.subList(count, tables.size()))) {
        assertThat(order.subList(0, prefix.size()))
            .as(formatScript(script))
            .hasSameElementsAs(prefix);
      }
    }
  }

  /** Compares with an engine that commits each statement, and can fail after any of them. */
  private static boolean losesRows(
      List<Write> script, List<String> order, State stored, boolean excusesScriptOrder) {
    List<State> references =
        IntStream.rangeClosed(0, excusesScriptOrder ? script.size() : 0)
            .mapToObj(count -> runScript(script, runScript(script.subList(0, count), stored)))
            .toList();
    List<State> reruns = listReruns(script, order, stored);
    for (String table : DATA_TABLES) {
      Set<Integer> expected = new HashSet<>(references.getFirst().getRows(table));
      references.forEach(reference -> expected.retainAll(reference.getRows(table)));
      if (reruns.stream().anyMatch(rerun -> !rerun.getRows(table).containsAll(expected))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the result of a rerun after each commit. */
  private static List<State> listReruns(List<Write> script, List<String> order, State stored) {
    State once = runScript(script, stored);
    State published = new State(new HashMap<>(stored.tables()));
    List<State> reruns = new ArrayList<>();
    for (String committed : order) {
      published.tables().put(committed, once.getRows(committed));
      reruns.add(runScript(script, published));
    }
    return reruns;
  }

  private static State runScript(List<Write> script, State stored) {
    State state = new State(new HashMap<>(stored.tables()));
    script.forEach(
        write -> state.tables().put(write.table(), Set.copyOf(write.content().apply(state))));
    return state;
  }

  private static State generateState(Random random) {
    Map<String, Set<Integer>> tables = new HashMap<>();
    for (String table : List.of("a", "b", "archive", "s", "wm", "seen", "log")) {
      tables.put(table, random.ints(6, 1, 20).boxed().collect(Collectors.toSet()));
    }
    tables.put("src", random.ints(20, 10, 40).boxed().collect(Collectors.toSet()));
    return new State(tables);
  }

  /** Returns an incremental load, with other statements at random indexes. */
  private static List<Write> generateScript(Random random) {
    String mark = chooseItem(random, List.of("wm", "log", "seen", "src"));
    Query newRows =
        switch (mark) {
          case "src" -> selectAll("src");
          case "seen" ->
              selectRows(
                  "src",
                  new Condition(
                      "id NOT IN (TABLE seen)", (state, id) -> !state.getRows(mark).contains(id)));
          default ->
              selectRows(
                  "src",
                  new Condition(
                      "id > (SELECT coalesce(max(v), 0) FROM " + mark + ")",
                      (state, id) -> id > state.getMaximum(mark)));
        };
    List<Write> script = new ArrayList<>();
    boolean isStaged = random.nextBoolean();
    if (isStaged) {
      script.add(insertRows("s", newRows, random.nextBoolean()));
    }
    for (String table : random.nextBoolean() ? List.of("a") : List.of("a", "b")) {
      script.add(insertRows(table, isStaged ? selectAll("s") : newRows, false));
    }
    String loaded = chooseItem(random, List.of("a", isStaged ? "s" : "src"));
    script.add(
        isStaged ? random.nextInt(1, script.size() + 1) : script.size(),
        switch (mark) {
          case "src" -> new Write(mark, "DELETE FROM src", _ -> Set.of());
          case "seen" -> insertRows(mark, selectAll(loaded), false);
          default ->
              insertRows(
                  mark,
                  new Query(
                      "SELECT max(id)%s FROM %s"
                          .formatted(mark.equals("log") ? ", count(*)" : "", loaded),
                      state -> Set.of(state.getMaximum(loaded))),
                  random.nextBoolean());
        });
    for (int count = random.nextInt(4); count > 0; count--) {
      script.addAll(
          random.nextBoolean() ? script.size() : random.nextInt(script.size()),
          generateMaintenance(random));
    }
    return script;
  }

  private static List<Write> generateMaintenance(Random random) {
    String table = chooseItem(random, List.of("a", "a", "b", "s"));
    int remainder = random.nextInt(5);
    Condition expired = new Condition("id % 5 = " + remainder, (_, id) -> id % 5 == remainder);
    Condition archived =
        new Condition(
            "id IN (SELECT id FROM archive)", (state, id) -> state.getRows("archive").contains(id));
    Write copy = insertRows("archive", selectRows(table, expired), false);
    return switch (random.nextInt(8)) {
      case 0 -> List.of(deleteRows(table, expired));
      case 1 -> List.of(deleteRows("archive", expired));
      case 2 -> List.of(copy, deleteRows(table, expired));
      case 3 -> List.of(copy, deleteRows(table, archived));
      case 4 ->
          List.of(
              insertRows(table.equals("a") ? "b" : "a", selectRows(table, expired), false),
              deleteRows(table, expired));
      case 5 -> List.of(insertRows(table, selectAll(table), true));
      case 6 -> List.of(new Write("s", "DELETE FROM s", _ -> Set.of()));
      default ->
          List.of(
              insertRows(
                  "log", new Query("SELECT 0, count(*) FROM " + table, _ -> Set.of(0)), false));
    };
  }

  private static String chooseItem(Random random, List<String> items) {
    return items.get(random.nextInt(items.size()));
  }

  private static Query selectAll(String table) {
    return new Query("SELECT DISTINCT id FROM " + table, state -> state.getRows(table));
  }

  private static Query selectRows(String table, Condition condition) {
    return new Query(
        "SELECT id FROM %s WHERE %s".formatted(table, condition.sql()),
        state -> Sets.filter(state.getRows(table), id -> condition.predicate().test(state, id)));
  }

  private static Write insertRows(String table, Query query, boolean overwrites) {
    return new Write(
        table,
        "INSERT %s %s %s".formatted(overwrites ? "OVERWRITE" : "INTO", table, query.sql()),
        state ->
            Sets.union(overwrites ? Set.of() : state.getRows(table), query.rows().apply(state)));
  }

  private static Write deleteRows(String table, Condition condition) {
    return new Write(
        table,
        "DELETE FROM %s WHERE %s".formatted(table, condition.sql()),
        state -> Sets.filter(state.getRows(table), id -> !condition.predicate().test(state, id)));
  }

  private static List<String> planOrder(String sql) {
    var catalog =
        new WarehouseCatalog(PlanRunner.STORE, Map.of(), warehouse.getUri(), Settings.DEFAULT);
    List<String> names = new ArrayList<>();
    for (var stage : PlanRunner.planQuery(sql, catalog, Map.of()).stages()) {
      if (stage.output() instanceof StageOutput.TableWrite(TableTarget target)) {
        names.add(target.name());
      }
    }
    return names;
  }
}
