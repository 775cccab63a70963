package io.lineal.format.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.file.InputFile;
import io.lineal.core.task.MemoryBudget;
import io.lineal.storage.RangeReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class PinnedFileTest {
  private static final int MIB = 1 << 20;
  private static final byte[] CONTENT = new byte[96 * MIB];

  static {
    new Random(1).nextBytes(CONTENT);
  }

  private final List<FileRange> requests = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void readsEachAnnouncedByteOnce(int budgetMebibytes) throws InterruptedException {
    MemoryBudget budget = new MemoryBudget((long) budgetMebibytes * MIB);
    List<List<FileRange>> groups =
        List.of(
            splitRange(0, 1000, 2000, 3 * MIB, 50 * MIB, 50 * MIB + 10),
            splitRange(50 * MIB + 10, 51 * MIB, 70 * MIB, 96 * MIB));
    try (PinnedFile file = openFile(budget)) {
      groups.forEach(group -> file.announceRanges(group, 1));
      for (List<FileRange> group : groups) {
        for (int step = 0; step < 100; step++) {
          for (FileRange range : group) {
            assertBytes(
                file,
                range.start() + range.getLength() * step / 100,
                range.start() + range.getLength() * (step + 1) / 100);
          }
        }
      }
    }

    assertThat(FileRange.sumLengths(requests)).isEqualTo(CONTENT.length);
    assertThat(requests).hasSizeLessThan(20);
    waitUntil(() -> budget.getReservedBytes() == 0);
  }

  @Test
  void readsAheadWithoutTheReaderAndReleasesTheBudget() throws InterruptedException {
    MemoryBudget budget = new MemoryBudget(1000 * MIB);
    try (PinnedFile file = openFile(budget)) {
      file.announceRanges(splitRange(0, CONTENT.length), 1);

      waitUntil(() -> FileRange.sumLengths(List.copyOf(requests)) == CONTENT.length);
      assertThat(budget.getReservedBytes())
          .isGreaterThanOrEqualTo(CONTENT.length - RequestQueue.UNRESERVED_BYTES);
    }
    waitUntil(() -> budget.getReservedBytes() == 0);
  }

  @Test
  void requestsNothingBeyondTheExpectedShare() {
    try (PinnedFile file = openFile(new MemoryBudget(1000 * MIB))) {
      file.announceRanges(splitRange(0, 48 * MIB, 96 * MIB), 0.1);
      assertBytes(file, 0, 4 * MIB);
      assertBytes(file, 48 * MIB, 52 * MIB);
    }

    assertThat(requests).hasSize(2);
  }

  @Test
  void servesTheIndexesBeforeAFooterFromItsRequest() {
    try (PinnedFile file = openFile(new MemoryBudget(0))) {
      assertBytes(file, CONTENT.length - 5000, CONTENT.length);
      file.announceRanges(splitRange(CONTENT.length - 4000, CONTENT.length - 3000), 1);
      assertBytes(file, CONTENT.length - 4000, CONTENT.length - 3000);
    }

    assertThat(requests).hasSize(1);
  }

  @Test
  void anyOrderOfCallsReturnsTheFilesBytes() throws InterruptedException {
    Random random = new Random(2);
    MemoryBudget budget = new MemoryBudget(200 * MIB);
    try (PinnedFile file = openFile(budget)) {
      for (int i = 0; i < 400; i++) {
        FileRange range = drawRange(random);
        switch (random.nextInt(6)) {
          case 0 ->
              file.announceRanges(
                  List.of(range, drawRange(random), drawRange(random)), random.nextDouble());
          case 1 -> file.prefetchRange(range.start(), (int) Math.min(range.getLength(), 8 * MIB));
          case 2 -> file.discardRange(range);
          default -> assertBytes(file, range.start(), range.end());
        }
      }
    }
    waitUntil(() -> budget.getReservedBytes() == 0);
  }

  private PinnedFile openFile(MemoryBudget budget) {
    RangeReader store =
        (_, _, offset, target) -> {
          requests.add(new FileRange(offset, offset + target.remaining()));
          target.put(CONTENT, (int) offset, target.remaining());
        };
    return new PinnedFile(store, new InputFile("s3://b/k", CONTENT.length, null, Map.of()), budget);
  }

  private static FileRange drawRange(Random random) {
    int length = random.nextInt(1 << (10 + random.nextInt(17)));
    int start = random.nextInt(CONTENT.length - length + 1);
    return new FileRange(start, start + length);
  }

  private static List<FileRange> splitRange(long... offsets) {
    List<FileRange> ranges = new ArrayList<>();
    for (int i = 1; i < offsets.length; i++) {
      ranges.add(new FileRange(offsets[i - 1], offsets[i]));
    }
    return ranges;
  }

  private static void assertBytes(PinnedFile file, long start, long end) {
    byte[] bytes = new byte[(int) (end - start)];
    file.readRange(start, ByteBuffer.wrap(bytes));
    assertThat(Arrays.mismatch(bytes, 0, bytes.length, CONTENT, (int) start, (int) end))
        .isEqualTo(-1);
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }
}
