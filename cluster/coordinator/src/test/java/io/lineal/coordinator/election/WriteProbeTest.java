package io.lineal.coordinator.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.term.WriteFailure;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.file.VolumeGuard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteProbeTest {
  @Test
  void unmountedWarehouseOfANewTableIsUnwritable(@TempDir Path directory) throws IOException {
    Path warehouse = Files.createDirectory(directory.toRealPath().resolve("warehouse"));
    Path mountTable = Files.writeString(directory.resolve("mountinfo"), "2 1 0:2 / " + warehouse);
    try (Stores store = Stores.create()) {
      WriteProbe leader =
          new WriteProbe(
              store, "leader", new VolumeGuard(store, mountTable), CoordinatorClock.SYSTEM);
      WriteFailure failure =
          new WriteFailure(List.of(Uris.convertToUri(warehouse.resolve("t"))), true, 0);
      leader.probeAsLeader(failure);
      assertThat(leader.findUnwritableDirectory()).isNull();

      Files.writeString(mountTable, "1 0 0:1 / /");
      leader.probeAsLeader(failure);

      assertThat(leader.findUnwritableDirectory())
          .isEqualTo(new WriteProbe.UnwritableDirectory(Uris.convertToUri(warehouse), true));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstTableOfANamespaceIsWritableOnlyWithTheMount(boolean hasMount, @TempDir Path warehouse)
      throws IOException {
    if (hasMount) {
      Files.createFile(warehouse.resolve(".lineal-volume"));
    }
    Files.setLastModifiedTime(warehouse, FileTime.fromMillis(0));
    try (Stores store = Stores.create()) {
      WriteProbe probe = new WriteProbe(store, "leader", CoordinatorClock.SYSTEM);

      for (int index = 0; index < 2; index++) {
        probe.probeAsLeader(
            new WriteFailure(List.of(Uris.convertToUri(warehouse.resolve("db/t"))), false, 0));

        assertThat(probe.findUnwritableDirectory() == null).isEqualTo(hasMount);
      }
      assertThat(warehouse.resolve("db")).doesNotExist();
      assertThat(Files.getLastModifiedTime(warehouse).toMillis() > 0).isEqualTo(hasMount);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAStandbyWithTheMountReplacesALeaderWithoutIt(
      boolean standbyHasMount, @TempDir Path warehouse) throws IOException {
    Files.setLastModifiedTime(warehouse, FileTime.fromMillis(0));
    try (Stores store = Stores.create()) {
      WriteProbe leader = new WriteProbe(store, "leader", CoordinatorClock.SYSTEM);
      WriteProbe standby = new WriteProbe(store, "standby", CoordinatorClock.SYSTEM);

      leader.probeAsLeader(
          new WriteFailure(List.of(Uris.convertToUri(warehouse.resolve("t"))), false, 0));
      if (standbyHasMount) {
        Files.createDirectory(warehouse.resolve("t"));
      }
      for (int index = 0; index < 10; index++) {
        standby.probeAsStandby(leader.findUnwritableDirectory());
      }

      assertThat(standby.isBetterThanLeader()).isEqualTo(standbyHasMount);
      assertThat(Files.getLastModifiedTime(warehouse).toMillis() > 0).isEqualTo(standbyHasMount);
    }
  }
}
