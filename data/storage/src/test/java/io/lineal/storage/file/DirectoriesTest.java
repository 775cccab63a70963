package io.lineal.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoriesTest {
  @Test
  void deletesALinkButNotItsTarget(@TempDir Path directory) throws IOException {
    Path keptFile =
        Files.createFile(Files.createDirectory(directory.resolve("kept")).resolve("file"));
    Path nested = Files.createDirectories(directory.resolve("scratch/nested"));
    Files.createSymbolicLink(nested.resolve("link"), keptFile.getParent());

    Directories.deleteRecursively(directory.resolve("scratch"));
    Directories.deleteRecursively(directory.resolve("missing"));

    assertThat(directory.resolve("scratch")).doesNotExist();
    assertThat(keptFile).exists();
  }
}
