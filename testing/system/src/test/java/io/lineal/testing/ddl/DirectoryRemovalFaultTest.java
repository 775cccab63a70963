package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.file.FileStore;
import io.lineal.table.catalog.directory.DroppedTables;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryRemovalFaultTest extends CatalogFixture {
  private final Store store = new FileStore(new StoreMetrics());

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void removalThatIsPausedBeforeAnyWriteDoesNotHarmTheNextTable(int pausedWrite) {
    runJob("CREATE TABLE t AS SELECT 1 a");
    String location = loadMetadata("t").location();
    commitDrop("t");
    AtomicInteger writeCount = new AtomicInteger();
    Store pausingStore =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) -> {
                  if (method.getName().matches("(put|delete).*")
                      && writeCount.incrementAndGet() == pausedWrite) {
                    assertFailure("TABLE t", ErrorCode.TABLE_NOT_FOUND, "does not exist");
                    runJob("DROP TABLE IF EXISTS t");
                    runJob("CREATE TABLE t AS SELECT 2 b");
                    runJob("INSERT INTO t VALUES (3)");
                  }
                  return method.invoke(store, arguments);
                });

    DroppedTables.deleteDirectory(pausingStore, location);

    // A removal that is overtaken before its claim only deletes its list again.
    assertThat(writeCount).hasValue(pausedWrite == 1 ? 2 : 6);
    assertThat(readRows("TABLE t")).containsExactlyInAnyOrder("2", "3");
  }
}
