package io.lineal.table;

import static io.lineal.table.TestWarehouse.createComparison;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.InputFile;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.Catalog;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.storage.ObjectArchivedException;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import io.lineal.table.planning.WarehouseCatalog;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables of more than one listing page, whose files are listed by partition. */
class LargeListingTest {
  private static final int DAY_COUNT = 100;
  private static final int HOUR_COUNT = 8;
  private static final int FILE_COUNT = DAY_COUNT * HOUR_COUNT * 2;
  private static final Expression ONE_DAY = createComparison("=", 1, DataType.INT, "7");

  @TempDir Path directory;
  private final Queue<String> listedUris = new ConcurrentLinkedQueue<>();
  private BiConsumer<String, String> requestCheck = (_, _) -> {};

  @BeforeEach
  void writeTable() throws IOException {
    for (int index = 0; index < FILE_COUNT; index++) {
      writeFile(
          "day=%d/hour=%d/%d.jsonl"
              .formatted(index / 2 / HOUR_COUNT, index / 2 % HOUR_COUNT, index));
    }
  }

  @Test
  void listsOnlyTheFilesOfMatchingPartitions() {
    Catalog.Table table = openTable();
    assertThat(listedUris.stream().filter(uri -> uri.contains("hour=")).distinct()).hasSize(64);
    assertThat(table.estimateRowCount()).isEqualTo(FILE_COUNT);
    listedUris.clear();

    assertThat(listUris(table, ONE_DAY))
        .hasSize(2 * HOUR_COUNT)
        .allMatch(uri -> uri.contains("day=7/"));
    assertThat(listedUris).isNotEmpty().allMatch(uri -> uri.endsWith("day=7/"));
    assertThat(listUris(table, null)).hasSize(FILE_COUNT).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void scansOfOneJobAgreeOnAPartition() throws IOException {
    Catalog.Table table = openTable();
    listUris(table, ONE_DAY);
    writeFile("day=7/hour=3/late.jsonl");

    assertThat(listUris(table, null)).hasSize(FILE_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"a.jsonl, BIGINT", "_SUCCESS, INT"})
  void everyDirectoryWithADataFileDecidesTheType(String fileName, TypeKind expected)
      throws IOException {
    writeFile("day=5/hour=30000000000/" + fileName);

    assertThat(openTable().getSchema().getLast().type().kind()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "day=8/a.jsonl, inconsistent",
    "day=8/hour=3/minute=1/a.jsonl, inconsistent",
    "day=8/hour=3/a.csv, different formats",
    "day=8/hour=3/a.jsonl.tmp, unfinished",
    "day=8/_delta_log/0.json, Delta"
  })
  void refusesWhatASmallTableRefuses(String path, String expectedMessage) throws IOException {
    writeFile(path);

    assertThatThrownBy(() -> listUris(openTable(), null)).hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"day=7/hour=3/batch/a.jsonl", "old/day=7/hour=3/a.jsonl", "day=7/Hour=3/a.jsonl"})
  void findsAFileInAnIrregularDirectory(String path) throws IOException {
    writeFile(path);

    assertThat(listUris(openTable(), ONE_DAY)).hasSize(2 * HOUR_COUNT + 1);
  }

  @Test
  void followsTheRulesForLinks() throws IOException {
    Files.createSymbolicLink(directory.resolve("day=9/hour=7/latest.jsonl"), Path.of("159.jsonl"));
    assertThat(listUris(openTable(), null)).hasSize(FILE_COUNT);

    Files.createSymbolicLink(directory.resolve("day=999"), Path.of("day=9"));
    assertThatThrownBy(() -> listUris(openTable(), null))
        .hasMessageContaining("one file in two partitions");
  }

  @Test
  void archivedPartitionsFailNoPlanning() {
    requestCheck =
        (method, uri) -> {
          if (method.equals("readRange") && !uri.contains("day=7")) {
            throw new ObjectArchivedException(uri, new IOException());
          }
        };

    Catalog.Table table = openTable();

    assertThat(listUris(table, ONE_DAY)).hasSize(2 * HOUR_COUNT);
    assertThat(table.estimateRowCount()).isEqualTo(FILE_COUNT);
  }

  @Test
  void needsNoAccessToTheKeyOfTheDirectory() {
    requestCheck =
        (method, uri) -> {
          if (method.equals("findObject") && uri.equals(Uris.convertToUri(directory))) {
            throw new LinealException(ErrorCode.ACCESS_DENIED, "Simulated policy");
          }
        };

    assertThat(listUris(openTable(), null)).hasSize(FILE_COUNT);
  }

  @Test
  void pagesOfAFileStoreCoverTheListing() throws IOException {
    writeFile("day=3.txt");
    writeFile("day=8/hour=2.txt");
    Store store = new FileStore(new StoreMetrics());
    String uri = Uris.convertToUri(directory);

    Store.ObjectPage first = store.listPage(uri, null);
    Store.ObjectPage last = store.listPage(uri, first.nextToken());

    assertThat(last.nextToken()).isNull();
    assertThat(Stream.concat(first.objects().stream(), last.objects().stream()).toList())
        .isEqualTo(store.listObjects(uri));
  }

  private Catalog.Table openTable() {
    Store files = new FileStore(new StoreMetrics());
    Store store =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) -> {
                  requestCheck.accept(method.getName(), (String) arguments[0]);
                  if (method.getName().startsWith("list")) {
                    listedUris.add((String) arguments[0]);
                  }
                  return method.invoke(files, arguments);
                });
    return new WarehouseCatalog(store, Map.of("t", directory.toString()), null, Settings.DEFAULT)
        .findTable("t", null);
  }

  private static List<String> listUris(Catalog.Table table, Expression predicate) {
    return table
        .planScan(List.of(0), predicate)
        .getFileList()
        .streamFiles()
        .map(InputFile::uri)
        .toList();
  }

  private void writeFile(String path) throws IOException {
    Files.createDirectories(directory.resolve(path).getParent());
    Files.writeString(directory.resolve(path), "{\"id\": 1}\n");
  }
}
