package io.lineal.shuffle.transport.store;

import static io.lineal.shuffle.transport.store.ReadAhead.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.shuffle.format.SegmentBytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  private static final int FILE_BYTES = 2 * BLOCK_BYTES + 1000;

  private record Read(long offset, int length) {}

  private final List<Read> reads = new ArrayList<>();
  private final AtomicLong clockNanos = new AtomicLong(-5);
  private final ReadAhead readAhead = new ReadAhead(FILE_BYTES, clockNanos::get);
  private final SegmentBytes file =
      new SegmentBytes() {
        @Override
        public void readBytes(long offset, ByteBuffer target) {
          reads.add(new Read(offset, target.remaining()));
        }

        @Override
        public int getPreferredReadBytes() {
          return BLOCK_BYTES;
        }
      };

  @Test
  void loadsEachBlockOnceForSlicesInAnyOrder() throws IOException {
    List<Integer> offsets = new ArrayList<>();
    for (int offset = 0; offset < FILE_BYTES; offset += 5000) {
      offsets.add(offset);
    }
    Collections.shuffle(offsets, new Random(1));
    for (int offset : offsets) {
      readAhead.loadBlocks(file, offset, Math.min(offset + 5000, FILE_BYTES));
    }

    assertThat(reads)
        .containsExactlyInAnyOrder(
            new Read(0, BLOCK_BYTES),
            new Read(BLOCK_BYTES, BLOCK_BYTES),
            new Read(2L * BLOCK_BYTES, 1000));
  }

  @Test
  void loadsABlockAgainForALaterStage() throws IOException {
    readAhead.loadBlocks(file, 0, 100);
    clockNanos.addAndGet(ReadAhead.RELOAD_INTERVAL.toNanos());
    readAhead.loadBlocks(file, 0, 100);

    assertThat(reads).hasSize(2);
  }

  @Test
  void loadsNothingForALargeSlice() throws IOException {
    readAhead.loadBlocks(file, 0, ReadAhead.MAX_SLICE_BYTES + 1);

    assertThat(reads).isEmpty();
  }
}
