package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.storage.Uris;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The warehouse has the tables {@code orders} and {@code Orders}. */
class TableSpellingTest {
  @TempDir static Path directory;
  private static LinealWarehouse warehouse;

  @BeforeAll
  static void createTables() throws IOException {
    warehouse = new LinealWarehouse(directory);
    Path root = Uris.convertToPath(warehouse.getUri());
    warehouse.runJob("CREATE TABLE Orders AS SELECT 1 AS id");
    Files.move(root.resolve("Orders"), root.resolve("hidden"));
    warehouse.runJob("CREATE TABLE orders AS SELECT 2 AS id");
    Files.move(root.resolve("hidden"), root.resolve("Orders"));
  }

  @AfterAll
  static void stopEngine() throws IOException {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM orders, Orders AS o",
        "SELECT * FROM orders.snapshots AS a, Orders.snapshots AS b",
        "INSERT INTO orders SELECT * FROM Orders",
        "INSERT INTO orders SELECT 3; INSERT INTO Orders SELECT 4",
        "INSERT INTO orders SELECT 3; DELETE FROM Orders WHERE id = 3",
        "INSERT OVERWRITE orders SELECT 3; CREATE TABLE u AS SELECT * FROM Orders",
        "MERGE INTO orders t USING Orders s ON t.id = s.id WHEN MATCHED THEN DELETE"
      })
  void jobThatNamesBothTablesIsRefused(String sql) {
    assertThatThrownBy(() -> warehouse.runJob(sql)).hasMessageContaining("only in letter case");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO Orders SELECT * FROM Orders; DELETE FROM Orders WHERE id = 9",
        "CREATE TEMP VIEW orders AS SELECT * FROM Orders; INSERT INTO w SELECT * FROM ORDERS",
        "CREATE TABLE a.New AS SELECT 1 id; INSERT INTO A.new SELECT * FROM a.NEW"
      })
  void spellingsOfOneTableAreAccepted(String sql) {
    assertThatCode(() -> warehouse.runJob(sql)).doesNotThrowAnyException();
  }
}
