package io.lineal.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lineal.storage.RangeReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class InputCacheTest {
  private static final int RANGE_BYTES = 600_000;
  private static final int RANGE_COUNT = 5;
  private static final int OBJECT_BYTES = RANGE_COUNT * RANGE_BYTES;

  enum Damage {
    FLIPPED_BIT,
    TRUNCATED,
    DELETED,
    OTHER_RANGE
  }

  @TempDir Path directory;

  private final byte[] content = new byte[OBJECT_BYTES];
  private final AtomicLong storeBytes = new AtomicLong();
  private final AtomicInteger fileNumber = new AtomicInteger();
  private final AtomicLong clockNanos = new AtomicLong();
  private long diskCapacityBytes = Long.MAX_VALUE;
  private long storeNanosPerRange;
  private long writeNanosPerRange;
  private long nanosPerClockRead;
  private Runnable requestListener = () -> {};
  private InputCache cache;

  @BeforeEach
  void createCache() {
    new Random(1).nextBytes(content);
    RangeReader store =
        (_, _, offset, target) -> {
          requestListener.run();
          storeBytes.addAndGet(target.remaining());
          clockNanos.addAndGet(storeNanosPerRange);
          target.put(content, (int) offset, target.remaining());
        };
    InputCache.Disk disk =
        new InputCache.Disk() {
          @Override
          public Path allocatePath() {
            clockNanos.addAndGet(writeNanosPerRange);
            return directory.resolve(String.valueOf(fileNumber.getAndIncrement()));
          }

          @Override
          public long getSpareBytes() {
            return diskCapacityBytes
                - listFiles().stream().mapToLong(file -> file.toFile().length()).sum();
          }
        };
    cache = new InputCache(store, disk, () -> clockNanos.addAndGet(nanosPerClockRead));
  }

  @Test
  void secondScanReadsNothingFromTheStoreWhateverItsRanges() {
    scanObject(cache::readAndKeepRange, "a");

    readRandomRanges(cache::readRange, 2);

    assertThat(storeBytes).hasValue(OBJECT_BYTES);
  }

  @Test
  void discardedObjectsFreeTheirFilesAndComeFromTheStore() {
    scanObject(cache::readAndKeepRange, "clicks/a");
    scanObject(cache::readAndKeepRange, "clicks2/a");
    storeBytes.set(0);

    cache.discardObjects(Set.of("clicks/a"));

    assertThat(listFiles()).hasSize(RANGE_COUNT);
    scanObject(cache::readRange, "clicks2/a");
    assertThat(storeBytes).hasValue(0);
    scanObject(cache::readRange, "clicks/a");
    assertThat(storeBytes).hasValue(OBJECT_BYTES);
  }

  @Test
  void onlyTheMissingPartOfARangeIsRequested() {
    assertRange(cache::readAndKeepRange, "a", 0, 1000);
    assertRange(cache::readAndKeepRange, "a", 5000, 1000);
    storeBytes.set(0);

    assertRange(cache::readRange, "a", 500, 5000);

    assertThat(storeBytes).hasValue(4000);
    assertThat(listFiles()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"1000, 0", "600000, 600000"})
  void onlyALongCachedRangeDividesARequest(int cachedBytes, int savedBytes) {
    assertRange(cache::readAndKeepRange, "a", RANGE_BYTES, cachedBytes);
    storeBytes.set(0);

    assertRange(cache::readRange, "a", 0, OBJECT_BYTES);

    assertThat(storeBytes).hasValue(OBJECT_BYTES - savedBytes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readWaitsForARunningRequestAndRepeatsAFailedOne(boolean fails) throws Exception {
    FutureTask<?> read =
        new FutureTask<>(() -> assertRange(cache::readRange, "a", 0, 2 * RANGE_BYTES), null);
    requestListener =
        () -> {
          requestListener = () -> {};
          Thread reader = Thread.ofPlatform().start(read);
          while (reader.isAlive() && reader.getState() != Thread.State.TIMED_WAITING) {
            LockSupport.parkNanos(1_000_000);
          }
          if (fails) {
            throw new IllegalStateException("Simulated outage");
          }
        };

    Throwable failure = catchThrowable(() -> cache.fillRange("a", "v1", 0, RANGE_BYTES, 1 << 20));
    read.get();

    assertThat(failure != null).isEqualTo(fails);
    assertThat(storeBytes).hasValue(2 * RANGE_BYTES);
  }

  @Test
  void fillingRequestsEachMissingByteOnce() {
    assertRange(cache::readAndKeepRange, "a", 1000, 500);
    assertRange(cache::readAndKeepRange, "a", 700_000, 900_000);

    for (long offset = 0; offset < OBJECT_BYTES; ) {
      offset = cache.fillRange("a", "v1", offset, OBJECT_BYTES, 300_000);
    }

    assertThat(storeBytes).hasValue(OBJECT_BYTES);
    readRandomRanges(cache::readRange, 2);
    assertThat(storeBytes).hasValue(OBJECT_BYTES);
  }

  @Test
  void hasNoRoomOnASmallOrSlowDisk() {
    assertRange(cache::readAndKeepRange, "a", 0, 1000);
    diskCapacityBytes = 1500;
    assertThat(cache.hasRoom(500)).isTrue();
    assertThat(cache.hasRoom(501)).isFalse();

    diskCapacityBytes = Long.MAX_VALUE;
    writeNanosPerRange = 1_000_000_000;
    assertRange(cache::readAndKeepRange, "a", 1000, 1000);
    assertThat(cache.hasRoom(500)).isFalse();
  }

  @Test
  void otherObjectsAndVersionsAreMisses() {
    scanObject(cache::readAndKeepRange, "a");
    new Random(2).nextBytes(content);

    scanObject(cache::readRange, "b");
    scanObject((uri, _, offset, target) -> cache.readRange(uri, "v2", offset, target), "a");

    assertThat(storeBytes).hasValue(3L * OBJECT_BYTES);
  }

  @ParameterizedTest
  @EnumSource
  void damagedFileIsReplacedByTheStore(Damage damage) throws IOException {
    scanObject(cache::readAndKeepRange, "a");
    Path file = directory.resolve("2");
    byte[] bytes = Files.readAllBytes(file);
    bytes[300_000] ^= 1;
    switch (damage) {
      case FLIPPED_BIT -> Files.write(file, bytes);
      case TRUNCATED -> Files.write(file, Arrays.copyOf(bytes, 1000));
      case DELETED -> Files.delete(file);
      case OTHER_RANGE -> Files.write(file, Files.readAllBytes(directory.resolve("1")));
    }

    assertRange(cache::readRange, "a", 2 * RANGE_BYTES + 299_990, 20);
    scanObject(cache::readRange, "a");

    assertThat(storeBytes).hasValue(OBJECT_BYTES + 20 + RANGE_BYTES);
    assertThat(file).doesNotExist();
  }

  @Test
  void failedWriteCostsOnlyTheHit() throws IOException {
    Files.delete(directory);
    assertRange(cache::readAndKeepRange, "a", 0, RANGE_BYTES);
    Files.createDirectory(directory);

    scanObject(cache::readAndKeepRange, "a");

    assertThat(storeBytes).hasValue(OBJECT_BYTES + RANGE_BYTES);
  }

  @Test
  void takesOnlySpareSpaceAndGivesItBack() {
    diskCapacityBytes = OBJECT_BYTES + 2 * RANGE_BYTES;
    scanObject(cache::readAndKeepRange, "a");
    scanObject(cache::readAndKeepRange, "b");
    cache.evictExcess();
    assertThat(listFiles()).hasSize(RANGE_COUNT + 2);

    diskCapacityBytes--;
    cache.evictExcess();

    assertThat(listFiles()).hasSize(RANGE_COUNT);
    storeBytes.set(0);
    scanObject(cache::readRange, "a");
    scanObject(cache::readRange, "b");
    assertThat(storeBytes).hasValue(OBJECT_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"400, 5", "800, 2", "5000, 1"})
  void stopsWritingWhereTheDiskCostsMoreThanTheStore(long writeMillis, int expectedFileCount) {
    storeNanosPerRange = 1_000_000_000;
    writeNanosPerRange = writeMillis * 1_000_000;

    scanObject(cache::readAndKeepRange, "a");

    assertThat(listFiles()).hasSize(expectedFileCount);
  }

  @Test
  void stopsReadingWhereTheDiskIsSlowerThanTheStore() {
    scanObject(cache::readAndKeepRange, "a");
    nanosPerClockRead = 2_000_000_000;

    assertRange(cache::readRange, "a", 0, OBJECT_BYTES);

    assertThat(storeBytes).hasValue(2L * OBJECT_BYTES - RANGE_BYTES);
  }

  @Test
  void concurrentOverlappingReadsAreCorrectAndCloseLeavesNoFile() {
    IntStream.range(0, 8)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                8,
                seed -> {
                  readRandomRanges(cache::readAndKeepRange, seed);
                  if (seed == 3) {
                    cache.close();
                  }
                  return seed;
                }))
        .forEach(_ -> {});
    scanObject(cache::readAndKeepRange, "a");

    assertThat(fileNumber).hasPositiveValue();
    assertThat(listFiles()).isEmpty();
  }

  private void scanObject(RangeReader reader, String uri) {
    for (int offset = 0; offset < OBJECT_BYTES; offset += RANGE_BYTES) {
      assertRange(reader, uri, offset, RANGE_BYTES);
    }
  }

  private void readRandomRanges(RangeReader reader, long seed) {
    Random random = new Random(seed);
    for (int i = 0; i < 50; i++) {
      int length = 1 + random.nextInt(1 << random.nextInt(22));
      assertRange(reader, "a", random.nextInt(OBJECT_BYTES - length + 1), length);
    }
  }

  private void assertRange(RangeReader reader, String uri, int offset, int length) {
    ByteBuffer target = ByteBuffer.allocate(length + 7).position(7);
    reader.readRange(uri, "v1", offset, target);
    assertThat(target.hasRemaining()).isFalse();
    assertThat(Arrays.mismatch(target.array(), 7, length + 7, content, offset, offset + length))
        .isEqualTo(-1);
  }

  private List<Path> listFiles() {
    try (Stream<Path> files = Files.exists(directory) ? Files.list(directory) : Stream.empty()) {
      return files.toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
