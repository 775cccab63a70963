package io.lineal.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lineal.core.table.DataFile;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import io.lineal.table.iceberg.CommitBlockedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A preparation that loses its mount is repeated, and never blames a file. */
class VanishingMountTest {
  @TempDir Path directory;

  @Test
  void anUnmountAtAnyRequestOfAPreparationBlocksIt() throws IOException {
    int blockedCount = 0;
    for (int index = 0; ; index++) {
      Path mountPoint = Files.createDirectory(directory.resolve("mount-" + index));
      TestWarehouse warehouse =
          new TestWarehouse(new FileStore(new StoreMetrics()), Uris.convertToUri(mountPoint));
      warehouse.commitRow(WriteMode.CREATE, "a", 1);
      TableTarget target = warehouse.planWrite(WriteMode.APPEND);
      DataFile file = warehouse.stageFile(target, "b", 2);
      AtomicInteger remainingCount = new AtomicInteger(index);
      TestWarehouse unmounting = scheduleUnmount(warehouse, mountPoint, remainingCount);

      Throwable failure = catchThrowable(() -> unmounting.prepareCommit(target, "b", file));

      if (failure != null) {
        assertThat(failure).as("request %d", index).isInstanceOf(CommitBlockedException.class);
        blockedCount++;
      } else if (remainingCount.get() >= 0) {
        break;
      }
    }
    assertThat(blockedCount).isGreaterThan(2);
  }

  @Test
  void aProbeBelowTheMountPointDoesNotCountAsWritten() throws IOException {
    for (int index = 0; ; index++) {
      Path mountPoint = Files.createDirectory(directory.resolve("mount-" + index));
      TestWarehouse warehouse =
          new TestWarehouse(new FileStore(new StoreMetrics()), Uris.convertToUri(mountPoint));
      warehouse.commitRow(WriteMode.CREATE, "a", 1);
      TableTarget target = warehouse.planWrite(WriteMode.APPEND);
      AtomicInteger remainingCount = new AtomicInteger(index);
      TestWarehouse unmounting = scheduleUnmount(warehouse, mountPoint, remainingCount);

      Throwable failure = catchThrowable(() -> unmounting.committer.writeMountProbe("b", target));

      if (remainingCount.get() >= 0) {
        assertThat(failure).isNull();
        assertThat(index).isGreaterThan(2);
        return;
      }
      assertThat(failure).as("request %d", index).isInstanceOf(CommitBlockedException.class);
    }
  }

  private static TestWarehouse scheduleUnmount(
      TestWarehouse warehouse, Path mountPoint, AtomicInteger remainingCount) {
    return warehouse.interceptRequests(
        _ -> {
          if (remainingCount.getAndDecrement() == 0) {
            unmountDirectory(mountPoint);
          }
        });
  }

  private static void unmountDirectory(Path mountPoint) {
    try {
      Files.move(mountPoint, mountPoint.resolveSibling(mountPoint.getFileName() + "-disk"));
      Files.createDirectory(mountPoint);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
