package io.lineal.coordinator.term;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.table.TableTarget;
import io.lineal.table.write.BatchManifests;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class ServerExecutorsTest {
  private final LeaderTerm term = new LeaderTerm(1);
  private final ServerExecutors executors = new ServerExecutors(term, 1);

  @ParameterizedTest
  @CsvSource({"s3://hung/, s3://healthy/", "file:///hung/, file:///healthy/"})
  void tasksOfAHungWarehouseDelayNoOther(String hungUri, String healthyUri)
      throws InterruptedException {
    BlockingQueue<String> finishedNames = new LinkedBlockingQueue<>();
    try {
      executeTask(hungUri + "a", new CountDownLatch(1)::await);
      executeTask(hungUri + "b", () -> finishedNames.add("queued"));
      executeTask(healthyUri + "a", () -> finishedNames.add("healthy"));

      assertThat(finishedNames.take()).isEqualTo("healthy");
      assertThat(finishedNames).isEmpty();
    } finally {
      term.stopThreads();
    }
  }

  private void executeTask(String tableUri, LeaderTerm.Loop task) {
    TableTarget target =
        new TableTarget(
            "t", TableTarget.WriteMode.APPEND, tableUri, BatchManifests.SAMPLE_TARGET.layout());
    executors.executeTask("cleanup", List.of(target), Stream.of(tableUri), task);
  }
}
