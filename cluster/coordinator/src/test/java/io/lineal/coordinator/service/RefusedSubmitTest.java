package io.lineal.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Stores;
import io.lineal.storage.file.VolumeGuard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RefusedSubmitTest {
  @ParameterizedTest
  @EnumSource(names = {"TABLE_NOT_FOUND", "TRANSACTION_BLOCKED"})
  void reportsARefusalOnlyIfItsWarehouseIsUnmounted(ErrorCode code, @TempDir Path directory)
      throws IOException {
    Path mountTable = Files.writeString(directory.resolve("mountinfo"), "2 1 0:2 / /volume rw");
    List<String> failedUris = new ArrayList<>();
    VolumeGuard guard = new VolumeGuard(Stores.create(), mountTable);
    LinealException refusal = new LinealException(code, "An object is missing");
    Function<String, LinealException> explain =
        warehouse -> LocalJobService.explainRefusal(refusal, warehouse, guard, failedUris::add);
    assertThat(explain.apply("/volume/warehouse")).isSameAs(refusal);

    Files.writeString(mountTable, "1 0 0:1 / / rw");

    assertThat(explain.apply("/other")).isSameAs(refusal);
    assertThat(explain.apply("/volume/warehouse").getCode()).isEqualTo(ErrorCode.STORE_UNAVAILABLE);
    assertThat(failedUris).containsExactly("file:///volume/warehouse");
  }
}
