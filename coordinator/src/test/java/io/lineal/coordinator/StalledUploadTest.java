package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.lineal.client.JobRequest;
import io.lineal.client.JobState;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class StalledUploadTest {
  /** The server closes a stalled request after 60 s. */
  @Test
  @Timeout(50)
  void stalledUploadsDelayNoSubmit(@TempDir Path directory) throws Exception {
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
              "10000",
              " ".repeat(20_000));
      // Requests of the largest size that would fill the budget, a 64th of the heap.
      long uploadCount = 2 + Runtime.getRuntime().maxMemory() / 64 / JobRequest.MAX_BYTES;
      for (long index = 0; index < uploadCount; index++) {
        sockets
            .register(new Socket(url.getHost(), url.getPort()))
            .getOutputStream()
            .write(start.getBytes(StandardCharsets.UTF_8));
      }
      JobRequest request = TestCluster.createRequest("SELECT 1 -- " + "x".repeat(100_000));
      // The first submit gives the uploads time to reach their handler.
      for (int index = 0; index < 2; index++) {
        assertThat(cluster.createClient(leader).submitJob(request).state())
            .isEqualTo(JobState.RUNNING);
      }
    }
  }
}
