package io.lineal.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.lineal.core.file.ExportFormat;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import io.lineal.table.export.ExportPublisher;
import io.lineal.testsupport.KnownIssue;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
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
  private ExportFormat.Mode mode = ExportFormat.Mode.REPLACE;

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
        10L,
        11L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pausedPublisherDoesNotUndoALaterExport(boolean isAtomic) {
    interruptEachRequest(
        isAtomic, _ -> new ExportPublisher(store, commitExport(20)).publishExport(), 20L, 21L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pausedPublisherDoesNotDamageItsOwnFinishedExport(boolean isAtomic) {
    interruptEachRequest(
        isAtomic, target -> new ExportPublisher(store, target).publishExport(), 10L, 11L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void killedAppendIsFinishedOnce(boolean isLocal) {
    mode = ExportFormat.Mode.APPEND;
    interruptEachRequest(
        isLocal,
        _ -> {
          assertThat(readIds()).contains(0L, 1L);
          if (store.findObject(uri + "/_SUCCESS") != null) {
            assertThat(readIds().size()).isIn(2, 4);
          }
          throw new Kill();
        },
        0L,
        1L,
        10L,
        11L);
  }

  @Test
  void pausedPublisherDoesNotDeleteALaterAppend() {
    interruptEachRequest(
        false,
        target -> {
          overtakeAndAppend(target);
          // The next leader of the append deletes its staged files.
          new ExportPublisher(store, target).publishExport();
        },
        10L,
        11L,
        20L,
        21L);
  }

  /** The exchange is no request to the store, so the publisher pauses after each earlier one. */
  @Test
  void delayedExchangeDoesNotUndoALaterAppend() {
    store = new FileStore(new StoreMetrics());
    for (int index = 0; ; index++) {
      uri = Uris.convertToUri(directory.resolve(index + "/out"));
      TableTarget target = commitExport(10);
      AtomicBoolean isAttemptComplete = new AtomicBoolean();
      AtomicInteger remainingCount = new AtomicInteger(index);
      InvocationHandler handler =
          (_, method, arguments) -> {
            Object result = method.invoke(store, arguments);
            if (arguments[0].toString().endsWith("/_SUCCESS")) {
              isAttemptComplete.set(true);
            }
            if (isAttemptComplete.get()
                && store.findObject(uri + "/_SUCCESS") == null
                && remainingCount.getAndDecrement() == 0) {
              overtakeAndAppend(target);
            }
            return result;
          };

      new ExportPublisher(createProxy(handler), target).publishExport();

      if (remainingCount.get() >= 0) {
        assertThat(index).isGreaterThan(3);
        return;
      }
      assertThat(readIds()).as("request %d", index).containsExactlyInAnyOrder(10L, 11L, 20L, 21L);
    }
  }

  private void overtakeAndAppend(TableTarget target) {
    publishWithoutCleanup(target);
    mode = ExportFormat.Mode.APPEND;
    publishWithoutCleanup(commitExport(20));
    mode = ExportFormat.Mode.REPLACE;
  }

  private void publishWithoutCleanup(TableTarget target) {
    try {
      new ExportPublisher(killAfterRequest("putObject", "/_published/", () -> {}), target)
          .publishExport();
    } catch (Kill _) {
      // The export is published, and the attempts of other publishers remain.
    }
  }

  /** The earlier publisher is killed right after its delayed write, so it can repair nothing. */
  @ParameterizedTest
  @ValueSource(strings = {".csv", "_SUCCESS"})
  void delayedWriteDoesNotJoinALaterExport(String suffix) {
    delayRequest("completeWrite", suffix, () -> publishExport(commitExport(20)));

    assertThat(readIds()).containsExactly(20L, 21L);
    assertThat(store.findObject(uri + "/_SUCCESS")).isNotNull();
  }

  @Test
  void delayedWriteDoesNotMarkAnIncompleteExportAsSuccessful() {
    delayRequest(
        "completeWrite",
        "_SUCCESS",
        () ->
            assertThrows(
                Kill.class,
                new ExportPublisher(
                        killAfterRequest("completeWrite", ".csv", () -> {}), commitExport(20))
                    ::publishExport));

    assertThat(readIds()).isNotEmpty().doesNotContain(10L);
    assertThat(store.findObject(uri + "/_SUCCESS")).isNull();
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A process that [exports](exports.md#publication) with `atomic 'false'` pauses while another exports to that directory, and is then killed",
      effect =
          "The directory has the complete later export, but no `_SUCCESS` until a coordinator's next cleanup pass, or after a standalone `run` until the next export")
  @ExpectedToFail(
      value = "An object store cannot revoke a deletion that is in flight",
      withExceptions = AssertionError.class)
  void delayedDeletionKeepsTheSuccessFileOfALaterExport() {
    delayRequest("deleteObjects", "_SUCCESS", () -> publishExport(commitExport(20)));

    assertThat(store.findObject(uri + "/_SUCCESS")).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cleanupRestoresTheSuccessFileAfterADelayedDeletion(boolean hasFiles) {
    AtomicReference<TableTarget> later = new AtomicReference<>();
    delayRequest(
        "deleteObjects",
        "_SUCCESS",
        () -> {
          later.set(commitExport(20));
          publishExport(later.get());
          assertThat(new ExportPublisher(store, later.get()).repairSuccess()).isTrue();
        });
    if (!hasFiles) {
      store.deleteObjects(List.of(store.listObjects(uri).getFirst().uri()));
    }

    assertThat(new ExportPublisher(store, later.get()).repairSuccess()).isTrue();

    assertThat(store.findObject(uri + "/_SUCCESS") != null).isEqualTo(hasFiles);
  }

  /** A gateway can send any deletion twice. Without one, a consumer has removed the object. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cleanupRestoresTheSuccessFileOnlyIfTheExportHasDeletedIt(boolean hadSuccessFile) {
    store = new MemoryStore();
    uri = "s3://bucket/out";
    if (hadSuccessFile) {
      publishExport(commitExport(20));
    }
    TableTarget target = commitExport(10);
    publishExport(target);
    store.deleteObjects(List.of(uri + "/_SUCCESS"));

    assertThat(new ExportPublisher(store, target).repairSuccess()).isEqualTo(hadSuccessFile);

    assertThat(store.findObject(uri + "/_SUCCESS") != null).isEqualTo(hadSuccessFile);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A consumer deletes only the `_SUCCESS` of an [export](exports.md#publication) on S3 that has replaced an earlier one less than an hour ago",
      effect = "The coordinator writes `_SUCCESS` again, so the consumer may read the export twice")
  @ExpectedToFail(
      value = "No store shows whether a consumer or a repeated request has deleted an object",
      withExceptions = AssertionError.class)
  void cleanupKeepsTheDeletionOfAConsumer() {
    store = new MemoryStore();
    uri = "s3://bucket/out";
    publishExport(commitExport(20));
    TableTarget target = commitExport(10);
    publishExport(target);
    store.deleteObjects(List.of(uri + "/_SUCCESS"));

    var _ = new ExportPublisher(store, target).repairSuccess();

    assertThat(store.findObject(uri + "/_SUCCESS")).isNull();
  }

  /** As in Amazon S3, a deletion wins against an earlier upload. The first write is lost too. */
  @Test
  void successFileIsWrittenAfterItsDeletionAndChecked() {
    store = new MemoryStore();
    uri = "s3://bucket/out";
    AtomicBoolean isSuperseded = new AtomicBoolean();
    AtomicBoolean isFirstWrite = new AtomicBoolean(true);
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (arguments[0].toString().contains("/_SUCCESS")) {
            if (method.getName().matches("prepareWrite|deleteObjects")) {
              isSuperseded.set(method.getName().equals("deleteObjects"));
            } else if (method.getName().equals("completeWrite")
                && (isFirstWrite.getAndSet(false) || isSuperseded.get())) {
              return null;
            }
          }
          return method.invoke(store, arguments);
        };

    new ExportPublisher(createProxy(handler), commitExport(10)).publishExport();

    assertThat(store.findObject(uri + "/_SUCCESS")).isNotNull();
  }

  @Test
  void eachFileIsAStepOfProgress() {
    store = new MemoryStore();
    uri = "s3://bucket/out";
    AtomicInteger stepCount = new AtomicInteger();

    new ExportPublisher(store, commitExport(10, 7), stepCount::incrementAndGet).publishExport();

    // Each file and _SUCCESS is prepared and completed.
    assertThat(stepCount).hasValue(2 * 8);
  }

  /** Otherwise the delayed deletion would remove _SUCCESS after the later export has returned. */
  @Test
  void laterExportOfTheSameProcessWaitsForADelayedDeletion() throws Exception {
    store = new MemoryStore();
    uri = "s3://bucket/out";
    TestWarehouse warehouse = new TestWarehouse(store, uri);
    AtomicInteger laterRequestCount = new AtomicInteger();
    Store laterStore = warehouse.interceptRequests(_ -> laterRequestCount.incrementAndGet()).store;
    store.putObject(uri + "/_SUCCESS", List.of());
    TableTarget target = commitExport(10);
    FutureTask<Boolean> laterExport =
        new FutureTask<>(new ExportPublisher(laterStore, target)::publishExportSerially, true);
    Thread laterThread = Thread.ofPlatform().unstarted(laterExport);
    Consumer<String> interceptor =
        argument -> {
          if (argument.equals(List.of(uri + "/_SUCCESS").toString())
              && laterThread.getState() == Thread.State.NEW) {
            var _ = commitExport(20);
            laterThread.start();
            while (laterThread.getState() == Thread.State.RUNNABLE) {
              Thread.onSpinWait();
            }
            assertThat(laterRequestCount).hasValue(0);
          }
        };

    new ExportPublisher(warehouse.interceptRequests(interceptor).store, target)
        .publishExportSerially();

    assertThat(laterThread.getState()).isNotEqualTo(Thread.State.NEW);
    laterExport.get();
    assertThat(readIds()).containsExactly(20L, 21L);
    assertThat(store.findObject(uri + "/_SUCCESS")).isNotNull();
  }

  private void publishExport(TableTarget target) {
    new ExportPublisher(store, target).publishExportSerially();
  }

  /** Exports the file 10, and runs {@code interruption} while one request is in flight. */
  private void delayRequest(String methodName, String uriPart, Runnable interruption) {
    store = new MemoryStore();
    uri = "s3://bucket/out";
    store.putObject(uri + "/_SUCCESS", List.of());
    Store delayed = killAfterRequest(methodName, uriPart, interruption);
    assertThrows(Kill.class, new ExportPublisher(delayed, commitExport(10, 1))::publishExport);
  }

  private Store killAfterRequest(String methodName, String uriPart, Runnable interruption) {
    AtomicBoolean isKilled = new AtomicBoolean();
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (isKilled.get()) {
            throw new Kill();
          }
          if (!method.getName().equals(methodName) || !arguments[0].toString().contains(uriPart)) {
            return method.invoke(store, arguments);
          }
          isKilled.set(true);
          interruption.run();
          try {
            method.invoke(store, arguments);
          } catch (InvocationTargetException e) {
            assertThat(e).hasCauseInstanceOf(ObjectChangedException.class);
          }
          throw new Kill();
        };
    return createProxy(handler);
  }

  private static Store createProxy(InvocationHandler handler) {
    return (Store)
        Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
  }

  private void interruptEachRequest(
      boolean isAtomic, Consumer<TableTarget> interruption, Long... expectedIds) {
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
      assertThat(readIds()).as("request %d", index).containsExactlyInAnyOrder(expectedIds);
      assertThat(store.findObject(uri + "/_SUCCESS")).as("request %d", index).isNotNull();
      assertThat(store.listObjects(uri)).noneMatch(object -> Store.isPendingWrite(object.uri()));
      assertThat(store.listObjects(target.location()))
          .noneMatch(object -> object.uri().matches(".*\\.(parquet|csv)"));
    }
  }

  private TableTarget commitExport(long firstId) {
    return commitExport(firstId, 2);
  }

  private TableTarget commitExport(long firstId, int fileCount) {
    return new TestWarehouse(store, "s3://bucket/warehouse")
        .commitExport(uri, mode, "job" + firstId, firstId, fileCount);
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
