package io.lineal.testing.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.fixtures.MinioServer;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No process has an S3 key of its own that the store accepts. */
@Timeout(300)
class HostedCatalogTest {
  @TempDir static Path directory;
  private static MinioServer minio;
  private static RestCatalogServer catalog;
  private static HostedCatalog gateway;

  @BeforeAll
  static void startServers() throws Exception {
    minio = MinioServer.startServer(directory.resolve("minio"), "lake");
    catalog = new RestCatalogServer("s3://lake");
    gateway = new HostedCatalog(catalog.getUrl(), minio);
  }

  @AfterAll
  static void stopServers() throws Exception {
    try (MinioServer _ = minio;
        RestCatalogServer _ = catalog;
        HostedCatalog _ = gateway) {
      // Closes whichever were started.
    }
  }

  @Test
  void clusterUsesOAuthAndVendedCredentialsAndStoresNeither() throws Exception {
    LinealCommand signing =
        createCommand(
            Map.of(
                "LINEAL_CATALOG_SIGNING_NAME",
                "glue",
                "LINEAL_CATALOG_SIGNING_REGION",
                "eu-west-1"));
    gateway.throttlesNextPost.set(true);
    gateway.vendsInvalidSecret.set(true);
    Path script =
        Files.writeString(
            directory.resolve("job.sql"), "CREATE TABLE source AS SELECT id FROM range(100)");
    signing
        .runCommand("run", script.toString(), "--worker-cores=1", "--warehouse", getWarehouse())
        .getCheckedOutput();
    assertThat(gateway.throttlesNextPost).isFalse();
    assertThat(gateway.vendsInvalidSecret).isFalse();

    Path clusterDirectory = directory.resolve("cluster");
    LinealCommand oauth =
        createCommand(Map.of("LINEAL_CATALOG_CREDENTIAL", "lineal:" + HostedCatalog.CLIENT_SECRET));
    try (ProcessCluster cluster =
        new ProcessCluster(
            oauth, clusterDirectory, "--coordinators=2", "--workers=1", "--worker-cores=1")) {
      JobService client = cluster.createClient();
      runJob(client, "CREATE TABLE copy AS SELECT id FROM source");
      gateway.validTokens.clear();
      // The successor finishes a commit to a table that it has never loaded.
      ProcessHandle leader =
          cluster.getStatus().coordinators().stream()
              .filter(entry -> entry.role().equalsIgnoreCase("leader"))
              .flatMap(entry -> ProcessHandle.of(entry.pid()).stream())
              .findFirst()
              .orElseThrow();
      gateway.commitListener = leader::destroyForcibly;
      runJob(client, "DELETE FROM copy WHERE id % 2 = 1");
      assertThat(leader.isAlive()).isFalse();

      List<List<@Nullable Object>> rows = new ArrayList<>();
      client.readResult(runJob(client, "SELECT count(*), sum(id) FROM copy"), 0, rows::add);
      assertThat(rows).containsExactly(List.of(50L, 2450L));
    }
    try (Stream<Path> paths = Files.walk(clusterDirectory)) {
      List<Path> files = paths.filter(Files::isRegularFile).toList();
      assertThat(files).anyMatch(file -> file.toString().contains("/log/"));
      for (Path file : files) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
            .as(file.toString())
            .doesNotContain(gateway.issuedSecrets)
            .doesNotContain(HostedCatalog.CLIENT_SECRET);
      }
    }
  }

  /** After the drop, the catalog vends no credentials for the table's directory. */
  @Test
  void dropOutlastsAnOutageAndARevocationOfTokens() throws Exception {
    LinealCommand oauth =
        createCommand(Map.of("LINEAL_CATALOG_CREDENTIAL", "lineal:" + HostedCatalog.CLIENT_SECRET));
    gateway.failsNextToken.set(true);
    for (String sql :
        List.of(
            "CREATE NAMESPACE scratch; CREATE TABLE scratch.t AS SELECT 1 a",
            "DROP NAMESPACE scratch CASCADE")) {
      gateway.revokesAtNextDeletion.set(true);
      Path script = Files.writeString(directory.resolve("drop.sql"), sql);
      oauth
          .runCommand("run", script.toString(), "--worker-cores=1", "--warehouse", getWarehouse())
          .getCheckedOutput();
    }

    assertThat(gateway.failsNextToken).isFalse();
    assertThat(gateway.revokesAtNextDeletion).isFalse();
  }

  @Test
  void refusedClientSecretIsNotShown() {
    LinealCommand.Result result =
        createCommand(Map.of("LINEAL_CATALOG_CREDENTIAL", "lineal:mistyped"))
            .runCommand("query", "TABLE source", "--warehouse", getWarehouse());

    assertThat(result.errorOutput())
        .contains("ACCESS_DENIED", "invalid_client")
        .doesNotContain("mistyped");
  }

  private static LinealCommand createCommand(Map<String, String> authentication) {
    Map<String, String> environment = minio.getEnvironment();
    environment.putAll(authentication);
    environment.put("AWS_SECRET_ACCESS_KEY", HostedCatalog.SIGNING_SECRET);
    environment.put("LINEAL_CATALOG_URL", gateway.getUrl());
    environment.put("LINEAL_CATALOG_ACCESS_DELEGATION", "vended-credentials");
    return new LinealCommand(environment);
  }

  private static String getWarehouse() {
    return gateway.getUrl() + "?warehouse=arn:aws/lake&namespace=" + RestCatalogServer.NAMESPACE;
  }

  private static String runJob(JobService client, String sql) {
    JobStatus status =
        client.followJob(
            client.submitJob(new JobRequest(sql, Map.of(), getWarehouse())).jobId(),
            Duration.ofSeconds(1),
            _ -> {});
    assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
    return status.jobId();
  }
}
