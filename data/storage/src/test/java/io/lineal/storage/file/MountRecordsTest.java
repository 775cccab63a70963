package io.lineal.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.table.Volume;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class MountRecordsTest {
  @Test
  void laterProcessRefusesTheEmptyMountPoint(@TempDir Path directory) throws IOException {
    Path warehouse = Files.createDirectory(directory.toRealPath().resolve("warehouse"));
    String tableUri = Uris.convertToUri(warehouse.resolve("t/data"));
    Path mountTable = directory.resolve("mountinfo");
    Files.writeString(mountTable, "2 1 0:2 / %s rw - nfs server:/lake rw".formatted(warehouse));
    VolumeGuard records = startProcess(directory.resolve("records"), mountTable);
    records.recordVolume(new Volume(Uris.convertToUri(warehouse), "id", null));
    records.checkMounted(tableUri);

    Files.writeString(mountTable, "");
    VolumeGuard later = startProcess(directory.resolve("records"), mountTable);
    assertThatThrownBy(() -> later.checkMounted(tableUri))
        .hasMessageContaining("not mounted at " + warehouse);

    // The operator has copied the warehouse to the local disk.
    Files.writeString(warehouse.resolve(Volume.IDENTITY_FILE_NAME), "id");
    assertThatCode(() -> later.checkMounted(tableUri)).doesNotThrowAnyException();
  }

  @Test
  void firstProcessRefusesAnEmptyMountPointOfFstab(@TempDir Path directory) throws IOException {
    Path mountPoint = Files.createDirectory(directory.toRealPath().resolve("the lake"));
    String escaped = mountPoint.toString().replace(" ", "\\040");
    String tableUri = Uris.convertToUri(mountPoint.resolve("warehouse/t"));
    Path mountTable = Files.writeString(directory.resolve("mountinfo"), "");
    Path fstab =
        Files.writeString(
            directory.resolve("fstab"),
            "#old /old nfs\n\n/dev/a / ext4 defaults\n/dev/b none swap sw\nserver:/lake\t%s/ nfs nofail 0 0\n"
                .formatted(escaped));
    assertThat(MountTable.readMountPoints(fstab)).containsExactly(mountPoint);
    Files.writeString(
        directory.resolve("lake.mount"),
        "[Mount]\nWhat=server:/lake\n#Where=/old\nWhere = %s\n".formatted(mountPoint));
    assertThat(MountTable.readMountUnits(directory)).containsExactly(mountPoint);
    Runnable check =
        () ->
            new VolumeGuard(Stores.create(), new KnownMounts(mountTable, List.of(mountPoint)))
                .checkMounted(tableUri);

    assertThatThrownBy(check::run).hasMessageContaining("not mounted at " + mountPoint);

    Files.writeString(mountTable, "2 1 0:2 / %s rw - nfs server:/lake rw".formatted(escaped));
    check.run();
    // The operator has chosen the local disk.
    Files.writeString(mountTable, "");
    Files.createDirectory(mountPoint.resolve("warehouse"));
    check.run();
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.LOST_DATA,
      trigger =
          "A job creates a table while the file system of its warehouse is not mounted, neither `/etc/fstab` nor a mount unit lists it, and its user has never written that warehouse from this machine",
      effect =
          "The job succeeds, and the next mount hides its table, as with Spark's `hadoop` catalog, which has none of these checks")
  @ExpectedToFail(
      value = "Without a record, an empty mount point equals a new warehouse",
      withExceptions = AssertionError.class)
  void otherMachineRefusesTheEmptyMountPoint(@TempDir Path directory) throws IOException {
    Path warehouse = Files.createDirectory(directory.toRealPath().resolve("warehouse"));
    Path mountTable = directory.resolve("mountinfo");
    Files.writeString(mountTable, "2 1 0:2 / %s rw - nfs server:/lake rw".formatted(warehouse));
    startProcess(directory.resolve("first"), mountTable)
        .recordVolume(new Volume(Uris.convertToUri(warehouse), "id", null));

    Files.writeString(mountTable, "");
    VolumeGuard records = startProcess(directory.resolve("second"), mountTable);

    assertThatThrownBy(() -> records.checkMounted(Uris.convertToUri(warehouse.resolve("t/data"))))
        .hasMessageContaining("not mounted at " + warehouse);
  }

  @Test
  void emptyMountPointIsRefusedAsAStateDirectoryUntilItHasALog(@TempDir Path directory)
      throws IOException {
    Path mountPoint = Files.createDirectory(directory.toRealPath().resolve("mount"));
    String stateUri = Uris.convertToUri(mountPoint.resolve("state"));
    Path mountTable = Files.writeString(directory.resolve("mountinfo"), "2 1 0:2 / " + mountPoint);
    Runnable start =
        () ->
            startProcess(directory.resolve("records"), mountTable)
                .checkStateDirectory(stateUri, stateUri + "/log");
    start.run();
    start.run();

    Files.writeString(mountTable, "");
    assertThatThrownBy(start::run).hasMessageContaining("instead of " + mountPoint);

    Files.createDirectories(mountPoint.resolve("state/log"));
    assertThatCode(start::run).doesNotThrowAnyException();
  }

  private static VolumeGuard startProcess(Path recordDirectory, Path mountTable) {
    KnownMounts mounts = new KnownMounts(mountTable, List.of());
    mounts.setRecordDirectory(recordDirectory);
    return new VolumeGuard(Stores.create(), mounts);
  }
}
