package io.lineal.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.table.DataFile;
import io.lineal.core.table.ExportFormat;
import io.lineal.core.table.FileFormat;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import io.lineal.table.maintenance.ExportPublisher;
import io.lineal.testsupport.KnownIssue;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  void exportsOfOneProcessNeverMixTheirFiles() throws InterruptedException {
    Thread laterThread =
        new Thread(() -> new ExportPublisher(store, commitExport(20)).publishExportSerially());

    List<Long> ids =
        readIdsAfterDelayedCopy(
            () -> {
              laterThread.start();
              while (laterThread.isAlive() && !isWaitingForLock(laterThread)) {
                Thread.onSpinWait();
              }
            });
    laterThread.join();

    assertThat(ids).containsExactly(10L);
    assertThat(readIds()).containsExactly(20L, 21L);
    assertThat(store.findObject(uri + "/_SUCCESS")).isNotNull();
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "Two processes, such as standalone runs or a paused leader and its successor, [export](exports.md#publication) to one directory at once with `atomic 'false'`",
      effect =
          "A delayed write can add an earlier export's file, or `_SUCCESS` too soon, until the earlier process ends its publication; if that is killed, until the next export")
  @ExpectedToFail(
      value = "An object store cannot revoke a write that is in flight",
      withExceptions = AssertionError.class)
  void exportsOfTwoProcessesNeverMixTheirFiles() {
    List<Long> ids =
        readIdsAfterDelayedCopy(() -> new ExportPublisher(store, commitExport(20)).publishExport());

    assertThat(ids.stream().map(id -> id / 10).distinct()).hasSize(1);
  }

  /**
   * Exports the file 10, and runs {@code interruption} between the read and the write of its copy.
   */
  private List<Long> readIdsAfterDelayedCopy(Runnable interruption) {
    store = new MemoryStore();
    uri = "s3://bucket/out";
    List<Long> ids = new ArrayList<>();
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (!method.getName().equals("copyObject") || !ids.isEmpty()) {
            try {
              return method.invoke(store, arguments);
            } catch (InvocationTargetException e) {
              throw e.getCause();
            }
          }
          byte[] content = store.readObject((String) arguments[0]);
          interruption.run();
          store.putObject((String) arguments[1], List.of(ByteBuffer.wrap(content)));
          ids.addAll(readIds());
          return null;
        };
    Store delayed =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
    new ExportPublisher(delayed, commitExport(10, 1)).publishExportSerially();
    return ids;
  }

  private static boolean isWaitingForLock(Thread thread) {
    StackTraceElement[] frames = thread.getStackTrace();
    return Stream.of(frames).anyMatch(frame -> frame.getMethodName().equals("lock"))
        && Stream.of(frames)
            .noneMatch(frame -> frame.getMethodName().matches("publishExport|commitExport"));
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
    return commitExport(firstId, 2);
  }

  private TableTarget commitExport(long firstId, int fileCount) {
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
        LongStream.range(firstId, firstId + fileCount)
            .mapToObj(id -> warehouse.stageFile(target, jobId, id))
            .toArray(DataFile[]::new));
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
