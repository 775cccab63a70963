package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.table.maintenance.TableMaintenance;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs jobs on {@link MemoryCatalogProvider}, which no code of the product names. */
class PluggedCatalogTest {
  private LinealWarehouse warehouse;

  @BeforeEach
  void startEngine(@TempDir Path directory) throws IOException {
    warehouse = new LinealWarehouse(directory, "memory://" + directory.resolve("tables"));
    warehouse.runJob("CREATE TABLE debits AS SELECT 1 id; CREATE TABLE credits (id INT)");
  }

  @AfterEach
  void stopEngine() throws IOException {
    warehouse.close();
  }

  @Test
  void transactionWritesSeveralTables() {
    warehouse.runJob("INSERT INTO Debits VALUES (2); INSERT INTO default.credits VALUES (3), (4)");
    warehouse.runJob("DELETE FROM credits WHERE id = 4; ALTER TABLE debits ADD COLUMN note STRING");

    assertThat(warehouse.readRows("SELECT * FROM debits, credits"))
        .containsExactly("1|null|3", "2|null|3");
  }

  @Test
  void expiryKeepsAVerifiableTable() {
    warehouse.runJob("INSERT OVERWRITE debits VALUES (2)");
    TableMaintenance maintenance = warehouse.openMaintenance("debits");

    assertThat(maintenance.expireSnapshots(Instant.now().plusSeconds(60), 1).snapshotIds())
        .hasSize(1);
    assertThat(maintenance.verifySnapshot(null).problems()).isEmpty();
    assertThat(warehouse.readRows("TABLE debits")).containsExactly("2");
  }

  @Test
  void droppedNameCanBeUsedAgain() {
    warehouse.runJob("DROP TABLE debits");
    assertThat(warehouse.readRows("SHOW TABLES")).containsExactly("default|credits|false");

    warehouse.runJob("CREATE TABLE debits AS SELECT 'new' name");
    assertThat(warehouse.readRows("TABLE debits")).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE VIEW v AS SELECT 1", "ALTER TABLE credits RENAME TO other"})
  void missingCapabilityIsRefusedBeforeAnyChange(String statement) {
    assertThatThrownBy(() -> warehouse.runJob("INSERT INTO debits VALUES (2); " + statement))
        .isInstanceOfSatisfying(
            LinealException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.SQL_UNSUPPORTED));

    assertThat(warehouse.readRows("TABLE debits")).containsExactly("1");
  }
}
