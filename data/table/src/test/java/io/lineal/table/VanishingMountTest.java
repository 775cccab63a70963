package io.lineal.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.core.table.TableUpdate;
import io.lineal.core.table.Volume;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.storage.file.FileStore;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.planning.OutputVolumes;
import io.lineal.table.planning.WarehouseCatalog;
import io.lineal.transaction.StepResult;
import io.lineal.transaction.TransactionOwner;
import io.lineal.transaction.TransactionRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A directory is unmounted by moving it, and creating an empty one at its path. */
class VanishingMountTest {
  private final Store store = new FileStore(new StoreMetrics());

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unmountAtAnyRequestOnlyDelaysACommit(boolean tableExists) throws IOException {
    for (int index = 0; ; index++) {
      Path mountPoint = Files.createDirectory(directory.resolve("mount-" + index));
      TestWarehouse warehouse = new TestWarehouse(store, Uris.convertToUri(mountPoint));
      if (tableExists) {
        warehouse.commitRow(WriteMode.CREATE, "a", 1);
      }
      TableTarget target = warehouse.planWrite(WriteMode.APPEND);
      TransactionRecord record =
          warehouse.createRecord(
              "b", List.of(), warehouse.createUpdate(target, warehouse.stageFile(target, "b", 2)));
      AtomicInteger remainingCount = new AtomicInteger(index);
      Store guarded =
          new VolumeGuard(scheduleUnmount(warehouse, mountPoint, remainingCount).store)
              .guardVolumes(OutputVolumes.pinVolumes(store, warehouse.location, List.of(target)));
      TransactionOwner owner =
          new TransactionOwner(
              TestWarehouse.createContext(guarded),
              record.getUri(),
              TransactionOwner.History.UNINTERRUPTED,
              _ -> true);

      StepResult result = owner.commitTransaction(record.outputDigest(), () -> record);

      if (remainingCount.get() >= 0) {
        assertThat(result).isInstanceOf(StepResult.Committed.class);
        assertThat(index).isGreaterThan(10);
        return;
      }
      assertThat(store.listObjects(warehouse.location)).as("request %d", index).isEmpty();
      Directories.deleteRecursively(mountPoint);
      Files.move(getDisk(mountPoint), mountPoint);
      if (result instanceof StepResult.Interrupted) {
        result = owner.commitTransaction(record.outputDigest(), () -> record);
      }
      assertThat(result).as("request %d", index).isInstanceOf(StepResult.Committed.class);
      assertThat(warehouse.readIds())
          .containsExactlyInAnyOrderElementsOf(tableExists ? List.of(1L, 2L) : List.of(2L));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, UNINTERRUPTED", "false, INHERITED", "true, UNINTERRUPTED", "true, INHERITED"})
  void emptyCommitWritesNothingBelowAnEmptyMountPoint(
      boolean tableExists, TransactionOwner.History history) throws IOException {
    Path mountPoint = directory.resolve("warehouse");
    TestWarehouse warehouse = new TestWarehouse(store, Uris.convertToUri(mountPoint));
    if (tableExists) {
      warehouse.commitRow(WriteMode.CREATE, "a", 1);
    }

    assertCommitWaitsForMount(
        warehouse,
        history,
        warehouse.createUpdate(warehouse.planWrite(WriteMode.OVERWRITE)),
        Map.of());
  }

  @ParameterizedTest
  @EnumSource
  void newTableWithADataDirectoryIsNotWrittenBelowAnEmptyMountPoint(
      TransactionOwner.History history) throws IOException {
    TestWarehouse warehouse =
        new TestWarehouse(store, Uris.convertToUri(directory.resolve("warehouse")));
    TableTarget target =
        planAppend("%s/warehouse/t?data_directory=%s/bulk".formatted(directory, directory));

    assertCommitWaitsForMount(
        warehouse,
        history,
        warehouse.createUpdate(target, warehouse.stageFile(target, "b", 1)),
        Map.of());
    assertThat(warehouse.readIds()).containsExactly(1L);
  }

  @Test
  void strayVersionsBelowAMountPointAreNoTable() throws IOException {
    TestWarehouse warehouse =
        new TestWarehouse(store, Uris.convertToUri(directory.resolve("warehouse")));
    warehouse.commitRow(WriteMode.CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(WriteMode.APPEND);
    String firstUri = target.location() + "/metadata/v1.metadata.json";
    byte[] content = store.readObject(firstUri);

    assertCommitWaitsForMount(
        warehouse,
        TransactionOwner.History.UNINTERRUPTED,
        warehouse.createUpdate(target, warehouse.stageFile(target, "b", 2)),
        Map.of(firstUri, content, firstUri.replace("/v1.", "/v2."), content));
    assertThat(warehouse.readIds()).containsExactlyInAnyOrder(1L, 2L);
  }

  private void assertCommitWaitsForMount(
      TestWarehouse warehouse,
      TransactionOwner.History history,
      TableUpdate update,
      Map<String, byte[]> strayFiles)
      throws IOException {
    Path mountPoint = Uris.convertToPath(warehouse.location);
    TransactionRecord record = warehouse.createRecord("b", List.of(), update);
    Store guarded =
        new VolumeGuard(store)
            .guardVolumes(OutputVolumes.pinVolumes(store, null, List.of(update.target())));
    TransactionOwner owner =
        new TransactionOwner(
            TestWarehouse.createContext(guarded),
            record.getUri(),
            history,
            /* hasTimedOut= */ _ -> strayFiles.isEmpty());
    unmountDirectory(mountPoint);
    strayFiles.forEach(store::putIfAbsent);

    assertThat(owner.commitTransaction(record.outputDigest(), () -> record))
        .isInstanceOfSatisfying(
            StepResult.Interrupted.class,
            result -> assertThat(result.failure()).hasMessageContaining("mount"));
    assertThat(store.listObjects(warehouse.location)).hasSize(strayFiles.size());
    assertThat(VolumeGuard.hasEntries(warehouse.location)).isEqualTo(!strayFiles.isEmpty());

    Directories.deleteRecursively(mountPoint);
    Files.move(getDisk(mountPoint), mountPoint);
    assertThat(owner.commitTransaction(record.outputDigest(), () -> record))
        .isInstanceOf(StepResult.Committed.class);
  }

  @Test
  void warehouseWithoutAnIdentityGetsOneForAllItsTables() {
    TestWarehouse warehouse = new TestWarehouse(store, Uris.convertToUri(directory));
    warehouse.commitRow(WriteMode.CREATE, "a", 1);
    List<TableTarget> targets =
        List.of(warehouse.planWrite(WriteMode.APPEND), planAppend(directory + "/new"));

    assertThat(OutputVolumes.pinVolumes(store, warehouse.location, targets))
        .map(Volume::rootUri)
        .containsExactly(warehouse.location);
    assertThat(directory.resolve("new")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "bulk"})
  void mountPointOfATableOrItsDataDirectoryGetsNoIdentity(String unmountedName) {
    TestWarehouse warehouse = new TestWarehouse(store, Uris.convertToUri(directory));
    String definition = "%s/t?data_directory=%s/bulk".formatted(directory, directory);
    TableTarget first = planAppend(definition);
    warehouse.commitFiles(first, "a", warehouse.stageFile(first, "a", 1));
    TableTarget second = planAppend(definition);
    unmountDirectory(directory.resolve(unmountedName));

    TestWarehouse.assertFailure(
        ErrorCode.STORE_UNAVAILABLE,
        "Mount it",
        () -> OutputVolumes.pinVolumes(store, null, List.of(second)));
    assertThat(directory.resolve(unmountedName)).isEmptyDirectory();
  }

  private TableTarget planAppend(String definition) {
    return new WarehouseCatalog(store, Map.of("t", definition), null, Settings.DEFAULT)
        .planWrite("t", WriteMode.APPEND, TestWarehouse.SCHEMA, null, false);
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
      Files.move(mountPoint, getDisk(mountPoint));
      Files.createDirectory(mountPoint);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path getDisk(Path mountPoint) {
    return mountPoint.resolveSibling(mountPoint.getFileName() + "-disk");
  }
}
