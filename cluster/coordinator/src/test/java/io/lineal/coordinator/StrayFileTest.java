package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.WRITE_SQL;
import static io.lineal.coordinator.TestCluster.createRequest;
import static io.lineal.coordinator.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Stores;
import io.lineal.storage.file.Directories;
import io.lineal.testsupport.KnownIssue;
import io.lineal.worker.Worker;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Open bugs that leave a job's files behind. Each has a control without its trigger. */
@Timeout(120)
class StrayFileTest {
  /** A control waits for {@link TestCluster#TIMEOUT} instead, so that load cannot fail it. */
  private static final Duration EXPECTED_FAILURE_TIMEOUT = Duration.ofSeconds(5);

  private interface Interceptor {
    Object runRequest(String methodName, String uri, Callable<Object> request) throws Exception;
  }

  private final Store store = Stores.create();
  private final CompletableFuture<Boolean> deletion = new CompletableFuture<>();
  private TestCluster cluster;
  private volatile boolean isFull;
  private long quotaBytes = Long.MAX_VALUE;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void deletesOutputThatFillsAQuotaWithoutTheLog() throws Exception {
    fillQuota(List.of("warehouse"), TestCluster.TIMEOUT);
  }

  @Test
  void deletesOutputThatFillsTheQuotaOfTheLog() throws Exception {
    fillQuota(List.of("warehouse", "state"), TestCluster.TIMEOUT);
  }

  @Test
  void successorStopsAJobThatWasCleanedBeforeItsEndWasLogged() throws Exception {
    Coordinator leader = cluster.startLeader(createFillableStore());
    String jobId = submitWaitingJob(leader, "t", 5);
    isFull = true;
    waitUntil("the job is cleaned", () -> cluster.listFiles("warehouse").isEmpty());
    leader.close();

    JobService successor = cluster.startLeader(cluster.createStore()).getJobService();

    assertThat(successor.waitForJob(jobId, TestCluster.TIMEOUT).errorCode())
        .isEqualTo(ErrorCode.STORE_UNAVAILABLE);
  }

  @Test
  void fullStoreStopsNoJobBeforeItsTimeout() throws Exception {
    Coordinator leader = cluster.startLeader(createFillableStore());
    String jobId = submitWaitingJob(leader, "t", 600);
    submitWaitingJob(leader, "expiring", 2);
    isFull = true;
    Thread.sleep(EXPECTED_FAILURE_TIMEOUT);
    leader.close();

    Coordinator successor = cluster.startLeader(cluster.createStore());
    cluster.startWorker(cluster.createStore(), successor);

    assertThat(successor.getJobService().waitForJob(jobId, TestCluster.TIMEOUT).state())
        .isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A job's output fills the S3 quota or the inodes of the job log's store, and the leader has changed or exited since its submit",
      effect = "The job cannot end until you free some space")
  @ExpectedToFail(
      value = "A takeover, and the search for a resumed job's commits, need a log entry",
      withExceptions = TimeoutException.class)
  void newLeaderCleansAJobInAFullStore() throws Exception {
    try (Coordinator leader = cluster.startLeader(cluster.createStore())) {
      submitWaitingJob(leader, "t", 4);
    }
    cluster.startCoordinator(
        createStore(
            (methodName, uri, request) -> {
              if (methodName.equals("deleteObjects") && uri.contains("/warehouse/t/")) {
                deletion.complete(true);
              }
              if (methodName.startsWith("put") && uri.contains("/log/")) {
                throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "Simulated full quota");
              }
              return request.call();
            }));

    deletion.get(2 * EXPECTED_FAILURE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns the id of a job that has a staged file and no worker. */
  private String submitWaitingJob(Coordinator leader, String table, int timeoutSeconds) {
    JobRequest request =
        createRequest("INSERT INTO " + table + " SELECT 1 a")
            .withSettings(Map.of("progress.timeout_seconds", String.valueOf(timeoutSeconds)));
    String jobId = leader.getJobService().submitJob(request).jobId();
    cluster.stageFile(table, jobId);
    return jobId;
  }

  private FaultyStore createFillableStore() {
    return createStore(
        (methodName, _, request) -> {
          if (isFull && methodName.startsWith("put")) {
            throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "Simulated full quota");
          }
          return request.call();
        });
  }

  @Test
  void newLeaderCleansAJobBesideOneSlowPass() throws Exception {
    cleanBesideSlowPasses(1, TestCluster.TIMEOUT);
  }

  @Test
  void newLeaderCleansAJobBesideManySlowPasses() throws Exception {
    cleanBesideSlowPasses(16, TestCluster.TIMEOUT);
  }

  @Test
  void cleansAJobBesideHungFirstPasses() throws Exception {
    FaultyStore leaderStore = cluster.createStore();
    JobService service = cluster.startLeader(leaderStore).getJobService();
    List<String> jobIds = new ArrayList<>();
    for (String table : List.of("hung_1", "hung_2", "hung_3", "hung_4", "t")) {
      jobIds.add(service.submitJob(createRequest("INSERT INTO " + table + " SELECT 1 a")).jobId());
      cluster.stageFile(table, jobIds.getLast());
    }
    leaderStore.blockWritesTo("/warehouse/hung_");

    jobIds.forEach(service::cancelJob);

    waitUntil("the last job is cleaned", () -> cluster.listFiles("warehouse/t").isEmpty());
  }

  @Test
  void nextRunCleansAKilledRunFromItsScratchDirectory() throws Exception {
    killRunAndRunAgain(false);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.STRAY_FILES,
      trigger = "A standalone `run` is killed",
      effect =
          "Its files stay until another run cleans them, or for good if the scratch directory with its log is lost")
  @ExpectedToFail(
      value = "Only the killed run's log names its files",
      withExceptions = AssertionFailedError.class)
  void nextRunCleansAKilledRunWhoseScratchDirectoryIsLost() throws Exception {
    killRunAndRunAgain(true);
  }

  @Test
  void liveRunCleansARunThatIsKilledBesideIt() throws Exception {
    cluster.startStandalone(cluster.createStore());
    FaultyStore killedStore = cluster.createStore();
    killedStore.crashAfterWriteTo(".parquet");
    try (Coordinator run = cluster.startStandalone(killedStore)) {
      run.getJobService().submitJob(createRequest("INSERT INTO t SELECT 1 a"));
      try (Worker _ = cluster.startWorker(killedStore, run)) {
        waitUntil("the run is killed", killedStore::hasCrashed);
      }
    }

    waitUntil("its files are deleted", () -> cluster.listFiles("warehouse/t").isEmpty());
  }

  /** The job's first data file fills a quota that covers these directories. */
  private void fillQuota(List<String> directoryNames, Duration timeout) throws Exception {
    Interceptor quota =
        (methodName, uri, request) -> {
          if (methodName.equals("deleteObjects") && uri.contains(".parquet")) {
            deletion.complete(true);
          }
          return methodName.startsWith("put")
                  && directoryNames.stream().map(cluster::getUri).anyMatch(uri::contains)
              ? writeWithinQuota(directoryNames, uri, request)
              : request.call();
        };
    Coordinator leader = cluster.startLeader(createStore(quota));
    leader
        .getJobService()
        .submitJob(createRequest(WRITE_SQL).withSettings(Map.of("progress.timeout_seconds", "2")));
    cluster.startWorker(createStore(quota), leader);

    deletion.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  private synchronized Object writeWithinQuota(
      List<String> directoryNames, String uri, Callable<Object> write) throws Exception {
    if (measureBytes(directoryNames) >= quotaBytes) {
      throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "Simulated full quota");
    }
    Object result = write.call();
    if (uri.contains(".parquet")) {
      quotaBytes = measureBytes(directoryNames);
    }
    return result;
  }

  private long measureBytes(List<String> directoryNames) {
    return directoryNames.stream()
        .flatMap(name -> store.listObjects(cluster.getUri(name)).stream())
        .mapToLong(Store.ObjectInfo::size)
        .sum();
  }

  /** A new leader resumes the passes of all jobs as repeated ones, the latest job's first. */
  private void cleanBesideSlowPasses(int slowJobCount, Duration timeout) throws Exception {
    Interceptor failingDeletes =
        (methodName, uri, request) -> {
          if (methodName.equals("deleteObjects") && uri.contains("/warehouse/")) {
            throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "Simulated outage");
          }
          return request.call();
        };
    try (Coordinator leader = cluster.startLeader(createStore(failingDeletes))) {
      JobService service = leader.getJobService();
      for (int index = 0; index <= slowJobCount; index++) {
        String table = index == 0 ? "t" : "slow_" + index;
        String jobId =
            service.submitJob(createRequest("INSERT INTO " + table + " SELECT 1 a")).jobId();
        cluster.stageFile(table, jobId);
        service.cancelJob(jobId);
        service.waitForJob(jobId, TestCluster.TIMEOUT);
      }
    }
    FaultyStore slowStore =
        createStore(
            (methodName, uri, request) -> {
              if (methodName.equals("deleteObjects") && uri.contains("/warehouse/t/")) {
                deletion.complete(true);
              }
              return request.call();
            });
    slowStore.blockWritesTo("/warehouse/slow_");
    try {
      cluster.startLeader(slowStore);

      deletion.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } finally {
      slowStore.releaseWrites();
    }
  }

  private void killRunAndRunAgain(boolean losesScratchDirectory) throws Exception {
    JobRequest request =
        new JobRequest("INSERT INTO t SELECT 1 a", Map.of(), cluster.getUri("warehouse"));
    FaultyStore killedStore = cluster.createStore();
    killedStore.crashAfterWriteTo(".parquet");
    try (Coordinator run = startRun(killedStore)) {
      run.getJobService().submitJob(request);
      try (Worker _ = cluster.startWorker(killedStore, run)) {
        waitUntil("the run is killed", killedStore::hasCrashed);
      }
    }
    List<String> strayFiles = cluster.listFiles("warehouse/t/data");
    if (losesScratchDirectory) {
      Directories.deleteRecursively(cluster.directory.resolve("scratch"));
    }

    try (Coordinator run = startRun(cluster.createStore());
        Worker _ = cluster.startWorker(cluster.createStore(), run)) {
      JobService service = run.getJobService();
      service.waitForJob(service.submitJob(request).jobId(), TestCluster.TIMEOUT);
    }

    assertThat(strayFiles).isNotEmpty();
    assertThat(cluster.listFiles("warehouse/t/data").stream().filter(strayFiles::contains).toList())
        .isEqualTo(List.of());
  }

  /** Keeps the run's log outside the warehouse, as a run on a REST catalog does. */
  private Coordinator startRun(FaultyStore runStore) {
    return new Coordinator(
        CoordinatorConfig.createStandalone(cluster.getUri("scratch"), cluster.workerSecurity, 2),
        runStore.asStore(),
        new StoreMetrics());
  }

  private FaultyStore createStore(Interceptor interceptor) {
    return new FaultyStore(
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) -> {
                  try {
                    return interceptor.runRequest(
                        method.getName(),
                        arguments[0].toString(),
                        () -> method.invoke(store, arguments));
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                }));
  }
}
