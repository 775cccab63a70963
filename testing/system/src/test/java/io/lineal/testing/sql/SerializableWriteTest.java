package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.coordinator.term.OwnerLiveness;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.planning.WarehouseCatalog;
import io.lineal.testing.tables.LinealWarehouse;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.Transaction;
import io.lineal.transaction.TransactionRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Plans a script, lets another writer commit, and then commits the script's targets without rows.
 * {@code $T} is a table of the test's own, and {@code link} is its name through a symbolic link.
 */
class SerializableWriteTest {
  @TempDir static Path directory;
  private static LinealWarehouse warehouse;
  private static int tableCount;

  private final List<TableCommit> commits = new ArrayList<>();
  private List<TableScan> scans = List.of();
  private String jobId = "job";
  private String table;

  @BeforeAll
  static void startEngine() throws IOException {
    warehouse = new LinealWarehouse(directory);
    warehouse.runJob(
        "CREATE TABLE a (id INT); CREATE TABLE b (id INT); CREATE TABLE c (id INT); CREATE TABLE s (id INT)");
    Files.createSymbolicLink(directory.resolve("link"), Uris.convertToPath(warehouse.getUri()));
  }

  @AfterAll
  static void stopEngine() throws IOException {
    warehouse.close();
  }

  @BeforeEach
  void chooseTable() {
    table = "t" + ++tableCount;
  }

  @Test
  void readOfAnAppendToAMissingTableConflictsWithItsCreation() {
    TableTarget target =
        planTargets("INSERT INTO $T SELECT 1 id; INSERT OVERWRITE $T SELECT DISTINCT * FROM $T")
            .getFirst();
    runJob("INSERT INTO $T SELECT 2 id");

    assertConflict(target);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DELETE FROM $T WHERE day = 1 | INSERT INTO $T VALUES (1, 2) | true
          DELETE FROM $T WHERE day = 1 | INSERT INTO $T VALUES (7, 1) | false
          DELETE FROM $T WHERE day = 9 | INSERT INTO $T VALUES (7, 9) | false
          DELETE FROM $T WHERE id = 1 | INSERT INTO $T VALUES (7, 1) | true
          DELETE FROM $T WHERE id = 1 | INSERT INTO $T VALUES (1, 3) | false
          DELETE FROM $T WHERE id IS NULL | INSERT INTO $T VALUES (NULL, 3) | false
          UPDATE $T SET id = 5 WHERE day = 1 | DELETE FROM $T WHERE day = 2 | true
          UPDATE $T SET id = 5 WHERE day = 1 | DELETE FROM $T WHERE day = 1 | false
          UPDATE $T SET id = 5 WHERE day = 1 | UPDATE $T SET day = 1 WHERE day = 2 | false
          UPDATE $T SET id = (SELECT MAX(id) FROM $T) WHERE day = 1 | DELETE FROM $T WHERE day = 2 | false
          MERGE INTO $T t USING (SELECT 7 id, 3 day) s ON t.day = 3 AND t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT * | INSERT INTO $T VALUES (7, 2) | true
          MERGE INTO $T t USING (SELECT 7 id, 3 day) s ON t.day = 3 AND t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT * | INSERT INTO $T VALUES (7, 3) | false
          MERGE INTO $T t USING (SELECT 7 id, 3 day) s ON t.day = 3 AND t.id = s.id WHEN NOT MATCHED THEN INSERT * | INSERT INTO $T VALUES (7, 3) | false
          MERGE INTO $T t USING (SELECT 1 id) s ON t.day = 1 AND t.id = s.id WHEN NOT MATCHED BY SOURCE THEN DELETE | INSERT INTO $T VALUES (7, 3) | false
          INSERT OVERWRITE $T PARTITION (day = 1) SELECT 5; SELECT * FROM $T WHERE day = 1 | INSERT INTO $T VALUES (7, 2) | true
          INSERT OVERWRITE $T PARTITION (day = 1) SELECT 5; SELECT * FROM $T | INSERT INTO $T VALUES (7, 2) | false
          INSERT INTO $T SELECT COUNT(*), 5 FROM $T | INSERT INTO $T VALUES (7, 2) | false
          INSERT INTO $T SELECT id, 5 FROM $T WHERE day = 1 AND input_file_name() <> '' | INSERT INTO $T VALUES (7, 1) | false
          INSERT INTO $T SELECT id, (SELECT COUNT(*) FROM $T.files) FROM $T WHERE day = 1 | INSERT INTO $T VALUES (7, 2) | false
          INSERT INTO $T SELECT id, (SELECT MAX(id) FROM link) FROM $T WHERE day = 1 | INSERT INTO $T VALUES (7, 2) | false
          """)
  void writeConflictsOnlyWithChangesToWhatItRead(
      String sql, String concurrentSql, boolean isCommitted) {
    runJob(
        "CREATE TABLE $T PARTITIONED BY (day) AS SELECT * FROM VALUES (1, 1), (2, 2) v(id, day)");
    TableTarget target = planTargets(sql).getFirst();
    runJob(concurrentSql);

    if (isCommitted) {
      commitTarget(target);
      assertThat(commits).hasSize(1);
    } else {
      assertConflict(target);
    }
  }

  @Test
  void snapshotIsolationIgnoresAddedRowsButNotChangedOnes() {
    runJob(
        """
        CREATE TABLE $T TBLPROPERTIES ('write.delete.isolation-level' = 'snapshot',
          'write.update.isolation-level' = 'snapshot', 'write.merge.isolation-level' = 'snapshot')
        AS SELECT 1 id
        """);
    TableTarget target = planTargets("DELETE FROM $T WHERE id = 1").getFirst();
    runJob("INSERT INTO $T SELECT 1");
    commitTarget(target);

    commits.clear();
    jobId = "second";
    target = planTargets("DELETE FROM $T WHERE id = 1").getFirst();
    runJob("UPDATE $T SET id = 2");
    assertConflict(target);
  }

  @Test
  void readOfAnOverwriteConflictsOnlyWithLaterCommits() {
    createTable();
    List<TableTarget> targets =
        planTargets(
            "INSERT OVERWRITE $T SELECT 1, 1; COMMIT; INSERT OVERWRITE $T TABLE $T; COMMIT; INSERT INTO $T TABLE $T");
    runJob("INSERT INTO $T SELECT 2, 2");
    commitTarget(targets.get(0));
    commitTarget(targets.get(1));
    runJob("INSERT INTO $T SELECT 3, 3");

    assertConflict(targets.get(2));
  }

  @Test
  void rollbackOfTheJobsEarlierCommitIsAConflict() {
    createTable();
    long snapshotId = warehouse.loadMetadata(table).currentSnapshot().snapshotId();
    List<TableTarget> targets =
        planTargets("INSERT INTO $T SELECT 1, 1; COMMIT; INSERT OVERWRITE $T TABLE $T");
    commitTarget(targets.getFirst());
    changeMetadata((_, builder) -> builder.setBranchSnapshot(snapshotId, "main"));

    assertConflict(targets.getLast());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO $T SELECT 1, 1 WHERE NOT EXISTS (SELECT 1 FROM $T.files)",
        "INSERT INTO $T SELECT count(*), 1 FROM link.snapshots",
        "CREATE TEMP VIEW v AS TABLE $T.history; INSERT INTO $T SELECT count(*), 1 FROM v",
        "INSERT INTO $T TABLE $T.branch_main",
        "INSERT OVERWRITE $T TABLE link"
      })
  void anyReadConflictsWithAnAppend(String sql) {
    createTable();
    TableTarget target = planTargets(sql).getLast();
    runJob("INSERT INTO $T SELECT 2, 2");

    assertConflict(target);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TEMP VIEW unused AS TABLE $T; INSERT INTO $T SELECT 1, 1",
        "INSERT OVERWRITE $T SELECT 1, 1; INSERT INTO $T TABLE $T; DELETE FROM $T WHERE id = 1"
      })
  void writeThatUsesNoStoredRowIsRebased(String sql) {
    createTable();
    TableTarget target = planTargets(sql).getLast();
    runJob("INSERT INTO $T SELECT 2, 2");
    commitTarget(target);

    assertThat(warehouse.loadMetadata(table).snapshots()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE TABLE $T AS TABLE $T",
        "INSERT OVERWRITE $T SELECT 1, 1; CREATE OR REPLACE TABLE $T AS TABLE $T",
        "INSERT OVERWRITE $T SELECT 1, 1; COMMIT; CREATE OR REPLACE TABLE $T AS TABLE $T"
      })
  void replacementFromTheTableConflictsWithADroppedColumn(String sql) {
    createTable();
    List<TableTarget> targets = planTargets(sql);
    targets.subList(0, targets.size() - 1).forEach(this::commitTarget);
    dropColumn();

    assertConflict(targets.getLast());
  }

  @Test
  void replacementOfATypeConflictsWithANewBranch() {
    createTable();
    TableTarget target = planTargets("CREATE OR REPLACE TABLE $T AS SELECT 'x' id").getLast();
    setBranch();

    assertConflict(target);
  }

  @Test
  void replacementDoesNotRestoreADroppedColumnOfABranch() {
    createTable();
    setBranch();
    TableTarget target = planTargets("CREATE OR REPLACE TABLE $T AS SELECT 1 id, 1 x").getLast();
    dropColumn();

    assertConflict(target);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE $T.branch_audit",
        "SELECT * FROM $T VERSION AS OF 'audit'",
        "SELECT count(*), 1 FROM $T.refs"
      })
  void onlyAReadOfABranchConflictsWithItsChange(String query) {
    createTable();
    setBranch();
    runJob("INSERT INTO $T SELECT 2, 2");
    TableTarget branchReader = planTargets("INSERT INTO $T " + query).getLast();
    TableTarget mainReader = planTargets("INSERT INTO $T TABLE $T").getLast();
    setBranch();

    assertConflict(branchReader);
    commitTarget(mainReader);
  }

  @Test
  void appendConflictsWithAnotherTableOfItsName() throws IOException {
    createTable();
    TableTarget target = planTargets("INSERT INTO $T SELECT 1, 1").getLast();
    Files.move(Uris.convertToPath(target.location()), directory.resolve("dropped"));
    createTable();

    assertConflict(target);
  }

  @Test
  void newTableConflictsWithFilesThatAppearInItsDirectory() throws IOException {
    TableTarget target = planTargets("CREATE TABLE $T AS SELECT 1 id").getLast();
    Path location = Files.createDirectories(Uris.convertToPath(target.location()));
    Files.writeString(location.resolve("rows.csv"), "id\n2\n");

    assertThatThrownBy(() -> commitTarget(target)).hasMessageContaining("not an Iceberg table");
  }

  @Test
  void tableIsPublishedBeforeALogThatCountsItsRows() {
    table = "b";

    assertThat(
            planTargets(
                "INSERT INTO s SELECT count(*) FROM b; DELETE FROM b WHERE id < 1; INSERT INTO b SELECT * FROM c WHERE id > (SELECT max(id) FROM s); INSERT INTO s SELECT max(id) FROM b"))
        .extracting(TableTarget::name)
        .containsExactly("b", "s");
  }

  private void createTable() {
    runJob("CREATE TABLE $T AS SELECT 0 id, 0 x");
  }

  private void runJob(String sql) {
    warehouse.runJob(sql.replace("$T", table));
  }

  private void setBranch() {
    changeMetadata(
        (base, builder) ->
            builder.setRef(
                "audit", SnapshotRef.branchBuilder(base.currentSnapshot().snapshotId()).build()));
  }

  private void dropColumn() {
    changeMetadata(
        (base, builder) ->
            builder.setCurrentSchema(
                new Schema(base.schema().findField("id")), base.lastColumnId()));
  }

  private void changeMetadata(BiConsumer<TableMetadata, TableMetadata.Builder> change) {
    CatalogTable catalog = warehouse.openCatalog(table);
    TableMetadata base = catalog.loadMetadata();
    TableMetadata.Builder builder = TableMetadata.buildFrom(base);
    change.accept(base, builder);
    assertThat(catalog.tryCommit(base, builder.build())).isTrue();
  }

  private List<TableTarget> planTargets(String sql) {
    Catalog catalog =
        new WarehouseCatalog(
            PlanRunner.STORE,
            Map.of("link", directory.resolve("link").resolve(table).toString()),
            warehouse.getUri(),
            Settings.DEFAULT);
    List<TableTarget> targets = new ArrayList<>();
    JobPlan plan = PlanRunner.planQuery(sql.replace("$T", table), catalog, Map.of());
    scans = PlanScans.listScans(plan);
    for (var stage : plan.stages()) {
      if (stage.output() instanceof StageOutput.TableWrite(TableTarget target)) {
        targets.add(target);
      }
    }
    return targets;
  }

  private void commitTarget(TableTarget target) {
    List<String> uris =
        Stream.of(0, 1, 2)
            .map(index -> JobLayout.getTransactionDirectory(target, jobId, index))
            .toList();
    TransactionRecord record =
        new TransactionRecord(
            new JobIdentity(jobId, null, "", "", uris),
            commits.size(),
            0,
            "",
            List.of(new TableUpdate.DataChange(target, OutputFiles.NONE, Map.of())),
            scans,
            commits);
    commits.addAll(
        new Transaction(OwnerLiveness.createContext(PlanRunner.STORE), record.getUri())
            .commit(record)
            .commits());
  }

  private void assertConflict(TableTarget target) {
    assertThatThrownBy(() -> commitTarget(target))
        .isInstanceOfSatisfying(
            LinealException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.COMMIT_CONFLICT));
  }
}
