package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.table.catalog.directory.DirectoryTable;
import io.lineal.table.catalog.directory.RecentVersions;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** This process has committed the versions 1 and 2, and another one then changes the directory. */
class RecentVersionsTest {
  private final Store store = new MemoryStore();
  private final String warehouseUri = "s3://bucket/" + UUID.randomUUID();
  private final String location = warehouseUri + "/t";
  private final TestWarehouse warehouse = new TestWarehouse(store, warehouseUri);

  @BeforeEach
  void commitTwice() {
    warehouse.commitRow(APPEND, "first", 1);
    warehouse.commitRow(APPEND, "second", 2);
    assertThat(RecentVersions.findVersion(location)).isEqualTo(2);
  }

  /** 0 stands for no version. Another engine's expiry can leave a gap after the known version. */
  @ParameterizedTest
  @CsvSource({"3, 0, 3", "5, 0, 5", "3, 2, 3", "0, 2, 1"})
  void loadReturnsTheLastVersion(long addedVersion, long deletedVersion, long expectedVersion) {
    if (addedVersion > 0) {
      store.copyObject(formatUri(2), formatUri(addedVersion));
    }
    store.deleteObjects(List.of(formatUri(deletedVersion)));

    assertThat(loadTable(store).metadataFileLocation()).isEqualTo(formatUri(expectedVersion));
  }

  @Test
  void loadDoesNotReturnADeletedTable() {
    store.deleteObjects(List.of(formatUri(1), formatUri(2)));

    assertThat(loadTable(store)).isNull();
  }

  @Test
  void listingAndBothRequestsOfTheKnownVersionOverlap() {
    CountDownLatch pendingRequests = new CountDownLatch(3);
    Store blockingStore =
        warehouse.interceptRequests(
                _ -> {
                  pendingRequests.countDown();
                  assertThat(
                          Uninterruptibles.awaitUninterruptibly(
                              pendingRequests, 1, TimeUnit.MINUTES))
                      .isTrue();
                })
            .store;

    assertThat(loadTable(blockingStore).metadataFileLocation()).isEqualTo(formatUri(2));
  }

  private TableMetadata loadTable(Store source) {
    return new DirectoryTable(source, location).loadMetadata();
  }

  private String formatUri(long version) {
    return location + "/metadata/v" + version + ".metadata.json";
  }
}
