package io.lineal.testing.ui;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cli.launch.LocalCredentials;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.plan.Determinism;
import io.lineal.testing.process.AttributionData;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WebUiTest {
  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static Browser browser;

  @BeforeAll
  static void startClusterAndBrowser() throws Exception {
    browser = new Browser();
    cluster =
        new ProcessCluster(
            LinealCommand.DEFAULT,
            directory.resolve("cluster"),
            "--workers=2",
            "--worker-cores=1",
            "--coordinators=2");
  }

  @AfterAll
  static void stopClusterAndBrowser() throws Exception {
    try (Browser _ = browser;
        ProcessCluster _ = cluster) {
      // Closes whichever of the two was started.
    }
  }

  @BeforeEach
  void signInAndDiscardEarlierErrors() throws Exception {
    browser.openUrl("about:blank");
    browser.openUrl(cluster.getUrl() + "/#/workers?token=" + getToken());
    browser.waitForText(".badge", "ACTIVE");
    browser.openUrl("about:blank");
    browser.takeErrors();
  }

  @Test
  void followsAJobThroughARollback() throws Exception {
    AttributionData data = AttributionData.generateData(directory.resolve("data"), 3_000_000, 5);
    List<Long> workerIds = cluster.waitForWorkers();
    JobService client = cluster.createClient();
    JobStatus status =
        client.submitJob(
            data.createRequest(
                directory.resolve("warehouse"),
                Map.of("checkpoint", "never", "join.broadcast_threshold", "1m")));
    while (status.stages().stream()
        .noneMatch(
            stage -> stage.determinism() == Determinism.RANDOM && stage.endSeconds() != null)) {
      status = client.waitForJob(status.jobId(), Duration.ofMillis(1));
    }

    // The last stage reads this worker's part of the random stage, so the job cannot end yet.
    LinealCommand.sendSignal("STOP", workerIds.subList(0, 1));
    try {
      browser.openUrl(cluster.getUrl() + "/#/jobs/" + status.jobId());
      browser.waitForText("h1 .badge", "RUNNING");
    } finally {
      LinealCommand.sendSignal("KILL", workerIds.subList(0, 1));
    }

    browser.waitForText(".events .badge", "ROLLBACK");
    browser.waitForText(".node.RANDOM .attempt", "attempt 2");
    browser.waitForText("h1 .badge", "SUCCEEDED");
    assertThat(browser.readTexts(".sql mark.RANDOM")).contains("RAND()");
    assertThat(browser.readTexts(".origin")).anyMatch(text -> text.startsWith("salt ←"));
    assertThat(browser.readTexts(".events tr")).anyMatch(text -> text.contains("WORKER LOST"));
    browser.saveScreenshot("job");
    browser.executeScript("document.querySelector('summary').click()");
    browser.waitForText("details pre", "attempt 2");
    browser.openUrl(cluster.getUrl() + "/#/jobs");
    browser.waitForText("tbody a", status.jobId());
    browser.saveScreenshot("jobs");
    browser.openUrl(cluster.getUrl() + "/#/workers");
    browser.waitForText(".badge", "STANDBY");
    browser.waitForText(".badge", "ACTIVE");
    browser.saveScreenshot("workers");
    assertThat(browser.takeErrors()).isEmpty();
  }

  @Test
  void showsSqlAndErrorMessagesAsText() throws Exception {
    String markup = "<img id=injected src=x>";
    JobService client = cluster.createClient();
    String sql =
        "SELECT CAST(CONCAT('%s', CAST(id AS STRING)) AS INT) FROM range(3)".formatted(markup);
    String jobId = client.submitJob(new JobRequest(sql, Map.of(), null)).jobId();

    browser.openUrl(cluster.getUrl() + "/#/jobs/" + jobId);
    browser.waitForText(".error", markup);
    assertThat(browser.readTexts(".sql li")).containsExactly(sql);
    assertThat(browser.readTexts("#injected")).isEmpty();
    browser.saveScreenshot("failed-job");
    browser.openUrl(cluster.getUrl() + "/#/jobs");
    browser.waitForText("td", markup);
    assertThat(browser.readTexts("#injected")).isEmpty();
  }

  @Test
  void cancellingAsksForTheToken() throws Exception {
    JobService client = cluster.createClient();
    String jobId =
        client
            .submitJob(
                new JobRequest("SELECT MAX(RAND()) FROM range(10000000000000)", Map.of(), null))
            .jobId();
    browser.openUrl(cluster.getUrl() + "/#/jobs/" + jobId);
    browser.waitForText("h1 button", "Cancel job");

    browser.executeScript(
        "sessionStorage.clear(); window.confirm = () => true; document.querySelector('h1 button').click()");
    browser.waitForText("dialog[open]", "Client token");
    assertThat(client.getJobStatus(jobId).state()).isEqualTo(JobState.RUNNING);
    browser.executeScript(
        "document.querySelector('#token').value = arguments[0]; document.querySelector('dialog button').click()",
        getToken());

    browser.waitForText("h1 .badge", "CANCELLED");
  }

  @Test
  void signInLinkOfAStandbyOpensTheLeaderAndLeavesNoTokenInTheUrl() throws Exception {
    browser.openUrl(cluster.getUrl() + "/#/jobs");
    browser.executeScript("sessionStorage.clear()");
    browser.openUrl("about:blank");
    String standbyUrl =
        cluster.getStatus().coordinators().stream()
            .filter(coordinator -> coordinator.role().equals("standby"))
            .findFirst()
            .orElseThrow()
            .url();

    browser.openUrl(standbyUrl + "/#/workers?token=" + getToken());

    browser.waitForText(".badge", "ACTIVE");
    browser.executeScript("document.querySelector('.brand').textContent = location.href");
    assertThat(browser.readTexts(".brand")).containsExactly(cluster.getUrl() + "/#/workers");
  }

  private static String getToken() {
    return LocalCredentials.findCredentials(cluster.getUrl()).token();
  }
}
