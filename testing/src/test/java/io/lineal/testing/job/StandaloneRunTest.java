package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cli.launch.ScratchDirectory;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What commands without a cluster leave behind, and what they find of earlier ones. */
class StandaloneRunTest {
  private static final LinealCommand LINEAL = LinealCommand.DEFAULT;

  @TempDir Path directory;

  @Test
  void queryRefusesAKeyThatItCannotRecord() {
    Path scratch = directory.resolve("scratch");
    LinealCommand.Result result =
        LINEAL.runCommand(
            "query",
            "SELECT rand()",
            "--warehouse=" + directory,
            "--scratch-directory=" + scratch,
            "--submission-key=k");

    assertThat(result.errorOutput()).contains("--submission-key needs --coordinator");
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(scratch).isEmptyDirectory();
  }

  /** The first process of every container has the same id. */
  @Test
  void scratchDirectoryOfADeadProcessWithThisProcessIdIsDeleted() throws IOException {
    Path abandoned =
        Files.createDirectory(
            directory.resolve("lineal-scratch-" + ProcessHandle.current().pid() + "-1"));
    Files.createFile(abandoned.resolve("lock"));

    try (ScratchDirectory first = ScratchDirectory.create(directory);
        ScratchDirectory second = ScratchDirectory.create(directory)) {
      assertThat(directory.toFile().listFiles())
          .containsExactlyInAnyOrder(first.getPath().toFile(), second.getPath().toFile());
    }
  }
}
