package io.lineal.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.message.BatchId;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.format.IndexCache;
import io.lineal.shuffle.format.SegmentFile;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.format.SliceReader;
import io.lineal.shuffle.format.SliceSink;
import io.lineal.shuffle.format.memory.BlockPool;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.format.write.SegmentWriter;
import io.lineal.shuffle.format.write.ShuffleOutput;
import io.lineal.shuffle.routing.TransferCost;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks how many bytes the readers of a segment fetch beyond their own rows. */
class PageGeometryTest {
  private static final int PARTITION_COUNT = 4096;
  private static final int PAGE_COUNT = 128;
  private static final List<DataType> TYPES = List.of(DataType.BIGINT);
  private static final BatchId ID =
      new BatchId(ShuffleFixture.STAGE, new ExecutionId(1, 1), new TaskRange(0, PAGE_COUNT));

  @TempDir Path directory;

  @Test
  void alignedReadersFetchEachByteOnce() throws IOException {
    SegmentWriter.Result segment = writeSegment(Long.MAX_VALUE);
    assertThat(sumFetchedBytes(segment, 64)).isEqualTo(sumFetchedBytes(segment, PARTITION_COUNT));
  }

  @Test
  void pagesShrinkWhenTheReadersMemoryCallsForMoreBatches() throws IOException {
    // The stage has 64 such segments, so the reader's limit calls for about 1,000 batches.
    SegmentWriter.Result forSmallReaders = writeSegment(PAGE_COUNT * Page.TARGET_ROW_COUNT / 2);
    SegmentWriter.Result forLargeReaders = writeSegment(Long.MAX_VALUE);
    assertThat(sumFetchedBytes(forSmallReaders, 5))
        .isLessThan(sumFetchedBytes(forLargeReaders, 5) * 4 / 5);
  }

  @Test
  void aShortBatchHasThePagesOfTheStagesLongerBatches() {
    ShuffleOutput output = createOutput(Long.MAX_VALUE);
    long aloneBytes = writeSegment(output, 2, "first").byteCount();
    writeSegment(output, PAGE_COUNT, "long");

    assertThat(writeSegment(output, 2, "last").byteCount()).isLessThan(aloneBytes * 97 / 100);
  }

  @Test
  void aLargePartitionHasLargePagesAmongManyReaders() {
    ShuffleOutput output = createOutput(Long.MAX_VALUE);
    long byteCount = writeSegment(output, 1, "task", 1).byteCount();

    assertThat(byteCount).isLessThan(Long.BYTES * Page.TARGET_ROW_COUNT * 101L / 100);
  }

  private static ShuffleOutput createOutput(long maxReaderBytes) {
    return new ShuffleOutput(
        TYPES, PARTITION_COUNT, 64 * PAGE_COUNT, maxReaderBytes, new TransferCost(false));
  }

  private SegmentWriter.Result writeSegment(long maxReaderBytes) {
    return writeSegment(createOutput(maxReaderBytes), PAGE_COUNT, Long.toString(maxReaderBytes));
  }

  private SegmentWriter.Result writeSegment(ShuffleOutput output, int taskCount, String name) {
    return writeSegment(output, taskCount, name, PARTITION_COUNT);
  }

  private SegmentWriter.Result writeSegment(
      ShuffleOutput output, int taskCount, String name, int usedPartitionCount) {
    Random random = new Random(1);
    BatchId id = new BatchId(ID.stage(), ID.executionId(), new TaskRange(0, taskCount));
    Path file = directory.resolve(name + ".segment");
    try (SegmentWriter writer = new SegmentWriter(id, output, file, new BlockPool(), 1 << 30)) {
      for (int task = 0; task < taskCount; task++) {
        writer.beginTask();
        Column column =
            JavaValues.createColumn(
                DataType.BIGINT, random.longs(Page.TARGET_ROW_COUNT).boxed().toList());
        writer.addPage(
            new Page(column.rowCount(), new Column[] {column}),
            random.ints(column.rowCount(), 0, usedPartitionCount).toArray());
      }
      return writer.finishSegment();
    }
  }

  private static long sumFetchedBytes(SegmentWriter.Result segment, int partitionsPerReader)
      throws IOException {
    AtomicLong byteCount = new AtomicLong();
    SliceSink counter =
        new SliceSink() {
          @Override
          public void beginSlice(ByteRange header, long rowCount) {}

          @Override
          public void addPages(ByteRange pages) {
            byteCount.addAndGet(pages.length());
          }
        };
    try (SegmentFile file = SegmentFile.openFile(segment.file())) {
      for (int start = 0; start < PARTITION_COUNT; start += partitionsPerReader) {
        TaskRange partitions = new TaskRange(start, start + partitionsPerReader);
        try (SliceReader reader =
            new SliceReader(new Selection(partitions, List.of(0)), new IndexCache(0))) {
          reader.readSlices(ID, file, counter);
        }
      }
    }
    return byteCount.get();
  }
}
