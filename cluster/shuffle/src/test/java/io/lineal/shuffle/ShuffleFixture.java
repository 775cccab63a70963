package io.lineal.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SegmentSource;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.format.write.SegmentWriter;
import io.lineal.shuffle.format.write.ShuffleOutput;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.shuffle.routing.TransferCost;
import io.lineal.shuffle.transport.fetch.ReadRequest;
import io.lineal.shuffle.transport.fetch.ShuffleInput;
import io.lineal.shuffle.transport.fetch.StagePrefetches;
import io.lineal.shuffle.transport.store.Checkpoints;
import io.lineal.shuffle.transport.store.LocalSegment;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** Writes the segments of one stage, remembers their rows, and reads them back. */
final class ShuffleFixture implements AutoCloseable {
  static final StageAttempt STAGE = new StageAttempt("job", 1, 1);
  private static final long MAX_READER_BYTES = 1 << 20;
  private static final BatchId READER =
      new BatchId(new StageAttempt("job", 2, 1), new ExecutionId(1, 0), new TaskRange(0, 1));

  record Row(int producerTask, int partition, List<Object> values) {}

  final SegmentList segmentList = new SegmentList();
  final Checkpoints checkpoints;
  final TransferCost transferCost = new TransferCost(true);
  final Path storeDirectory;
  private final Path directory;
  private final List<DataType> types;
  private final int taskCount;
  private final ShuffleOutput output;
  private final List<ShuffleNode> nodes = new ArrayList<>();
  private final List<Row> rows = new ArrayList<>();
  private long nextSequence = 1;

  ShuffleFixture(Path directory, List<DataType> types, int taskCount, int partitionCount) {
    this.directory = directory;
    this.types = types;
    this.taskCount = taskCount;
    output = new ShuffleOutput(types, partitionCount, taskCount, MAX_READER_BYTES, transferCost);
    storeDirectory = directory.resolve("store");
    List<String> directories =
        Stream.of("a", "b")
            .map(name -> Uris.normalizeUri(storeDirectory.resolve(name).toString()))
            .toList();
    checkpoints = new Checkpoints(Stores.create(), directories, 100_000);
  }

  ShuffleNode startNode() {
    return startNode(1L << 30);
  }

  ShuffleNode startNode(long fetchBytes) {
    nodes.add(new ShuffleNode(directory, "worker" + nodes.size(), fetchBytes));
    return nodes.getLast();
  }

  /** Writes and lists a segment, which replaces the rows of earlier segments of the same tasks. */
  LocalSegment writeSegment(
      ShuffleNode node,
      TaskRange tasks,
      long memoryBytes,
      List<Page> pages,
      ToIntFunction<List<Object>> partitioner) {
    rows.removeIf(row -> row.producerTask() >= tasks.start() && row.producerTask() < tasks.end());
    BatchId id = new BatchId(STAGE, new ExecutionId(1, nextSequence++), tasks);
    try (SegmentWriter writer =
        new SegmentWriter(
            id,
            output,
            node.segments.allocatePath(".segment"),
            node.environment.pool(),
            memoryBytes)) {
      for (Page page : pages) {
        int[] partitions = new int[page.rowCount()];
        for (int row = 0; row < partitions.length; row++) {
          List<Object> values = getValues(types, page, row);
          partitions[row] = partitioner.applyAsInt(values);
          rows.add(new Row(tasks.start(), partitions[row], values));
        }
        writer.addPage(page, partitions);
      }
      SegmentWriter.Result result = writer.finishSegment();
      LocalSegment segment = new LocalSegment(id, result.file(), result.byteCount());
      node.segments.addOriginal(segment);
      listSegment(id, node.address, false);
      return segment;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void listSegment(BatchId id, WorkerAddress worker, boolean checkpointed) {
    SegmentSource source =
        new SegmentSource(
            worker, List.of(new SegmentSource.Segment(id.executionId(), id.tasks(), checkpointed)));
    segmentList.applyUpdate(
        new CoordinatorMessage.UpdateSegments(STAGE, taskCount, false, List.of(source)));
  }

  void checkpointSegment(LocalSegment segment, WorkerAddress worker) {
    checkpoints.writeCheckpoint(segment, () -> {});
    listSegment(segment.getId(), worker, true);
  }

  /** A null {@code partitions} opens a broadcast. */
  ShuffleInput openInput(
      ShuffleNode node, TaskRange producerTasks, TaskRange partitions, List<Integer> columns) {
    return openInput(node, producerTasks, partitions, columns, null);
  }

  ShuffleInput openInput(
      ShuffleNode node,
      TaskRange producerTasks,
      TaskRange partitions,
      List<Integer> columns,
      StagePrefetches prefetches) {
    ReadRequest request =
        new ReadRequest(
            READER,
            segmentList,
            checkpoints,
            producerTasks,
            partitions,
            columns,
            selectValues(types, columns));
    return prefetches == null
        ? new ShuffleInput(node.environment, request, () -> {})
        : prefetches.openInput(request, () -> {});
  }

  /** Returns how often each row occurs in the rest of a task. */
  Map<List<Object>, Integer> readRows(ShuffleInput input, int task, List<Integer> columns) {
    List<DataType> selectedTypes = selectValues(types, columns);
    Map<List<Object>, Integer> counts = new HashMap<>();
    for (Page page = input.readPage(task); page != null; page = input.readPage(task)) {
      for (int row = 0; row < page.rowCount(); row++) {
        counts.merge(getValues(selectedTypes, page, row), 1, Integer::sum);
      }
    }
    return counts;
  }

  /** Reads {@code tasks} in groups, and returns how often each row occurs in each of them. */
  Map<Integer, Map<List<Object>, Integer>> readGroups(
      ShuffleInput input, TaskRange tasks, int groupSize, List<Integer> columns) {
    List<DataType> selectedTypes = selectValues(types, columns);
    Map<Integer, Map<List<Object>, Integer>> counts = new HashMap<>();
    for (int start = tasks.start(); start < tasks.end(); start += groupSize) {
      TaskRange group = new TaskRange(start, Math.min(start + groupSize, tasks.end()));
      for (Page page = input.readTasks(group); page != null; page = input.readTasks(group)) {
        long[] partitions = ((LongColumn) page.getColumn(columns.size())).values();
        for (int row = 0; row < page.rowCount(); row++) {
          int task = (int) partitions[row];
          assertThat(group.contains(new TaskRange(task, task + 1))).isTrue();
          counts
              .computeIfAbsent(task, _ -> new HashMap<>())
              .merge(getValues(selectedTypes, page, row), 1, Integer::sum);
        }
      }
    }
    return counts;
  }

  Map<List<Object>, Integer> getExpectedRows(Predicate<Row> filter, List<Integer> columns) {
    Map<List<Object>, Integer> counts = new HashMap<>();
    rows.stream()
        .filter(filter)
        .forEach(row -> counts.merge(selectValues(row.values(), columns), 1, Integer::sum));
    return counts;
  }

  Map<Integer, Map<List<Object>, Integer>> getExpectedRowsByPartition(List<Integer> columns) {
    Map<Integer, Map<List<Object>, Integer>> counts = new HashMap<>();
    rows.forEach(
        row ->
            counts
                .computeIfAbsent(row.partition(), _ -> new HashMap<>())
                .merge(selectValues(row.values(), columns), 1, Integer::sum));
    return counts;
  }

  @Override
  public void close() {
    nodes.forEach(ShuffleNode::close);
  }

  private static <T> List<T> selectValues(List<T> values, List<Integer> indexes) {
    return indexes.stream().map(values::get).toList();
  }

  private static List<Object> getValues(List<DataType> types, Page page, int row) {
    List<Object> values = new ArrayList<>();
    for (int column = 0; column < types.size(); column++) {
      Object value = JavaValues.getValue(types.get(column), page.getColumn(column), row);
      values.add(value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value);
    }
    return values;
  }
}
