package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In a warehouse directory, {@code t} and {@code default.t} are one table or view. */
class DefaultNamespaceTest extends CatalogFixture {
  private static final List<String> PREFIXES =
      List.of("", "default.", "DEFAULT.", "spark_catalog.", "spark_catalog.default.");

  /** The oracle is a map from the unqualified name to the rows. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everySpellingLeadsToOneTable(int seed) {
    Random random = new Random(seed);
    Map<String, List<String>> rowsByTable = new HashMap<>();
    for (int step = 10; step < 30; step++) {
      String table = namespace + "_" + random.nextInt(3);
      Supplier<String> spelling = () -> PREFIXES.get(random.nextInt(PREFIXES.size())) + table;
      String value = Integer.toString(step);
      String insertion = "INSERT INTO %s VALUES (%s)".formatted(spelling.get(), value);
      switch (rowsByTable.containsKey(table) ? random.nextInt(4) : random.nextInt(2)) {
        case 0 -> {
          warehouse.runJob(
              "CREATE OR REPLACE TABLE %s AS SELECT %s a".formatted(spelling.get(), value));
          rowsByTable.put(table, new ArrayList<>(List.of(value)));
        }
        case 1 -> {
          warehouse.runJob(
              "CREATE TABLE IF NOT EXISTS %s (a INT); %s".formatted(spelling.get(), insertion));
          rowsByTable.computeIfAbsent(table, _ -> new ArrayList<>()).add(value);
        }
        case 2 -> {
          warehouse.runJob(insertion);
          rowsByTable.get(table).add(value);
        }
        default -> {
          warehouse.runJob("DROP TABLE " + spelling.get());
          rowsByTable.remove(table);
        }
      }
      String query = "TABLE " + spelling.get();
      if (rowsByTable.containsKey(table)) {
        assertThat(warehouse.readRows(query)).as(query).isEqualTo(rowsByTable.get(table));
      } else {
        assertThatThrownBy(() -> warehouse.readRows(query)).hasMessageContaining(table);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"'', default.", "default., ''"})
  void bothSpellingsLeadToOneView(String first, String second) {
    warehouse.runJob("CREATE TABLE default.other_%s AS SELECT 0 a".formatted(namespace));
    warehouse.runJob("CREATE VIEW %s AS SELECT 1 a".formatted(first + namespace + "_v"));
    warehouse.runJob(
        "CREATE OR REPLACE VIEW %s AS SELECT 2 a".formatted(second + namespace + "_v"));

    assertThat(warehouse.readRows("TABLE " + first + namespace + "_v")).containsExactly("2");
  }

  @Test
  void currentNamespaceDefaultHasTheTablesOfTheRoot() {
    runJob(
        "CREATE TABLE spark_catalog.$N_t AS SELECT 1 a; CREATE TABLE default.$N_u AS SELECT 2 a");

    assertThat(readRows("USE default; TABLE $N_t UNION ALL TABLE $N_u ORDER BY a"))
        .containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "spark_catalog"})
  void eachSpellingListsAllTablesAndViews(String spelling) {
    runJob(
        """
        CREATE TABLE spark_catalog.$N_t (a INT); CREATE TABLE default.$N_u (a INT);
        CREATE VIEW spark_catalog.$N_v AS SELECT 1 a; CREATE VIEW default.$N_w AS SELECT 1 a""");
    String suffix = " IN %s LIKE '$N_*'".formatted(spelling);

    assertThat(readRows("SHOW TABLES" + suffix)).hasSize(2);
    assertThat(readRows("SHOW VIEWS" + suffix)).hasSize(2);
    assertThat(readRows("SHOW TABLE EXTENDED" + suffix))
        .hasSize(4)
        .noneMatch(row -> row.contains("Error"));
  }

  @Test
  void twoExistingTablesKeepTheirNames() {
    runJob("CREATE TABLE spark_catalog.$N_t AS SELECT 1 a");
    warehouse.runJob(
        "CREATE TABLE u AS SELECT 2 a",
        Map.of("u", warehouse.getUri() + "/default/" + namespace + "_t"));

    assertThat(readRows("SELECT * FROM spark_catalog.$N_t, default.$N_t")).containsExactly("1|2");
  }

  @ParameterizedTest
  @CsvSource({
    "TABLE spark_catalog., TABLE default.", "TABLE default., TABLE spark_catalog.",
    "TABLE spark_catalog., VIEW default.", "TABLE default., VIEW spark_catalog.",
    "VIEW spark_catalog., TABLE default.", "VIEW default., TABLE spark_catalog.",
    "VIEW spark_catalog., VIEW default.", "VIEW default., VIEW spark_catalog."
  })
  void overlappingJobsCannotCreateBothSpellings(String first, String second) {
    assertThatThrownBy(
            () ->
                runAroundAction(
                    "CREATE %s$N_t AS SELECT 1 a".formatted(first),
                    () -> runJob("CREATE %s$N_t AS SELECT 2 a".formatted(second))))
        .isInstanceOfSatisfying(
            LinealException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.COMMIT_CONFLICT));

    assertThat(readRows("SELECT * FROM spark_catalog.$N_t, default.$N_t")).containsExactly("2|2");
  }
}
