package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.TIMEOUT;
import static io.lineal.coordinator.TestCluster.createRequest;
import static io.lineal.coordinator.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.OperatingSystemMXBean;
import io.lineal.client.JobFilter;
import io.lineal.client.JobPage;
import io.lineal.client.JobProgress;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.JobSummary;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the API tells an operator about jobs: metadata, search, progress and CPU time. */
class DiagnosisTest {
  private static final String ENDLESS_SQL = "SELECT max(rand()) FROM range(10000000000000)";

  private TestCluster cluster;
  private Coordinator leader;
  private JobService client;

  @BeforeEach
  void startLeader(@TempDir Path directory) throws InterruptedException {
    cluster = new TestCluster(directory);
    leader = cluster.startLeader(cluster.createStore());
    client = cluster.createClient(leader);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void searchFindsJobsByTableTextStateAndLabelAfterAFailover() throws InterruptedException {
    cluster.startWorker(cluster.createStore(), leader);
    JobRequest request =
        new JobRequest(
            "/* A header. */ INSERT OVERWRITE ${target} SELECT '${ds}' AS dt",
            Map.of(),
            null,
            Map.of("job.name", "Nightly load", "label.team", "ads"),
            Map.of("target", "daily", "ds", "2027-01-05"),
            List.of(),
            null);
    String writerId = client.waitForJob(client.submitJob(request).jobId(), TIMEOUT).jobId();
    String readerId =
        TestCluster.runJob(client, "SELECT * FROM daily --" + " ".repeat(9000) + "Marker").jobId();
    String failedId = TestCluster.runJob(client, "SELECT 1 / 0").jobId();
    replaceLeader();
    String runningId = client.submitJob(createRequest(ENDLESS_SQL)).jobId();
    waitUntil("history has the ended jobs", () -> client.listJobs(10, null).size() == 4);

    assertThat(findIds("table", "DAILY")).containsExactly(readerId, writerId);
    assertThat(findIds("table", "aily")).isEmpty();
    assertThat(findIds("text", "nightly")).containsExactly(writerId);
    assertThat(findIds("text", "ds=2027-01-05")).containsExactly(writerId);
    assertThat(findIds("text", "marker")).containsExactly(readerId);
    assertThat(findIds("text", "division by zero")).containsExactly(failedId);
    assertThat(findIds("state", "failed")).containsExactly(failedId);
    assertThat(findIds("state", "RUNNING")).containsExactly(runningId);
    assertThat(findIds("label", "team")).containsExactly(writerId);
    assertThat(findIds("label", "team=sales")).isEmpty();
    assertThat(findIds("pool", "default")).hasSize(4);
    assertThatThrownBy(() -> findIds("state", "BROKEN")).hasMessageContaining("expected one of");
    JobPage firstPage = client.searchJobs(JobFilter.ALL, 2, null);
    JobPage lastPage = client.searchJobs(JobFilter.ALL, 2, firstPage.nextBefore());
    assertThat(firstPage.jobs()).extracting(JobSummary::jobId).containsExactly(runningId, failedId);
    assertThat(lastPage.nextBefore()).isNull();
    assertThat(lastPage.jobs().getLast().description())
        .isEqualTo("INSERT OVERWRITE daily SELECT '2027-01-05' AS dt");
    assertThat(lastPage.jobs().getLast().metadata().parameters()).isEqualTo(request.parameters());
  }

  @Test
  void retryWithAnotherLabelAttachesAndAnUnknownPoolIsRefused() {
    JobRequest request = new JobRequest("SELECT 1", Map.of(), null).withSubmissionKey("key");
    client.submitJob(request.withSettings(Map.of("label.try", "1")));

    assertThat(client.submitJob(request.withSettings(Map.of("label.try", "2"))).attached())
        .isTrue();
    assertThatThrownBy(
            () ->
                client.submitJob(createRequest("SELECT 1").withSettings(Map.of("pool", "nigthly"))))
        .hasMessageContaining("Unknown pool 'nigthly'; the pools are [default]");
    assertThatThrownBy(
            () ->
                client.submitJob(createRequest("SELECT 1").withSettings(Map.of("label.a b", "c"))))
        .hasMessageContaining("Unknown setting 'label.a b'");
  }

  @Test
  void jobShowsWhyItWaitsAndItsProgressBeforeAnyTaskEnds() throws InterruptedException {
    String jobId = client.submitJob(createRequest(ENDLESS_SQL)).jobId();
    assertThat(getProgress(jobId).waitReason()).isEqualTo(JobProgress.WaitReason.NO_WORKERS);
    assertThat(getProgress(jobId).pendingTaskCount()).isEqualTo(4);
    assertThat(getProgress(jobId).remainingSeconds()).isNull();

    cluster.startWorker(cluster.createStore(), leader);
    waitUntil("the job has an estimate", () -> getProgress(jobId).remainingSeconds() != null);

    JobProgress progress = getProgress(jobId);
    assertThat(progress.fraction()).isStrictlyBetween(0.0, 0.01);
    assertThat(progress.waitReason()).isNull();
    assertThat(progress.runningBatches())
        .hasSize(2)
        .anyMatch(batch -> batch.inputRowCount() > 0 && batch.ageSeconds() > 0);
    assertThat(client.getClusterStatus().workers().getFirst().runningStages())
        .singleElement()
        .matches(stage -> stage.jobId().equals(jobId) && stage.batchCount() == 2);
    String waitingId = client.submitJob(createRequest(ENDLESS_SQL)).jobId();
    assertThat(getProgress(waitingId).waitMessage())
        .isEqualTo("Other jobs hold 2 of 2 slots. It is in pool default.");
  }

  @Test
  void cancelledJobHasItsCpuTimeWhichAFailoverKeeps() throws InterruptedException {
    cluster.startWorker(cluster.createStore(), leader);
    String jobId = client.submitJob(createRequest(ENDLESS_SQL)).jobId();
    waitUntil(
        "the tasks have used 2 CPU s",
        () -> client.getJobStatus(jobId).stages().getFirst().cpuSeconds() > 2);
    client.cancelJob(jobId);
    JobStatus status = client.waitForJob(jobId, TIMEOUT);

    assertThat(status.cpuSeconds()).isGreaterThan(1.9);
    assertThat(status.stages().getFirst().cpuSeconds()).isGreaterThan(2);
    assertThat(status.timeline().getLast().kind()).isEqualTo("CANCELLED");
    replaceLeader();
    assertThat(client.getJobStatus(jobId).cpuSeconds()).isEqualTo(status.cpuSeconds());
  }

  @Test
  void concurrentJobsTogetherReportNoMoreThanTheProcessHasUsed() {
    cluster.startWorker(cluster.createStore(), leader);
    OperatingSystemMXBean system =
        (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    TestCluster.runJob(client, "SELECT 1");
    long startNanos = system.getProcessCpuTime();

    List<JobStatus> jobs =
        IntStream.range(0, 20)
            .mapToObj(
                _ ->
                    client
                        .submitJob(createRequest("SELECT max(rand()) FROM range(5000000)"))
                        .jobId())
            .toList()
            .stream()
            .map(jobId -> client.waitForJob(jobId, TIMEOUT))
            .toList();

    assertThat(jobs).allMatch(job -> job.state() == JobState.SUCCEEDED);
    double processSeconds = (system.getProcessCpuTime() - startNanos) / 1e9;
    double taskSeconds =
        jobs.stream().mapToDouble(job -> job.stages().getFirst().cpuSeconds()).sum();
    assertThat(jobs.stream().mapToDouble(JobStatus::cpuSeconds).sum())
        .isBetween(taskSeconds, processSeconds);
  }

  private void replaceLeader() throws InterruptedException {
    leader.close();
    leader = cluster.startLeader(cluster.createStore());
    client = cluster.createClient(leader);
  }

  private JobProgress getProgress(String jobId) {
    return client.getJobStatus(jobId).progress();
  }

  private List<String> findIds(String parameter, String value) {
    return client
        .listJobs(JobFilter.parseParameters(Map.of(parameter, value)::get), 10, null)
        .stream()
        .map(JobSummary::jobId)
        .toList();
  }
}
