package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Readings of plain files that depend on the script. */
class FileInputTest {
  private static LinealWarehouse warehouse;
  private static Path warehouseDirectory;

  @BeforeAll
  static void createTables(@TempDir Path directory) throws IOException {
    warehouse = new LinealWarehouse(directory);
    warehouseDirectory = directory.resolve("warehouse");
    writeFile("countries/year=2024/a.csv", "code,name,\nDE,Germany,x\nFR,France,y\n");
    writeFile("cities/a.csv", "code,name\n1,Rome\n");
    writeFile("ages/a.csv", "alice,unknown\nbob,31\ncarol,42\n");
    writeFile("sizes/a.csv", "100,200\n10,20\n30,40\n");
  }

  @AfterAll
  static void closeWarehouse() throws IOException {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT name FROM countries WHERE code = 'FR'",
        "SELECT min(c.NAME) FROM (SELECT * FROM countries) c",
        "CREATE TEMP VIEW v AS SELECT * FROM countries; SELECT min(name) FROM v",
        "SELECT 'France' FROM countries JOIN (SELECT 'FR' AS code) USING (code)"
      })
  void columnNameInTheScriptShowsAHeader(String script) {
    assertThat(warehouse.readRows(script)).containsExactly("France");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM countries",
        "SELECT count(*) AS name FROM countries ORDER BY name",
        "SELECT year, _c2 FROM countries",
        "SELECT name FROM countries AS c(name, b, d, e)",
        "SELECT cities.name, cities.code FROM cities, countries"
      })
  void otherNamesLeaveTheHeaderAmbiguous(String script) {
    assertThatThrownBy(() -> warehouse.readRows(script))
        .hasMessageContaining("can be a header or data");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT _c0 FROM ages", "SELECT `100` FROM sizes"})
  void columnNameThatContradictsTheDetectedHeaderIsAnError(String script) {
    assertThatThrownBy(() -> warehouse.readRows(script)).hasMessageContaining("does not exist");
  }

  @Test
  void numericRowThatStartsEveryFileNeedsAColumnNameOrTheOption() throws IOException {
    writeFile("spectra/day=1/a.csv", "400,410\n1,2\n");
    writeFile("spectra/day=2/a.csv", "400,410\n3,4\n");
    writeFile("copies/a.csv", "400,410\n1,2\n");
    writeFile("copies/b.csv", "400,410\n1,2\n");
    writeFile("series/a.csv", "0,0\n1,2\n");
    writeFile("series/b.csv", "0,0\n3,4\n");
    writeFile("series/c.csv", "5,5\n3,4\n");

    for (String script : List.of("SELECT count(*) FROM spectra", "SELECT day FROM spectra")) {
      assertThatThrownBy(() -> warehouse.readRows(script))
          .hasMessageContainingAll("[400, 410]", "can be a header or data");
    }
    assertThat(warehouse.readRows("SELECT count(_c0) FROM spectra")).containsExactly("4");
    assertThat(warehouse.readRows("SELECT count(_c0) FROM copies")).containsExactly("4");
    assertThat(warehouse.readRows("SELECT count(_c0) FROM series")).containsExactly("6");
    warehouse.runJob(
        "CREATE TABLE counted AS SELECT count(*) AS n FROM s",
        Map.of("s", warehouse.getUri() + "/spectra?header=true"));
    assertThat(warehouse.readRows("SELECT n FROM counted")).containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource({"ages,false,3", "sizes,true,2"})
  void firstRowThatResemblesTheOtherKindNeedsTheOption(
      String table, boolean hasHeader, String expectedCount) {
    for (String script :
        List.of(
            "SELECT count(*) FROM %s",
            "SELECT count(input_file_name()) FROM %s",
            "SELECT DISTINCT * FROM %s",
            "SELECT * FROM %s AS renamed(a, b)",
            "SELECT * FROM %1$s UNION ALL SELECT * FROM %1$s",
            "INSERT INTO unconfirmed_copy SELECT * FROM %s")) {
      assertThatThrownBy(() -> warehouse.runJob(script.formatted(table)), script)
          .hasMessageContainingAll("can be a header or data", "header=true", "header=false");
    }
    warehouse.runJob(
        "CREATE OR REPLACE TABLE row_count AS SELECT count(*) AS n FROM t",
        Map.of("t", "%s/%s?header=%s".formatted(warehouse.getUri(), table, hasHeader)));
    assertThat(warehouse.readRows("TABLE row_count")).containsExactly(expectedCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE cities",
        "SELECT * FROM cities ORDER BY 1 LIMIT 5",
        "CREATE TEMP VIEW v AS SELECT * FROM cities; SELECT * FROM v"
      })
  void resultThatDisplaysTheAssumedHeaderNeedsNoOption(String script) {
    assertThat(warehouse.readRows(script)).containsExactly("1|Rome");
  }

  @Test
  void titleNeedsAnOptionASchemaOrAColumnName() throws IOException {
    writeFile("pairs/a.csv", "x\na;b\n1;2\n");
    String path = warehouse.getUri() + "/pairs";
    String count = "CREATE OR REPLACE TABLE pair_count AS SELECT count(*) AS n FROM t";

    for (String options : List.of("", "?header=true")) {
      assertThatThrownBy(() -> warehouse.runJob("SELECT * FROM t", Map.of("t", path + options)))
          .hasMessageContainingAll("can be a title or data", "skip_rows");
    }
    assertThat(warehouse.readRows("SELECT b FROM pairs")).containsExactly("2");
    Map.of(
            "?header=true&skip_rows=1",
            "1",
            "?schema=a INT, b INT",
            "1",
            "?header=true&skip_rows=0",
            "2")
        .forEach(
            (options, expectedCount) -> {
              warehouse.runJob(count, Map.of("t", path + options));
              assertThat(warehouse.readRows("TABLE pair_count")).containsExactly(expectedCount);
            });
  }

  @Test
  void emptyFileFailsOnlyAScanOfItsPartition() throws IOException {
    writeFile("parts/day=1/a.csv", "id\n1\n");
    writeFile("parts/day=1/b.csv", "");
    writeFile("parts/day=2/a.csv.gz", "");

    assertThat(warehouse.readRows("SELECT id FROM parts WHERE day = 1")).containsExactly("1");
    assertThatThrownBy(() -> warehouse.readRows("SELECT id FROM parts"))
        .hasMessageContainingAll("a.csv.gz has 0 bytes", "skip_empty_files=true");
    warehouse.runJob(
        "CREATE TABLE ids AS SELECT id FROM p",
        Map.of("p", warehouse.getUri() + "/parts?skip_empty_files=true"));
    assertThat(warehouse.readRows("SELECT * FROM ids")).containsExactly("1");
  }

  @Test
  void insertRefusesJsonFieldsInAnotherOrderThanTheTables() throws IOException {
    writeFile("raw/a.json", "{\"utm\":[{\"medium\":\"b\",\"source\":\"a\"}]}\n");
    warehouse.runJob(
        "CREATE TABLE events AS SELECT array(named_struct('source', 'x', 'medium', 'y')) AS utm");

    assertThatThrownBy(() -> warehouse.runJob("INSERT INTO events SELECT * FROM raw"))
        .hasMessageContaining("list the fields in the table's order");
    warehouse.runJob("INSERT INTO events SELECT array(named_struct('medium', 'm', 'source', 's'))");
    assertThat(warehouse.readRows("SELECT utm[0].source FROM events"))
        .containsExactlyInAnyOrder("x", "m");
  }

  @Test
  void insertRefusesAStructOfAStarInAnotherKeyOrder() throws IOException {
    writeLocationFiles();
    String script =
        "CREATE TABLE points (p STRUCT<x: INT, y: INT>); INSERT INTO points SELECT struct(*) FROM %s; SELECT p.x FROM points";

    assertThatThrownBy(() -> warehouse.readRows(script.formatted("lon_first_flat")))
        .hasMessageContaining("list the fields in the table's order");
    assertThat(warehouse.readRows(script.formatted("lat_first_flat"))).containsExactly("1");
  }

  @Test
  void unionRefusesJsonKeysInAnotherOrderThanTheOtherTables() throws IOException {
    writeFile("monday/a.json", "{\"clicks\":1,\"cost\":100}\n");
    writeFile("tuesday/a.json", "{\"cost\":200,\"clicks\":2}\n");
    writeFile("first_day/a.json", "{\"y\":1,\"x\":2,\"s\":{\"b\":3,\"a\":4}}\n");
    writeFile("second_day/a.json", "{\"x\":2,\"y\":1,\"s\":{\"a\":4,\"b\":3}}\n");
    String union = "SELECT %1$s FROM first_day UNION SELECT %1$s FROM second_day";

    assertThatThrownBy(
            () ->
                warehouse.readRows(
                    "SELECT *, 1 AS day FROM monday UNION ALL SELECT *, 2 FROM tuesday"))
        .hasMessageContaining("list the fields in one order");
    for (String columns : List.of("*", "x, s")) {
      assertThatThrownBy(() -> warehouse.readRows(union.formatted(columns)))
          .hasMessageContaining("list the fields in one order");
    }
    assertThat(warehouse.readRows(union.formatted("x, y, s.a"))).containsExactly("2|1|4");
    assertThat(warehouse.readRows("TABLE first_day UNION SELECT x, y, s FROM first_day"))
        .hasSize(2);
  }

  @Test
  void unionRefusesJsonKeysInAnotherOrderBesideAddedOrOmittedColumns() throws IOException {
    writeFile("recent/a.json", "{\"clicks\":1,\"cost\":100,\"site\":7}\n");
    writeFile("legacy/a.json", "{\"cost\":200,\"clicks\":2}\n");
    String joined = "SELECT * FROM %s JOIN VALUES (7) s(site) USING (site)";

    for (String query :
        List.of(
            "SELECT * EXCEPT (site) FROM recent UNION ALL SELECT * FROM legacy",
            "SELECT * FROM recent UNION ALL SELECT *, NULL AS site FROM legacy",
            "SELECT clicks, cost FROM recent UNION ALL TABLE legacy",
            "SELECT 0 a, 0 b UNION ALL SELECT clicks, cost FROM recent UNION ALL TABLE legacy",
            joined.formatted("recent")
                + " UNION ALL "
                + joined.formatted("(SELECT *, 7 site FROM legacy)"))) {
      assertThatThrownBy(() -> warehouse.readRows(query), query)
          .hasMessageContaining("list the fields in one order");
    }
    assertThat(
            warehouse.readRows(
                "SELECT clicks, cost FROM recent UNION SELECT cost, clicks FROM legacy"))
        .containsExactly("1|100", "200|2");
    assertThat(warehouse.readRows("TABLE legacy UNION SELECT clicks, cost FROM legacy")).hasSize(2);
  }

  /** Each query gives 1 if its tables have one key order, and is refused otherwise. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT max(lat) FROM (SELECT inline(l) FROM lat_first UNION ALL SELECT inline(l) FROM %s)",
        "SELECT count(*) FROM lat_first a, %s b WHERE (a.id, a.s) = (b.id, b.s)",
        "SELECT count(*) FROM lat_first a, %s b WHERE array(struct(a.s)) = array(struct(b.s))",
        "SELECT count(*) FROM (SELECT s.* FROM lat_first) WHERE (lat, lon) IN (SELECT s.* FROM %s)",
        "SELECT p.lat FROM (SELECT lag(a.s, 1, b.s) OVER (ORDER BY a.id) p FROM lat_first a, %s b)",
        "SELECT count(*) FROM lat_first a, %s b WHERE struct(a.s.*) = struct(b.s.*)",
        "SELECT count(*) FROM lat_first_flat a, %s_flat b WHERE struct(a.*) <=> struct(b.*)",
        "SELECT count(*) FROM lat_first_flat a, %s_flat b WHERE struct(a.x, a.y) = struct(b.*)",
        "SELECT count(*) FROM (SELECT struct(*, 0) r FROM lat_first_flat) JOIN (SELECT struct(*, 0) r FROM %s_flat) USING (r)",
        "SELECT count(*) FROM (SELECT struct(*) r FROM lat_first_flat) WHERE r IN (SELECT struct(*) FROM %s_flat)",
        "SELECT CAST(struct(*) AS STRUCT<x: INT, y: INT>).x FROM %s_flat",
        "SELECT map(a.s, 1)[b.s] FROM lat_first a, %s b",
        "SELECT CAST(struct(s) AS STRUCT<s: STRUCT<lat: INT, lon: INT>>).s.lat FROM %s",
        "SELECT max(a) FROM (SELECT 0 a, 0 b UNION SELECT s.* FROM lat_first UNION SELECT 0, 0 UNION SELECT s.* FROM %s)"
      })
  void expandedOrNestedJsonFieldsNeedOneKeyOrder(String query) throws IOException {
    writeLocationFiles();

    assertThatThrownBy(() -> warehouse.readRows(query.formatted("lon_first")))
        .hasMessageContaining("list the fields in one order");
    assertThat(warehouse.readRows(query.formatted("lat_first"))).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM (SELECT s.* FROM lat_first) WHERE (lat, lon) IN (SELECT s.lat, s.lon FROM lon_first)",
        "SELECT count(*) FROM (SELECT s.* FROM lat_first) WHERE (lon, lat) IN (SELECT s.* FROM lon_first)",
        "SELECT count(*) + 1 FROM (SELECT s.* FROM lat_first) WHERE (lat, lon) IN (SELECT s.lon, s.lat FROM lon_first)",
        "SELECT count(*) FROM lat_first a, lon_first b WHERE (a.id, (a.s.lat, a.s.lon)) = (b.id, (b.s.lat, b.s.lon))",
        "SELECT CAST(struct(array(struct(s.lat, s.lon))) AS STRUCT<l: ARRAY<STRUCT<lon: INT, lat: INT>>>).l[0].lon FROM lat_first",
        "SELECT count(*) FROM lat_first_flat a, lon_first_flat b WHERE struct(a.*) = struct(b.x, b.y)",
        "SELECT count(*) FROM VALUES (1, 2) a(p, q), VALUES (1, 2) b(q, p), lat_first WHERE struct(a.*) = struct(b.*)",
        "SELECT map(a.id, a.s)[b.id].lat FROM lat_first a, lon_first b"
      })
  void listedJsonFieldsMatchByPosition(String query) throws IOException {
    writeLocationFiles();

    assertThat(warehouse.readRows(query)).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT hash(j.*) = hash(x, y) FROM %s_flat j",
        "SELECT xxhash64(struct(*)) = xxhash64(struct(x, y)) FROM %s_flat",
        "SELECT md5(concat_ws('|', *)) = md5('1|100') FROM %s_flat",
        "SELECT sha2(to_json(struct(*)), 0) = sha2(to_json(struct(x, y)), 0) FROM %s_flat",
        "WITH v AS (SELECT *, 7 z FROM %s_flat WHERE x > 0) SELECT hash(*) = hash(x, y, 7) FROM v",
        "SELECT DISTINCT hash(*) = hash(x, y) FROM (TABLE %s_flat UNION ALL SELECT 2, 3)",
        "SELECT hash(s) = hash(struct(s.lat, s.lon)) FROM %s",
        "SELECT forall(l, e -> hash(e) = hash(struct(e.lat, e.lon))) FROM %s",
        "SELECT hash(collect_set(to_json(struct(*)))) = hash(collect_set(to_json(struct(x, y)))) FROM %s_flat",
        "SELECT md5(array_join(transform(l, e -> to_json(e)), '')) = md5(to_json(struct(s.lat, s.lon))) FROM %s",
        "SELECT hash(s.*) = hash(s.lat, s.lon) FROM %s",
        "SELECT hash(*) = hash(lat, lon) FROM (SELECT s.* FROM %s)",
        "SELECT hash(p) = hash(struct(p.lat, p.lon)) FROM (SELECT explode(l) p FROM %s)",
        "SELECT md5(to_json(l[0])) = md5(to_json(struct(s.lat, s.lon))) FROM %s"
      })
  void hashOfJsonFieldsNeedsTheOrderOfTheirNames(String query) throws IOException {
    writeLocationFiles();

    assertThatThrownBy(() -> warehouse.readRows(query.formatted("lon_first")))
        .hasMessageContaining("depends on the order of a JSON table's keys");
    assertThat(warehouse.readRows(query.formatted("lat_first"))).containsExactly("true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(hash(y, x)) FROM lon_first_flat",
        "SELECT count(hash(*)) FROM (SELECT y, x FROM lon_first_flat)",
        "WITH v AS (SELECT y, x FROM lon_first_flat) SELECT count(hash(*)) FROM (SELECT * FROM v)",
        "SELECT count(hash(t.*)) FROM lon_first_flat, VALUES (1, 2) t(y, x)",
        "SELECT count(hash(s.lon, l[0].lat, size(l), s IS NULL, struct(s.lon, s.lat))) FROM lon_first",
        "SELECT count(hash(transform(l, e -> struct(e.lon, e.lat)))) FROM lon_first",
        "SELECT count(md5(get_json_object(p, '$.lat'))) FROM (SELECT to_json(s) p FROM lon_first)",
        "SELECT count(md5(v)) FROM lon_first LATERAL VIEW json_tuple(to_json(s), 'lat') j AS v",
        "SELECT count(hash(from_json(to_json(s), 'lon INT, lat INT'))) FROM lon_first",
        "CREATE TABLE hashed (y INT, x INT); INSERT OVERWRITE hashed BY NAME TABLE lat_first_flat; SELECT count(hash(*)) FROM hashed",
        "INSERT OVERWRITE hashed_copy TABLE lon_first; SELECT count(hash(*)) FROM hashed_copy",
        "SELECT count(hash(p)) FROM (SELECT struct(s.lon, s.lat) p FROM lon_first)",
        "SELECT int(hash(count(*)) = hash(1L)) FROM lon_first_flat",
        "SELECT count(to_json(struct(*))) FROM lon_first"
      })
  void hashOfListedJsonFieldsIsAccepted(String query) throws IOException {
    writeLocationFiles();

    assertThat(warehouse.readRows(query)).containsExactly("1");
  }

  @Test
  void hashOfAStarIgnoresThePositionOfPartitionColumns() throws IOException {
    writeFile("hashed_days/day=3/a.json", "{\"x\":1,\"y\":100}\n");

    assertThat(warehouse.readRows("SELECT hash(*) = hash(x, y, day) FROM hashed_days"))
        .containsExactly("true");
  }

  private static void writeLocationFiles() throws IOException {
    String row = "{\"id\":1,\"s\":%1$s,\"l\":[%1$s]}\n";
    writeFile("lat_first_flat/a.json", "{\"x\":1,\"y\":100}\n");
    writeFile("lon_first_flat/a.json", "{\"y\":100,\"x\":1}\n");
    writeFile("lat_first/a.json", row.formatted("{\"lat\":1,\"lon\":100}"));
    writeFile("lon_first/a.json", row.formatted("{\"lon\":100,\"lat\":1}"));
  }

  @Test
  void comparisonsAndCastsRefuseJsonKeysInAnotherOrder() throws IOException {
    writeFile("north/a.json", "{\"p\":{\"lat\":1,\"lon\":100}}\n");
    writeFile("south/a.json", "{\"p\":{\"lon\":100,\"lat\":1}}\n");
    writeFile("west/a.json", "{\"p\":{\"lon\":100,\"lat\":1,\"alt\":5}}\n");

    for (String query :
        List.of(
            "SELECT n.p = s.p FROM north n, south s",
            "SELECT n.p != s.p FROM north n, south s",
            "SELECT 1 FROM north JOIN south USING (p)",
            "SELECT 1 FROM north WHERE p IN (SELECT p FROM south)",
            "SELECT array_contains(array(n.p), s.p) FROM north n, south s",
            "SELECT p = named_struct('lat', 1L, 'lon', 100L) FROM south",
            "SELECT CAST(p AS STRUCT<lat: INT, lon: INT>).lat FROM south",
            "CREATE TABLE places (p STRUCT<lat: INT, lon: INT, acc: INT>); INSERT INTO places TABLE west")) {
      assertThatThrownBy(() -> warehouse.runJob(query), query).hasMessageContaining("by position");
    }
    assertThat(
            warehouse.readRows(
                "SELECT (n.p.lat, n.p.lon) = (s.p.lon, s.p.lat), CAST(n.p AS STRUCT<lat: INT, lon: INT>).lat, n.p = n.p FROM north n, south s"))
        .containsExactly("false|1|true");
  }

  private static void writeFile(String relativePath, String text) throws IOException {
    Path path = warehouseDirectory.resolve(relativePath);
    Files.createDirectories(path.getParent());
    Files.writeString(path, text);
  }
}
