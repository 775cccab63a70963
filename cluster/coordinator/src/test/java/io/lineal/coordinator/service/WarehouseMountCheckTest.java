package io.lineal.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.KnownMounts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarehouseMountCheckTest {
  @Test
  void reportsARefusalOnlyIfItsWarehouseIsUnmounted(@TempDir Path directory) throws IOException {
    Path mountTable = Files.writeString(directory.resolve("mountinfo"), "2 1 0:2 / /volume rw");
    List<String> failedUris = new ArrayList<>();
    WarehouseMountCheck check =
        new WarehouseMountCheck(new KnownMounts(mountTable), failedUris::add);
    LinealException refusal = new LinealException(ErrorCode.TABLE_NOT_FOUND, "No table t");
    assertThat(check.explainRefusal(refusal, "/volume/warehouse")).isSameAs(refusal);

    Files.writeString(mountTable, "1 0 0:1 / / rw");

    assertThat(check.explainRefusal(refusal, "/other")).isSameAs(refusal);
    assertThat(check.explainRefusal(refusal, "/volume/warehouse").getCode())
        .isEqualTo(ErrorCode.STORE_UNAVAILABLE);
    assertThat(failedUris).containsExactly("file:///volume/warehouse");
  }
}
