package io.lineal.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cli.launch.LocalCluster;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.storage.Stores;
import io.lineal.storage.log.FencedLog;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster start} reports the error of its child process. */
class ClusterStartFailureTest {
  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws IOException {
    new LocalCluster(directory.resolve("cluster")).stopCluster();
  }

  @Test
  void namesATakenOrInvalidPort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      for (int port : new int[] {socket.getLocalPort(), 70_000}) {
        LinealCommand.Result result = startCluster("--connect-port=" + port);

        assertThat(result.errorOutput())
            .contains("INVALID_ARGUMENT: The cluster cannot start", "is taken or invalid");
        assertThat(result.exitCode()).isEqualTo(2);
      }
    }
  }

  @Test
  void namesTheFormatOfALaterRelease() {
    String stateUri = "file://" + directory.resolve("state");
    try (Stores store = Stores.create()) {
      FencedLog log = new FencedLog(store, stateUri + "/log", "later");
      var _ = log.readUpdate();
      assertThat(log.takeOver(new byte[0])).isTrue();
      log.appendEntry(new byte[] {(byte) (LogRecord.FORMAT_VERSION + 1)});
    }

    assertThat(startCluster("--state=" + stateUri).errorOutput())
        .contains("STORE_UNSUPPORTED", "format version " + (LogRecord.FORMAT_VERSION + 1));
  }

  private LinealCommand.Result startCluster(String option) {
    return new LinealCommand(Map.of("XDG_STATE_HOME", directory.toString()))
        .runCommand(
            "cluster",
            "start",
            "--directory=" + directory.resolve("cluster"),
            "--no-warm-up",
            "--workers=1",
            "--worker-cores=1",
            option);
  }
}
