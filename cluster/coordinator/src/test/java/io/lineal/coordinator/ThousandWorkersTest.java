package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.TIMEOUT;
import static io.lineal.coordinator.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.LinealClient;
import io.lineal.core.Serialization;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.task.TaskResults;
import io.lineal.rpc.Connection;
import io.lineal.rpc.LeaderAnnouncement;
import io.lineal.rpc.MessageChannel;
import io.lineal.scheduler.api.SchedulerConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Drives a leader over real sockets with workers that report every batch as complete at once. */
@Timeout(180)
class ThousandWorkersTest {
  private static final int WORKER_COUNT = 1000;
  private static final int TASK_COUNT = 60_000;

  @Test
  void completesEveryTaskOfWideStages(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      Coordinator leader = cluster.startLeader(cluster.createStore());
      LinealClient client = cluster.createClient(leader);
      for (int index = 0; index < WORKER_COUNT; index++) {
        Connection connection =
            Connection.connectTo(leader.getControlAddress(), cluster.workerSecurity, TIMEOUT);
        WorkerAddress address = new WorkerAddress("worker-" + index, "127.0.0.1", index);
        Thread.startVirtualThread(() -> runWorker(connection, address));
      }
      waitUntil(
          "all workers register", () -> client.getClusterStatus().workers().size() == WORKER_COUNT);
      String taskCount = Integer.toString(TASK_COUNT);
      JobRequest request =
          TestCluster.createRequest(
                  "SELECT n, COUNT(*) FROM (SELECT id % 999999937 AS k, COUNT(*) AS n FROM range(10000000000) GROUP BY 1) GROUP BY n")
              .withSettings(
                  Map.of(
                      "scan.tasks",
                      taskCount,
                      "shuffle.partitions",
                      taskCount,
                      "checkpoint",
                      "always"));

      JobStatus status = client.waitForJob(client.submitJob(request).jobId(), TIMEOUT);

      assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
      assertThat(status.stages())
          .hasSize(3)
          .allMatch(stage -> stage.completedTaskCount() == TASK_COUNT);
    }
  }

  private static void runWorker(Connection connection, WorkerAddress address) {
    try (MessageChannel channel = new MessageChannel(connection, Thread.ofVirtual())) {
      channel.receiveMessage(LeaderAnnouncement.class);
      channel.sendMessage(
          new WorkerMessage.Register(
              address, 0, 1, 4L << 30, 0, false, List.of(), List.of(), List.of(), List.of()));
      Thread heartbeats = Thread.startVirtualThread(() -> sendHeartbeats(channel));
      try {
        while (true) {
          answerMessage(channel, connection.receiveFrame(MessageChannel.MAX_MESSAGE_SIZE));
        }
      } finally {
        heartbeats.interrupt();
      }
    } catch (IOException e) {
      // The leader closes the connection at the end of the test.
    }
  }

  private static void answerMessage(MessageChannel channel, byte[] frame) throws IOException {
    // Decoding each segment list a thousand times would measure this test and not the leader.
    byte[] start = MessageChannel.decompressFrame(frame, 32);
    if (frame.length == 0
        || new String(start, 0, Math.min(start.length, 32), StandardCharsets.ISO_8859_1)
            .contains("UpdateSegments")) {
      return;
    }
    switch (Serialization.BINARY.readValue(
        MessageChannel.decompressFrame(frame, MessageChannel.MAX_MESSAGE_SIZE),
        CoordinatorMessage.class)) {
      case CoordinatorMessage.RunBatch run -> {
        long[] zeros = new long[run.batch().tasks().getTaskCount()];
        long[] bucketBytes = new long[PartitionSizes.getBucketCount(TASK_COUNT)];
        Arrays.fill(bucketBytes, 20_000L * zeros.length);
        PartitionSizes sizes =
            run.outputDirectory() != null
                ? PartitionSizes.NONE
                : new PartitionSizes(bucketBytes, new int[0], new long[0]);
        channel.sendMessage(
            new WorkerMessage.BatchSucceeded(
                run.batch(),
                new TaskResults(zeros, zeros),
                OutputFiles.NONE,
                sizes,
                BatchMetrics.ZERO));
      }
      case CoordinatorMessage.CheckpointSegments copy ->
          copy.segments()
              .forEach(
                  segment -> channel.sendMessage(new WorkerMessage.CheckpointSucceeded(segment)));
      default -> {}
    }
  }

  private static void sendHeartbeats(MessageChannel channel) {
    try {
      while (true) {
        channel.sendMessage(new WorkerMessage.Heartbeat(0, 1L << 40, 0, List.of()));
        Thread.sleep(SchedulerConfig.DEFAULT.heartbeatIntervalMillis());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
