package io.lineal.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.RelayGrid;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.transport.fetch.PrefetchEnvironment;
import io.lineal.shuffle.transport.fetch.PrefetchThrottle;
import io.lineal.shuffle.transport.fetch.ShuffleInput;
import io.lineal.shuffle.transport.fetch.StagePrefetches;
import io.lineal.shuffle.transport.network.SliceRelay;
import io.lineal.shuffle.transport.store.LocalSegment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four relays in two rows, two sources that are no relays, and a reader. */
class RelayTest {
  private static final int PARTITION_COUNT = 40;
  private static final TaskRange ALL_TASKS = new TaskRange(0, 7);
  private static final TaskRange BOTH_ROWS = new TaskRange(11, 33);
  private static final List<Integer> COLUMNS = List.of(0, 1);
  private static final List<RelayGrid.Row> ROWS =
      List.of(
          new RelayGrid.Row(new TaskRange(0, 19), 1), new RelayGrid.Row(new TaskRange(19, 40), 1));

  @TempDir Path directory;

  private final List<ShuffleNode> nodes = new ArrayList<>();
  private final List<StagePrefetches> prefetches = new ArrayList<>();
  private final List<LocalSegment> segments = new ArrayList<>();
  private final MemoryBudget budget = new MemoryBudget(1 << 30);
  private ShuffleFixture fixture;

  @BeforeEach
  void writeOneSegmentPerNode() {
    fixture =
        new ShuffleFixture(
            directory, List.of(DataType.BIGINT, DataType.BIGINT), ALL_TASKS.end(), PARTITION_COUNT);
    for (int task = 0; task < ALL_TASKS.end(); task++) {
      ShuffleNode node = fixture.startNode();
      Random random = new Random(task);
      Page page =
          new Page(
              3000,
              Stream.generate(() -> new LongColumn(3000, random.longs(3000).toArray(), null))
                  .limit(2)
                  .toArray(Column[]::new));
      nodes.add(node);
      segments.add(
          fixture.writeSegment(
              node,
              new TaskRange(task, task + 1),
              1 << 20,
              List.of(page),
              values -> Math.floorMod((Long) values.getFirst(), PARTITION_COUNT)));
      prefetches.add(
          new StagePrefetches(
              new PrefetchEnvironment(
                  node.environment,
                  new PrefetchThrottle(budget, fixture.transferCost),
                  fixture.segmentList,
                  true),
              node.server));
    }
  }

  @AfterEach
  void stopNodes() {
    prefetches.forEach(StagePrefetches::stopPrefetching);
    fixture.close();
    assertThat(budget.getReservedBytes()).isZero();
  }

  @Test
  void aBatchAcrossTwoRowsAsksOnlyTheRelays() {
    startRelays(ROWS);
    checkRows(BOTH_ROWS, COLUMNS);
    nodes.subList(4, 6).forEach(source -> source.server.close());

    checkRows(new TaskRange(0, PARTITION_COUNT), List.of(1));
    assertThat(nodes.getLast().failures).isEmpty();
  }

  @Test
  void aGroupOfTasksCanSpanTwoRows() {
    startRelays(ROWS);

    checkGroups(BOTH_ROWS, COLUMNS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void twoInputsWithOneSelectionAskEachRelayOnce(int columnCount) throws InterruptedException {
    List<Integer> columns = COLUMNS.subList(COLUMNS.size() - columnCount, COLUMNS.size());
    startRelays(ROWS);
    AtomicInteger requestCount = new AtomicInteger();
    CountDownLatch arrival = new CountDownLatch(1);
    CountDownLatch opening = new CountDownLatch(1);
    nodes
        .getFirst()
        .server
        .addRelay(
            ShuffleFixture.STAGE,
            (_, _) -> {
              requestCount.incrementAndGet();
              arrival.countDown();
              opening.await();
              return SliceRelay.NO_SEGMENTS;
            });
    TaskRange partitions = new TaskRange(3, 4);
    ShuffleInput first =
        fixture.openInput(nodes.getLast(), ALL_TASKS, partitions, COLUMNS, prefetches.getLast());
    assertThat(arrival.await(1, TimeUnit.MINUTES)).isTrue();
    try (ShuffleInput second =
        fixture.openInput(nodes.getLast(), ALL_TASKS, partitions, columns, prefetches.getLast())) {
      first.close();
      opening.countDown();

      assertThat(fixture.readRows(second, 3, columns))
          .isEqualTo(fixture.getExpectedRowsByPartition(columns).get(3));
    }
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void anOwnerPrefetchesThroughItsRow() throws InterruptedException {
    startRelays(ROWS);
    checkRows(BOTH_ROWS, COLUMNS);
    nodes.subList(4, 6).forEach(source -> source.server.close());
    TaskRange owned = new TaskRange(20, 25);
    CountDownLatch completion = new CountDownLatch(1);
    prefetches
        .getLast()
        .startPrefetching(
            new CoordinatorMessage.PrefetchPartitions(ShuffleFixture.STAGE, owned, 1, false),
            COLUMNS,
            _ -> completion.countDown());
    assertThat(completion.await(1, TimeUnit.MINUTES)).isTrue();
    nodes.forEach(node -> node.server.close());

    checkRows(owned, COLUMNS);
  }

  @Test
  void aBroadcastIsReadFromOneRow() {
    startRelays(Collections.nCopies(2, new RelayGrid.Row(Selection.ALL_PARTITIONS, 1)));
    for (int round = 0; round < 2; round++) {
      try (ShuffleInput input =
          fixture.openInput(nodes.getLast(), ALL_TASKS, null, COLUMNS, prefetches.getLast())) {
        assertThat(fixture.readRows(input, 0, COLUMNS))
            .isEqualTo(fixture.getExpectedRows(_ -> true, COLUMNS));
      }
      nodes.subList(4, 6).forEach(source -> source.server.close());
    }
    assertThat(nodes.getLast().segments.findSegment(segments.get(4).getId())).isNull();
  }

  @Test
  void aLostRelayIsBypassed() {
    fixture.checkpointSegment(segments.getFirst(), nodes.getFirst().address);
    startRelays(ROWS);
    nodes.getFirst().server.close();

    checkRows(BOTH_ROWS, COLUMNS);
  }

  @Test
  void aSilentRelayIsBypassed() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      List<WorkerAddress> addresses = listAddresses();
      addresses.set(0, new WorkerAddress("silent", "127.0.0.1", silent.getLocalPort()));
      startRelays(new RelayGrid(addresses, 2, ROWS));

      checkRows(BOTH_ROWS, COLUMNS);
      assertThat(nodes.getLast().failures).isEmpty();
    }
  }

  @Test
  void aRelayThatTheLeaderSuspectsIsNotAsked() throws IOException {
    try (ServerSocketChannel silent = ServerSocketChannel.open()) {
      silent.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      silent.configureBlocking(false);
      List<WorkerAddress> addresses = listAddresses();
      addresses.set(0, new WorkerAddress("silent", "127.0.0.1", silent.socket().getLocalPort()));
      fixture.segmentList.setBypassedWorkers(List.of("silent"));
      startRelays(new RelayGrid(addresses, 2, ROWS));

      checkRows(BOTH_ROWS, COLUMNS);
      assertThat(silent.accept()).isNull();
    }
  }

  @Test
  void theReaderReportsASegmentThatTheRelayCannotFetch() throws IOException {
    LocalSegment damaged = segments.get(4);
    fixture.checkpointSegment(damaged, nodes.get(4).address);
    Files.delete(damaged.getFile());
    startRelays(ROWS);

    checkRows(new TaskRange(0, 10), COLUMNS);
    assertThat(nodes.getLast().failures)
        .singleElement()
        .matches(failure -> failure.segment().equals(damaged.getId()));
  }

  private List<WorkerAddress> listAddresses() {
    return new ArrayList<>(nodes.stream().map(node -> node.address).toList());
  }

  private void startRelays(List<RelayGrid.Row> rows) {
    startRelays(new RelayGrid(listAddresses(), 2, rows));
  }

  private void startRelays(RelayGrid grid) {
    CoordinatorMessage.RelayPartitions command =
        new CoordinatorMessage.RelayPartitions(ShuffleFixture.STAGE, grid);
    prefetches.forEach(stage -> stage.startRelaying(command, COLUMNS));
  }

  private void checkRows(TaskRange partitions, List<Integer> columns) {
    Map<Integer, Map<List<Object>, Integer>> expected = fixture.getExpectedRowsByPartition(columns);
    try (ShuffleInput input =
        fixture.openInput(nodes.getLast(), ALL_TASKS, partitions, columns, prefetches.getLast())) {
      for (int partition = partitions.start(); partition < partitions.end(); partition++) {
        assertThat(fixture.readRows(input, partition, columns)).isEqualTo(expected.get(partition));
      }
    }
  }

  private void checkGroups(TaskRange partitions, List<Integer> columns) {
    Map<Integer, Map<List<Object>, Integer>> expected = fixture.getExpectedRowsByPartition(columns);
    expected.keySet().removeIf(task -> task < partitions.start() || task >= partitions.end());
    try (ShuffleInput input =
        fixture.openInput(nodes.getLast(), ALL_TASKS, partitions, columns, prefetches.getLast())) {
      assertThat(fixture.readGroups(input, partitions, 7, columns)).isEqualTo(expected);
    }
  }
}
