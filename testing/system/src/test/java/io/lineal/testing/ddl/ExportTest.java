package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobRequest;
import io.lineal.core.error.ErrorCode;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Deletions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExportTest extends CatalogFixture {
  private Path destination;

  @BeforeEach
  void chooseDestination() {
    destination = directory.resolve("exports").resolve(namespace).resolve("out");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "parquet",
        "json",
        "json OPTIONS (compression 'gzip')",
        "csv OPTIONS (header true, compression 'gzip')"
      })
  void exportReplacesTheDirectoryAndIsReadBack(String format) throws IOException {
    Files.createDirectories(destination.resolve("day=1"));
    Files.writeString(destination.resolve("day=1/old.txt"), "old");

    runExport(format, "SELECT 'first' AS other");
    runExport(format, "SELECT id, concat('a,', id) AS text FROM range(3)");

    assertThat(warehouse.readRows("TABLE files", Map.of("files", destination.toString())))
        .containsExactly("0|a,0", "1|a,1", "2|a,2");
    assertThat(listNames(destination)).hasSize(2).first().isEqualTo("_SUCCESS");
    try (Stream<Path> staged = Files.walk(destination.resolveSibling("_lineal-export-out"))) {
      assertThat(staged)
          .noneMatch(path -> path.toString().matches(".*(\\.parquet|/part-.*|old.txt)"));
    }
  }

  @Test
  void textHasTheFormsOfSpark() throws IOException {
    String query =
        "SELECT '#x' a, ' q\"\\\\ ' b, '' c, CAST(NULL AS INT) d, TIMESTAMP '2027-01-02 03:04:05.678' e, 1.50 f";

    runExport("csv OPTIONS (header 'true')", query);
    assertThat(readLines())
        .containsExactly("a,b,c,d,e,f", "\"#x\",\"q\\\"\\\\\",\"\",,2027-01-02T03:04:05.678Z,1.50");
    runExport("json", query);
    assertThat(readLines())
        .containsExactly(
            "{\"a\":\"#x\",\"b\":\" q\\\"\\\\ \",\"c\":\"\",\"e\":\"2027-01-02T03:04:05.678Z\",\"f\":1.50}");
  }

  @Test
  void localTimesDoNotDependOnTheTimeZone() throws IOException {
    runJob(
        """
        SET TIME ZONE 'Pacific/Apia';
        INSERT OVERWRITE DIRECTORY '%s' USING csv OPTIONS (nullValue 'n,a')
        SELECT DATE '2011-12-30' a, TIMESTAMP_NTZ '2011-12-30 02:30:00' b, TIMESTAMP '1850-01-01' c, int(NULL) d"""
            .formatted(destination));

    assertThat(readLines())
        .containsExactly(
            "2011-12-30,2011-12-30T02:30:00.000,1850-01-01T00:00:00.000+12:33:04,\"n,a\"");
  }

  @Test
  void quotedNullValueIsNotEscaped() throws IOException {
    runJob(
        "INSERT OVERWRITE DIRECTORY '%s' USING csv OPTIONS (nullValue '\"\"') SELECT 1 a, int(NULL) b"
            .formatted(destination));

    assertThat(readLines()).containsExactly("1,\"\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "json"})
  void propertiesOfSparkDecideTheFiles(String format) throws IOException {
    runJob(
        """
        SET spark.sql.files.maxRecordsPerFile = 4;
        SET spark.sql.parquet.compression.codec = none;
        INSERT OVERWRITE DIRECTORY '%s' USING %s SELECT /*+ COALESCE(1) */ id, repeat('a', 500) text FROM range(9)"""
            .formatted(destination, format));

    assertThat(
            warehouse.readRows(
                "SELECT count(*) FROM files GROUP BY _file",
                Map.of("files", destination.toString())))
        .containsExactly("1", "4", "4");
    Path file = destination.resolve(listNames(destination).getLast());
    assertThat(Files.readString(file, StandardCharsets.ISO_8859_1)).contains("a".repeat(500));
  }

  @Test
  void namesOfTheFilesFollowOrderBy() throws IOException {
    String sql =
        "INSERT OVERWRITE DIRECTORY USING csv OPTIONS (path '%s') SELECT id FROM range(50000) ORDER BY id DESC"
            .formatted(destination);

    warehouse.runJob(
        new JobRequest(
            sql,
            Map.of(),
            null,
            Map.of("shuffle.partitions", "30", "scan.tasks", "4"),
            Map.of(),
            List.of(),
            null));

    assertThat(listNames(destination)).hasSizeGreaterThan(2);
    assertThat(readLines())
        .isEqualTo(IntStream.range(0, 50_000).mapToObj(i -> Integer.toString(49_999 - i)).toList());
  }

  @Test
  void stagingTableIsNotListedOrRead() {
    String parent = Uris.resolveUri(warehouse.getUri(), namespace);
    runJob("INSERT OVERWRITE DIRECTORY '%s/day=1' USING parquet SELECT 5 a".formatted(parent));

    assertThat(warehouse.readRows("TABLE files", Map.of("files", parent))).containsExactly("5|1");
    Deletions.deleteTree(Uris.convertToPath(parent + "/day=1"));
    runJob("INSERT OVERWRITE DIRECTORY '%s/out' USING parquet SELECT 5 a".formatted(parent));
    assertThat(readRows("SHOW TABLES")).noneMatch(row -> row.contains("_lineal"));
  }

  @Test
  void emptyExportKeepsTheColumns() throws IOException {
    runExport("csv OPTIONS (header true)", "SELECT 1 a WHERE false");
    assertThat(readLines()).containsExactly("a");

    runExport("parquet", "SELECT 1 a WHERE false");
    assertThat(
            warehouse.readRows(
                "SELECT count(a) FROM files", Map.of("files", destination.toString())))
        .containsExactly("0");
  }

  /** Each export changes the staging table's partitioning. */
  @ParameterizedTest
  @ValueSource(
      strings = {"parquet", "json OPTIONS (compression 'gzip')", "csv OPTIONS (header true)"})
  void partitionColumnsNameTheDirectories(String format) throws IOException {
    String query =
        "SELECT * FROM VALUES ('a b/c%', 1, 7), ('', 2, 7), (NULL, 3, 8), (NULL, 4, 8) t(k, v, Day)";
    runExport(format + " PARTITIONED BY (v)", query);
    runExport(format, query);

    runExport(format + " PARTITIONED BY (day, k)", query);

    assertThat(listNames(destination)).containsExactly("Day=7", "Day=8", "_SUCCESS");
    assertThat(listNames(destination.resolve("Day=7")))
        .containsExactly("k=__HIVE_DEFAULT_PARTITION__", "k=a b%2Fc%25");
    assertThat(readFiles("")).containsExactly("1|7|a b/c%", "2|7|null", "3|8|null", "4|8|null");
    assertThat(readFiles("?partitions=ignore")).containsExactly("1", "2", "3", "4");
    runExport(format + " PARTITIONED BY (k)", query + " WHERE false");
    assertThat(listNames(destination)).containsExactly("_SUCCESS");
  }

  /** The open gzip files exceed a batch's memory. */
  @Test
  void manyPartitionsKeepEveryRow() {
    runExport(
        "csv OPTIONS (compression 'gzip', header true) PARTITIONED BY (p)",
        "SELECT /*+ COALESCE(1) */ id, id % 700 p FROM range(20000)");

    assertThat(
            warehouse.readRows(
                "SELECT count(*), count(DISTINCT id), count_if(id % 700 = p) FROM files",
                Map.of("files", destination.toString())))
        .containsExactly("20000|20000|20000");
  }

  @Test
  void appendAndDynamicOverwriteKeepTheOtherFiles() throws IOException {
    String append = "parquet OPTIONS (if_exists 'append', atomic false) PARTITIONED BY (p)";
    runExport(append, "SELECT * FROM VALUES (1, 1), (2, 10) t(v, p)");
    runExport(append, "SELECT 3 v, 1 p");
    assertThat(readFiles("")).containsExactly("1|1", "2|10", "3|1");

    runJob(
        "SET spark.sql.sources.partitionOverwriteMode = dynamic; INSERT OVERWRITE DIRECTORY '%s' USING parquet OPTIONS (atomic false) PARTITIONED BY (p) SELECT 4 v, 1 p"
            .formatted(destination));
    assertThat(readFiles("")).containsExactly("2|10", "4|1");
    assertThat(listNames(destination)).containsExactly("_SUCCESS", "p=1", "p=10");

    runExport("parquet PARTITIONED BY (p)", "SELECT 5 v, 2 p");
    assertThat(readFiles("")).containsExactly("5|2");
  }

  /** Only the last commit is published, which would lose the rows of the one before an append. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appendFollowsOnlyAPublishedExport(boolean exists) throws IOException {
    String append =
        "INSERT OVERWRITE DIRECTORY '%s' USING csv OPTIONS (if_exists 'append', atomic false) SELECT 3 a"
            .formatted(destination);
    if (exists) {
      runExport("csv", "SELECT 1 a");
    }

    assertThatThrownBy(() -> runAroundAction(append, () -> runExport("csv", "SELECT 2 a")))
        .hasMessageContaining("another writer");
    Deletions.deleteTree(destination.resolveSibling("_lineal-export-out/_published"));
    assertFailure(append, ErrorCode.COMMIT_CONFLICT, "is not completely published");

    assertThat(readLines()).containsExactly("2");
  }

  /** Spark does not escape U+2028, which ends a line in a regular expression. */
  @Test
  void partitionValueWithALineSeparatorAllowsTheNextExport() {
    String append = "parquet OPTIONS (if_exists 'append', atomic false) PARTITIONED BY (p)";

    runExport(append, "SELECT 1 v, 'a\u2028b' p");
    runExport(append, "SELECT 2 v, 'c' p");

    assertThat(readFiles("")).containsExactly("1|a\u2028b", "2|c");
  }

  @Test
  void overlongPartitionValueIsRefusedBeforeTheDecision() {
    String append = "parquet OPTIONS (if_exists 'append', atomic false) PARTITIONED BY (p)";
    runExport(append, "SELECT 1 v, 'a' p");

    // Each slash takes three bytes in the directory's name.
    assertThatThrownBy(() -> runExport(append, "SELECT 2 v, repeat('/', 85) p"))
        .hasMessageContainingAll("over 255 bytes", "changed nothing");
    runExport(append, "SELECT 3 v, repeat('x', 253) p");

    assertThat(readFiles("")).containsExactly("1|a", "3|" + "x".repeat(253));
  }

  @Test
  void exportToAPartitionDoesNotBlockItsParent() {
    String format = "parquet PARTITIONED BY (p)";
    String partitionExport =
        "INSERT OVERWRITE DIRECTORY '%s/p=a' USING parquet SELECT 9 v".formatted(destination);
    runExport(format, "SELECT 1 v, 'a' p");
    runJob(partitionExport);

    runExport(format, "SELECT 2 v, 'a' p");
    assertThat(readFiles("")).containsExactly("2|a");
    runJob(partitionExport);
    assertThat(readFiles("")).containsExactly("9|a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"if_exists 'append' | p=b", "partitionOverwriteMode 'dynamic' | p=b/q=1"})
  void exportThatCannotCompletePublishesNoTable(String option, String path) throws IOException {
    String format = "parquet OPTIONS (%s, atomic false) PARTITIONED BY (p, q)".formatted(option);
    String script = "SELECT 2 v, 'b' p, 1 q; CREATE TABLE t AS SELECT 1 a";
    runExport(format, "SELECT 1 v, 'a' p, 1 q");
    Path obstacle = destination.resolve(path);
    Files.createDirectories(obstacle.getParent());
    Files.createFile(obstacle);

    assertThatThrownBy(() -> runExport(format, script))
        .hasMessageContainingAll("has the name of a partition directory", "changed nothing")
        .hasMessageNotContaining("already published");

    Files.delete(obstacle);
    runExport(format, script);
    assertThat(readFiles("")).containsExactly("1|a|1", "2|b|1");
  }

  /** A file has the name of the directory in which a publisher records its writes. */
  @Test
  void failedPublicationIsNotReportedAsPublished() throws IOException {
    String append = "parquet OPTIONS (if_exists 'append', atomic false) PARTITIONED BY (p)";
    runExport(append, "SELECT 1 v, 'a' p");
    Path obstacle = destination.resolveSibling("_lineal-export-out/_writes");
    Files.deleteIfExists(obstacle);
    Files.createFile(obstacle);

    assertThatThrownBy(() -> runExport(append, "SELECT 2 v, 'b' p; CREATE TABLE t AS SELECT 1 a"))
        .hasMessageMatching(
            ".* Tables already published: [\\w.]*t \\(snapshot \\d+\\)\\. Exports that may be unpublished or incomplete: file:\\S+/out\\.");

    assertThat(warehouse.readRows("TABLE files", Map.of("files", destination + "/p=a")))
        .containsExactly("1");
    assertThat(readFiles("")).containsExactly("1|a");
    assertThat(destination.resolve("_SUCCESS")).exists();
    try (Stream<Path> paths = Files.walk(destination)) {
      assertThat(paths.filter(Files::isRegularFile)).as("One data file and _SUCCESS").hasSize(2);
    }
    assertThat(obstacle).isRegularFile();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"%s; CREATE TABLE t AS SELECT 1 a", "CREATE TABLE t AS SELECT 1 a; COMMIT; %s"})
  void failedJobLeavesTheDirectoryUnchanged(String script) throws IOException {
    String export = "INSERT OVERWRITE DIRECTORY '%s' USING csv SELECT 2 a".formatted(destination);
    runExport("csv", "SELECT 1 a");

    assertThatThrownBy(
            () -> runJob(script.formatted(export) + "; SELECT assert_true(id > 0) FROM range(2)"))
        .hasMessageContaining("assert");
    runExport("csv OPTIONS (if_exists 'ignore')", "SELECT 3 a; SELECT 1");

    assertThat(readLines()).containsExactly("1");
  }

  @Test
  void refusesWhatItCannotDo() throws IOException {
    runJob("CREATE TABLE t AS SELECT 1 a");
    runExport("csv", "SELECT 1 a");
    String table = loadMetadata("t").location();

    """
    '$T' USING csv SELECT 1 a ==> INVALID_ARGUMENT ==> no partition
    '$T/metadata' USING csv SELECT 1 a ==> INVALID_ARGUMENT ==> is no partition
    '$T/data/x=1' USING csv SELECT 1 a ==> INVALID_ARGUMENT ==> in the Iceberg table
    '$D/_SUCCESS' USING csv SELECT 1 a ==> INVALID_ARGUMENT ==> is a file
    'out' USING csv SELECT 1 a ==> INVALID_ARGUMENT ==> relative
    '$D' USING csv SELECT 1 a, 2 A ==> SQL_INVALID ==> different names
    '$D' USING csv SELECT array(1) a ==> SQL_INVALID ==> CSV cannot hold column a
    '$D' USING csv OPTIONS (if_exists 'error') SELECT 1 a ==> SQL_INVALID ==> is not empty
    '$D' USING csv OPTIONS (heder true) SELECT 1 a ==> SQL_UNSUPPORTED ==> heder
    '$D' USING csv OPTIONS (if_exists 'append') SELECT 1 a ==> SQL_UNSUPPORTED ==> atomic 'false'
    '$D' USING csv OPTIONS (partitionOverwriteMode 'dynamic') PARTITIONED BY (a) SELECT 1 a, 2 b ==> SQL_UNSUPPORTED ==> atomic 'false'
    '$D' USING csv PARTITIONED BY (a) SELECT 1 a ==> SQL_INVALID ==> not a partition column
    '$D' USING csv PARTITIONED BY (c) SELECT 1 a, 2 b ==> SQL_INVALID ==> is not one of [a, b]
    '$D' USING csv PARTITIONED BY (a, A) SELECT 1 a, 2 b, 3 c ==> SQL_INVALID ==> is repeated
    '$D' USING json PARTITIONED BY (a) SELECT array(1) a, 2 b ==> SQL_INVALID ==> cannot name
    '$D' USING orc SELECT 1 a ==> SQL_UNSUPPORTED ==> parquet, csv or json
    '$D' USING csv SELECT 1 a; INSERT OVERWRITE DIRECTORY '$D/x=1' USING csv SELECT 1 a ==> SQL_UNSUPPORTED ==> also reads or writes
    """
        .replace("$T", table)
        .replace("$D", destination.toString())
        .lines()
        .map(line -> line.split(" ==> ", -1))
        .forEach(
            parts ->
                assertFailure(
                    "INSERT OVERWRITE DIRECTORY " + parts[0],
                    ErrorCode.valueOf(parts[1]),
                    parts[2]));
    assertThatThrownBy(
            () ->
                warehouse.runJob(
                    "INSERT OVERWRITE DIRECTORY '%s' USING csv SELECT 2 a; TABLE files"
                        .formatted(destination),
                    Map.of("files", destination + "/*.csv")))
        .hasMessageContaining("also reads or writes");
    assertThat(readLines()).containsExactly("1");
  }

  private void runExport(String format, String query) {
    runJob("INSERT OVERWRITE DIRECTORY '%s' USING %s %s".formatted(destination, format, query));
  }

  private List<String> readFiles(String options) {
    return warehouse.readRows("TABLE files", Map.of("files", destination + options));
  }

  private List<String> readLines() throws IOException {
    List<String> lines = new ArrayList<>();
    for (String name : listNames(destination)) {
      lines.addAll(Files.readAllLines(destination.resolve(name)));
    }
    return lines;
  }

  private static List<String> listNames(Path parent) throws IOException {
    try (Stream<Path> paths = Files.list(parent)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"tenant=acme/orders", "tenant=acme", "tenant=acme/day=1/orders"})
  void keepsATableBelowAPartitionDirectory(String path) {
    Map<String, String> tables = Map.of("orders", destination + "/" + path);
    warehouse.readRows("CREATE TABLE orders AS SELECT 1 id; SELECT 1", tables);
    String partitioning = " atomic false) PARTITIONED BY (tenant)";
    String query = "SELECT 7 total, 'acme' tenant";

    for (String format :
        List.of("csv", "csv OPTIONS (partitionOverwriteMode 'dynamic'," + partitioning)) {
      assertThatThrownBy(() -> runExport(format, query))
          .hasMessageMatching(".* subdirectory tenant=acme/\\S+, which is no partition.*");
    }
    runExport("csv OPTIONS (if_exists 'append'," + partitioning, query.replace("acme", "other"));

    assertThat(warehouse.readRows("TABLE orders", tables)).containsExactly("1");
  }

  @Test
  void refusesANamespaceThatHasOnlyViews() {
    runJob("CREATE VIEW v AS SELECT 1 a");

    assertFailure(
        "INSERT OVERWRITE DIRECTORY '%s/$N' USING csv SELECT 1 a".formatted(warehouse.getUri()),
        ErrorCode.INVALID_ARGUMENT,
        "has views");
  }
}
