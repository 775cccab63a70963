package io.lineal.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.message.WorkerMessage.FetchError;
import io.lineal.core.message.WorkerMessage.FetchFailed;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.rpc.Listener;
import io.lineal.rpc.TransportSecurity;
import io.lineal.shuffle.transport.fetch.ShuffleInput;
import io.lineal.shuffle.transport.network.SegmentCopier;
import io.lineal.shuffle.transport.store.CheckpointQueue;
import io.lineal.shuffle.transport.store.LocalSegment;
import io.lineal.shuffle.transport.store.MemoryCopies;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShuffleFailureTest {
  private static final List<Integer> ALL_COLUMNS = List.of(0, 1);
  private static final TaskRange ALL_TASKS = new TaskRange(0, 6);

  private static final int SLICE_TAG = 1;

  enum Damage {
    DELETE,
    TRUNCATE,
    EMPTY,
    ZERO_FILL,
    FLIP_BIT;

    void damageFile(Path file) throws IOException {
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= 4;
      switch (this) {
        case DELETE -> Files.delete(file);
        case TRUNCATE -> Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
        case EMPTY -> Files.write(file, new byte[0]);
        case ZERO_FILL -> Files.write(file, new byte[bytes.length]);
        case FLIP_BIT -> Files.write(file, bytes);
      }
    }
  }

  @TempDir Path directory;
  private ShuffleFixture fixture;
  private ShuffleNode writer;
  private ShuffleNode reader;
  private final List<LocalSegment> segments = new ArrayList<>();

  @BeforeEach
  void writeSegments() {
    fixture = new ShuffleFixture(directory, List.of(DataType.BIGINT, DataType.BIGINT), 6, 1);
    writer = fixture.startNode();
    reader = fixture.startNode();
    for (int task = 0; task < 6; task += 2) {
      segments.add(writeSegment(writer, new TaskRange(task, task + 2)));
    }
  }

  @AfterEach
  void stopNodes() {
    fixture.close();
  }

  // F25
  @ParameterizedTest
  @EnumSource
  void readsOnlyTheDamagedSegmentFromItsCheckpoint(Damage damage) throws IOException {
    checkpointSegments(writer.address);
    damage.damageFile(segments.get(1).getFile());
    assertThat(checkRows(reader, ALL_COLUMNS)).isEqualTo(1);
    assertThat(checkRows(reader, List.of(1))).isEqualTo(1);
    assertThat(checkRows(writer, ALL_COLUMNS)).isEqualTo(1);
    for (ShuffleNode node : List.of(reader, writer)) {
      assertThat(node.failures)
          .isNotEmpty()
          .allMatch(
              failure ->
                  failure.segment().equals(segments.get(1).getId())
                      && failure.error() == FetchError.SEGMENT_DAMAGED);
    }
  }

  @ParameterizedTest
  @EnumSource
  void refusesToCheckpointADamagedSegment(Damage damage) throws IOException {
    damage.damageFile(segments.getFirst().getFile());
    assertThatThrownBy(() -> fixture.checkpoints.writeCheckpoint(segments.getFirst(), () -> {}))
        .isInstanceOfSatisfying(
            LinealException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.SEGMENT_UNAVAILABLE));
  }

  @Test
  void refusesASegmentThatIsTruncatedDuringItsCheckpoint() {
    Runnable truncateFile =
        () -> {
          try {
            Files.write(segments.getFirst().getFile(), new byte[0]);
          } catch (IOException e) {
            throw new AssertionError(e);
          }
        };
    assertThatThrownBy(
            () -> fixture.checkpoints.writeCheckpoint(segments.getFirst(), truncateFile::run))
        .isInstanceOfSatisfying(
            LinealException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.SEGMENT_UNAVAILABLE));
  }

  @ParameterizedTest
  @EnumSource
  void reportsADamagedCheckpoint(Damage damage) throws IOException {
    checkpointSegments(null);
    damage.damageFile(findCheckpointObject(2, 1));
    assertUnavailable("tasks 2 to 3");
    assertThat(reader.failures)
        .extracting(FetchFailed::error)
        .containsExactly(FetchError.CHECKPOINT_DAMAGED);
  }

  @Test
  void oneReadReportsEveryDamagedCheckpoint() throws IOException {
    fixture.close();
    TaskRange tasks = new TaskRange(0, 100);
    fixture =
        new ShuffleFixture(
            directory.resolve("many"), List.of(DataType.BIGINT, DataType.BIGINT), tasks.end(), 1);
    writer = fixture.startNode();
    reader = fixture.startNode();
    segments.clear();
    Column column = new LongColumn(1, new long[1], null);
    Page page = new Page(1, new Column[] {column, column});
    for (int task = 0; task < tasks.end(); task++) {
      segments.add(
          fixture.writeSegment(
              writer, new TaskRange(task, task + 1), 1 << 20, List.of(page), _ -> 0));
    }
    checkpointSegments(null);
    try (Stream<Path> files = Files.walk(fixture.storeDirectory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".segment")).toList()) {
        Damage.DELETE.damageFile(file);
      }
    }

    try (ShuffleInput input = fixture.openInput(reader, tasks, new TaskRange(0, 1), ALL_COLUMNS)) {
      assertThatThrownBy(() -> input.readPage(0))
          .isInstanceOfSatisfying(
              LinealException.class,
              e -> assertThat(e.getCode()).isEqualTo(ErrorCode.SEGMENT_UNAVAILABLE));
    }
    assertThat(reader.failures)
        .extracting(FetchFailed::segment)
        .containsExactlyInAnyOrderElementsOf(segments.stream().map(LocalSegment::getId).toList());
  }

  // F18, F19
  @Test
  void rejectsTheCheckpointOfAnotherExecution() throws IOException {
    checkpointSegments(null);
    for (int part = 0; part < 4; part++) {
      Files.copy(
          findCheckpointObject(1, part),
          findCheckpointObject(2, part),
          StandardCopyOption.REPLACE_EXISTING);
    }
    assertUnavailable("expected job-stage-1-execution-1-2");
  }

  // F17
  @Test
  void reportsADeadWorkerAndFailsOnlyOnceItsSegmentsAreListedAsLost() throws InterruptedException {
    checkRows(reader, ALL_COLUMNS);
    writer.close();

    try (ShuffleInput input =
        fixture.openInput(reader, ALL_TASKS, new TaskRange(0, 1), ALL_COLUMNS)) {
      while (reader.failures.isEmpty()) {
        Thread.sleep(10);
      }
      assertThat(input.listWaits(1, Duration.ZERO))
          .containsExactly(new BatchProgress.SourceWait(1, writer.address.workerId(), 1, true));
      fixture.listSegment(segments.get(1).getId(), null, false);

      assertThatThrownBy(() -> fixture.readRows(input, 0, ALL_COLUMNS))
          .isInstanceOfSatisfying(
              LinealException.class,
              e -> assertThat(e.getCode()).isEqualTo(ErrorCode.SEGMENT_UNAVAILABLE))
          .hasMessageContaining("tasks 2 to 3");
    }
    assertThat(reader.failures)
        .first()
        .satisfies(
            failure -> {
              assertThat(failure.sourceWorkerId()).isEqualTo(writer.address.workerId());
              assertThat(failure.error()).isEqualTo(FetchError.WORKER_UNREACHABLE);
            });
  }

  @Test
  void treatsANewProcessOnTheSamePortAsUnreachable() {
    checkpointSegments(new WorkerAddress("previous", writer.address.host(), writer.address.port()));
    assertThat(checkRows(reader, ALL_COLUMNS)).isEqualTo(3);
    assertThat(reader.failures)
        .extracting(FetchFailed::error)
        .containsExactly(FetchError.WORKER_UNREACHABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesAPausedPeerForTheCopyThatTheLeaderLists(boolean checkpoint)
      throws InterruptedException {
    CountDownLatch requestReceived = new CountDownLatch(1);
    try (Listener paused = startPausedServer(requestReceived)) {
      checkpointSegments(getAddress(paused));
      try (ShuffleInput input =
          fixture.openInput(reader, ALL_TASKS, new TaskRange(0, 1), ALL_COLUMNS)) {
        requestReceived.await();
        segments.forEach(
            segment ->
                fixture.listSegment(
                    segment.getId(), checkpoint ? null : writer.address, checkpoint));

        assertThat(fixture.readRows(input, 0, ALL_COLUMNS))
            .isEqualTo(fixture.getExpectedRows(_ -> true, ALL_COLUMNS));
        assertThat(input.getCheckpointReadCount()).isEqualTo(checkpoint ? 3 : 0);
      }
      assertThat(reader.failures).isEmpty();
    }
  }

  @Test
  void followsARecomputationThatSplitsARange() throws InterruptedException {
    CountDownLatch requestReceived = new CountDownLatch(1);
    try (Listener paused = startPausedServer(requestReceived)) {
      List<LocalSegment> repairs =
          List.of(
              writeSegment(writer, new TaskRange(2, 3)), writeSegment(reader, new TaskRange(3, 4)));
      fixture.listSegment(segments.get(1).getId(), getAddress(paused), false);
      try (ShuffleInput input =
          fixture.openInput(reader, ALL_TASKS, new TaskRange(0, 1), ALL_COLUMNS)) {
        requestReceived.await();
        synchronized (fixture.segmentList) {
          fixture.listSegment(repairs.get(0).getId(), writer.address, false);
          fixture.listSegment(repairs.get(1).getId(), reader.address, false);
        }
        assertThat(fixture.readRows(input, 0, ALL_COLUMNS))
            .isEqualTo(fixture.getExpectedRows(_ -> true, ALL_COLUMNS));
      }
    }
  }

  // F15
  @Test
  void refusesAListThatDoesNotCoverEveryTask() {
    writeSegment(writer, new TaskRange(2, 3));
    assertThatThrownBy(() -> checkRows(reader, ALL_COLUMNS)).hasMessageContaining("exactly once");
  }

  // F26
  @Test
  void failsTheReadWhenABackgroundThreadCannotSpill() throws IOException {
    ShuffleNode node = fixture.startNode(0);
    Files.createFile(node.segments.getDirectory());
    assertThatThrownBy(() -> checkRows(node, ALL_COLUMNS))
        .isInstanceOfSatisfying(
            LinealException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.DISK_FULL));
    assertThat(node.failures).isEmpty();
  }

  @Test
  void relaysABroadcastThroughEarlierReaders() throws IOException {
    List<ShuffleNode> firstReaders = Stream.generate(fixture::startNode).limit(4).toList();
    firstReaders.forEach(this::checkBroadcast);
    for (LocalSegment segment : segments) {
      Damage.FLIP_BIT.damageFile(segment.getFile());
    }
    Stream.generate(fixture::startNode).limit(20).toList().parallelStream()
        .forEach(this::checkBroadcast);
  }

  @Test
  void readsABroadcastFromItsOwnerWhenTheRelayIsDead() {
    List<ShuffleNode> firstReaders = Stream.generate(fixture::startNode).limit(4).toList();
    firstReaders.forEach(this::checkBroadcast);
    firstReaders.forEach(ShuffleNode::close);
    checkBroadcast(reader);
    assertThat(reader.failures).isEmpty();
  }

  @Test
  void copiesASegmentFromMemoryOnceItsFileIsDamaged() throws IOException {
    LocalSegment segment = segments.getFirst();
    MemoryCopies copies = new MemoryCopies(new MemoryBudget(1 << 30));
    copies.recordDamage(segment.getId().stage());
    copies.copyIfNeeded(segment);
    Damage.TRUNCATE.damageFile(segment.getFile());

    SegmentCopier.copySegments(
        reader.environment.client(),
        reader.segments,
        writer.address,
        List.of(segment.getId()),
        null,
        () -> Duration.ofMinutes(1));
    assertThat(reader.segments.findSegment(segment.getId())).isNotNull();

    checkpointSegments(null);
    assertThat(checkRows(fixture.startNode(), ALL_COLUMNS)).isEqualTo(3);
  }

  @Test
  void keepsACheckpointWhenACorruptCopyIsUploadedAgain() throws IOException {
    checkpointSegments(null);
    Damage.FLIP_BIT.damageFile(segments.getFirst().getFile());

    assertThatThrownBy(() -> fixture.checkpoints.writeCheckpoint(segments.getFirst(), () -> {}))
        .isInstanceOf(LinealException.class);

    assertThat(checkRows(reader, ALL_COLUMNS)).isEqualTo(3);
  }

  @Test
  @Timeout(30)
  void reportsAnUnreadableLocalSegmentAsAWaitAndReadsItOnceItRecovers() throws Exception {
    Path file = segments.getFirst().getFile();
    Path original = Files.move(file, directory.resolve("original"));
    Files.createSymbolicLink(file, file);
    try (ShuffleInput input =
        fixture.openInput(writer, ALL_TASKS, new TaskRange(0, 1), ALL_COLUMNS)) {
      awaitSilentWait(input, writer.address, Duration.ofMillis(100));
      Files.move(original, file, StandardCopyOption.ATOMIC_MOVE);

      assertThat(fixture.readRows(input, 0, ALL_COLUMNS))
          .isEqualTo(fixture.getExpectedRows(_ -> true, ALL_COLUMNS));
    }
  }

  @Test
  @Timeout(30)
  void countsASourceThatAlwaysFailsWithinItsResponseAsSilent() throws Exception {
    try (Listener failing =
        Listener.startListening(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            TransportSecurity.NONE,
            connection -> {
              connection.receiveFrame(1 << 20);
              connection.getOutput().writeByte(SLICE_TAG);
              connection.getOutput().flush();
            })) {
      fixture.listSegment(segments.getFirst().getId(), getAddress(failing), false);
      try (ShuffleInput input =
          fixture.openInput(reader, new TaskRange(0, 2), new TaskRange(0, 1), ALL_COLUMNS)) {
        awaitSilentWait(input, getAddress(failing), Duration.ofSeconds(1));
      }
    }
  }

  @Test
  @Timeout(25)
  void returnsFromAPausedRelayToTheOwnerBeforeTheConnectionTimeout() {
    try (Listener paused = startPausedServer(new CountDownLatch(1))) {
      // The first reader, which names the paused server as its address, becomes the first relay.
      SegmentCopier.copySegments(
          reader.environment.client(),
          fixture.startNode().segments,
          writer.address,
          segments.stream().map(LocalSegment::getId).toList(),
          getAddress(paused),
          () -> Duration.ofMinutes(1));
      Stream.generate(fixture::startNode).limit(3).forEach(this::checkBroadcast);

      checkBroadcast(reader);
    }
  }

  /** A link to itself makes the same call fail as exhausted descriptors do. */
  @Test
  void doesNotBlameTheDiskForASegmentThatCannotBeOpened() throws Exception {
    LocalSegment segment = segments.getFirst();
    Files.delete(segment.getFile());
    Files.createSymbolicLink(segment.getFile(), segment.getFile());
    BlockingQueue<WorkerMessage> reports = new LinkedBlockingQueue<>();

    new CheckpointQueue(1, writer.segments, Duration.ofMinutes(1))
        .addRequest(segment.getId(), fixture.checkpoints, () -> {}, true, reports::add);

    assertThat(((WorkerMessage.CheckpointFailed) reports.take()).code())
        .isEqualTo(ErrorCode.DISK_FULL);
  }

  @Test
  @Timeout(30)
  void failsTheUploadsOfADiskThatDoesNotAnswer() throws Exception {
    Path file = segments.getFirst().getFile();
    Files.delete(file);
    // Opening a FIFO blocks until it has a writer.
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    BlockingQueue<WorkerMessage> reports = new LinkedBlockingQueue<>();
    CheckpointQueue queue = new CheckpointQueue(1, writer.segments, Duration.ofMillis(200));

    segments.forEach(
        segment ->
            queue.addRequest(segment.getId(), fixture.checkpoints, () -> {}, true, reports::add));

    for (LocalSegment segment : segments) {
      WorkerMessage.CheckpointFailed failure = (WorkerMessage.CheckpointFailed) reports.take();
      assertThat(failure.segment()).isEqualTo(segment.getId());
      assertThat(failure.code()).isEqualTo(ErrorCode.DISK_FAILED);
    }
    Files.newOutputStream(file).close();
  }

  @Test
  @Timeout(30)
  void anUrgentUploadDoesNotWaitForBackgroundUploads() throws Exception {
    CompletableFuture<Void> storeAnswer = new CompletableFuture<>();
    BlockingQueue<WorkerMessage> reports = new LinkedBlockingQueue<>();
    CheckpointQueue queue = new CheckpointQueue(1, writer.segments);
    BatchId backgroundId = segments.getFirst().getId();
    BatchId urgentId = segments.getLast().getId();

    queue.addRequest(backgroundId, fixture.checkpoints, storeAnswer::join, false, reports::add);
    queue.addRequest(urgentId, fixture.checkpoints, () -> {}, true, reports::add);

    assertThat(reports.take()).isEqualTo(new WorkerMessage.CheckpointSucceeded(urgentId));
    storeAnswer.complete(null);
    assertThat(reports.take()).isEqualTo(new WorkerMessage.CheckpointSucceeded(backgroundId));
  }

  @Test
  @Timeout(30)
  void repeatsAFailedDeletionOfASegment() throws Exception {
    // No file below a symbolic link loop can be deleted, even by root.
    Path segmentDirectory = writer.segments.getDirectory();
    Path moved = Files.move(segmentDirectory, directory.resolve("moved"));
    Files.createSymbolicLink(segmentDirectory, segmentDirectory);
    LocalSegment marker = writeSegment(reader, new TaskRange(0, 2));
    writer.segments.deleteSegment(segments.getFirst().getId());
    // Deletions run in order, so this one shows that the first has been tried.
    reader.segments.deleteSegment(marker.getId());
    waitUntilDeleted(marker.getFile());

    Files.move(
        Files.createSymbolicLink(directory.resolve("link"), moved),
        segmentDirectory,
        StandardCopyOption.ATOMIC_MOVE);

    waitUntilDeleted(segments.getFirst().getFile());
  }

  private static void waitUntilDeleted(Path file) throws InterruptedException {
    while (Files.exists(file)) {
      Thread.sleep(10);
    }
  }

  private static void awaitSilentWait(ShuffleInput input, WorkerAddress source, Duration silence)
      throws InterruptedException {
    while (!input
        .listWaits(1, silence)
        .contains(new BatchProgress.SourceWait(1, source.workerId(), 1, true))) {
      Thread.sleep(10);
    }
  }

  private LocalSegment writeSegment(ShuffleNode node, TaskRange tasks) {
    Column values =
        new LongColumn(20_000, new Random(tasks.hashCode()).longs(20_000).toArray(), null);
    return fixture.writeSegment(
        node, tasks, 64 << 20, List.of(new Page(20_000, new Column[] {values, values})), _ -> 0);
  }

  private void checkpointSegments(WorkerAddress worker) {
    segments.forEach(segment -> fixture.checkpointSegment(segment, worker));
  }

  private Path findCheckpointObject(int sequence, int part) throws IOException {
    try (Stream<Path> files = Files.walk(fixture.storeDirectory)) {
      return files
          .filter(file -> file.toString().endsWith("-1-" + sequence + "-part-" + part + ".segment"))
          .findFirst()
          .orElseThrow();
    }
  }

  /** Returns the number of segments that were read from their checkpoint. */
  private long checkRows(ShuffleNode node, List<Integer> columns) {
    try (ShuffleInput input = fixture.openInput(node, ALL_TASKS, new TaskRange(0, 1), columns)) {
      assertThat(
              fixture
                  .readRows(input, 0, columns)
                  .equals(fixture.getExpectedRows(_ -> true, columns)))
          .isTrue();
      return input.getCheckpointReadCount();
    }
  }

  private void checkBroadcast(ShuffleNode node) {
    try (ShuffleInput input = fixture.openInput(node, ALL_TASKS, null, List.of(1))) {
      assertThat(
              fixture
                  .readRows(input, 0, List.of(1))
                  .equals(fixture.getExpectedRows(_ -> true, List.of(1))))
          .isTrue();
    }
  }

  private void assertUnavailable(String expectedText) {
    assertThatThrownBy(() -> checkRows(reader, ALL_COLUMNS))
        .isInstanceOfSatisfying(
            LinealException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.SEGMENT_UNAVAILABLE))
        .hasMessageContaining(expectedText);
  }

  /** Accepts a request and never answers it. */
  private static Listener startPausedServer(CountDownLatch requestReceived) {
    return Listener.startListening(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        TransportSecurity.NONE,
        connection -> {
          connection.receiveFrame(1 << 20);
          requestReceived.countDown();
          connection.receiveFrame(1 << 20);
        });
  }

  private static WorkerAddress getAddress(Listener listener) {
    return new WorkerAddress("paused", "127.0.0.1", listener.getAddress().getPort());
  }
}
