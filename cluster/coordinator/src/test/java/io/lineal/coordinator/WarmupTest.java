package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WarmupTest {
  /** Runs the whole warm-up while the JVM shuts down, which is the worst timing of the race. */
  static final class ExitingProcess {
    public static void main(String[] arguments) {
      Logger.getLogger("").getHandlers();
      Runtime.getRuntime().addShutdownHook(new Thread(ExitingProcess::runWarmup));
    }

    private static void runWarmup() {
      Warmup.startWarmup(true);
      try {
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
          if (thread.getName().equals("warmup")) {
            thread.join();
          }
        }
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
      System.out.print("finished");
    }
  }

  @Test
  @Timeout(120)
  void warmupDuringShutdownPrintsNothing() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dslf4j.internal.verbosity=ERROR",
                "-cp",
                System.getProperty("java.class.path"),
                ExitingProcess.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .isEqualTo("finished");
  }
}
