package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.TIMEOUT;
import static io.lineal.coordinator.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.coordinator.log.LogCodec;
import io.lineal.rpc.Secret;
import io.lineal.rpc.TransportSecurity;
import io.lineal.scheduler.Scheduler;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.log.FencedLog;
import io.lineal.worker.Worker;
import io.lineal.worker.WorkerConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Writes a small cluster state and warehouse that use every stored format. */
final class StoredFormatSample {
  /** Stored objects hold absolute URIs, so the sample lives at a fixed one, in memory. */
  static final String ROOT_URI = "s3://sample";

  static final JobRequest ENDED_JOB =
      createRequest(
              """
      CREATE TABLE t PARTITIONED BY (day) AS
      SELECT id, DATE '2027-01-01' + INT(id % 2) AS day, CAST(id / 4 AS DECIMAL(30, 2)) AS amount,
        ARRAY(STRING(id), 'x') AS tags, STRUCT(id AS a) AS detail
      FROM range(0, 4, 1, 1)
      """)
          .withSubmissionKey("ended");

  /** In the samples since release 0.4.0. */
  static final JobRequest VIEW_JOB =
      createRequest("CREATE VIEW v (largest_id COMMENT 'c') AS SELECT MAX(id) FROM t")
          .withSubmissionKey("view");

  /** In the samples since release 0.4.1. */
  static final JobRequest NAMESPACE_JOB =
      createRequest("CREATE NAMESPACE shop COMMENT 'A sample'").withSubmissionKey("namespace");

  /** The sample ends after this job has logged its intent, and before it has published it. */
  static final JobRequest COMMITTING_JOB =
      createRequest(
              """
      INSERT INTO t (id, day) SELECT MAX(id) + 10, day FROM t WHERE RAND() < 1 GROUP BY day
      """)
          .withSettings(Map.of("checkpoint", "always", "shuffle.partitions", "2"))
          .withSubmissionKey("committing");

  /** Has not started, and has most kinds of plan nodes. */
  static final JobRequest PENDING_JOB =
      createRequest(
              """
      SELECT tag, SUM(position) AS total
      FROM (SELECT ROW_NUMBER() OVER (PARTITION BY day ORDER BY id) AS position, id, tags FROM t)
        LATERAL VIEW EXPLODE(tags) e AS tag
      WHERE id IN (SELECT id FROM range(3) UNION ALL VALUES (3)) AND tag = 'x'
      GROUP BY ROLLUP (tag) ORDER BY tag LIMIT 5
      """)
          .withSubmissionKey("pending");

  private static final TransportSecurity SECURITY =
      new TransportSecurity(Secret.generateRandom(), null);

  private StoredFormatSample() {}

  static Store createSample(Path scratchDirectory) throws InterruptedException {
    Store store = new MemoryStore();
    runEndedJobs(store, scratchDirectory);
    truncateLog(store);
    interruptJobs(store, scratchDirectory);
    return store;
  }

  /** History never expires, because a {@link MemoryStore} dates every object to 1970. */
  static Coordinator startLeader(Store store) throws InterruptedException {
    Coordinator coordinator =
        new Coordinator(
            new CoordinatorConfig(
                ROOT_URI + "/state",
                null,
                TestCluster.ANY_PORT,
                SECURITY,
                null,
                ROOT_URI + "/warehouse",
                2,
                Duration.ofDays(365_000),
                false),
            store,
            new StoreMetrics());
    TestCluster.waitUntil("the coordinator leads", coordinator::isLeader);
    return coordinator;
  }

  static Worker startWorker(Store store, Coordinator leader, Path scratchDirectory) {
    return Worker.startWorker(
        WorkerConfig.createLocal(
            List.of(leader.getControlAddress()), scratchDirectory, 1, 256 << 20, SECURITY),
        store);
  }

  private static void runEndedJobs(Store store, Path scratchDirectory) throws InterruptedException {
    try (Coordinator leader = startLeader(store);
        Worker _ = startWorker(store, leader, scratchDirectory)) {
      JobService service = leader.getJobService();
      for (JobRequest request : List.of(ENDED_JOB, VIEW_JOB, NAMESPACE_JOB)) {
        assertThat(service.waitForJob(service.submitJob(request).jobId(), TIMEOUT).state())
            .isEqualTo(JobState.SUCCEEDED);
      }
      TestCluster.waitUntil(
          "history is written",
          () -> store.listObjects(ROOT_URI + "/state/history-v1").size() == 3);
    }
  }

  private static void truncateLog(Store store) {
    FencedLog log = new FencedLog(store, ROOT_URI + "/state/log", "truncation");
    Scheduler scheduler = new Scheduler(SchedulerConfig.DEFAULT);
    do {
      log.readUpdate()
          .entries()
          .forEach(payload -> LogCodec.decodeRecords(payload).forEach(scheduler::replayRecord));
    } while (!log.takeOver(new byte[0]));
    log.writeSnapshot(LogCodec.encodeRecords(scheduler.createSnapshot())).run();
  }

  /** The blocked write fails once it is released, because the store has crashed by then. */
  private static void interruptJobs(Store store, Path scratchDirectory)
      throws InterruptedException {
    FaultyStore leaderStore = new FaultyStore(store);
    leaderStore.blockWritesTo("v2.metadata.json");
    try (Coordinator leader = startLeader(leaderStore.asStore())) {
      try (Worker _ = startWorker(store, leader, scratchDirectory)) {
        leader.getJobService().submitJob(COMMITTING_JOB);
        leaderStore.awaitBlockedWrite();
      }
      leader.getJobService().submitJob(PENDING_JOB);
      leaderStore.crashNow();
      leaderStore.releaseWrites();
    }
  }
}
