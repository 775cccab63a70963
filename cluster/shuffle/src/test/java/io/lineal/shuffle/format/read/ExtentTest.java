package io.lineal.shuffle.format.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.codec.PageCodec;
import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.shuffle.format.SegmentFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExtentTest {
  @Test
  void everyDamagedByteAndTruncationOfSpilledInputIsDiskFailed(@TempDir Path directory)
      throws IOException {
    byte[] frame = PageCodec.encodePage(new Page(7, new Column[0]));
    Path path = Files.write(directory.resolve("fetched"), frame);
    try (SegmentFile file = SegmentFile.openFile(path)) {
      Extent extent = new Extent.OnDisk(file, 0, frame.length);
      assertThat(extent.loadFrame(0).bytes()).isEqualTo(frame);
      for (int index = 0; index < frame.length; index++) {
        byte[] flipped = frame.clone();
        flipped[index] ^= 1;
        for (byte[] damaged : new byte[][] {flipped, Arrays.copyOf(frame, index)}) {
          Files.write(path, damaged);
          assertThatThrownBy(() -> extent.loadFrame(0))
              .isInstanceOfSatisfying(
                  LinealException.class,
                  e -> assertThat(e.getCode()).isEqualTo(ErrorCode.DISK_FAILED));
        }
      }
    }
  }
}
