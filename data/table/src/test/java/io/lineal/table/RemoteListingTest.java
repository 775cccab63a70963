package io.lineal.table;

import static io.lineal.table.TestWarehouse.createComparison;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.expression.Expression;
import io.lineal.core.file.InputFile;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.Catalog;
import io.lineal.core.type.DataType;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.table.planning.WarehouseCatalog;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large directories in a store that lists 1,000 keys per request. */
class RemoteListingTest {
  private static final int FILE_COUNT = 3000;
  private static final int PAGE_SIZE = 1000;

  private final Store objects = new MemoryStore();

  /** The arguments of a path are the file's index, and that index modulo 2 and modulo 100. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "%d",
        "a=%2$d/%1$d",
        "a=%2$d/b=%3$d/%1$d",
        "a=%3$d/b=%1$d/c=%2$d/0",
        "%2$d/%3$d/%1$d",
        "a=%2$d//b=%3$d/%1$d",
        "a=%2$d/x/id=%3$d/%1$d"
      })
  void listsEachFileOnce(String pathFormat) {
    List<String> uris =
        IntStream.range(0, FILE_COUNT)
            .mapToObj(
                index ->
                    "s3://bucket/t/"
                        + pathFormat.formatted(index, index % 2, index % 100)
                        + ".jsonl")
            .toList();
    uris.forEach(
        uri -> objects.putObject(uri, List.of(StandardCharsets.UTF_8.encode("{\"id\": 1}"))));
    Catalog.Table table =
        new WarehouseCatalog(
                createPagedStore(), Map.of("t", "s3://bucket/t"), null, Settings.DEFAULT)
            .findTable("t", null);

    if (pathFormat.startsWith("a=")) {
      assertThat(listSortedUris(table, createComparison("=", 1, DataType.INT, "1")))
          .isEqualTo(uris.stream().filter(uri -> uri.contains("/a=1/")).sorted().toList());
    }
    assertThat(listSortedUris(table, null)).isEqualTo(uris.stream().sorted().toList());
  }

  private static List<String> listSortedUris(Catalog.Table table, Expression predicate) {
    return table
        .planScan(List.of(0), predicate)
        .getFileList()
        .streamFiles()
        .map(InputFile::uri)
        .sorted()
        .toList();
  }

  private Store createPagedStore() {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (_, method, arguments) ->
                method.getName().equals("listPage")
                    ? listPage((String) arguments[0], (String) arguments[1])
                    : method.invoke(objects, arguments));
  }

  private Store.ObjectPage listPage(String directoryUri, String token) {
    List<Store.ObjectInfo> allObjects = objects.listObjects(directoryUri);
    int start = token == null ? 0 : Integer.parseInt(token);
    int end = Math.min(start + PAGE_SIZE, allObjects.size());
    return new Store.ObjectPage(
        allObjects.subList(start, end), end < allObjects.size() ? Integer.toString(end) : null);
  }
}
