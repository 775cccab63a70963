package io.lineal.storage;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownMountsTest {
  @Test
  void refusesATableOnlyWhileItsWarehouseIsUnmounted(@TempDir Path directory) throws IOException {
    Path warehouse = Files.createDirectory(directory.resolve("warehouse")).toRealPath();
    String tableUri = Uris.convertToUri(warehouse.resolve("t"));
    String mountLine = " 1 0:1 / " + warehouse + " rw - tmpfs none rw\n";
    Path mountTable = Files.writeString(directory.resolve("mountinfo"), "20" + mountLine);
    KnownMounts mounts = new KnownMounts(mountTable);
    mounts.recordMounts(Uris.convertToUri(warehouse));

    Files.writeString(mountTable, "");
    mounts.recordMounts(Uris.convertToUri(warehouse));

    assertThatThrownBy(() -> mounts.checkMounted(tableUri))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
    assertThatCode(() -> mounts.checkMounted(Uris.convertToUri(directory.resolve("other/t"))))
        .doesNotThrowAnyException();
    Files.writeString(mountTable, "21" + mountLine);
    assertThatCode(() -> mounts.checkMounted(tableUri)).doesNotThrowAnyException();
  }
}
