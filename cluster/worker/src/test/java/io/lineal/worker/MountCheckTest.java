package io.lineal.worker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.Volume;
import io.lineal.storage.KnownMounts;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.Volumes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountCheckTest {
  @Test
  void missingVolumeIsAnOutageOnlyAfterAnUnmount(@TempDir Path directory) throws IOException {
    Path warehouse = Files.createDirectory(directory.resolve("warehouse")).toRealPath();
    Path mountTable = Files.createFile(directory.resolve("mountinfo"));
    Store store = Stores.create();
    MountCheck check =
        new MountCheck(
            store,
            Uris.convertToUri(directory),
            new MountCheck.MountHistory(new KnownMounts(mountTable), new HashSet<>()));
    Files.writeString(mountTable, "20 1 0:1 / " + warehouse + " rw - tmpfs none rw\n");
    Volume volume = new Volumes(store).pinVolume(Uris.convertToUri(warehouse));
    check.checkVolume(volume);

    Files.delete(warehouse.resolve(Volume.IDENTITY_FILE_NAME));
    assertThatThrownBy(() -> check.checkVolume(volume))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ACCESS_DENIED);

    Files.writeString(mountTable, "");
    assertThatThrownBy(() -> check.checkVolume(volume))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
  }
}
