package io.lineal.testing.ui;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.lineal.cli.launch.LocalCluster.CoordinatorEntry;
import io.lineal.cli.launch.LocalCredentials;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.coordinator.Coordinator;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WebUiFailoverTest {
  /** One tab is on the leader, and one behind a load balancer. The leader never answers again. */
  @ParameterizedTest
  @ValueSource(strings = {"KILL", "STOP"})
  void followsAJobThroughTheLossOfItsLeader(String signal, @TempDir Path directory)
      throws Exception {
    try (Browser browser = new Browser();
        ProcessCluster cluster =
            new ProcessCluster(
                LinealCommand.DEFAULT,
                directory,
                "--workers=1",
                "--worker-cores=1",
                "--coordinators=2",
                "--restart-delay=1h",
                "--define-pool=nightly=weight:3")) {
      List<Long> workerIds = cluster.waitForWorkers();
      List<CoordinatorEntry> coordinators = cluster.getStatus().coordinators();
      CoordinatorEntry leader = findCoordinator(coordinators, "leader");
      // Unlike a process id, a handle cannot name a later process once the leader has been killed.
      ProcessHandle leaderProcess = ProcessHandle.of(leader.pid()).orElseThrow();
      String standbyUrl = findCoordinator(coordinators, "standby").url();
      try (LoadBalancer balancer =
          new LoadBalancer(leader.url(), List.of(leader.url(), standbyUrl))) {
        String token = LocalCredentials.findCredentials(cluster.getUrl()).token();
        String directTab;
        String route;
        // Without its worker, the job cannot end under the first leader.
        LinealCommand.sendSignal("STOP", workerIds);
        try {
          JobRequest request =
              new JobRequest("SELECT COUNT(*) FROM range(1000)", Map.of(), null)
                  .withSettings(Map.of("pool", "nightly"));
          route = "/#/jobs/" + cluster.createClient().submitJob(request).jobId();
          directTab = browser.openTab(leader.url() + route + "?token=" + token);
          browser.waitForText("h1 .badge", "RUNNING");
          browser.openTab(balancer.getUrl() + route + "?token=" + token);
          browser.waitForText("h1 .badge", "RUNNING");
          browser.executeScript(
              "const warning = document.getElementById('connection'); new MutationObserver(() => (window.warningText ||= warning.textContent)).observe(warning, { childList: true, subtree: true })");
          LinealCommand.sendSignal(signal, List.of(leader.pid()));
        } finally {
          LinealCommand.sendSignal("CONT", workerIds);
        }

        assertFollowsJob(browser, balancer.getUrl() + route);
        assertThat(browser.executeScript("return warningText").asText()).contains("out of date");
        browser.selectTab(directTab);
        assertFollowsJob(browser, standbyUrl + route);
      } finally {
        leaderProcess.destroyForcibly();
      }
    }
  }

  /** The first coordinator's process is paused, so that its origin can serve the UI again. */
  @Test
  void cancellationAndSignOutSurviveAFailover(@TempDir Path directory) throws Exception {
    try (Browser browser = new Browser();
        ProcessCluster cluster =
            new ProcessCluster(
                LinealCommand.DEFAULT,
                directory,
                "--workers=1",
                "--worker-cores=1",
                "--coordinators=2",
                "--restart-delay=1h")) {
      List<Long> workerIds = cluster.waitForWorkers();
      List<CoordinatorEntry> coordinators = cluster.getStatus().coordinators();
      CoordinatorEntry leader = findCoordinator(coordinators, "leader");
      CoordinatorEntry standby = findCoordinator(coordinators, "standby");
      String signIn = "?token=" + LocalCredentials.findCredentials(cluster.getUrl()).token();
      JobService client = cluster.createClient();
      JobRequest request = new JobRequest("SELECT COUNT(*) FROM range(1000)", Map.of(), null);
      String endedId =
          client.waitForJob(client.submitJob(request).jobId(), Duration.ofMinutes(2)).jobId();
      String absentTab = browser.openTab(leader.url() + "/#/workers" + signIn);
      browser.waitForText(".badge", "STANDBY");
      browser.openUrl("about:blank");
      String endedTab = browser.openTab(leader.url() + "/#/jobs/" + endedId + signIn);
      browser.waitForText("h1 .badge", "SUCCEEDED");
      LinealCommand.sendSignal("STOP", workerIds);
      try {
        browser.openTab(leader.url() + "/#/jobs/" + client.submitJob(request).jobId() + signIn);
        browser.waitForText("h1 .badge", "RUNNING");
        LinealCommand.sendSignal("STOP", List.of(leader.pid()));
        browser.executeScript(
            "window.confirm = () => true; document.querySelector('h1 button').click()");

        browser.waitForText("h1 .badge", "CANCELLED");
      } finally {
        LinealCommand.sendSignal("CONT", workerIds);
        LinealCommand.sendSignal("CONT", List.of(leader.pid()));
      }
      browser.selectTab(endedTab);
      browser.waitUntil("location.origin === arguments[0]", standby.url());
      browser.waitForText("h1 .badge", "SUCCEEDED");
      browser.clickElement("summary");
      browser.waitForText("details pre", "Tasks:");
      browser.clickElement("#sign-out");

      browser.selectTab(absentTab);
      // A standby redirects its page, but serves the scripts that read the token.
      browser.openUrl(leader.url() + "/ui/index.html");
      browser.waitForText("dialog[open]", "Client token");
      assertThat(browser.executeScript("return sessionStorage.length").asInt()).isZero();
    }
  }

  @Test
  void programOnThePortOfADeadCoordinatorGetsNoToken(@TempDir Path directory) throws Exception {
    try (Browser browser = new Browser();
        LocalCoordinators coordinators = new LocalCoordinators(directory)) {
      Coordinator leader = coordinators.startCoordinator();
      Coordinator standby = coordinators.startCoordinator();
      String pageUrl = leader.getUrl() + "/#/workers";
      // The page may connect only to the coordinators that were known when it was loaded.
      browser.openUrl(pageUrl + "?token=" + coordinators.token.revealText());
      browser.waitForText(".badge", "STANDBY");
      browser.openUrl("about:blank");
      browser.openUrl(pageUrl);
      browser.waitForText(".badge", "STANDBY");
      byte[] role =
          browser
              .executeScript("return fetch('/ui/role').then(response => response.text())")
              .asText()
              .getBytes(StandardCharsets.UTF_8);
      standby.close();
      HttpServer impostor =
          HttpServer.create(
              new InetSocketAddress(
                  InetAddress.getLoopbackAddress(), URI.create(standby.getUrl()).getPort()),
              0);
      BlockingQueue<String> paths = new LinkedBlockingQueue<>();
      impostor.createContext(
          "/",
          exchange -> {
            paths.add(exchange.getRequestURI().getPath());
            exchange.getResponseHeaders().add("Access-Control-Allow-Origin", "*");
            exchange.sendResponseHeaders(200, role.length);
            exchange.getResponseBody().write(role);
            exchange.close();
          });
      impostor.start();
      try {
        leader.close();

        for (int count = 0; count < 3; count++) {
          assertThat(paths.poll(1, TimeUnit.MINUTES)).isEqualTo("/ui/role");
        }
        assertThat(browser.executeScript("return location.href").asText()).isEqualTo(pageUrl);
        assertThat(
                browser
                    .executeScript("return document.querySelector('#connection a').href")
                    .asText())
            .isEqualTo(standby.getUrl() + "/#/workers");
      } finally {
        impostor.stop(0);
      }
    }
  }

  private static CoordinatorEntry findCoordinator(
      List<CoordinatorEntry> coordinators, String role) {
    return coordinators.stream()
        .filter(entry -> entry.role().equals(role))
        .findFirst()
        .orElseThrow();
  }

  private static void assertFollowsJob(Browser browser, String expectedUrl) throws Exception {
    browser.waitForText("h1 .badge", "SUCCEEDED");
    browser.waitUntil("document.getElementById('connection').textContent === ''");
    assertThat(browser.readTexts(".events .badge")).contains("FAILOVER");
    assertThat(browser.readTexts(".metadata").getFirst()).contains("Pool nightly");
    assertThat(browser.executeScript("return location.href").asText()).isEqualTo(expectedUrl);
  }
}
