package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.ANY_PORT;
import static io.lineal.coordinator.TestCluster.TIMEOUT;
import static io.lineal.coordinator.TestCluster.WRITE_SQL;
import static io.lineal.coordinator.TestCluster.assertTableComplete;
import static io.lineal.coordinator.TestCluster.runJob;
import static io.lineal.coordinator.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.ClusterStatus;
import io.lineal.client.JobState;
import io.lineal.client.LinealClient;
import io.lineal.client.Readiness;
import io.lineal.client.TokenProof;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.core.Serialization;
import io.lineal.rpc.Addresses;
import io.lineal.rpc.AuthenticationException;
import io.lineal.rpc.Connection;
import io.lineal.rpc.Secret;
import io.lineal.rpc.TransportSecurity;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SecurityTest {
  private static final List<String> TOKEN_REQUESTS =
      List.of(
          "GET /api/v1/jobs",
          "GET /api/v1/jobs/x",
          "GET /api/v1/jobs/x/plan",
          "GET /api/v1/cluster",
          "POST /api/v1/jobs",
          "POST /api/v1/jobs/x/cancel",
          "POST /api/v1/explain",
          "GET /api/v1/jobs/x/result");
  private static final String LOCAL_HOST = "Host: 127.0.0.1";

  @TempDir private Path directory;

  @Test
  void apiRefusesAMissingOrWrongTokenAndTheWorkerSecret() throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      Coordinator leader = cluster.startLeader(cluster.createStore());
      for (String request : TOKEN_REQUESTS) {
        assertThat(fetchStatusCode(leader, request, LOCAL_HOST)).as(request).isEqualTo(401);
        for (Secret wrong : List.of(Secret.generateRandom(), cluster.workerSecurity.secret())) {
          assertThat(fetchStatusCode(leader, request, formatAuthorization(wrong)))
              .as(request)
              .isEqualTo(401);
        }
        assertThat(
                fetchStatusCode(
                    leader, request, formatAuthorization(cluster.clientSecurity.secret())))
            .as(request)
            .isIn(200, 400, 404);
      }
    }
  }

  @Test
  void coordinatorProvesItsTokenOnlyToItsHolderAndForItsOwnUrl() throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      Coordinator leader = cluster.startLeader(cluster.createStore());
      Coordinator standby = cluster.startCoordinator(cluster.createStore());
      String url = leader.getUrl();
      String token = cluster.clientSecurity.secret().revealText();
      TokenProof proof = new TokenProof(token);

      for (String namedUrl : List.of(url.replace("127.0.0.1", "localhost"), standby.getUrl())) {
        assertThat(
                LinealClient.createWithTokenSupplier(List.of(namedUrl), () -> token, null, TIMEOUT)
                    .listJobs(1, null))
            .isEmpty();
      }
      assertThat(fetchReadiness(url, proof.createChallenge(standby.getUrl())).proof()).isNull();
      assertThat(fetchReadiness(url, new TokenProof("guess").createChallenge(url)).proof())
          .isNull();
      String authorization =
          formatAuthorization(
              new Secret(proof.deriveProcessToken(fetchReadiness(url, "-").coordinatorId())));
      assertThat(fetchStatusCode(leader, "GET /api/v1/jobs", authorization)).isEqualTo(200);
      assertThat(fetchStatusCode(standby, "GET /api/v1/jobs", authorization)).isEqualTo(401);
    }
  }

  @Test
  void metricsOnLoopbackNeedNoTokenButExcludeOtherSites() throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      Coordinator leader = cluster.startLeader(cluster.createStore());
      String request = "GET /metrics";
      assertThat(fetchStatusCode(leader, request, LOCAL_HOST)).isEqualTo(200);
      assertThat(fetchStatusCode(leader, request, LOCAL_HOST, "Origin: http://127.0.0.1"))
          .isEqualTo(200);
      assertThat(fetchStatusCode(leader, request, "Host: 127.0.0.1.example.test")).isEqualTo(403);
      assertThat(fetchStatusCode(leader, request, LOCAL_HOST, "Origin: http://127.0.0.1:8080"))
          .isEqualTo(403);
      assertThat(fetchStatusCode(leader, request, LOCAL_HOST, "Origin: null")).isEqualTo(403);
      assertThat(fetchStatusCode(leader, request, formatAuthorization(Secret.generateRandom())))
          .isEqualTo(401);
    }
  }

  @Test
  void metricsBeyondLoopbackNeedTheToken() throws Exception {
    TransportSecurity client = new TransportSecurity(Secret.generateRandom(), null);
    try (Coordinator leader =
        Coordinator.start(createConfig(TransportSecurity.NONE, new InetSocketAddress(0), client))) {
      assertThat(fetchStatusCode(leader, "GET /metrics", LOCAL_HOST)).isEqualTo(401);
      assertThat(fetchStatusCode(leader, "GET /metrics", formatAuthorization(client.secret())))
          .isEqualTo(200);
    }
  }

  @Test
  void refusesUnsafeConfigurations() {
    TransportSecurity security = new TransportSecurity(Secret.generateRandom(), null);
    assertThatThrownBy(() -> createConfig(security, ANY_PORT, TransportSecurity.NONE))
        .hasMessageContaining("needs a client token");
    assertThatThrownBy(() -> createConfig(security, ANY_PORT, security))
        .hasMessageContaining("must differ");
  }

  @Test
  void controlAndShufflePortsRefuseOtherCredentials() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(directory)) {
      Coordinator leader = cluster.startLeader(cluster.createStore());
      for (InetSocketAddress port : startWorkersAndListPorts(cluster, leader, 1)) {
        for (TransportSecurity wrong : List.of(TransportSecurity.NONE, cluster.clientSecurity)) {
          assertThatThrownBy(() -> Connection.connectTo(port, wrong, TIMEOUT))
              .isInstanceOf(AuthenticationException.class);
        }
      }
    }
  }

  @Test
  void jobRunsWithTlsOnEveryPortAndOtherCertificatesAreRefused() throws Exception {
    SSLContext otherTls = createTlsContext("other");
    try (TestCluster cluster = new TestCluster(directory, createTlsContext("cluster"))) {
      Coordinator leader = cluster.startLeader(cluster.createStore());
      List<InetSocketAddress> ports = startWorkersAndListPorts(cluster, leader, 2);
      assertThat(leader.getUrl()).startsWith("https://");
      assertThat(runJob(cluster.createClient(leader), WRITE_SQL).state())
          .isEqualTo(JobState.SUCCEEDED);
      assertTableComplete(cluster.createClient(leader));

      for (InetSocketAddress port : ports) {
        for (SSLContext wrongTls : Arrays.asList(null, otherTls)) {
          TransportSecurity security =
              new TransportSecurity(cluster.workerSecurity.secret(), wrongTls);
          assertThatThrownBy(() -> Connection.connectTo(port, security, TIMEOUT))
              .isInstanceOf(IOException.class);
        }
      }
      assertThatThrownBy(
              () ->
                  new LinealClient(List.of(leader.getUrl()), null, otherTls, TIMEOUT)
                      .getClusterStatus())
          .hasMessageContaining("is not trusted");
    }
  }

  private static List<InetSocketAddress> startWorkersAndListPorts(
      TestCluster cluster, Coordinator leader, int workerCount) throws InterruptedException {
    IntStream.range(0, workerCount)
        .forEach(_ -> cluster.startWorker(cluster.createStore(), leader));
    Supplier<List<ClusterStatus.WorkerStatus>> workers =
        () -> leader.getJobService().getClusterStatus().workers();
    waitUntil("the workers register", () -> workers.get().size() == workerCount);
    return List.of(
        leader.getControlAddress(), Addresses.parseAddress(workers.get().getFirst().address()));
  }

  private CoordinatorConfig createConfig(
      TransportSecurity workerSecurity,
      InetSocketAddress httpAddress,
      TransportSecurity clientSecurity) {
    return new CoordinatorConfig(
        Uris.convertToUri(directory),
        null,
        ANY_PORT,
        workerSecurity,
        new CoordinatorConfig.Http(httpAddress, "127.0.0.1", clientSecurity, _ -> {}),
        null,
        1,
        Duration.ofDays(1),
        false);
  }

  private SSLContext createTlsContext(String name) throws Exception {
    Path keyStore = directory.resolve(name + ".p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=" + name,
                "-ext",
                "SAN=ip:127.0.0.1",
                "-storepass",
                "password",
                "-keystore",
                keyStore.toString())
            .start();
    assertThat(keytool.waitFor()).isZero();
    return TransportSecurity.loadTlsContext(keyStore, "password".toCharArray());
  }

  private static Readiness fetchReadiness(String url, String challenge) throws IOException {
    URLConnection connection = URI.create(url + "/ready").toURL().openConnection();
    connection.setRequestProperty(TokenProof.CHALLENGE_HEADER, challenge);
    return Serialization.JSON.readValue(connection.getInputStream(), Readiness.class);
  }

  private static String formatAuthorization(Secret token) {
    return "Authorization: Bearer " + token.revealText();
  }

  /** Uses a socket, because HTTP clients do not let a caller set Host or Origin. */
  private static int fetchStatusCode(Coordinator target, String request, String... headers)
      throws IOException {
    try (Socket socket = new Socket(ANY_PORT.getAddress(), URI.create(target.getUrl()).getPort())) {
      String text =
          request
              + " HTTP/1.1\r\nContent-Length: 0\r\n"
              + (headers[0].startsWith("Host:") ? "" : LOCAL_HOST + "\r\n")
              + String.join("\r\n", headers)
              + "\r\n\r\n";
      socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
      return Integer.parseInt(
          new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII)
              .substring(9));
    }
  }
}
