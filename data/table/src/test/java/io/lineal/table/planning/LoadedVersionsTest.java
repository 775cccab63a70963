package io.lineal.table.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.transaction.Marker;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;

/** Loads three tables while random transactions and single commits advance before each load. */
class LoadedVersionsTest {
  private static final int TABLE_COUNT = 3;

  /** Each update is a property with its transaction's id, whose value is the number of tables. */
  private static final String UPDATE_PREFIX = "update.";

  private final List<TableMetadata> tables = new ArrayList<>();
  private final Deque<Runnable> steps = new ArrayDeque<>();
  private final Set<String> unfinishedIds = new HashSet<>();
  private int commitCount;

  @Test
  void selectedVersionsHaveEachTransactionInAllTablesOrShowThatItIsUnfinished() {
    int updateCount = 0;
    for (int seed = 0; seed < 300; seed++) {
      List<TableMetadata> selected = loadTables(new Random(seed));
      List<Marker> markers =
          selected.stream().flatMap(table -> MarkerProperties.listMarkers(table).stream()).toList();
      Map<Map.Entry<String, String>, Long> tableCounts =
          selected.stream()
              .flatMap(table -> table.properties().entrySet().stream())
              .filter(entry -> entry.getKey().startsWith(UPDATE_PREFIX))
              .collect(Collectors.groupingBy(Map.Entry::copyOf, Collectors.counting()));
      for (Map.Entry<String, String> update : tableCounts.keySet()) {
        updateCount++;
        if (tableCounts.get(update) != Long.parseLong(update.getValue())) {
          assertThat(markers)
              .as("The markers of the partial %s with seed %d", update.getKey(), seed)
              .filteredOn(marker -> update.getKey().equals(UPDATE_PREFIX + marker.transactionId()))
              .extracting(Marker::state)
              .contains(Marker.State.PREPARED, Marker.State.PUBLISHED);
        }
      }
    }
    assertThat(updateCount).isGreaterThan(1000);
  }

  private List<TableMetadata> loadTables(Random random) {
    tables.clear();
    steps.clear();
    List<LoadedVersions.Version> versions = new ArrayList<>();
    int maxStepCount = 2 + random.nextInt(8);
    for (int index = 0; index < TABLE_COUNT; index++) {
      int tableIndex = index;
      String address = "file:///table" + index;
      tables.add(
          TableMetadata.newTableMetadata(
              new Schema(), PartitionSpec.unpartitioned(), address, Map.of()));
      CatalogTable catalog =
          (CatalogTable)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {CatalogTable.class},
                  (_, method, _) -> {
                    if (method.getName().equals("getAddress")) {
                      return address;
                    }
                    IntStream.range(0, random.nextInt(maxStepCount)).forEach(_ -> runStep(random));
                    return tables.get(tableIndex);
                  });
      versions.add(new LoadedVersions.Version(catalog, null));
    }
    return new LoadedVersions(versions)
        .loadConsistentVersions().getVersions().stream()
            .map(LoadedVersions.Version::metadata)
            .toList();
  }

  private void runStep(Random random) {
    int index = random.nextInt(TABLE_COUNT);
    if (random.nextBoolean()
        && MarkerProperties.listMarkers(tables.get(index)).stream()
            .noneMatch(marker -> marker.state() == Marker.State.PREPARED)) {
      commitMarker(index, "single" + commitCount, Marker.State.PUBLISHED, 1);
      return;
    }
    if (steps.isEmpty()) {
      String id = "transaction" + commitCount;
      unfinishedIds.add(id);
      for (Marker.State state : List.of(Marker.State.PREPARED, Marker.State.PUBLISHED)) {
        steps.add(() -> commitMarker(index, id, state, 2));
        steps.add(() -> commitMarker((index + 1) % TABLE_COUNT, id, state, 2));
      }
      steps.add(() -> unfinishedIds.remove(id));
    }
    steps.removeFirst().run();
  }

  private void commitMarker(int index, String id, Marker.State state, int tableCount) {
    TableMetadata base = tables.get(index);
    List<Marker> markers =
        Stream.concat(
                MarkerProperties.listMarkers(base).stream()
                    .filter(other -> unfinishedIds.contains(other.transactionId()))
                    .filter(other -> !other.transactionId().equals(id)),
                Stream.of(new Marker(id, state, id, base.uuid(), null, tableCount == 1, null)))
            .toList();
    TableMetadata updated =
        TableMetadata.buildFrom(MarkerProperties.replaceMarkers(base, markers))
            .setProperties(
                state == Marker.State.PUBLISHED
                    ? Map.of(UPDATE_PREFIX + id, Integer.toString(tableCount))
                    : Map.of())
            .build();
    tables.set(
        index,
        TableMetadataParser.fromJson(
            "v" + ++commitCount + ".metadata.json", TableMetadataParser.toJson(updated)));
  }
}
