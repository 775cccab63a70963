package io.lineal.testing.client;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.cli.launch.StateMounts;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateMountsTest {
  @TempDir Path directory;

  /** A link into another file system stands for the mount, which would need root. */
  @Test
  void emptyMountPointIsRefusedUntilItHasALog() throws IOException {
    Path mountPoint = Files.createSymbolicLink(directory.resolve("mount"), Path.of("/proc"));
    String stateUri = Uris.convertToUri(mountPoint.resolve("state"));
    Path records = directory.resolve("records");
    StateMounts.checkMount(stateUri, records);
    StateMounts.checkMount(stateUri, records);
    Files.delete(mountPoint);
    Files.createDirectory(mountPoint);

    assertThatThrownBy(() -> StateMounts.checkMount(stateUri, records))
        .hasMessageContaining("instead of /proc");

    Files.createDirectories(mountPoint.resolve("state/log"));
    assertThatCode(() -> StateMounts.checkMount(stateUri, records)).doesNotThrowAnyException();
  }
}
