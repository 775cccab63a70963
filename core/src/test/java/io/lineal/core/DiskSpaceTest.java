package io.lineal.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.lineal.core.error.ErrorCode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskSpaceTest {
  @ParameterizedTest
  @CsvSource({"1000, 33, false", "1000, 32, true", "8, 5, false", "8, 4, true", "0, 0, false"})
  void refusesAWriteThatWouldUseTheReserve(
      long totalMebibytes, long freeMebibytes, boolean refused) {
    File directory =
        new File("data") {
          @Override
          public long getTotalSpace() {
            return totalMebibytes << 20;
          }

          @Override
          public long getUsableSpace() {
            return freeMebibytes << 20;
          }
        };

    IOException failure =
        catchThrowableOfType(IOException.class, () -> DiskSpace.checkReserve(directory, 1 << 20));

    assertThat(
            failure == null
                ? null
                : DiskSpace.createWriteFailure(Path.of("data"), failure).getCode())
        .isEqualTo(refused ? ErrorCode.DISK_FULL : null);
  }

  @ParameterizedTest
  @CsvSource({
    "No space left on device, DISK_FULL",
    "Disk quota exceeded, DISK_FULL",
    "Too many open files, TOO_MANY_OPEN_FILES",
    "Too many levels of symbolic links, DISK_FAILED",
    "Input/output error, DISK_FAILED"
  })
  void namesTheCauseOfAFailedWrite(String reason, ErrorCode expectedCode) {
    assertThat(DiskSpace.createWriteFailure(Path.of("data"), new IOException(reason)).getCode())
        .isEqualTo(expectedCode);
  }
}
