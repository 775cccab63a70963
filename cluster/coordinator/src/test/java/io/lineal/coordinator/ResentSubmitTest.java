package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.LinealClient;
import io.lineal.core.Serialization;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancelled job frees its key for a rerun, but not for a late resend of its own submit. */
class ResentSubmitTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendAttachesToItsCancelledJob(boolean replacesLeader, @TempDir Path directory)
      throws IOException, InterruptedException {
    try (TestCluster cluster = new TestCluster(directory)) {
      Coordinator leader = cluster.startLeader(cluster.createStore());
      LinealClient client = cluster.createClient(leader);
      String jobId = sendSubmit(cluster, leader, 1).jobId();
      client.cancelJob(jobId);
      assertThat(client.waitForJob(jobId, Duration.ofMinutes(1)).state())
          .isEqualTo(JobState.CANCELLED);
      if (replacesLeader) {
        leader.close();
        leader = cluster.startLeader(cluster.createStore());
      }

      JobStatus resent = sendSubmit(cluster, leader, 1);
      JobStatus rerun = sendSubmit(cluster, leader, 2);

      assertThat(resent.jobId()).isEqualTo(jobId);
      assertThat(resent.state()).isEqualTo(JobState.CANCELLED);
      assertThat(rerun.jobId()).isNotEqualTo(jobId);
      assertThat(rerun.state()).isEqualTo(JobState.RUNNING);
    }
  }

  private static JobStatus sendSubmit(TestCluster cluster, Coordinator leader, long submitId)
      throws IOException, InterruptedException {
    String body = "{\"sql\": \"SELECT 1\", \"submission_key\": \"nightly\"}";
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(leader.getUrl() + "/api/v1/jobs?submit_id=" + submitId))
            .header("Authorization", "Bearer " + cluster.clientSecurity.secret().revealText())
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
      return Serialization.JSON.readValue(response.body(), JobStatus.class);
    }
  }
}
