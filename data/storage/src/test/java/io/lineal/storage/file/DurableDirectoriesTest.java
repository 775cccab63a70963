package io.lineal.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableDirectoriesTest {
  @Test
  void syncsThePathOfADirectoryThatAnotherWriterCreated(@TempDir Path root) throws IOException {
    List<Path> syncedPaths = new ArrayList<>();
    DurableDirectories directories = new DurableDirectories(syncedPaths::add);
    Path directory = Files.createDirectories(root.resolve("table/data"));

    directories.createDirectories(directory, _ -> false);
    assertThat(syncedPaths).endsWith(root, root.resolve("table"));

    syncedPaths.clear();
    directories.createDirectories(directory, _ -> false);
    assertThat(syncedPaths).isEmpty();

    Files.move(directory, root.resolve("old"));
    Files.createDirectory(directory);
    directories.createDirectories(directory, _ -> false);
    assertThat(syncedPaths).endsWith(root.resolve("table"));
  }

  /** The file system of {@code /proc} refuses to sync a directory, as an automounter's does. */
  @Test
  void syncsNothingAboveTheDirectorysOwnFileSystem() throws IOException {
    List<Path> syncedPaths = new ArrayList<>();

    new DurableDirectories(syncedPaths::add)
        .createDirectories(Path.of("/proc/self/cwd"), _ -> false);

    assertThat(syncedPaths).isEmpty();
  }
}
