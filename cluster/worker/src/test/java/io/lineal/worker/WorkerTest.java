package io.lineal.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SegmentSource;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.message.WorkerMessage.BatchFailed;
import io.lineal.core.message.WorkerMessage.BatchSucceeded;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.rpc.TransportSecurity;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.storage.file.LockedDirectory;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class WorkerTest {
  private static final int TASK_COUNT = 4;
  private static final int ROW_COUNT = 10_000;
  private static final List<DataType> TYPES = List.of(DataType.BIGINT);
  private static final StageAttempt PRODUCER = new StageAttempt("job", 1, 1);
  private static final StageAttempt CONSUMER = new StageAttempt("job", 2, 1);
  private static final StageAttempt ENDLESS = new StageAttempt("job", 3, 1);

  private static final StageAttempt WRITER = new StageAttempt("job", 4, 1);

  private static final StageAttempt JOINER = new StageAttempt("job", 5, 1);

  /** Locks a file until its standard input ends. */
  static final class LockHolder {
    public static void main(String[] arguments) throws IOException {
      try (RandomAccessFile file = new RandomAccessFile(arguments[0], "rw");
          FileLock _ = file.getChannel().lock()) {
        System.out.println("locked");
        System.in.readAllBytes();
      }
    }
  }

  @TempDir Path directory;
  private final Semaphore uploadPermit = new Semaphore(1);
  private final FakeLeader leader = new FakeLeader();
  private final FakeLeader standby = new FakeLeader();
  private Path dataDirectory;
  private Worker worker;
  private WorkerAddress address;
  private long nextSequence;
  private long attemptStartMillis;
  private final Semaphore uploadStarts = new Semaphore(0);
  private final Semaphore readPermit = new Semaphore(1);
  private final Semaphore readStarts = new Semaphore(0);

  @BeforeEach
  void startWorker() throws InterruptedException {
    dataDirectory = directory.resolve("data");
    ConditionalWrites.verifyPutIfAbsent(Stores.create(), Uris.convertToUri(directory));
    worker =
        Worker.startWorker(
            WorkerConfig.createLocal(
                List.of(leader.getAddress(), standby.getAddress()),
                dataDirectory,
                1,
                256 << 20,
                TransportSecurity.NONE),
            createGatedStore());
    address = leader.becomeLeader(1).address();
    startJob(Settings.DEFAULT);
  }

  @Test
  void reportsTheWaitOfEveryBatchThatSharesAnUnreadableBroadcast() throws Exception {
    listSegment(
        new BatchId(PRODUCER, new ExecutionId(1, 99), new TaskRange(0, TASK_COUNT)),
        new WorkerAddress("previous", address.host(), address.port()),
        false);
    Set<ExecutionId> unreported = new HashSet<>();
    unreported.add(startBatch(JOINER, false).executionId());
    unreported.add(startBatch(JOINER, true).executionId());

    while (!unreported.isEmpty()) {
      BatchProgress progress = leader.receiveProgress();
      if (progress.waits().contains(new BatchProgress.SourceWait(1, "previous", 1, true))) {
        unreported.remove(progress.executionId());
      }
    }
  }

  /** Returns a store whose uploads and range reads wait while the test holds their permit. */
  private Store createGatedStore() {
    Store store = Stores.create();
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().matches("put(Equivalent)?Object")) {
            uploadStarts.release();
            uploadPermit.acquire();
            uploadPermit.release();
          } else if (method.getName().equals("readRange")) {
            readStarts.release();
            // A system call on an unresponsive mount ignores interrupts too.
            readPermit.acquireUninterruptibly();
            readPermit.release();
          }
          try {
            return method.invoke(store, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (Store)
        Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
  }

  private void startJob(Settings settings) {
    leader.sendMessage(
        new CoordinatorMessage.StartJob(
            "job",
            createPlan(settings),
            Uris.convertToUri(directory),
            List.of(Uris.normalizeUri(directory.resolve("store").toString()))));
  }

  @AfterEach
  void stopWorker() {
    worker.close();
    leader.close();
    standby.close();
  }

  @Test
  void shufflesBetweenStagesAndClearsItsDiskAtTheJobsEnd() throws Exception {
    listSegment(runProducer(), address, false);
    startBatch(CONSUMER, false);
    BatchSucceeded report = leader.receiveMessage(BatchSucceeded.class);
    assertThat(LongStream.of(report.results().rowCounts()).sum()).isEqualTo(ROW_COUNT);
    assertThat(report.metrics().inputRowCount()).isEqualTo(ROW_COUNT);
    assertThat(report.partitionSizes().bucketBytes()).hasSize(TASK_COUNT).doesNotContain(0L);
    assertThat(listFiles()).hasSize(2);
    leader.awaitHeartbeat();
    leader.sendMessage(new CoordinatorMessage.EndJob("job"));
    waitUntilFileCount(0);
  }

  // F17
  @Test
  void reportsTheProducerOfAMissingSegment() throws Exception {
    BatchId segment = runProducer();
    listSegment(segment, address, false);
    Files.delete(listFiles().getFirst());
    startBatch(CONSUMER, false);
    WorkerMessage.FetchFailed notice = leader.receiveMessage(WorkerMessage.FetchFailed.class);
    assertThat(notice.segment()).isEqualTo(segment);
    assertThat(notice.sourceWorkerId()).isEqualTo(worker.getWorkerId());
    assertThat(leader.receiveMessage(BatchFailed.class).code())
        .isEqualTo(ErrorCode.SEGMENT_UNAVAILABLE);
    assertThat(listFiles()).isEmpty();
  }

  @Test
  void readsACheckpointAfterTheSegmentIsFreed() throws Exception {
    BatchId segment = listCheckpointOnly();
    startBatch(CONSUMER, false);
    BatchMetrics metrics = leader.receiveMessage(BatchSucceeded.class).metrics();
    assertThat(metrics.inputRowCount()).isEqualTo(ROW_COUNT);
    assertThat(metrics.checkpointReadCount()).isEqualTo(1);
    leader.sendMessage(new CoordinatorMessage.CheckpointSegments(List.of(segment), false));
    assertThat(leader.receiveMessage(WorkerMessage.CheckpointFailed.class).code())
        .isEqualTo(ErrorCode.SEGMENT_UNAVAILABLE);
  }

  @Test
  void cancelsABatchWhoseCheckpointReadNeverReturns() throws Exception {
    listCheckpointOnly();
    readPermit.acquire();
    try {
      readStarts.drainPermits();
      BatchId reader = startBatch(CONSUMER, false);
      readStarts.acquire();

      leader.sendMessage(new CoordinatorMessage.CancelBatch(reader));

      assertThat(leader.receiveMessage(BatchFailed.class).code()).isEqualTo(ErrorCode.CANCELLED);
      runProducer();
    } finally {
      readPermit.release();
    }
  }

  @Test
  void runsAnImmediateBatchBesideFullSlotsAndCancelsTheOthers() throws Exception {
    BatchId running = startBatch(ENDLESS, false);
    BatchId queued = startBatch(PRODUCER, false);
    BatchId immediate = startBatch(PRODUCER, true);
    assertThat(leader.receiveMessage(BatchSucceeded.class).batch()).isEqualTo(immediate);
    for (BatchId batch : List.of(queued, running)) {
      leader.sendMessage(new CoordinatorMessage.CancelBatch(batch));
      BatchFailed report = leader.receiveMessage(BatchFailed.class);
      assertThat(report.batch()).isEqualTo(batch);
      assertThat(report.code()).isEqualTo(ErrorCode.CANCELLED);
    }
    assertThat(listFiles()).hasSize(1);
    leader.sendMessage(new CoordinatorMessage.DropStageAttempt(PRODUCER));
    waitUntilFileCount(0);
  }

  @Test
  void runsTheNextBatchDuringAnUploadAndReportsTheUploadOnlyAfterIt() throws Exception {
    uploadPermit.acquire();
    BatchId writer = startBatch(WRITER, false);
    BatchId next = startBatch(PRODUCER, false);

    assertThat(leader.receiveMessage(BatchSucceeded.class).batch()).isEqualTo(next);
    uploadPermit.release();
    BatchSucceeded report = leader.receiveMessage(BatchSucceeded.class);

    assertThat(report.batch()).isEqualTo(writer);
    assertThat(report.files().resultFiles()).hasSize(1);
    assertThat(directory.resolve("result").toFile().list()).hasSize(1);
  }

  @Test
  void reportsItsStateToANewLeaderAndIgnoresTheOldOne() throws Exception {
    BatchId segment = runProducer();
    BatchId running = startBatch(ENDLESS, false);
    checkpointSegment(segment);
    WorkerMessage.Register registration = standby.becomeLeader(2);
    assertThat(registration.highestEpoch()).isEqualTo(1);
    assertThat(registration.jobIds()).containsExactly("job");
    assertThat(registration.segments()).containsExactly(segment);
    assertThat(registration.runningBatches()).containsExactly(running);
    leader.sendMessage(new CoordinatorMessage.EndJob("job"));
    standby.sendMessage(new CoordinatorMessage.CheckpointSegments(List.of(segment), true));
    standby.receiveMessage(WorkerMessage.CheckpointSucceeded.class);
  }

  @Test
  void readsTheBroadcastAgainForAnAttemptThatARestoredLogHasRestarted() throws Exception {
    listSegment(runProducer(), address, false);
    assertThat(countJoinerInputRows()).isEqualTo(ROW_COUNT);
    assertThat(countJoinerInputRows()).isZero();

    attemptStartMillis++;

    assertThat(countJoinerInputRows()).isEqualTo(ROW_COUNT);
  }

  private long countJoinerInputRows() throws InterruptedException {
    startBatch(JOINER, false);
    return leader.receiveMessage(BatchSucceeded.class).metrics().inputRowCount();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsAnUploadDuringWhichTheMountDisappears(boolean checkpoint) throws Exception {
    BatchId segment = runProducer();
    uploadPermit.acquire();
    if (checkpoint) {
      leader.sendMessage(new CoordinatorMessage.CheckpointSegments(List.of(segment), true));
    } else {
      startBatch(WRITER, false);
    }
    uploadStarts.acquire();
    Files.delete(directory.resolve("put-if-absent-probe"));
    uploadPermit.release();

    assertThat(
            checkpoint
                ? leader.receiveMessage(WorkerMessage.CheckpointFailed.class).code()
                : leader.receiveMessage(BatchFailed.class).code())
        .isEqualTo(ErrorCode.STORE_UNAVAILABLE);
  }

  @Test
  void missingStateIsAnOutageOnceAnyJobHasSeenIt() throws Exception {
    Path probe = directory.resolve("put-if-absent-probe");
    Files.delete(probe);
    startBatch(PRODUCER, false);
    assertThat(leader.receiveMessage(BatchFailed.class).code()).isEqualTo(ErrorCode.ACCESS_DENIED);
    Files.createFile(probe);
    runProducer();
    leader.sendMessage(
        new CoordinatorMessage.StartJob(
            "next", createPlan(Settings.DEFAULT), Uris.convertToUri(directory), List.of()));
    StageAttempt nextProducer = new StageAttempt("next", 1, 1);

    Files.delete(probe);
    startBatch(nextProducer, false);
    assertThat(leader.receiveMessage(BatchFailed.class).code())
        .isEqualTo(ErrorCode.STORE_UNAVAILABLE);

    Files.createFile(probe);
    BatchId retry = startBatch(nextProducer, false);
    assertThat(leader.receiveMessage(BatchSucceeded.class).batch()).isEqualTo(retry);
  }

  @Test
  void reportsEndedJobsWhoseWritesMayBeLate() throws Exception {
    startBatch(ENDLESS, false);
    leader.sendMessage(new CoordinatorMessage.EndJob("job"));
    leader.receiveMessage(WorkerMessage.BatchFailed.class);

    assertThat(standby.becomeLeader(2).endedJobIds()).containsExactly("job");
  }

  @Test
  void holdsAPeersSegmentLikeItsOwn() throws Exception {
    BatchId segment = runProducer();
    try (FakeLeader first = new FakeLeader();
        FakeLeader second = new FakeLeader();
        Worker _ =
            Worker.startWorker(
                WorkerConfig.createLocal(
                    List.of(first.getAddress(), second.getAddress()),
                    directory.resolve("peer"),
                    1,
                    256 << 20,
                    TransportSecurity.NONE),
                Stores.create())) {
      first.becomeLeader(1);
      first.sendMessage(
          new CoordinatorMessage.StartJob(
              "job", createPlan(Settings.DEFAULT), Uris.convertToUri(directory), List.of()));
      BatchId missing = new BatchId(PRODUCER, new ExecutionId(1, 99), segment.tasks());
      for (BatchId id : List.of(missing, segment, segment)) {
        first.sendMessage(new CoordinatorMessage.CopySegment(address, id));
        assertThat(first.receiveMessage(WorkerMessage.CopyFinished.class))
            .isEqualTo(new WorkerMessage.CopyFinished(id, id.equals(segment)));
      }
      assertThat(second.becomeLeader(2).segments()).containsExactly(segment);
    }
  }

  @Test
  void restoresASegmentFromItsCheckpoint() throws Exception {
    BatchId segment = runProducer();
    checkpointSegment(segment);
    leader.sendMessage(new CoordinatorMessage.FreeSegments(List.of(segment)));
    BatchId missing = new BatchId(segment.stage(), new ExecutionId(1, 99), segment.tasks());
    leader.sendMessage(new CoordinatorMessage.CopySegment(null, missing));
    assertThat(leader.receiveMessage(WorkerMessage.CheckpointDamaged.class).segment())
        .isEqualTo(missing);
    leader.sendMessage(new CoordinatorMessage.CopySegment(null, segment));
    assertThat(leader.receiveMessage(WorkerMessage.CopyFinished.class))
        .isEqualTo(new WorkerMessage.CopyFinished(segment, true));
    // A checkpoint verifies every frame of the local file.
    checkpointSegment(segment);
  }

  @Test
  void keepsCopyingWhileItDrains() throws Exception {
    BatchId segment = runProducer();
    Thread drain = Thread.ofPlatform().start(worker::drainAndClose);
    leader.receiveMessage(WorkerMessage.Draining.class);
    checkpointSegment(segment);
    leader.sendMessage(new CoordinatorMessage.Shutdown());
    drain.join();
    assertThat(dataDirectory).isEmptyDirectory();
  }

  @Test
  void waitsForTheNextLeaderWhileItDrains() throws Exception {
    BatchId segment = runProducer();
    leader.close();
    // The worker does not show when it has noticed the closed connection.
    Thread.sleep(300);
    Thread drain = Thread.ofPlatform().start(worker::drainAndClose);
    while (drain.isAlive() && drain.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(10);
    }
    assertThat(listFiles()).hasSize(1);

    WorkerMessage.Register registration = standby.becomeLeader(2);

    assertThat(registration.draining()).isTrue();
    assertThat(registration.segments()).containsExactly(segment);
    standby.sendMessage(new CoordinatorMessage.Shutdown());
    drain.join();
  }

  @Test
  void reportsThatALongBatchAdvances() throws Exception {
    BatchId batch = startBatch(ENDLESS, false);
    BatchProgress first = leader.receiveProgress();

    BatchProgress later = leader.receiveProgress();
    while (later.stepCount() == first.stepCount() || later.cpuNanos() == first.cpuNanos()) {
      later = leader.receiveProgress();
    }

    assertThat(later.executionId()).isEqualTo(batch.executionId());
    assertThat(later.stepCount()).isGreaterThan(first.stepCount());
    assertThat(later.cpuNanos()).isGreaterThan(first.cpuNanos());
  }

  @Test
  void recoversAfterItsDirectoryIsDeleted() throws Exception {
    Directories.deleteRecursively(dataDirectory);
    runProducer();
    assertThat(listFiles()).hasSize(1);
    assertThat(listFiles().getFirst().resolveSibling(LockedDirectory.LOCK_FILE)).exists();
  }

  @Test
  void deletesOnlyTheFilesOfDeadWorkersAtStart() throws Exception {
    runProducer();
    List<Path> expected = new ArrayList<>(listFiles());
    expected.add(Files.createFile(dataDirectory.resolve("notes.segment")));
    Path abandoned = Files.createDirectory(dataDirectory.resolve("lineal-worker-1-1-a"));
    Files.createFile(abandoned.resolve("1.segment"));
    Files.createFile(abandoned.resolve(LockedDirectory.LOCK_FILE));
    Path withoutLock =
        Files.createDirectory(dataDirectory.resolve("lineal-worker-0123456789abcdef-1"));
    Files.createFile(withoutLock.resolve("1.segment"));
    // Its name has no process id that exists here, as for a worker in another container.
    Path live = Files.createDirectory(dataDirectory.resolve("lineal-worker-999999999-1-b"));
    expected.add(Files.createFile(live.resolve("1.segment")));
    Process owner =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                Path.of(
                        LockHolder.class
                            .getProtectionDomain()
                            .getCodeSource()
                            .getLocation()
                            .toURI())
                    .toString(),
                LockHolder.class.getName(),
                live.resolve(LockedDirectory.LOCK_FILE).toString())
            .start();
    try {
      assertThat(owner.inputReader().readLine()).isEqualTo("locked");
      new DataDirectory(dataDirectory).close();
    } finally {
      owner.destroyForcibly();
    }
    assertThat(listFiles()).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  @Timeout(30)
  void deletesTheDirectoryOfAWorkerThatDiesLater() throws Exception {
    Path parent = directory.resolve("shared");
    try (DataDirectory live = new DataDirectory(parent, Duration.ofMillis(10))) {
      for (int index = 0; index < 2; index++) {
        Path dead = Files.createDirectory(parent.resolve("lineal-worker-0123456789abcdef-1"));
        Files.createFile(dead.resolve(LockedDirectory.LOCK_FILE));
        while (Files.exists(dead)) {
          Thread.sleep(10);
        }
      }

      assertThat(parent.toFile().listFiles()).containsExactly(live.getPath().toFile());
    }
  }

  @Test
  void refusesTooLittleMemory() {
    assertThatThrownBy(
            () ->
                WorkerConfig.createLocal(
                    List.of(leader.getAddress()), directory, 8, 32 << 20, TransportSecurity.NONE))
        .hasMessageContaining("8 cores and 32 MiB");
  }

  @Test
  void registersOnlyTheSlotsThatItsHeapSupports() throws InterruptedException {
    try (FakeLeader other = new FakeLeader();
        Worker _ =
            Worker.startWorker(
                WorkerConfig.createLocal(
                    List.of(other.getAddress()),
                    directory.resolve("small"),
                    8,
                    256 << 20,
                    TransportSecurity.NONE),
                createGatedStore())) {
      assertThat(other.becomeLeader(1).slotCount()).isEqualTo(2);
    }
  }

  private static JobPlan createPlan(Settings settings) {
    PlanNode endless =
        new PlanNode.Aggregate(
            new PlanNode.Range(0, 0, 1L << 50, TYPES),
            PlanNode.Mode.COMPLETE,
            List.of(0),
            List.of(),
            TYPES);
    List<StagePlan> stages =
        List.of(
            createStage(1, new PlanNode.Range(0, 1, ROW_COUNT, TYPES), List.of()),
            createStage(
                2,
                new PlanNode.ShuffleRead(1, List.of(0), TYPES),
                List.of(new StageInput(1, false, true))),
            createStage(3, endless, List.of()),
            createStage(
                4,
                new PlanNode.Range(0, 1, ROW_COUNT, TYPES),
                List.of(),
                new StageOutput.Result(List.of(new Field("id", DataType.BIGINT)))),
            createStage(
                5,
                new PlanNode.Join(
                    new PlanNode.Range(0, 1, ROW_COUNT, TYPES),
                    new PlanNode.BroadcastRead(1, List.of(0), TYPES),
                    JoinType.INNER,
                    List.of(new PlanNode.JoinKey(0, 0, false)),
                    null,
                    List.of(0),
                    TYPES),
                List.of(new StageInput(1, true, true))));
    return new JobPlan("", stages, settings, 0, List.of());
  }

  private static StagePlan createStage(int id, PlanNode root, List<StageInput> inputs) {
    StageOutput output = new StageOutput.Shuffle(new Partitioning.Hash(List.of(0), TASK_COUNT));
    return createStage(id, root, inputs, output);
  }

  private static StagePlan createStage(
      int id, PlanNode root, List<StageInput> inputs, StageOutput output) {
    return new StagePlan(
        id,
        "",
        root,
        TASK_COUNT,
        inputs,
        output,
        0,
        Determinism.DETERMINISTIC,
        Determinism.DETERMINISTIC,
        List.of(),
        List.of(),
        0);
  }

  private BatchId startBatch(StageAttempt stage, boolean immediate) {
    BatchId id =
        new BatchId(stage, new ExecutionId(1, nextSequence++), new TaskRange(0, TASK_COUNT));
    leader.sendMessage(
        new CoordinatorMessage.RunBatch(
            id,
            1,
            attemptStartMillis,
            stage.equals(CONSUMER) || stage.equals(JOINER) ? List.of(PRODUCER) : List.of(),
            null,
            stage.equals(WRITER) ? Uris.convertToUri(directory.resolve("result")) : null,
            immediate));
    return id;
  }

  @Test
  void keepsAJobsSegmentsInMemoryOnceItsDiskHasDamagedOne() throws Exception {
    assertThat(isDamagedWithoutItsFile(runProducer())).isTrue();
    BatchId repair = runProducer();

    assertThat(isDamagedWithoutItsFile(repair)).isFalse();
    listSegment(repair, address, false);
    startBatch(CONSUMER, false);
    assertThat(leader.receiveMessage(BatchSucceeded.class).metrics().inputRowCount())
        .isEqualTo(ROW_COUNT);
  }

  private boolean isDamagedWithoutItsFile(BatchId segment) throws Exception {
    for (Path file : listFiles()) {
      Files.delete(file);
    }
    leader.sendMessage(new CoordinatorMessage.VerifySegment(segment));
    return leader.receiveMessage(WorkerMessage.SegmentVerified.class).damaged();
  }

  private BatchId runProducer() throws InterruptedException {
    startBatch(PRODUCER, false);
    return leader.receiveMessage(BatchSucceeded.class).batch();
  }

  /** Produces a segment whose only copy is its checkpoint. */
  private BatchId listCheckpointOnly() throws InterruptedException {
    BatchId segment = runProducer();
    checkpointSegment(segment);
    leader.sendMessage(new CoordinatorMessage.FreeSegments(List.of(segment)));
    waitUntilFileCount(0);
    listSegment(segment, null, true);
    return segment;
  }

  private void checkpointSegment(BatchId segment) throws InterruptedException {
    leader.sendMessage(new CoordinatorMessage.CheckpointSegments(List.of(segment), true));
    assertThat(leader.receiveMessage(WorkerMessage.CheckpointSucceeded.class).segment())
        .isEqualTo(segment);
  }

  private void listSegment(BatchId id, WorkerAddress source, boolean checkpointed) {
    List<SegmentSource.Segment> segments =
        List.of(new SegmentSource.Segment(id.executionId(), id.tasks(), checkpointed));
    leader.sendMessage(
        new CoordinatorMessage.UpdateSegments(
            PRODUCER, TASK_COUNT, true, List.of(new SegmentSource(source, segments))));
  }

  /** Uses {@code java.io.File}, whose listing tolerates concurrent deletions. */
  private List<Path> listFiles() {
    return Stream.of(dataDirectory.toFile().listFiles())
        .flatMap(child -> child.isDirectory() ? Stream.of(child.listFiles()) : Stream.of(child))
        .map(File::toPath)
        .filter(file -> !file.endsWith(LockedDirectory.LOCK_FILE))
        .toList();
  }

  private void waitUntilFileCount(int expectedCount) throws InterruptedException {
    while (listFiles().size() != expectedCount) {
      Thread.sleep(10);
    }
  }
}
