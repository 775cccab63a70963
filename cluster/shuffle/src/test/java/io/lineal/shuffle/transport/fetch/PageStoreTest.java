package io.lineal.shuffle.transport.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.format.PageFrames;
import io.lineal.shuffle.format.memory.BlockPool;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.transport.store.LocalSegments;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageStoreTest {
  private static final TaskRange OWNED_PARTITIONS = new TaskRange(1000, 1700);

  private record StoredPage(int sliceIndex, TaskRange partitions, ByteBuffer frame) {}

  @TempDir Path directory;

  /** The first stays in memory, the second overflows by surprise, and the third is expected to. */
  @ParameterizedTest
  @CsvSource({"200, 40", "20, 8", "20, 40"})
  void readsExactlyTheOverlappingPagesOfAnySpanAndSize(
      long budgetMebibytes, long estimatedMebibytes) throws IOException {
    MemoryBudget budget = new MemoryBudget(budgetMebibytes << 20);
    Random random = new Random(estimatedMebibytes);
    List<StoredPage> pages = new ArrayList<>();
    try (PageStore store =
        new PageStore(
            OWNED_PARTITIONS,
            estimatedMebibytes << 20,
            true,
            new BlockPool(),
            budget,
            createFile(() -> 0))) {
      for (int index = 0; index < 3000; index++) {
        int partition = random.nextInt(OWNED_PARTITIONS.start(), OWNED_PARTITIONS.end());
        int first = partition - random.nextInt(1 << random.nextInt(10));
        int last = partition + random.nextInt(1 << random.nextInt(10));
        byte[] frame = new byte[8 + random.nextInt(index % 50 == 0 ? 600_000 : 8000)];
        random.nextBytes(frame);
        LittleEndian.putInt(frame, 0, frame.length);
        pages.add(
            new StoredPage(index % 7, new TaskRange(first, last + 1), ByteBuffer.wrap(frame)));
        store.addPage(
            index % 7,
            index,
            new PageFrames.Directory(frame.length, 1, first, last),
            new ByteRange(frame, 0, frame.length));
      }
      assertThat(store.usesDisk()).isEqualTo(budgetMebibytes < 200);

      for (int round = 0; round < 20; round++) {
        int start = random.nextInt(OWNED_PARTITIONS.start(), OWNED_PARTITIONS.end());
        TaskRange selected =
            new TaskRange(start, random.nextInt(start, OWNED_PARTITIONS.end()) + 1);
        List<Integer> visited = new ArrayList<>();
        store.readPages(
            selected,
            (sliceIndex, pageIndex, frame) -> {
              StoredPage page = pages.get(pageIndex);
              assertThat(sliceIndex).isEqualTo(page.sliceIndex());
              assertThat(
                      page.frame()
                          .mismatch(ByteBuffer.wrap(frame.bytes(), frame.offset(), frame.length())))
                  .isEqualTo(-1);
              visited.add(pageIndex);
            });
        assertThat(visited.stream().sorted().toList())
            .isEqualTo(
                IntStream.range(0, pages.size())
                    .filter(index -> pages.get(index).partitions().overlaps(selected))
                    .boxed()
                    .toList());
      }
    }
    assertThat(budget.getReservedBytes()).isZero();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void aChunkWithAnotherChecksumIsNotReturned() {
    try (OverflowFile file = createFile(() -> 0)) {
      OverflowFile.Chunk first = file.appendChunk(new ByteRange(new byte[] {1, 2}, 0, 2));
      OverflowFile.Chunk second = file.appendChunk(new ByteRange(new byte[] {1, 3}, 0, 2));

      assertThatThrownBy(
              () ->
                  file.readChunk(
                      new OverflowFile.Chunk(second.offset(), 2, first.checksum()),
                      new ByteWriter()))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("corrupt");
    }
  }

  @Test
  void aSlowDiskGetsNoFurtherWrites() {
    AtomicLong clockNanos = new AtomicLong();
    long writeNanos = OverflowFile.MAX_NANOS_PER_BYTE * OverflowFile.MIN_SAMPLE_BYTES * 2 / 3;
    ByteRange bytes = new ByteRange(new byte[10], 0, 10);
    try (OverflowFile file = createFile(() -> clockNanos.addAndGet(writeNanos))) {
      file.appendChunk(bytes);
      file.appendChunk(bytes);

      assertThatThrownBy(() -> file.appendChunk(bytes))
          .isInstanceOfSatisfying(
              PageStore.RefusedException.class,
              e -> assertThat(e.reason).isEqualTo(PageStore.Refusal.SLOW_DISK));
    }
  }

  private OverflowFile createFile(LongSupplier clockNanos) {
    return new OverflowFile(new LocalSegments(directory, 0), 0, clockNanos);
  }
}
