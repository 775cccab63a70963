package io.lineal.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskSpaceTest {
  private static File createDisk(Path directory, long totalMebibytes, long freeMebibytes) {
    return new File(directory.toString()) {
      @Override
      public long getTotalSpace() {
        return totalMebibytes << 20;
      }

      @Override
      public long getFreeSpace() {
        return freeMebibytes << 20;
      }

      @Override
      public long getUsableSpace() {
        return getFreeSpace();
      }
    };
  }

  @ParameterizedTest
  @CsvSource({
    "1000, 33, 1000, 33, false",
    "1000, 32, 1000, 32, true",
    "8, 5, 8, 5, false",
    "8, 4, 8, 4, true",
    "0, 0, 0, 0, false",
    "1000, 2, 2000, 2, false",
    "1000, 2, 1000, 500, false",
    "1000, 2, 0, 0, true"
  })
  void refusesOnlyAWriteThatMayUseTheReserveOfTheLog(
      long dataTotal, long dataFree, long stateTotal, long stateFree, boolean refused) {
    File directory = createDisk(Path.of("data"), dataTotal, dataFree);
    File state = createDisk(Path.of("state"), stateTotal, stateFree);

    IOException failure =
        catchThrowableOfType(
            IOException.class, () -> DiskSpace.checkReserve(directory, state, 1 << 20));

    assertThat(
            failure == null
                ? null
                : DiskSpace.createWriteFailure(Path.of("data"), failure).getCode())
        .isEqualTo(refused ? ErrorCode.DISK_FULL : null);
  }

  @ParameterizedTest
  @CsvSource({
    "1000, 0, Kein Speicherplatz, Add space",
    "1000, 500, Disk quota exceeded, its quota and its limit of open files",
    "1000, 500, Too many open files, its quota and its limit of open files",
    "0, 0, Too many levels of symbolic links, its quota and its limit of open files",
    "1000, 500, Input/output error, its quota and its limit of open files"
  })
  void namesTheCauseOfAFailedWrite(
      long totalMebibytes, long freeMebibytes, String reason, String expectedRemedy) {
    Path path = Path.of("data");
    File disk = createDisk(path, totalMebibytes, freeMebibytes);

    assertThat(DiskSpace.createWriteFailure(path, disk, new IOException(reason)))
        .hasMessageContaining(reason)
        .hasMessageContaining(expectedRemedy)
        .returns(ErrorCode.DISK_FULL, LinealException::getCode);
  }
}
