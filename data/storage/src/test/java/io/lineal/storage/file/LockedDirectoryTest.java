package io.lineal.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LockedDirectoryTest {
  @Test
  void deletesTheLockFileOfAProcessThatWasKilledBeforeItsRename(@TempDir Path parent)
      throws IOException {
    Path sibling = Files.createDirectory(parent.resolve("worker-0123456789abcdef-1"));
    Files.createFile(sibling.resolve("lock.new"));

    try (LockedDirectory directory = LockedDirectory.createDirectory(parent, "worker-")) {
      directory.cleanSiblingsWithoutLock(LockedDirectory::deleteDirectory);
    }

    assertThat(sibling).isEmptyDirectory();
  }
}
