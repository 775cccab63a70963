package io.lineal.coordinator;

import static io.lineal.coordinator.StandaloneWriteSkewTest.runAround;
import static io.lineal.coordinator.StandaloneWriteSkewTest.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.lineal.coordinator.TransactionFixture.CatalogKind;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.directory.DirectoryTable;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.testsupport.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cycles through observed writes, overwrites and exports, and the cost of the search. */
@Timeout(120)
class DependencyCycleTest {
  private static final String COPY_TO_A = "INSERT INTO a TABLE b";

  @TempDir private Path directory;

  /** The job misses {@code changeSql}, and {@code laterSql} runs after that. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      DIRECTORY | INSERT INTO b SELECT 9 | INSERT INTO c SELECT count(*) FROM a, b | COMMIT_CONFLICT
      REST      | INSERT OVERWRITE b SELECT id + 1 FROM b | CREATE TABLE d AS SELECT count(*) n FROM a, b | COMMIT_CONFLICT
      DIRECTORY | INSERT INTO b SELECT 9 | INSERT INTO c TABLE b & CREATE TABLE d AS SELECT count(*) n FROM a, c | COMMIT_CONFLICT
      DIRECTORY | INSERT INTO b SELECT 9; INSERT INTO c SELECT 9 | CREATE TABLE d AS SELECT count(*) n FROM a, c | COMMIT_CONFLICT
      DIRECTORY | INSERT INTO b SELECT 9; COMMIT; INSERT INTO c SELECT 9 | CREATE TABLE d AS SELECT count(*) n FROM a, c | COMMIT_CONFLICT
      DIRECTORY | CALL system.set_current_snapshot(table => 'b', ref => 'old') | INSERT INTO c SELECT count(*) FROM a, b | COMMIT_CONFLICT
      DIRECTORY | INSERT INTO b SELECT 9 | INSERT OVERWRITE a TABLE b | COMMIT_CONFLICT
      DIRECTORY | INSERT INTO b SELECT 9 | INSERT INTO a TABLE b | SUCCEEDED
      DIRECTORY | INSERT INTO b SELECT 9 | INSERT INTO c TABLE b & CREATE TABLE d AS TABLE a | SUCCEEDED
      DIRECTORY | INSERT INTO b SELECT 9 | INSERT INTO c SELECT count(*) FROM a, b WHERE b.id < 5 | SUCCEEDED
      """)
  void observedWriteConflictsOnlyInACycle(
      CatalogKind kind, String changeSql, String laterSql, String expected) throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, kind)) {
      runScript(
          fixture,
          "CREATE TABLE c AS SELECT 5L id; ALTER TABLE b CREATE TAG old; INSERT INTO b SELECT 4");

      assertThat(
              runAround(fixture, COPY_TO_A, () -> runScripts(fixture, changeSql + "&" + laterSql)))
          .isEqualTo(expected);

      runScript(fixture, COPY_TO_A);
    }
  }

  @Test
  void observedReplacementOfAViewClosesACycle() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      runScript(fixture, "CREATE VIEW v AS SELECT 7L id");
      String others =
          "CREATE OR REPLACE VIEW v AS SELECT 8L id & INSERT INTO b SELECT count(*) FROM a, v";

      assertThat(runAround(fixture, "INSERT INTO a TABLE v", () -> runScripts(fixture, others)))
          .isEqualTo("COMMIT_CONFLICT");

      runScript(fixture, "INSERT INTO a TABLE v");
    }
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "A job may not write into the `metadata` directory of its input, and reads a commit to it that a running job has missed. It also reads that job's target",
      effect =
          "All commit, although no serial order gives their result (write skew). Permit writes to `metadata/_lineal-committed`")
  @ExpectedToFail(
      value = "Nothing leads from the commit to its reader",
      withExceptions = AssertionError.class)
  void observerWithoutWritePermissionIsFound() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      Runnable others =
          () -> {
            runScript(fixture, "INSERT INTO b SELECT 9");
            runWithoutAccess(fixture, "CREATE TABLE d AS SELECT count(*) n FROM a, b", "/read-");
          };

      assertThat(runAround(fixture, COPY_TO_A, others)).isEqualTo("COMMIT_CONFLICT");
    }
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "A job replaces a REST view whose location it cannot write, in a cycle of three or more jobs, and has read no target of the last one to commit",
      effect = "All commit, although no serial order gives their result (write skew)")
  @ExpectedToFail(
      value = "The writer is announced only in its inputs",
      withExceptions = AssertionError.class)
  void writerOfAnInaccessibleViewIsFoundInALongerCycle() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.REST)) {
      runScript(fixture, "CREATE VIEW v AS SELECT 7L id");
      String sql =
          "CREATE OR REPLACE VIEW v AS SELECT 8L id; SELECT assert_true(sum(id) = 3) FROM b";
      Runnable others =
          () -> {
            runWithoutAccess(fixture, sql, "/_lineal-views/");
            runScript(fixture, "INSERT INTO b TABLE a");
          };

      assertThat(runAround(fixture, "INSERT INTO a TABLE v", others)).isEqualTo("COMMIT_CONFLICT");
    }
  }

  private static void runWithoutAccess(TransactionFixture fixture, String sql, String uriPart) {
    FaultyStore store = fixture.cluster.createStore();
    store.setRequestListener(
        uri -> {
          if (uri.contains(uriPart)) {
            throw new LinealException(ErrorCode.ACCESS_DENIED, "Cannot access " + uri);
          }
        });
    assertThat(fixture.runRequest(store, fixture.createRequest(sql, null))).isEqualTo("SUCCEEDED");
  }

  @Test
  void killedReaderLeavesNoAnnouncementInItsInput() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      FaultyStore store = fixture.cluster.createStore();
      store.crashAfterWriteTo("/_lineal-committed/read-");
      fixture.runRequest(store, fixture.createRequest(COPY_TO_A, null));
      assertThat(fixture.cluster.listFiles("warehouse")).anyMatch(uri -> uri.contains("/read-"));

      runScript(fixture, "INSERT INTO a SELECT 9");

      assertThat(fixture.cluster.listFiles("warehouse")).noneMatch(uri -> uri.contains("/read-"));
    }
  }

  /** Each pair runs in both orders. The directory {@code $X} has an export, and {@code $Y} too. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      INSERT INTO a TABLE parquet.`$X` | INSERT OVERWRITE DIRECTORY '$X' USING parquet TABLE a | COMMIT_CONFLICT
      INSERT INTO a TABLE parquet.`$X/*.parquet` | INSERT OVERWRITE DIRECTORY '$X' USING parquet OPTIONS (if_exists 'append', atomic false) TABLE a | COMMIT_CONFLICT
      INSERT OVERWRITE DIRECTORY '$Y' USING parquet TABLE parquet.`$X` | INSERT OVERWRITE DIRECTORY '$X' USING parquet TABLE parquet.`$Y` | COMMIT_CONFLICT
      INSERT INTO a TABLE parquet.`$X` | INSERT OVERWRITE DIRECTORY '$X' USING parquet TABLE b | SUCCEEDED
      """)
  void exportConflictsOnlyInACycle(String sql, String otherSql, String expected) throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      runScript(fixture, bindDirectories("INSERT OVERWRITE DIRECTORY '$X' USING parquet TABLE b"));
      runScript(fixture, bindDirectories("INSERT OVERWRITE DIRECTORY '$Y' USING parquet TABLE b"));
      for (List<String> scripts : List.of(List.of(sql, otherSql), List.of(otherSql, sql))) {
        Runnable other = () -> runScript(fixture, bindDirectories(scripts.getLast()));

        assertThat(runAround(fixture, bindDirectories(scripts.getFirst()), other))
            .isEqualTo(expected);

        runScript(fixture, bindDirectories(scripts.getFirst()));
      }
    }
  }

  @Test
  void firstExportToADirectoryOfOtherFilesClosesACycle() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      Files.writeString(
          Files.createDirectory(directory.resolve("x")).resolve("ids.json"), "{\"id\": 7}");
      Runnable export =
          () ->
              runScript(
                  fixture, bindDirectories("INSERT OVERWRITE DIRECTORY '$X' USING json TABLE a"));

      assertThat(runAround(fixture, bindDirectories("INSERT INTO a TABLE json.`$X`"), export))
          .isEqualTo("COMMIT_CONFLICT");
    }
  }

  /** The partition has no earlier export, and then has one. */
  @ParameterizedTest
  @CsvSource({"$X, $X/day=2", "$X/day=1, $X"})
  void exportToAPartitionOrAParentClosesACycle(String readPath, String exportPath)
      throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      runScript(
          fixture, bindDirectories("INSERT OVERWRITE DIRECTORY '$X/day=1' USING parquet TABLE b"));
      String sql = bindDirectories("INSERT INTO a SELECT id FROM parquet.`" + readPath + "`");
      String exportSql =
          bindDirectories("INSERT OVERWRITE DIRECTORY '" + exportPath + "' USING parquet ")
              + (exportPath.contains("=")
                  ? "TABLE a"
                  : "PARTITIONED BY (day) SELECT id, 1 AS day FROM a");
      for (int round = 0; round < 2; round++) {
        assertThat(runAround(fixture, sql, () -> runScript(fixture, exportSql)))
            .isEqualTo("COMMIT_CONFLICT");
        runScript(fixture, sql);
      }

      assertThat(runAround(fixture, exportSql, () -> runScript(fixture, sql)))
          .isEqualTo("COMMIT_CONFLICT");
    }
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "While a job runs, a script that reads no table or file replaces its input by `RENAME TO`. A third job reads the new table and the first job's target",
      effect =
          "All commit, although no serial order gives their result (write skew). Spark checks no such cycle")
  @ExpectedToFail(
      value = "Nothing leads from the dropped table to the one that has its name",
      withExceptions = AssertionError.class)
  void observedSwapWithoutAnInputClosesACycle() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.REST)) {
      String others =
          "CREATE TABLE c AS SELECT 9L id; DROP TABLE b; ALTER TABLE c RENAME TO b"
              + "& CREATE TABLE d AS SELECT count(*) n FROM a, b";

      assertThat(runAround(fixture, COPY_TO_A, () -> runScripts(fixture, others)))
          .isEqualTo("COMMIT_CONFLICT");
    }
  }

  /** Only {@code $X/first} has an earlier export. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      $X/*/*.parquet    | $X/first  | COMMIT_CONFLICT
      $X/*              | $X/first  | COMMIT_CONFLICT
      $X/{first,second} | $X/second | COMMIT_CONFLICT
      $X/f*             | $X/second | SUCCEEDED
      """)
  void exportBelowAWildcardClosesACycle(String pattern, String exportPath, String expected)
      throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      runScript(fixture, formatExport("$X/first", "TABLE a"));
      String sql = bindDirectories("INSERT INTO a TABLE parquet.`" + pattern + "`");

      assertThat(
              runAround(
                  fixture, sql, () -> runScript(fixture, formatExport(exportPath, "TABLE a"))))
          .isEqualTo(expected);

      runScript(fixture, sql);
    }
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "A job reads plain files through a wildcard or in subdirectories that are no partitions. Meanwhile a job that reads its target exports there, beside no scanned export",
      effect =
          "Both commit, although no serial order gives their result (write skew). Spark checks no such cycle")
  @ExpectedToFail(
      value = "The commit lists only the directories that had an export",
      withExceptions = AssertionError.class)
  void firstExportBelowAWildcardClosesACycle() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      Files.writeString(
          Files.createDirectories(directory.resolve("x/first")).resolve("ids.json"), "{\"id\": 7}");
      String sql = bindDirectories("INSERT INTO a TABLE json.`$X/*`");
      String exportSql = formatExport("$X/second", "TABLE a").replace("parquet", "json");

      assertThat(runAround(fixture, sql, () -> runScript(fixture, exportSql)))
          .isEqualTo("COMMIT_CONFLICT");
    }
  }

  /** The first job misses the export, and the last one reads its target and {@code $X}. */
  @ParameterizedTest
  @CsvSource({
    "2, day > 0, COMMIT_CONFLICT",
    "3, day > 1, COMMIT_CONFLICT",
    "2, day = 1, SUCCEEDED"
  })
  void readerOfExportedPartitionsIsFoundThroughTheirParent(int day, String filter, String expected)
      throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      runScript(fixture, formatExport("$X/day=1", "TABLE b"));
      runScript(fixture, formatExport("$X/day=2", "TABLE b"));
      String sql = bindDirectories("INSERT INTO a SELECT id FROM parquet.`$X`");
      String readSql =
          bindDirectories("CREATE TABLE d AS SELECT count(*) n FROM a, parquet.`$X` WHERE ");
      Runnable others =
          () -> runScripts(fixture, formatExport("$X/day=" + day, "TABLE b&") + readSql + filter);

      assertThat(runAround(fixture, sql, others)).isEqualTo(expected);

      // Each scan of the directory would list these.
      assertThat(fixture.cluster.listFiles("x")).noneMatch(uri -> uri.contains("/read-"));
    }
  }

  @Test
  void commitSendsNoRequestForAPrunedPartition() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      for (String path : List.of("$X/day=1", "$X/day=2")) {
        runScript(fixture, formatExport(path, "PARTITIONED BY (hour) SELECT id, 5 AS hour FROM b"));
      }
      List<String> uris = new CopyOnWriteArrayList<>();
      FaultyStore store = fixture.cluster.createStore();
      store.setRequestListener(uris::add);
      String sql = bindDirectories("INSERT INTO a SELECT id FROM parquet.`$X` WHERE day = 1");

      assertThat(fixture.runRequest(store, fixture.createRequest(sql, null)))
          .isEqualTo("SUCCEEDED");

      assertThat(uris.stream().dropWhile(uri -> !uri.endsWith("/record.json")))
          .anyMatch(uri -> uri.contains("day%3D1"))
          .noneMatch(uri -> uri.contains("day%3D2"));
    }
  }

  @Test
  void exportThatIsRevealedBeforeItsMarkerIsObserved() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      Runnable others =
          () -> {
            runScript(fixture, "INSERT INTO b SELECT 9;" + formatExport("$X", "SELECT 9 id"));
            assertThat(directory.resolve("_lineal-export-x/_published/1").toFile().delete())
                .isTrue();
            runScript(
                fixture,
                bindDirectories("CREATE TABLE d AS SELECT count(*) n FROM a, parquet.`$X`"));
          };

      assertThat(runAround(fixture, COPY_TO_A, others)).isEqualTo("COMMIT_CONFLICT");
    }
  }

  @ParameterizedTest
  @CsvSource({"INSERT OVERWRITE a, COMMIT_CONFLICT", "INSERT INTO a, SUCCEEDED"})
  void writerOfTheTargetIsFoundAsAnObserverOfAnotherEngine(String write, String expected)
      throws Exception {
    assertThat(runAroundForeignCommit(write + " TABLE b", write + " TABLE b")).isEqualTo(expected);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "A running job misses another engine's commit to a table that Lineal has never written, or its return to an earlier version of a view. A second job reads that commit and the first job's target, or overwrites that target from a table of format version 1",
      effect =
          "Both commit, although no serial order gives their result (write skew). Spark checks no such cycle")
  @ExpectedToFail(
      value = "Lineal leaves no object in such a table",
      withExceptions = AssertionError.class)
  void readerOfTheTargetIsFoundAsAnObserverOfAnotherEngine() throws Exception {
    assertThat(runAroundForeignCommit(COPY_TO_A, "CREATE TABLE d AS SELECT count(*) n FROM a, b"))
        .isEqualTo("COMMIT_CONFLICT");
  }

  /** Table b has no trace of Lineal, and another engine appends to it before {@code laterSql}. */
  private String runAroundForeignCommit(String sql, String laterSql) throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      DirectoryTable table =
          new DirectoryTable(
              fixture.cluster.createStore().asStore(),
              Uris.convertToUri(directory.resolve("warehouse/b")));
      TableMetadata base = table.loadMetadata();
      Set<String> keys =
          Sets.filter(base.properties().keySet(), MarkerProperties::isTransactionProperty);
      assertThat(
              table.tryCommit(base, TableMetadata.buildFrom(base).removeProperties(keys).build()))
          .isTrue();
      return runAround(
          fixture,
          sql,
          () -> {
            fixture.commitForeignSnapshot("b");
            runScript(fixture, laterSql);
          });
    }
  }

  private String formatExport(String path, String query) {
    return bindDirectories("INSERT OVERWRITE DIRECTORY '" + path + "' USING parquet " + query);
  }

  /** The last job reads only the job's target, so it announces nothing. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      INSERT INTO a SELECT count(*) FROM a | COMMIT_CONFLICT
      INSERT OVERWRITE a SELECT 7          | COMMIT_CONFLICT
      INSERT INTO a SELECT 7               | SUCCEEDED
      """)
  void commitBetweenTheCheckAndThePublicationIsSearched(String lastSql, String expected)
      throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      AtomicBoolean hasRun = new AtomicBoolean();
      FaultyStore store = fixture.cluster.createStore();
      store.setRequestListener(
          uri -> {
            if (uri.endsWith("/decision.json") && !hasRun.getAndSet(true)) {
              runScripts(fixture, "INSERT INTO b SELECT 9; INSERT INTO a SELECT 9 &" + lastSql);
            }
          });

      assertThat(fixture.runRequest(store, fixture.createRequest(COPY_TO_A, null)))
          .isEqualTo(expected);
    }
  }

  @Test
  void jobWithoutAnotherInputSendsNoRequestForTheCheck() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      List<String> uris = new CopyOnWriteArrayList<>();
      FaultyStore store = fixture.cluster.createStore();
      store.setRequestListener(uris::add);

      assertThat(fixture.runRequest(store, fixture.createRequest("INSERT INTO a VALUES (7)", null)))
          .isEqualTo("SUCCEEDED");

      // After the outcome, cleanup lists the job's announcements, whatever it has read.
      assertThat(uris).anyMatch(uri -> uri.endsWith("/outcome.json"));
      assertThat(uris).noneMatch(uri -> uri.contains("/_lineal-committed"));
      assertThat(uris.stream().takeWhile(uri -> !uri.endsWith("/outcome.json")))
          .noneMatch(uri -> uri.contains("/_lineal-committing"));
    }
  }

  @Test
  void requestsForUnchangedFilesDoNotGrowWithTheOverlappingCommits() throws Exception {
    try (TransactionFixture fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY)) {
      List<String> fewUris = recordInputRequests(fixture, 1);
      List<String> manyUris = recordInputRequests(fixture, 6);

      assertThat(manyUris).noneMatch(uri -> uri.contains("/_transaction-"));
      assertThat(manyUris.stream().filter(uri -> uri.endsWith(".metadata.json")))
          .isNotEmpty()
          .doesNotHaveDuplicates();
      // Each added file has a manifest.
      assertThat(manyUris).hasSizeLessThanOrEqualTo(fewUris.size() + 5);
    }
  }

  /** Returns the commit's requests to b, after ingests that read a and add files that it prunes. */
  private static List<String> recordInputRequests(TransactionFixture fixture, int ingestCount) {
    List<String> uris = new CopyOnWriteArrayList<>();
    AtomicBoolean isCommitting = new AtomicBoolean();
    FaultyStore store = fixture.cluster.createStore();
    store.setRequestListener(
        uri -> {
          if (uri.contains("/_lineal-committing/") && !isCommitting.getAndSet(true)) {
            runScripts(fixture, "INSERT INTO b SELECT id + 100 FROM a&".repeat(ingestCount));
          } else if (isCommitting.get() && uri.contains("/warehouse/b/")) {
            uris.add(uri);
          }
        });
    String sql = "INSERT OVERWRITE a SELECT id FROM b WHERE id < 50";
    assertThat(fixture.runRequest(store, fixture.createRequest(sql, null))).isEqualTo("SUCCEEDED");
    return uris;
  }

  private String bindDirectories(String sql) {
    return sql.replace("$X", directory + "/x").replace("$Y", directory + "/y");
  }

  private static void runScripts(TransactionFixture fixture, String scripts) {
    List.of(scripts.split("&", 0)).forEach(sql -> runScript(fixture, sql));
  }
}
