package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker passes a join's pruning predicate to the scan that it has prefetched. */
class RuntimePruningTest {
  @TempDir Path directory;

  @Test
  void doesNotReadAPartitionThatASubqueryExcludes() throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("dt=1")).resolve("a.jsonl"),
        "{\"amount\": 5}\n".repeat(100));
    // Reading this partition would fail the job.
    Files.writeString(
        Files.createDirectories(directory.resolve("dt=2")).resolve("a.jsonl"),
        "{\"amount\": \"malformed\"}\n");

    String output =
        LinealCommand.DEFAULT
            .runCommand(
                "query",
                "SELECT sum(amount) AS total FROM sales WHERE dt IN (SELECT int(id) FROM range(2))",
                "--table=sales=" + directory + "?schema=amount INT",
                "--format=csv")
            .getCheckedOutput();

    assertThat(output.lines()).containsExactly("total", "500");
  }
}
