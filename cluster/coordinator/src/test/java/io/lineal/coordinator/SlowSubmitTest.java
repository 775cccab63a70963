package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.client.LinealClient;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.Cancellation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Submits that wait for the copy of their jar. */
@Timeout(120)
class SlowSubmitTest {
  private final AtomicBoolean isCancelled = new AtomicBoolean();
  private TestCluster cluster;
  private FaultyStore store;
  private LinealClient client;
  private CompletableFuture<JobStatus> submit;

  @BeforeEach
  void startSubmit(@TempDir Path directory) throws IOException, InterruptedException {
    cluster = new TestCluster(directory);
    store = cluster.createStore();
    client = cluster.createClient(cluster.startLeader(store));
    new JarOutputStream(Files.newOutputStream(directory.resolve("a.jar")), new Manifest()).close();
    JobRequest request =
        new JobRequest(
            "SELECT 1",
            Map.of(),
            null,
            Map.of(),
            Map.of(),
            List.of(cluster.getUri("a.jar")),
            "key");
    store.blockWritesTo("/jars-v1/");
    submit =
        CompletableFuture.supplyAsync(
            () -> Cancellation.runWithCheck(this::checkCancelled, () -> client.submitJob(request)),
            Thread::startVirtualThread);
    store.awaitBlockedWrite();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void resendIsNotReportedAsAttached() throws Exception {
    Thread.sleep(4500);
    store.releaseWrites();

    assertThat(submit.get().attached()).isFalse();
    assertThat(client.listJobs(10, null)).hasSize(1);
  }

  @Test
  void cancellationWithdrawsTheSubmit() throws Exception {
    isCancelled.set(true);
    // The withdrawal takes milliseconds, and the planning timeout is 8 s.
    Thread.sleep(3000);
    store.releaseWrites();

    assertThatThrownBy(submit::get)
        .cause()
        .hasFieldOrPropertyWithValue("code", ErrorCode.CANCELLED);
    assertThat(client.listJobs(10, null)).isEmpty();
  }

  private void checkCancelled() {
    if (isCancelled.get()) {
      throw new LinealException(ErrorCode.CANCELLED, "cancelled");
    }
  }
}
