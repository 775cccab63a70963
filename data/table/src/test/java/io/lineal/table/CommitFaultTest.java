package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.DataFile;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.ObjectLocation;
import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.commit.CatalogUpdater;
import io.lineal.table.iceberg.IcebergErrors;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Interrupts a commit and its cleanup at each store request in turn (F30, F31, F35). */
class CommitFaultTest {
  enum Fault {
    FAIL_BEFORE_REQUEST,
    FAIL_AFTER_REQUEST,
    CONCURRENT_APPEND
  }

  private static final int SERVER_COUNT = 101;

  private int remainingRequestCount;

  @ParameterizedTest
  @EnumSource
  void appendIsCommittedExactlyOnceAndLeavesNoOtherFile(Fault fault) {
    int faultIndex = 0;
    boolean wasInjected;
    do {
      TestWarehouse reliable = new TestWarehouse(new MemoryStore(), "s3://bucket");
      reliable.commitRow(CREATE, "first", 1);
      TableTarget target = reliable.planWrite(APPEND);
      reliable.stageFile(target, "job", 9);
      DataFile file = reliable.stageFile(target, "job", 2);
      AtomicInteger remainingCount = new AtomicInteger(faultIndex++);

      runJob(
          new TestWarehouse(createFaultyStore(reliable, fault, remainingCount), reliable.location),
          target,
          file);

      // An unused prefetch can outlive the job.
      synchronized (this) {
        wasInjected = remainingCount.getAndSet(-1) < 0;
      }
      boolean hasConcurrentAppend = fault == Fault.CONCURRENT_APPEND && wasInjected;
      assertThat(reliable.readIds())
          .isEqualTo(hasConcurrentAppend ? List.of(1L, 2L, 3L) : List.of(1L, 2L));
      assertThat(reliable.store.listObjects(JobLayout.getDataDirectory(target, "job"))).hasSize(1);
      assertThat(reliable.listFiles(JobLayout.getMetadataDirectory(target, "job"))).hasSize(4);
      assertThat(reliable.store.readObject("s3://bucket/t/metadata/version-hint.text"))
          .asString()
          .isEqualTo(hasConcurrentAppend ? "3" : "2");
      assertThat(reliable.openMaintenance().verifySnapshot(null).problems()).isEmpty();
    } while (wasInjected);
    assertThat(faultIndex).isGreaterThan(20);
  }

  @Test
  void untypedFailureOfARequestIsNotCorruptMetadata() {
    TestWarehouse reliable = new TestWarehouse(new MemoryStore(), "s3://bucket");
    reliable.commitRow(CREATE, "first", 1);
    TableTarget target = reliable.planWrite(TableTarget.WriteMode.OVERWRITE);
    DataFile file = reliable.stageFile(target, "job", 2);
    Store stoppingStore =
        createProxy(
            (_, method, arguments) -> {
              if (!method.getName().equals("locateObject") && countRequest()) {
                throw new IllegalStateException("The pool is closed");
              }
              return method.invoke(reliable.store, arguments);
            });
    TestWarehouse warehouse = new TestWarehouse(stoppingStore, reliable.location);
    List<Throwable> failures = new ArrayList<>();

    do {
      remainingRequestCount = failures.size();
      failures.add(catchThrowable(() -> warehouse.prepareCommit(target, "job", file)));
    } while (remainingRequestCount < 0);

    // The coordinator retries an exception without a code too.
    assertThat(failures)
        .filteredOn(LinealException.class::isInstance)
        .hasSizeGreaterThan(6)
        .extracting("code")
        .containsOnly(ErrorCode.STORE_UNAVAILABLE);
  }

  /** Iceberg's thread pool stops with the process, and its callers wrap an interrupt. */
  @Test
  void abortedMetadataTaskIsNotCorruptMetadata() {
    for (Exception failure :
        List.of(
            new RejectedExecutionException(), new RuntimeException(new InterruptedException()))) {
      Callable<Object> action =
          () -> {
            throw failure;
          };

      TestWarehouse.assertFailure(
          ErrorCode.STORE_UNAVAILABLE,
          "aborted",
          () -> IcebergErrors.translateErrors("s3://bucket/t", action));
    }
  }

  /** A request that timed out and was repeated can still reach the store, after the cleanup. */
  @Test
  void delayedDuplicatesOfACommitsWritesLeaveNoOtherFile() throws Exception {
    Store store = new MemoryStore();
    List<Callable<Object>> duplicates = new ArrayList<>();
    Store recordingStore =
        createProxy(
            (_, method, arguments) -> {
              if (method.getName().startsWith("put")) {
                duplicates.add(() -> method.invoke(store, arguments));
              }
              return method.invoke(store, arguments);
            });
    TestWarehouse warehouse = new TestWarehouse(recordingStore, "s3://bucket");
    TableTarget target = warehouse.planWrite(CREATE);
    runJob(warehouse, target, warehouse.stageFile(target, "job", 1));
    List<String> cleanedUris = listUris(store);

    for (Callable<Object> duplicate : duplicates) {
      duplicate.call();
    }

    assertThat(duplicates).isNotEmpty();
    assertThat(listUris(store)).isEqualTo(cleanedUris);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void versionHintFollowsEveryCommitAndNeverGoesBack(boolean supportsIfMatch) throws Exception {
    Store store = new MemoryStore();
    String hintUri = "s3://bucket/t/metadata/version-hint.text";
    List<Callable<Object>> duplicates = new ArrayList<>();
    Store recordingStore =
        createProxy(
            (_, method, arguments) -> {
              if (!supportsIfMatch && method.getName().equals("putIfVersion")) {
                return false;
              }
              if (supportsIfMatch && method.getName().startsWith("put")) {
                duplicates.add(() -> method.invoke(store, arguments));
              }
              return method.invoke(store, arguments);
            });
    TestWarehouse warehouse = new TestWarehouse(recordingStore, "s3://bucket");
    List.of("a", "b", "c").forEach(jobId -> warehouse.commitRow(APPEND, jobId, 1));

    assertThat(store.readObject(hintUri)).asString().isEqualTo("3");
    for (Callable<Object> duplicate : duplicates) {
      duplicate.call();
      assertThat(store.readObject(hintUri)).asString().isEqualTo("3");
    }
  }

  @Test
  void commitIsRefusedIfItsOwnServerIgnoresPutIfAbsent() {
    Store store = new MemoryStore();
    int faultyServerIndex = computeServerIndex("s3://bucket/t/metadata/v1.metadata.json");
    Store shardedStore =
        createProxy(
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "locateObject" ->
                      ObjectLocation.createForShard(computeServerIndex(arguments[0]), SERVER_COUNT);
                  case "putIfAbsent" ->
                      (boolean) method.invoke(store, arguments)
                          || computeServerIndex(arguments[0]) == faultyServerIndex;
                  default -> method.invoke(store, arguments);
                });
    TestWarehouse warehouse = new TestWarehouse(shardedStore, "s3://bucket");

    assertThatThrownBy(() -> warehouse.commitRow(CREATE, "job", 1))
        .hasMessageContaining("ignores put-if-absent");
  }

  @Test
  void commitIsRefusedIfOnlyTheServerOfItsDecisionIgnoresPutIfAbsent() {
    Store store = new MemoryStore();
    Predicate<Object> isFaulty = uri -> uri.toString().matches(".*/(decision.json|probe-1)");
    // The placement of other objects must also find a name on each server.
    ToIntFunction<Object> getServerIndex =
        uri ->
            uri.toString().contains("/_transaction-")
                ? (isFaulty.test(uri) ? 1 : 0)
                : uri.hashCode() & 1;
    Store shardedStore =
        createProxy(
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "locateObject" ->
                      ObjectLocation.createForShard(getServerIndex.applyAsInt(arguments[0]), 2);
                  case "putIfAbsent" ->
                      (boolean) method.invoke(store, arguments) || isFaulty.test(arguments[0]);
                  default -> method.invoke(store, arguments);
                });
    TestWarehouse warehouse = new TestWarehouse(shardedStore, "s3://bucket");

    assertThatThrownBy(() -> warehouse.commitRow(CREATE, "job", 1))
        .hasMessageContaining("ignores put-if-absent");
  }

  @Test
  void expiryAndNamespaceChangeAreRefusedIfTheStoreIgnoresPutIfAbsent() {
    TestWarehouse warehouse = new TestWarehouse(new MemoryStore(), "s3://bucket");
    warehouse.commitRow(CREATE, "a", 1);
    warehouse.commitRow(TableTarget.WriteMode.APPEND, "b", 2);
    TestWarehouse faulty = warehouse.ignorePutIfAbsent();
    CatalogClient client = CatalogRegistry.openCatalog(faulty.store, faulty.location);
    CatalogUpdater updater =
        new CatalogUpdater(
            client, warehouse.store, "s3://state/requests", "c", List.of(), () -> {});
    CatalogChange creation = new CatalogChange.CreateNamespace(List.of("n"), Map.of());

    assertThatThrownBy(
            () -> faulty.openMaintenance().expireSnapshots(Instant.now().plusSeconds(60), 1))
        .hasMessageContaining("ignores put-if-absent");
    assertThatThrownBy(
            () ->
                updater.applyChanges(
                    List.of(creation), "s3://state/progress", true, () -> {}, () -> {}))
        .hasMessageContaining("ignores put-if-absent");
    assertThat(warehouse.openMaintenance().listHistory()).hasSize(2);
    assertThat(client.listNamespaces(Namespace.empty())).isEmpty();
  }

  private static int computeServerIndex(Object uri) {
    return Math.floorMod(uri.hashCode(), SERVER_COUNT);
  }

  private static Store createProxy(InvocationHandler handler) {
    return (Store)
        Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
  }

  private static List<String> listUris(Store store) {
    return store.listObjects("s3://bucket").stream().map(Store.ObjectInfo::uri).toList();
  }

  private static void runJob(TestWarehouse warehouse, TableTarget target, DataFile file) {
    TableCommit commit = retryUnavailable(() -> warehouse.commitFiles(target, "job", file));
    retryUnavailable(() -> warehouse.cleanJob("job", List.of(target), List.of(commit)));
  }

  private static <T> T retryUnavailable(Supplier<T> step) {
    try {
      return step.get();
    } catch (LinealException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.STORE_UNAVAILABLE);
      return step.get();
    }
  }

  private Store createFaultyStore(
      TestWarehouse reliable, Fault fault, AtomicInteger remainingCount) {
    return createProxy(
        (_, method, arguments) -> {
          synchronized (this) {
            if (remainingCount.getAndDecrement() == 0) {
              if (fault == Fault.CONCURRENT_APPEND) {
                reliable.commitRow(APPEND, "other", 3);
              } else {
                if (fault == Fault.FAIL_AFTER_REQUEST) {
                  method.invoke(reliable.store, arguments);
                }
                throw new LinealException(
                    ErrorCode.STORE_UNAVAILABLE, "Injected failure of " + method.getName());
              }
            }
          }
          return method.invoke(reliable.store, arguments);
        });
  }

  private synchronized boolean countRequest() {
    return remainingRequestCount-- == 0;
  }
}
