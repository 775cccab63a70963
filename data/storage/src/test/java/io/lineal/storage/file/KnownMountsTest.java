package io.lineal.storage.file;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownMountsTest {
  @Test
  void refusesATableOnlyWhileItsWarehouseIsUnmounted(@TempDir Path directory) throws IOException {
    Path warehouse = Files.createDirectory(directory.resolve("warehouse")).toRealPath();
    String tableUri = Uris.convertToUri(warehouse.resolve("t"));
    String mountLine = " 1 0:1 / " + warehouse + " rw - tmpfs none rw\n";
    Path mountTable = Files.writeString(directory.resolve("mountinfo"), "20" + mountLine);
    VolumeGuard mounts = new VolumeGuard(Stores.create(), mountTable);

    Files.writeString(mountTable, "");

    Path link = Files.createSymbolicLink(directory.resolve("link"), warehouse);
    for (Path table : List.of(warehouse.resolve("t"), warehouse, link.resolve("sales/daily"))) {
      assertThatThrownBy(() -> mounts.checkMounted(Uris.convertToUri(table)))
          .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
    }
    assertThatCode(() -> mounts.checkMounted(Uris.convertToUri(directory.resolve("other/t"))))
        .doesNotThrowAnyException();
    Files.writeString(mountTable, "21" + mountLine);
    assertThatCode(() -> mounts.checkMounted(tableUri)).doesNotThrowAnyException();
  }
}
