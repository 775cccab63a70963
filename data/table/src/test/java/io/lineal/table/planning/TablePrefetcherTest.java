package io.lineal.table.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Settings;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import java.lang.reflect.InvocationTargetException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TablePrefetcherTest {
  private interface RequestListener {
    void handleRequest(String uri) throws InterruptedException;
  }

  private static final String WAREHOUSE = "s3://lake/warehouse";

  @Test
  void loadsTheTablesOfAScriptConcurrentlyAndOnce() throws InterruptedException {
    List<String> metadataUris = new CopyOnWriteArrayList<>();
    List<String> exportUris = new CopyOnWriteArrayList<>();
    CountDownLatch started = new CountDownLatch(3);
    WarehouseCatalog catalog =
        createCatalog(
            uri -> {
              if (uri.contains("/_lineal-export-")) {
                exportUris.add(uri);
              } else if (uri.contains("/metadata")) {
                metadataUris.add(uri);
                started.countDown();
                started.await();
              }
            });

    catalog.prefetchTables("SELECT unused FROM first, db.second JOIN declared USING (id)");
    started.await();

    for (String name : List.of("first", "declared")) {
      assertThat(catalog.findTable(name, null)).as(name).isNotNull();
    }
    assertThat(metadataUris).hasSize(3).noneMatch(uri -> uri.contains("unused"));
    // Plain files are versioned by the exports to their directory and to its partitions.
    assertThat(exportUris)
        .containsExactlyInAnyOrder(
            "s3://lake/warehouse/_lineal-export-first/_published",
            "s3://lake/warehouse/_lineal-export-first/metadata/_lineal-nested",
            "s3://lake/_lineal-export-logs/_published",
            "s3://lake/_lineal-export-logs/metadata/_lineal-nested");
    assertThat(catalog.findTable("db.second", null)).isNotNull();
  }

  @Test
  void aFailedPrefetchFailsNoLookup() throws InterruptedException {
    CountDownLatch failed = new CountDownLatch(1);
    AtomicBoolean isFirstRequest = new AtomicBoolean(true);
    WarehouseCatalog catalog =
        createCatalog(
            uri -> {
              if (uri.contains("/first/") && isFirstRequest.getAndSet(false)) {
                failed.countDown();
                throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "Injected failure");
              }
            });

    catalog.prefetchTables("SELECT * FROM first, missing");
    failed.await();

    assertThat(catalog.findTable("first", null)).isNotNull();
    assertThatThrownBy(() -> catalog.findTable("missing", null))
        .hasMessageContaining("no data file");
  }

  private static WarehouseCatalog createCatalog(RequestListener listener) {
    Store objects = new MemoryStore();
    for (String path :
        List.of("warehouse/first", "warehouse/db/second", "warehouse/unused", "logs")) {
      objects.putIfAbsent(
          "s3://lake/" + path + "/part.json", "{\"id\": 1}\n".getBytes(StandardCharsets.UTF_8));
    }
    Store store =
        Reflection.newProxy(
            Store.class,
            (_, method, arguments) -> {
              if (arguments != null && arguments[0] instanceof String uri) {
                listener.handleRequest(uri);
              }
              try {
                return method.invoke(objects, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
    return new WarehouseCatalog(
        store,
        Map.of("declared", "s3://lake/logs", "missing", "s3://lake/missing"),
        WAREHOUSE,
        Settings.DEFAULT);
  }
}
