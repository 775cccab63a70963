package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import io.lineal.client.JobRequest;
import io.lineal.client.JobState;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class StalledUploadTest {
  /** After 60 s the server closes the stalled requests, which would release a waiting submit. */
  private static final Duration STALL_DURATION = Duration.ofSeconds(50);

  @Test
  void stalledUploadsDelayNoSubmit(@TempDir Path directory) throws Exception {
    submitBesideStalledUploads(directory, 20_000, 1);
  }

  @Test
  void stalledUploadsOfTheLargestSizeDelayNoSubmit(@TempDir Path directory) throws Exception {
    submitBesideStalledUploads(directory, JobRequest.MAX_BYTES - 1, 3);
  }

  private static void submitBesideStalledUploads(Path directory, int sentBytes, int budgetMultiple)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        Closer sockets = Closer.create()) {
      Coordinator leader = cluster.startLeader(cluster.createStore());
      URI url = URI.create(leader.getUrl());
      String start =
          String.join(
              "\r\n",
              "POST /api/v1/jobs HTTP/1.1",
              "Host: " + url.getAuthority(),
              "Authorization: Bearer " + cluster.clientSecurity.secret().revealText(),
              "Content-Type: application/json",
              "Transfer-Encoding: chunked",
              "",
              Integer.toHexString(JobRequest.MAX_BYTES),
              " ".repeat(sentBytes));
      // Requests of the largest size that would fill the budget, a 64th of the heap.
      long uploadCount = 2 + Runtime.getRuntime().maxMemory() / 64 / JobRequest.MAX_BYTES;
      byte[] bytes = start.getBytes(StandardCharsets.UTF_8);
      CountDownLatch sentUploads = new CountDownLatch((int) (budgetMultiple * uploadCount));
      List<Socket> uploads = new ArrayList<>();
      long deadlineNanos = System.nanoTime() + STALL_DURATION.toNanos();
      for (long index = 0; index < budgetMultiple * uploadCount; index++) {
        Socket upload = sockets.register(new Socket(url.getHost(), url.getPort()));
        uploads.add(upload);
        OutputStream output = upload.getOutputStream();
        Thread.startVirtualThread(
            new FutureTask<>(
                () -> {
                  output.write(bytes);
                  sentUploads.countDown();
                  return true;
                }));
      }
      assertThat(sentUploads.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS))
          .isTrue();
      JobRequest request = TestCluster.createRequest("SELECT 1 -- " + "x".repeat(100_000));
      // The first submits give the uploads time to reach their handler.
      for (int index = 0; index < 20; index++) {
        assertThat(
                CompletableFuture.supplyAsync(
                        () -> cluster.createClient(leader).submitJob(request),
                        Thread::startVirtualThread)
                    .get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
                    .state())
            .isEqualTo(JobState.RUNNING);
        Thread.sleep(100);
      }
      // Every upload is still open and unanswered, so no submit has waited for the end of one.
      for (Socket upload : uploads) {
        upload.setSoTimeout(1);
        assertThatThrownBy(upload.getInputStream()::read)
            .isInstanceOf(SocketTimeoutException.class);
      }
    }
  }
}
