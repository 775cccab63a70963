package io.lineal.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.codec.CorruptFrameException;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.format.IndexCache;
import io.lineal.shuffle.format.SegmentBytes;
import io.lineal.shuffle.format.SegmentFile;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.format.SliceReader;
import io.lineal.shuffle.format.SliceSink;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.transport.fetch.ShuffleInput;
import io.lineal.shuffle.transport.store.LocalSegment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Segments with pages of a few hundred bytes, whose indexes are large. */
class IndexMemoryTest {
  private static final int PARTITION_COUNT = 60_000;
  private static final int TASK_COUNT = 60_000;
  private static final TaskRange PRODUCER_TASKS = new TaskRange(0, 1);
  private static final List<Integer> COLUMNS = List.of(0);

  /** The index of this many pages of input exceeds the file's tail. */
  private static final int LARGE_PAGE_COUNT = 500;

  @TempDir Path directory;
  private ShuffleFixture fixture;
  private ShuffleNode node;

  @BeforeEach
  void startNode() {
    fixture = new ShuffleFixture(directory, List.of(DataType.BIGINT), TASK_COUNT, PARTITION_COUNT);
    node = fixture.startNode();
  }

  @AfterEach
  void stopNodes() {
    fixture.close();
  }

  @Test
  void ownersAndCheckpointReadersStayWithinTheCache() {
    LocalSegment segment = writeSegment(LARGE_PAGE_COUNT);
    ShuffleNode reader = fixture.startNode();
    checkRows(reader, new TaskRange(20_000, 24_000));
    fixture.checkpointSegment(segment, node.address);
    node.segments.deleteSegment(segment.getId());
    checkRows(reader, new TaskRange(30_000, 34_000));
    for (ShuffleNode worker : List.of(node, reader)) {
      IndexCache cache = worker.segments.getIndexCache();
      assertThat(cache.getRetainedBytes()).isBetween(1L, ShuffleNode.INDEX_CACHE_BYTES);
      worker.segments.deleteSegments(ShuffleFixture.STAGE::equals);
      assertThat(cache.getRetainedBytes()).isZero();
    }
  }

  @Test
  void aSliceNeedsOnlyItsOwnBlocksOfALargeIndex() throws IOException {
    LocalSegment segment = writeSegment(LARGE_PAGE_COUNT);
    List<Integer> readLengths = recordReads(segment, new IndexCache(0));
    assertThat(readLengths).allMatch(length -> length < 160 << 10);
    assertThat(readLengths.stream().mapToLong(length -> length).sum())
        .isLessThan(segment.getByteCount() / 100);
  }

  @Test
  void aSmallIndexTakesTwoReadsOnce() throws IOException {
    LocalSegment segment = writeSegment(20);
    IndexCache cache = new IndexCache(1 << 20);
    assertThat(recordReads(segment, cache)).hasSize(3);
    assertThat(recordReads(segment, cache)).hasSize(1);
  }

  @Test
  void verificationReadsEveryBlock() throws IOException {
    LocalSegment segment = writeSegment(100);
    byte[] bytes = Files.readAllBytes(segment.getFile());
    // The tail starts with the first run's blocks. An extent of pages spans the second one.
    int tailOffset = LittleEndian.getInt(bytes, Integer.BYTES);
    bytes[tailOffset + LittleEndian.getInt(bytes, tailOffset) + 20] ^= 1;
    Files.write(segment.getFile(), bytes);
    try (SegmentFile file = segment.openFile()) {
      assertThatThrownBy(() -> SliceReader.verifySegment(file, segment.getId()))
          .isInstanceOf(CorruptFrameException.class);
    }
  }

  @Test
  void aDamagedTailIsNotCachedForTheRepairedCopy() throws IOException {
    LocalSegment segment = writeSegment(1);
    IndexCache cache = new IndexCache(1 << 20);
    byte[] intactBytes = Files.readAllBytes(segment.getFile());
    byte[] damagedBytes = intactBytes.clone();
    damagedBytes[LittleEndian.getInt(damagedBytes, Integer.BYTES) + 20] ^= 1;
    Files.write(segment.getFile(), damagedBytes);
    assertThatThrownBy(() -> recordReads(segment, cache)).isInstanceOf(CorruptFrameException.class);

    Files.write(segment.getFile(), intactBytes);
    assertThat(recordReads(segment, cache)).isNotEmpty();
  }

  private void checkRows(ShuffleNode reader, TaskRange partitions) {
    var expected = fixture.getExpectedRowsByPartition(COLUMNS);
    expected.keySet().removeIf(key -> key < partitions.start() || key >= partitions.end());
    try (ShuffleInput input = fixture.openInput(reader, PRODUCER_TASKS, partitions, COLUMNS)) {
      assertThat(fixture.readGroups(input, partitions, 100, COLUMNS)).isEqualTo(expected);
    }
  }

  private LocalSegment writeSegment(int pageCount) {
    Random random = new Random(1);
    List<Page> pages = new ArrayList<>();
    for (int page = 0; page < pageCount; page++) {
      Column column = JavaValues.createColumn(DataType.BIGINT, random.longs(2048).boxed().toList());
      pages.add(new Page(column.rowCount(), new Column[] {column}));
    }
    return fixture.writeSegment(
        node,
        PRODUCER_TASKS,
        16 << 20,
        pages,
        values -> Math.floorMod((Long) values.getFirst(), PARTITION_COUNT));
  }

  /** Returns the length of each read that the slices of ten partitions take. */
  private static List<Integer> recordReads(LocalSegment segment, IndexCache cache)
      throws IOException {
    List<Integer> lengths = new ArrayList<>();
    Selection selection = new Selection(new TaskRange(5000, 5010), COLUMNS);
    try (SegmentFile file = segment.openFile();
        SliceReader reader = new SliceReader(selection, cache)) {
      SegmentBytes source =
          new SegmentBytes() {
            @Override
            public void readBytes(long offset, ByteBuffer target) throws IOException {
              lengths.add(target.remaining());
              file.readBytes(offset, target);
            }

            @Override
            public int getPreferredReadBytes() {
              return file.getPreferredReadBytes();
            }
          };
      SliceSink sink =
          new SliceSink() {
            @Override
            public void beginSlice(ByteRange header, long rowCount) {}

            @Override
            public void addPages(ByteRange pages) {}
          };
      reader.readSlices(segment.getId(), source, sink);
    }
    return lengths;
  }
}
