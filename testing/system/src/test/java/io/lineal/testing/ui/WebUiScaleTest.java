package io.lineal.testing.ui;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.coordinator.Coordinator;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.task.ExecutionId;
import io.lineal.rpc.Connection;
import io.lineal.rpc.LeaderAnnouncement;
import io.lineal.rpc.MessageChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shows a real leader with 400 workers that only report progress. */
class WebUiScaleTest {
  private static final int WORKER_COUNT = 400;
  private static final int LOST_WORKER_COUNT = 20;
  private static final int SLOT_COUNT = 8;
  private static final int MAX_PAGE_HEIGHT = 2400;

  @Test
  void pagesStayShortAndShowTheLostWorkers(@TempDir Path directory) throws Exception {
    try (Browser browser = new Browser();
        LocalCoordinators coordinators = new LocalCoordinators(directory)) {
      Coordinator leader = coordinators.startCoordinator();
      browser.openUrl(leader.getUrl() + "/#/workers?token=" + coordinators.token.revealText());
      browser.waitForText(".empty", "No worker is registered");
      List<MessageChannel> workers = new ArrayList<>();
      for (int index = 0; index < WORKER_COUNT; index++) {
        workers.add(
            startWorker(
                Connection.connectTo(
                    leader.getControlAddress(), coordinators.workerSecurity, Duration.ofMinutes(1)),
                index));
      }
      browser.waitForText("dd", "3,200");
      String sql = "SELECT id % 999999937, COUNT(*) FROM range(1000000000000) GROUP BY 1";
      String jobId = leader.getJobService().submitJob(new JobRequest(sql, Map.of(), null)).jobId();
      browser.waitForText("td", jobId + " stage 1 × 8");
      for (MessageChannel worker : workers.subList(0, LOST_WORKER_COUNT)) {
        worker.close();
      }

      browser.waitUntil(
          "document.querySelectorAll('.badge.LOST').length === arguments[0]", LOST_WORKER_COUNT);
      assertThat(browser.readTexts("tbody tr")).hasSize(WORKER_COUNT + 1);
      assertPageIsShort(browser, "workers-400");
      browser.typeText("[type=search]", "10.0.1.143:");
      browser.waitUntil("document.querySelectorAll('.scrolling tbody tr').length === 1");
      browser.clickElement("td a");
      browser.waitForText(".estimate", "the oldest 100 listed");
      browser.waitForText(".estimate", " left");
      browser.waitForText(".events .legend", "WORKER LOST20");
      assertThat(browser.readTexts(".batches tbody tr")).hasSize(100);
      assertPageIsShort(browser, "job-400");
    }
  }

  private static void assertPageIsShort(Browser browser, String screenshotName) throws Exception {
    browser.saveScreenshot(screenshotName);
    assertThat(browser.executeScript("return document.body.scrollHeight").asInt())
        .isLessThan(MAX_PAGE_HEIGHT);
    assertThat(browser.executeScript("return document.body.scrollWidth <= innerWidth").asBoolean())
        .isTrue();
  }

  /** Its threads end when the connection closes. */
  private static MessageChannel startWorker(Connection connection, int index) throws IOException {
    MessageChannel channel = new MessageChannel(connection, Thread.ofVirtual());
    channel.receiveMessage(LeaderAnnouncement.class);
    WorkerAddress address =
        new WorkerAddress(
            "worker-" + index, "10.0.%d.%d".formatted(index / 256, index % 256), 7402);
    channel.sendMessage(
        new WorkerMessage.Register(
            address,
            0,
            SLOT_COUNT,
            32L << 30,
            0,
            false,
            List.of(),
            List.of(),
            List.of(),
            List.of()));
    List<ExecutionId> executionIds = new CopyOnWriteArrayList<>();
    Thread heartbeats = Thread.startVirtualThread(() -> sendHeartbeats(channel, executionIds));
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              if (channel.receiveMessage(CoordinatorMessage.class)
                  instanceof CoordinatorMessage.RunBatch run) {
                executionIds.add(run.batch().executionId());
              }
            }
          } catch (IOException _) {
            heartbeats.interrupt();
          }
        });
    return channel;
  }

  private static void sendHeartbeats(MessageChannel channel, List<ExecutionId> executionIds) {
    try {
      for (long count = 1; ; count++) {
        long stepCount = count;
        long cpuNanos = count * 250_000_000;
        List<BatchProgress> batches =
            executionIds.stream()
                .limit(SLOT_COUNT)
                .map(
                    id ->
                        new BatchProgress(
                            id,
                            cpuNanos,
                            stepCount,
                            List.of(),
                            null,
                            cpuNanos,
                            100_000 * stepCount))
                .toList();
        channel.sendMessage(new WorkerMessage.Heartbeat(0, 1L << 40, 0, batches));
        Thread.sleep(250);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
