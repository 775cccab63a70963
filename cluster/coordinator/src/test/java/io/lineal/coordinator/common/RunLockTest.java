package io.lineal.coordinator.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunLockTest {
  /** A second run deletes the file before its owner locks it, while a third has it open. */
  @Test
  void lockOnAReplacedFileDoesNotShowThatItsRunIsDead(@TempDir Path directory) throws IOException {
    Path path = Files.createFile(directory.resolve("run.lock"));
    Object fileKey = RunLock.readFileKey(path);
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      Files.delete(path);
      Files.createFile(path);

      assertThat(RunLock.tryLockCurrentFile(channel, path, fileKey)).isFalse();
    }
  }
}
