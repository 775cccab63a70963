package io.lineal.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.table.ExportFormat;
import io.lineal.core.table.FileFormat;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import io.lineal.table.maintenance.ExportPublisher;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A publisher of the files 10 and 11 is interrupted before each of its requests in turn. */
class ExportPublisherTest {
  private static final class Kill extends Error {}

  @TempDir Path directory;
  private Store store;
  private String uri;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readerSeesOneExportAndTheNextLeaderFinishesIt(boolean isAtomic) {
    interruptEachRequest(
        isAtomic,
        _ -> {
          List<Long> ids = readIds();
          assertThat(ids.stream().map(id -> id / 10).distinct()).hasSizeLessThan(2);
          if (isAtomic || store.findObject(uri + "/_SUCCESS") != null) {
            assertThat(ids).hasSize(2);
          }
          throw new Kill();
        },
        10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pausedPublisherDoesNotUndoALaterExport(boolean isAtomic) {
    interruptEachRequest(
        isAtomic, _ -> new ExportPublisher(store, commitExport(20)).publishExport(), 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pausedPublisherDoesNotDamageItsOwnFinishedExport(boolean isAtomic) {
    interruptEachRequest(
        isAtomic, target -> new ExportPublisher(store, target).publishExport(), 10);
  }

  private void interruptEachRequest(
      boolean isAtomic, Consumer<TableTarget> interruption, long expectedId) {
    for (int index = 0; ; index++) {
      store = isAtomic ? new FileStore(new StoreMetrics()) : new MemoryStore();
      uri = isAtomic ? Uris.convertToUri(directory.resolve(index + "/out")) : "s3://bucket/out";
      Stream.of("0", "1")
          .forEach(
              id ->
                  store.putIfAbsent(uri + "/" + id + ".csv", id.getBytes(StandardCharsets.UTF_8)));
      store.putObject(uri + "/_SUCCESS", List.of());
      TableTarget target = commitExport(10);
      AtomicInteger remainingCount = new AtomicInteger(index);
      Store interrupted =
          new TestWarehouse(store, uri)
              .interceptRequests(
                  argument -> {
                    // Most requests load the staging table, and change nothing.
                    if (!argument.contains("/metadata/") && remainingCount.getAndDecrement() == 0) {
                      interruption.accept(target);
                    }
                  })
              .store;
      try {
        new ExportPublisher(interrupted, target).publishExport();
      } catch (Kill _) {
        new ExportPublisher(store, target).publishExport();
      }
      if (remainingCount.get() >= 0) {
        assertThat(index).isGreaterThan(10);
        return;
      }
      assertThat(readIds()).as("request %d", index).containsExactly(expectedId, expectedId + 1);
      assertThat(store.findObject(uri + "/_SUCCESS")).as("request %d", index).isNotNull();
      assertThat(store.listObjects(target.location()))
          .noneMatch(object -> object.uri().matches(".*\\.(parquet|csv)"));
    }
  }

  private TableTarget commitExport(long firstId) {
    TestWarehouse warehouse = new TestWarehouse(store, "s3://bucket/warehouse");
    TableTarget target =
        warehouse
            .createCatalog()
            .findMetastore()
            .getExports()
            .planExport(
                uri,
                TestWarehouse.SCHEMA,
                new ExportFormat(FileFormat.CSV, "uncompressed", null, false));
    String jobId = "job" + firstId;
    warehouse.commitFiles(
        target,
        jobId,
        warehouse.stageFile(target, jobId, firstId),
        warehouse.stageFile(target, jobId, firstId + 1));
    return target;
  }

  private List<Long> readIds() {
    return store.listObjects(uri).stream()
        .filter(object -> object.uri().endsWith(".csv"))
        .map(
            object ->
                Long.valueOf(new String(store.readObject(object.uri()), StandardCharsets.UTF_8)))
        .toList();
  }
}
