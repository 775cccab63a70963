package io.lineal.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.process.LinealCommand;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BlockedOutputTest {
  @Test
  @Timeout(300)
  void signalEndsACommandWhoseStandardErrorIsBlocked(@TempDir Path directory) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
                LinealCommand.HOME.resolve("bin/lineal").toString(),
                "query",
                "SELECT id FROM range(1000000)",
                "--format=csv",
                "--workers=1",
                "--worker-cores=1",
                "--scratch-directory=" + directory)
            .redirectErrorStream(true);
    builder.environment().put("LINEAL_JAVA_OPTIONS", "-Xmx512m -Dlineal.exit_timeout_seconds=1");
    Process process = builder.start();
    try (InputStream output = process.getInputStream()) {
      // More than any progress message, so the command is printing rows.
      assertThat(output.readNBytes(100_000)).hasSize(100_000);
      Thread.sleep(1000);

      process.toHandle().destroy();

      assertThat(process.waitFor(30, TimeUnit.SECONDS)).isTrue();
      assertThat(process.exitValue()).isEqualTo(4);
    } finally {
      process.destroyForcibly();
    }
  }
}
