package io.lineal.storage;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.table.Volume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
