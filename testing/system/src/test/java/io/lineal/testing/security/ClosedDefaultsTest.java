package io.lineal.testing.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cli.launch.PortReservations;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands without any credential option, and with a umask that restricts nothing. */
@Timeout(300)
class ClosedDefaultsTest {
  private static final String QUERY =
      "SELECT count(*) AS n FROM (SELECT DISTINCT id % 42 FROM range(5000))";

  @TempDir private Path directory;
  @AutoClose private final PortReservations ports = new PortReservations();
  private final List<Process> processes = new ArrayList<>();

  /** The build must not run with the umask of these tests. */
  @BeforeAll
  static void buildProduct() {
    LinealCommand.DEFAULT.runCommand("--version").getCheckedOutput();
  }

  @AfterEach
  void stopProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void bareCoordinatorServesOnlyItsOwner() throws Exception {
    String httpAddress = reserveAddress();
    String controlAddress = reserveAddress();
    String url = "http://" + httpAddress;
    // The client starts first, so it has to find a token that is saved later.
    LinealCommand.Execution query = startAs("owner", "query", QUERY, "--coordinator=" + url);
    LinealCommand.Execution coordinator =
        startAs(
            "owner",
            "coordinator",
            "--state=" + directory.resolve("state"),
            "--http-address=" + httpAddress,
            "--control-address=" + controlAddress);
    startAs(
        "owner",
        "worker",
        "--cores=1",
        "--coordinator-address=" + controlAddress,
        "--data-directory=" + directory.resolve("disk"));

    assertThat(query.waitForExit().getCheckedOutput()).contains("42");
    assertThat(startAs("other", "query", QUERY, "--coordinator=" + url).waitForExit().errorOutput())
        .contains("ACCESS_DENIED", "token is missing");
    assertOnlyProbesAndMetricsAnswer(url);
    assertThat(directory.resolve("owner/lineal/LINEAL_WORKER_SECRET")).exists();
    assertThat(listPermissions(directory.resolve("owner/lineal")))
        .containsOnly("rw-------", "rwx------");
    assertThat(readPermissions(directory.resolve("state"))).isEqualTo("rwx------");

    coordinator.process().toHandle().destroy();
    String token = Files.readString(directory.resolve("owner/lineal/LINEAL_TOKEN"));
    assertThat(coordinator.waitForExit().errorOutput())
        .contains("LINEAL_TOKEN")
        .doesNotContain(token);
    assertThat(directory.resolve("owner/lineal")).isDirectoryNotContaining("glob:**/http*");
  }

  @Test
  void clientKeepsAGeneratedTokenWhenItsCoordinatorStops() throws Exception {
    List<String> urls = new ArrayList<>();
    List<String> controlAddresses = List.of(reserveAddress(), reserveAddress());
    List<Process> coordinators = new ArrayList<>();
    for (String controlAddress : controlAddresses) {
      String httpAddress = reserveAddress();
      urls.add("--coordinator=http://" + httpAddress);
      coordinators.add(
          startAs(
                  "owner",
                  "coordinator",
                  "--state=" + directory.resolve("state"),
                  "--http-address=" + httpAddress,
                  "--control-address=" + controlAddress)
              .process());
      runAsOwner("job", "list", urls.getLast());
    }
    // The leader advertises the standby after its next poll.
    while (!fetchReadiness(urls.getFirst()).contains(urls.getLast().split("=", -1)[1])) {
      Thread.sleep(20);
    }
    LinealCommand.Execution query = startAs("owner", "query", QUERY, urls.getFirst());
    while (!runAsOwner("job", "list", urls.getFirst()).contains("RUNNING")) {
      Thread.sleep(20);
    }

    coordinators.getFirst().toHandle().destroy();
    coordinators.getFirst().waitFor();
    startAs(
        "owner",
        "worker",
        "--cores=1",
        "--coordinator-address=" + controlAddresses.getLast(),
        "--data-directory=" + directory.resolve("disk"));

    assertThat(query.waitForExit().getCheckedOutput()).contains("42");
  }

  private static String fetchReadiness(String coordinatorOption) throws IOException {
    try (InputStream body =
        URI.create(coordinatorOption.split("=", -1)[1] + "/ready").toURL().openStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  @Test
  void clusterPrintsASignInLinkAndKeepsAllButTablesPrivate() throws Exception {
    Path cluster = directory.resolve("cluster");
    // An earlier release created its directories by the umask.
    Files.setPosixFilePermissions(
        Files.createDirectories(cluster.resolve("state/results")),
        PosixFilePermissions.fromString("rwxr-xr-x"));
    try {
      String output =
          runAsOwner(
              "cluster",
              "start",
              "--directory=" + cluster,
              "--workers=1",
              "--worker-cores=1",
              "--no-warm-up");
      Matcher link = Pattern.compile("Web UI: (\\S+)/#/jobs\\?token=(\\w+)").matcher(output);
      assertThat(link.find()).as(output).isTrue();
      String url = link.group(1);
      assertOnlyProbesAndMetricsAnswer(url);
      assertThat(
              fetchStatusCode(
                  url + "/api/v1/jobs", Map.of("Authorization", "Bearer " + link.group(2))))
          .isEqualTo(200);

      Path warehouse = directory.resolve("warehouse");
      Path script = Files.writeString(directory.resolve("job.sql"), "INSERT OVERWRITE t " + QUERY);
      runAsOwner("run", script.toString(), "--warehouse=" + warehouse, "--coordinator=" + url);
      assertThat(runAsOwner("query", QUERY, "--coordinator=" + url)).contains("42");

      for (String name : List.of("results", "log", "history-v1")) {
        assertThat(listPermissions(cluster.resolve("state").resolve(name)))
            .as(name)
            .containsOnly("rw-------", "rwx------");
      }
      assertThat(readPermissions(cluster.resolve("logs"))).isEqualTo("rwx------");
      try (Stream<Path> dataDirectories = Files.list(cluster.resolve("worker-0"))) {
        assertThat(readPermissions(dataDirectories.findFirst().orElseThrow()))
            .isEqualTo("rwx------");
      }
      assertThat(listPermissions(warehouse)).containsOnly("rw-rw-rw-", "rwxrwxrwx");
    } finally {
      runAsOwner("cluster", "stop", "--directory=" + cluster);
    }
  }

  @Test
  void standaloneRunKeepsItsHistoryPrivate() throws Exception {
    Path warehouse = directory.resolve("warehouse");
    Path script = Files.writeString(directory.resolve("job.sql"), "INSERT OVERWRITE t " + QUERY);

    runAsOwner("run", script.toString(), "--warehouse=" + warehouse, "--submission-key=nightly");

    assertThat(listPermissions(warehouse.resolve("_lineal/history-v1")))
        .containsOnly("rw-------", "rwx------");
    assertThat(listPermissions(warehouse.resolve("t"))).containsOnly("rw-rw-rw-", "rwxrwxrwx");
  }

  private static void assertOnlyProbesAndMetricsAnswer(String url) throws IOException {
    for (String path : List.of("/health", "/ready", "/metrics")) {
      assertThat(fetchStatusCode(url + path, Map.of())).as(path).isEqualTo(200);
    }
    for (String path : List.of("jobs", "jobs/x", "jobs/x/plan", "jobs/x/result", "cluster")) {
      assertThat(fetchStatusCode(url + "/api/v1/" + path, Map.of())).as(path).isEqualTo(401);
    }
  }

  private String runAsOwner(String... arguments) {
    return startAs("owner", arguments).waitForExit().getCheckedOutput();
  }

  /** A separate state home stands for a user, who can read no other user's. */
  private LinealCommand.Execution startAs(String user, String... arguments) {
    List<String> shellArguments =
        new ArrayList<>(
            List.of(
                "-c",
                "umask 000; exec \"$0\" \"$@\"",
                LinealCommand.HOME.resolve("bin/lineal").toString()));
    shellArguments.addAll(List.of(arguments));
    LinealCommand.Execution execution =
        new LinealCommand(Map.of("XDG_STATE_HOME", directory.resolve(user).toString()))
            .startProgram("sh", shellArguments);
    processes.add(execution.process());
    return execution;
  }

  private static Set<String> listPermissions(Path root) throws IOException {
    Set<String> permissions = new TreeSet<>(Set.of(readPermissions(root)));
    if (Files.isDirectory(root)) {
      try (Stream<Path> children = Files.list(root)) {
        for (Path child : children.toList()) {
          try {
            permissions.addAll(listPermissions(child));
          } catch (NoSuchFileException _) {
            // The cluster has renamed or deleted a temporary file.
          }
        }
      }
    }
    return permissions;
  }

  private static String readPermissions(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }

  private static int fetchStatusCode(String url, Map<String, String> headers) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
    headers.forEach(connection::setRequestProperty);
    try {
      return connection.getResponseCode();
    } finally {
      connection.disconnect();
    }
  }

  private String reserveAddress() throws IOException {
    return "127.0.0.1:" + ports.reservePort();
  }
}
