package io.lineal.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DeletionsTest {
  @Test
  void retriesADeletionUntilItSucceeds() throws InterruptedException {
    CountDownLatch remainingAttempts = new CountDownLatch(3);

    Deletions.deleteWithRetries(
        Path.of("1.jars"),
        _ -> {
          remainingAttempts.countDown();
          if (remainingAttempts.getCount() > 0) {
            throw new IOException("Too many open files");
          }
        },
        Duration.ofMillis(1));

    assertThat(remainingAttempts.await(1, TimeUnit.MINUTES)).isTrue();
  }

  /** Linux opens the network directory of a zombie process, and fails the read of its entries. */
  @Test
  @Timeout(30)
  void anErrorWhileADirectoryIsReadIsAnIoException() throws Exception {
    Process parent = new ProcessBuilder("sh", "-c", "sleep 60 & echo $!; exec cat").start();
    try {
      String childId = parent.inputReader().readLine();
      // The echo shows that the shell, which would reap its child, has been replaced.
      parent.outputWriter().append("ready\n").flush();
      assertThat(parent.inputReader().readLine()).isEqualTo("ready");
      ProcessHandle.of(Long.parseLong(childId)).orElseThrow().destroyForcibly();
      Path child = Path.of("/proc", childId);
      while (!Files.readString(child.resolve("stat")).contains(") Z ")) {
        Thread.sleep(10);
      }

      assertThatThrownBy(() -> Directories.listChildren(child.resolve("net")))
          .isInstanceOf(IOException.class);
    } finally {
      parent.destroyForcibly();
    }
  }
}
