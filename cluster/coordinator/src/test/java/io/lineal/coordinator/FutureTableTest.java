package io.lineal.coordinator;

import static io.lineal.coordinator.StandaloneWriteSkewTest.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.coordinator.TransactionFixture.CatalogKind;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.directory.DirectoryTable;
import io.lineal.table.maintenance.TableMaintenance;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The writers of table a had a clock that is an hour ahead. */
@Timeout(120)
class FutureTableTest {
  private TransactionFixture fixture;
  private Store store;

  @BeforeEach
  void shiftTimes(@TempDir Path directory) throws Exception {
    fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY);
    store = fixture.cluster.createStore().asStore();
    runScript(fixture, "ALTER TABLE a CREATE BRANCH side");
    runScript(fixture, "INSERT INTO a VALUES (4)");
    Path path = Uris.convertToPath(Uris.normalizeUri(loadTable().metadataFileLocation()));
    long leadMillis = Duration.ofHours(1).toMillis();
    Files.writeString(
        path,
        Pattern.compile("(?<=(?:timestamp|updated)-ms\":)\\d+")
            .matcher(Files.readString(path).strip())
            .replaceAll(time -> Long.toString(Long.parseLong(time.group()) + leadMillis)));
    assertThat(loadTable().lastUpdatedMillis()).isGreaterThan(System.currentTimeMillis());
  }

  @AfterEach
  void closeFixture() throws Exception {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      ALTER TABLE a CREATE TAG t                             | INSERT INTO b SELECT max(id) FROM a VERSION AS OF 't' | a1 a2 a4 b3 b4
      CALL system.fast_forward('a', 'side', 'main')          | INSERT INTO b SELECT max(id) FROM a.branch_side       | a1 a2 a4 b3 b4
      CALL system.set_current_snapshot(table => 'a', ref => 'side')   | INSERT INTO a VALUES (5)                              | a1 a2 a5 b3
      ALTER TABLE a ADD COLUMNS (p INT, q INT)               | INSERT INTO a VALUES (5, 6, 7)                        | a1 a2 a4 a5 b3
      ALTER TABLE a ADD PARTITION FIELD id                   | INSERT OVERWRITE a VALUES (5)                         | a5 b3
      ALTER TABLE a WRITE ORDERED BY id                      | INSERT INTO a VALUES (5)                              | a1 a2 a4 a5 b3
      ALTER TABLE a DROP BRANCH side                         | CALL system.expire_snapshots('a', TIMESTAMP '2100-01-01 00:00:00') | a1 a2 a4 b3
      """)
  void tableCanBeChanged(String changeSql, String laterSql, String expectedRows) {
    runScript(fixture, changeSql);
    runScript(fixture, laterSql);

    assertThat(fixture.readRows()).isEqualTo(expectedRows);
  }

  @Test
  void expiryKeepsTheLogs() {
    runScript(fixture, "INSERT INTO a VALUES (5)");
    TableMetadata before = loadTable();

    var expiry =
        new TableMaintenance(store, "a", Map.of(), fixture.cluster.getUri("warehouse"))
            .expireSnapshots(Instant.now().plus(Duration.ofDays(1)), 1);

    assertThat(expiry.snapshotIds()).containsExactly(before.currentSnapshot().parentId());
    assertThat(loadTable().snapshotLog()).endsWith(before.snapshotLog().getLast());
    assertThat(loadTable().previousFiles()).containsAll(before.previousFiles());
    assertThat(fixture.readRows()).isEqualTo("a1 a2 a4 a5 b3");
  }

  private TableMetadata loadTable() {
    return new DirectoryTable(store, fixture.cluster.getUri("warehouse/a")).loadMetadata();
  }
}
