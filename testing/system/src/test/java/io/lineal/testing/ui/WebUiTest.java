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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WebUiTest {
  private static final String ENDLESS_SQL = "SELECT MAX(RAND()) FROM range(10000000000000)";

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
            "--coordinators=2",
            "--define-pool=adhoc=weight:2,timeout:1h");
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
      browser.clickElement("summary");
    } finally {
      LinealCommand.sendSignal("KILL", workerIds.subList(0, 1));
    }

    browser.waitForText(".events .badge", "ROLLBACK");
    browser.waitForText(".node.RANDOM .attempt", "attempt 2");
    browser.waitForText("h1 .badge", "SUCCEEDED");
    assertThat(browser.readTexts(".sql mark.RANDOM")).contains("RAND()");
    assertThat(browser.readTexts(".origin")).anyMatch(text -> text.startsWith("salt ←"));
    assertThat(browser.readTexts(".events tr")).anyMatch(text -> text.contains("WORKER LOST"));
    assertThat(browser.readTexts(".chart .DISCARDED")).contains("discarded work");
    assertThat(
            browser
                .executeScript(
                    "const region = document.querySelector('.graph').parentNode; return region.scrollWidth - region.clientWidth")
                .asInt())
        .as("hidden width of the graph")
        .isZero();
    browser.waitForText("details pre", "attempt 2");
    browser.waitForText("details pre", "SUCCEEDED");
    browser.clickElement("summary");
    browser.saveScreenshot("job");
    browser.openUrl(cluster.getUrl() + "/#/jobs");
    browser.waitForText("tbody a", status.jobId());
    browser.saveScreenshot("jobs");
    browser.openUrl(cluster.getUrl() + "/#/workers");
    browser.waitForText(".badge", "STANDBY");
    browser.waitForText(".badge", "ACTIVE");
    browser.waitForText(".badge", "LOST");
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
    assertThat(browser.readTexts(".sql mark.FAILED"))
        .containsExactly(sql.substring("SELECT ".length(), sql.indexOf(" FROM")));
    assertThat(browser.readTexts(".error button"))
        .containsExactly("Show statement 1, line 1, column 8 (stage 1)");
    assertThat(browser.readTexts(".node.FAILED .heading")).containsExactly("Stage 1 failed");
    assertThat(browser.readTexts(".events .badge")).contains("FAILED");
    browser.saveScreenshot("failed-job");
    browser.openUrl(cluster.getUrl() + "/#/jobs");
    browser.waitForText("td", markup);
    assertThat(browser.readTexts("#injected")).isEmpty();
  }

  @Test
  void cancellingAsksForTheToken() throws Exception {
    JobService client = cluster.createClient();
    String jobId = client.submitJob(new JobRequest(ENDLESS_SQL, Map.of(), null)).jobId();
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
    browser.waitForText(".events .badge", "CANCELLED");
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

  @Test
  void showsRunningTasksAndKeepsFocusWhileJobsChange() throws Exception {
    cluster.waitForWorkers();
    JobService client = cluster.createClient();
    List<String> jobIds = new ArrayList<>();
    try {
      jobIds.add(
          client
              .submitJob(
                  new JobRequest(ENDLESS_SQL, Map.of(), null)
                      .withSettings(Map.of("pool", "adhoc", "job.name", "Long scan")))
              .jobId());
      String link = "a[href='#/jobs/%s']".formatted(jobIds.getFirst());
      browser.openUrl(cluster.getUrl() + "/#/jobs");
      browser.waitForText("td", " left");
      browser.executeScript(
          "(window.focused = document.querySelector(arguments[0])).focus()", link);
      jobIds.add(client.submitJob(new JobRequest(ENDLESS_SQL, Map.of(), null)).jobId());
      browser.waitForText("td .badge", "SLOTS");
      assertThat(browser.executeScript("return document.activeElement === focused").asBoolean())
          .isTrue();
      browser.saveScreenshot("running-jobs");

      browser.clickElement(link);
      browser.waitForText(".estimate", " left");
      browser.waitForText(".metadata", "Pool adhoc, timeout 1 h");
      browser.waitForText(".batches td", client.getClusterStatus().workers().getFirst().address());
      browser.waitUntil(
          "/^[1-9]/.test(document.querySelector('.batches td:nth-child(6)').textContent)");
      browser.saveScreenshot("running-job");
      browser.openUrl(cluster.getUrl() + "/#/jobs/" + jobIds.getLast());
      browser.waitForText(".wait", "Other jobs hold 2 of 2 slots");
      browser.openUrl(cluster.getUrl() + "/#/workers");
      browser.waitForText("td", jobIds.getFirst() + " stage 1");
    } finally {
      jobIds.forEach(client::cancelJob);
    }
  }

  @Test
  void findsTheJobThatWroteATableAndEndsItsPages() throws Exception {
    JobService client = cluster.createClient();
    JobRequest write =
        new JobRequest(
            "-- Loads one day.\nINSERT OVERWRITE ${target} SELECT 1 AS n",
            Map.of(),
            directory.resolve("lake").toString(),
            Map.of(),
            Map.of("target", "daily"),
            List.of(),
            null);
    String writerId =
        client.waitForJob(client.submitJob(write).jobId(), Duration.ofMinutes(1)).jobId();
    for (int index = 0; index < 100; index++) {
      client.submitJob(new JobRequest("SELECT 'filler'", Map.of(), null));
    }
    browser.openUrl(cluster.getUrl() + "/#/jobs");

    browser.typeText("[name=text]", "FILLER" + Browser.ENTER_KEY);
    browser.waitUntil("document.querySelector('.more')?.href.includes('FILLER')");
    browser.clickElement(".more");
    browser.waitUntil(
        "location.hash.includes('before') && document.querySelector('tbody') && !document.querySelector('.more')");
    assertThat(browser.readTexts("tbody tr")).hasSize(50);
    browser.openUrl(cluster.getUrl() + "/#/search/state=SUCCEEDED");
    browser.typeText("[name=table]", "daily" + Browser.ENTER_KEY);
    browser.waitForText("tbody a", writerId);
    assertThat(browser.readTexts("td.wide"))
        .containsExactly("INSERT OVERWRITE daily SELECT 1 AS nwrites daily · target=daily");
    browser.clickElement("tbody a");
    browser.waitUntil(
        "[...document.querySelectorAll('dd')].some(node => node.textContent === '1 row')");
  }

  @Test
  void jobPageNamesAnAlterationAndADrop(@TempDir Path warehouse) throws Exception {
    JobService client = cluster.createClient();
    for (List<String> step :
        List.of(
            List.of("CREATE TABLE changed AS SELECT 1 AS n", "Published changed1 row"),
            List.of("ALTER TABLE changed ADD COLUMN m INT", "Table changedaltered"),
            List.of("DROP TABLE changed", "Table changeddropped"))) {
      String jobId =
          client.submitJob(new JobRequest(step.getFirst(), Map.of(), warehouse.toString())).jobId();
      browser.openUrl(cluster.getUrl() + "/#/jobs/" + jobId);
      browser.waitForText(".tiles div", step.getLast());
      browser.waitForText("h1 .badge", "SUCCEEDED");
    }
  }

  @Test
  void longJobNameFitsAPhone() throws Exception {
    JobRequest request =
        new JobRequest("SELECT 1", Map.of(), null)
            .withSettings(Map.of("job.name", "n".repeat(100)));
    String jobId = cluster.createClient().submitJob(request).jobId();

    browser.openUrl(cluster.getUrl() + "/#/jobs/" + jobId);
    browser.waitForText("h1 .badge", "SUCCEEDED");
    assertThat(browser.overflowsPhone()).isFalse();
    browser.openUrl(cluster.getUrl() + "/#/jobs");
    browser.waitForText("tbody a", jobId);
    assertThat(browser.overflowsPhone()).isFalse();
  }

  @Test
  void signInReportsAWrongTokenAndIsSharedByTabsUntilSignOut() throws Exception {
    browser.openUrl(cluster.getUrl() + "/#/workers");
    browser.waitForText(".badge", "ACTIVE");
    browser.openTab(cluster.getUrl() + "/#/workers");
    try {
      browser.waitForText(".badge", "ACTIVE");
      browser.clickElement("#sign-out");
    } finally {
      browser.closeTab();
    }
    browser.waitForText("main", "You are not signed in");

    browser.clickElement("main button");
    browser.waitForText("dialog[open]", "--token-file");
    browser.typeText("#token", "wrong" + Browser.ENTER_KEY);
    browser.waitForText("dialog[open] .error:not([hidden])", "rejected the token");
    browser.saveScreenshot("sign-in");
    browser.executeScript(
        "window.requestCount = 0; window.fetch = (send => (...values) => (requestCount++, send(...values)))(fetch)");
    browser.typeText("#token", getToken() + Browser.ESCAPE_KEY);
    browser.waitForText("main", "You are not signed in");
    assertThat(browser.executeScript("return requestCount + sessionStorage.length").asInt())
        .isZero();
    browser.clickElement("main button");
    browser.waitForText("dialog[open]", "Client token");
    browser.typeText("#token", getToken() + Browser.ENTER_KEY);
    browser.waitForText(".badge", "ACTIVE");
  }

  @ParameterizedTest
  @ValueSource(strings = {"light", "dark"})
  void badgesHaveTheContrastOfWcagLevelAa(String colorScheme) throws Exception {
    browser.openUrl(cluster.getUrl() + "/#/workers");
    String script =
"""
document.documentElement.style.colorScheme = arguments[0];
const canvas = document.createElement("canvas").getContext("2d");
const getLuminance = (color) => {
  canvas.fillStyle = color;
  canvas.fillRect(0, 0, 1, 1);
  const [red, green, blue] = [...canvas.getImageData(0, 0, 1, 1).data].map((value) => ((value / 255 + 0.055) / 1.055) ** 2.4);
  return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
};
return Math.min(...["CANCELLED", "RUNNING", "DRAINING", "RANDOM", "SUCCEEDED", "FAILED"].map((name) => {
  const badge = document.body.appendChild(Object.assign(document.createElement("span"), { className: `badge ${name}` }));
  const ratio = getLuminance(getComputedStyle(badge).color) / getLuminance(getComputedStyle(badge).backgroundColor);
  return Math.max(ratio, 1 / ratio);
}));
""";

    assertThat(browser.executeScript(script, colorScheme).asDouble()).isBetween(4.5, 21.0);
  }

  private static String getToken() {
    return LocalCredentials.findCredentials(cluster.getUrl()).token();
  }
}
