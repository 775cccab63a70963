package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.process.AttributionData;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testsupport.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The main job with {@code write.favor_compression}, as in an object store. */
@Slow
class FavoredCompressionTest {
  @TempDir static Path dataDirectory;
  private static AttributionData data;

  @TempDir Path directory;

  @BeforeAll
  static void generateData() {
    data = AttributionData.generateRealisticData(dataDirectory, 600_000, 31);
  }

  @Test
  void smallTasksGiveASmallerTable() throws IOException {
    long favoredBytes = runJob("always", "-Xmx1g", 60);

    assertThat(favoredBytes).isLessThan((long) (0.92 * runJob("never", "-Xmx1g", 60)));
  }

  @Test
  void bucketsFitAHeapBelowTheTasksSize() throws IOException {
    assertThat(runJob("always", "-Xmx96m", 1)).isPositive();
  }

  /** Checks the output, and returns the size of its files. */
  private long runJob(String preference, String heapOption, int taskCount) throws IOException {
    Path warehouse = directory.resolve(preference);
    new LinealCommand(Map.of("LINEAL_JAVA_OPTIONS", heapOption))
        .runCommand(
            data.createArguments(
                "run",
                "--warehouse=" + warehouse,
                "--worker-cores=1",
                "--set=scan.tasks=" + taskCount,
                "--set=scan.late_materialization=exceptions",
                "--set=write.favor_compression=" + preference))
        .getCheckedOutput();

    assertThat(data.checkOutput(warehouse).getCheckedOutput())
        .contains("output matches the reference");
    try (Stream<Path> paths = Files.walk(warehouse)) {
      return paths.filter(Files::isRegularFile).mapToLong(path -> path.toFile().length()).sum();
    }
  }
}
