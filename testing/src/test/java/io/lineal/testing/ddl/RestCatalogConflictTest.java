package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.tables.LinealWarehouse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestCatalogConflictTest extends CatalogConflictTest {
  private static final String PROMOTION = "DROP TABLE t PURGE; ALTER TABLE staging RENAME TO t";

  @Override
  boolean isRest() {
    return true;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        PROMOTION,
        "ALTER TABLE t RENAME TO old; ALTER TABLE staging RENAME TO t",
      })
  void promotionOfATableThatIsGoneKeepsTheLiveOne(String script) {
    runJob("CREATE TABLE staging AS SELECT 2 id");

    assertConflict(script, "DROP TABLE staging", "CREATE TABLE staging AS SELECT 3 id");
    assertConflict(script, "ALTER TABLE staging RENAME TO other");

    assertThat(readRows("TABLE t")).containsExactly("1");
  }

  @Test
  void renameToATakenNameKeepsTheDroppedTable() {
    runJob("CREATE TABLE staging AS SELECT 2 id");

    assertConflict(
        "DROP TABLE t; ALTER TABLE staging RENAME TO u", "CREATE TABLE u AS SELECT 3 id");

    assertThat(readRows("TABLE t")).containsExactly("1");
  }

  @Test
  void promotionConflictsWithRowsThatItsAuditHasMissed() {
    runJob("CREATE TABLE staging AS SELECT 2 id");

    assertConflict(
        PROMOTION + "; SELECT assert_true(min(id) > 0) FROM t",
        "INSERT OVERWRITE staging VALUES (-1)");

    assertThat(readRows("TABLE t")).containsExactly("1");
  }

  @Test
  void renameConflictsWithRowsThatItsExportLacks() {
    assertConflict(
        "INSERT OVERWRITE DIRECTORY '%s/$N' USING csv TABLE t; ALTER TABLE t RENAME TO sent"
            .formatted(directory),
        "INSERT INTO t VALUES (2)");

    assertThat(readRows("SELECT count(*) FROM t")).containsExactly("2");
  }

  /** With {@code returnsToBlue}, the view has its first definition again before the load ends. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queryReadsAViewAndItsTableAtOneInstant(boolean returnsToBlue) throws Exception {
    // The cleanup of this job loads the table too, so its engine must end before the query.
    try (LinealWarehouse other =
        new LinealWarehouse(
            Files.createDirectory(directory.resolve(namespace)), warehouse.getUri())) {
      other.runJob(
          expandScript("CREATE TABLE blue AS SELECT 2 id; CREATE VIEW live AS TABLE blue"));
    }
    AtomicBoolean isDelayed = new AtomicBoolean();
    Runnable deployment =
        () -> {
          runJob("CREATE OR REPLACE VIEW live AS TABLE t");
          runJob("INSERT OVERWRITE blue VALUES (3)");
          if (returnsToBlue) {
            runJob("CREATE OR REPLACE VIEW live AS TABLE blue");
          }
        };
    server.setGate(
        request -> {
          if (request.path().endsWith("/tables/blue") && !isDelayed.getAndSet(true)) {
            assertThat(CompletableFuture.runAsync(deployment, Thread::startVirtualThread))
                .succeedsWithin(Duration.ofMinutes(2));
          }
          return 0;
        });

    assertThat(readRows("TABLE live")).containsExactly(returnsToBlue ? "3" : "1");
    assertThat(isDelayed).isTrue();
  }
}
