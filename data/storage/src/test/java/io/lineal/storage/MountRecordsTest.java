package io.lineal.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.table.Volume;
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
    MountRecords records =
        new MountRecords(directory.resolve("records"), new MountTable(mountTable));
    records.recordVolume(new Volume(Uris.convertToUri(warehouse), "id", null));
    records.checkMounted(tableUri);

    Files.writeString(mountTable, "");
    assertThatThrownBy(() -> records.checkMounted(tableUri))
        .hasMessageContaining("not mounted at " + warehouse);

    // The operator has copied the warehouse to the local disk.
    Files.writeString(warehouse.resolve(Volume.IDENTITY_FILE_NAME), "id");
    assertThatCode(() -> records.checkMounted(tableUri)).doesNotThrowAnyException();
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
    assertThat(KnownMounts.readMountPoints(fstab)).containsExactly(mountPoint);
    Files.writeString(
        directory.resolve("lake.mount"),
        "[Mount]\nWhat=server:/lake\n#Where=/old\nWhere = %s\n".formatted(mountPoint));
    assertThat(KnownMounts.readMountUnits(directory)).containsExactly(mountPoint);
    Runnable check = () -> new KnownMounts(mountTable, List.of(mountPoint)).checkMounted(tableUri);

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
      effect = "The job succeeds, and the next mount hides its table")
  @ExpectedToFail(
      value = "Without a record, an empty mount point equals a new warehouse",
      withExceptions = AssertionError.class)
  void otherMachineRefusesTheEmptyMountPoint(@TempDir Path directory) throws IOException {
    Path warehouse = Files.createDirectory(directory.toRealPath().resolve("warehouse"));
    Path mountTable = directory.resolve("mountinfo");
    Files.writeString(mountTable, "2 1 0:2 / %s rw - nfs server:/lake rw".formatted(warehouse));
    new MountRecords(directory.resolve("first"), new MountTable(mountTable))
        .recordVolume(new Volume(Uris.convertToUri(warehouse), "id", null));

    Files.writeString(mountTable, "");
    MountRecords records =
        new MountRecords(directory.resolve("second"), new MountTable(mountTable));

    assertThatThrownBy(() -> records.checkMounted(Uris.convertToUri(warehouse.resolve("t/data"))))
        .hasMessageContaining("not mounted at " + warehouse);
  }
}
