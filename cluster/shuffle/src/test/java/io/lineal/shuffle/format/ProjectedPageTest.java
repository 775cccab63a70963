package io.lineal.shuffle.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.CorruptFrameException;
import io.lineal.core.task.MemoryBudget;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.transport.store.LocalSegment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProjectedPageTest {
  private static final int FRAME_OFFSET = 7;

  /** The directory, and then the columns. */
  private static final int[] CHUNK_LENGTHS = {9, 300_000, 0, 5, 600_000};

  private static final int COLUMN_COUNT = CHUNK_LENGTHS.length - 1;

  private final Random random = new Random(1);
  private final byte[] file = createFile();

  @Test
  void equalsTheProjectionInMemoryForAnyColumnsAndReads() throws IOException {
    ByteRange frame = new ByteRange(file, FRAME_OFFSET, file.length - FRAME_OFFSET);
    for (int mask = 0; mask < 1 << COLUMN_COUNT; mask++) {
      int selected = mask;
      List<Integer> columns =
          IntStream.range(0, COLUMN_COUNT).filter(i -> (selected >> i & 1) == 1).boxed().toList();
      ByteRange expected = PageFrames.projectFrames(frame, columns, new ByteWriter());
      ByteWriter buffer = new ByteWriter();
      ProjectedPage page = projectPage(columns, buffer);
      byte[] actual = new byte[page.getLength()];
      for (int offset = 0; offset < actual.length; ) {
        boolean isNearAnEnd = offset < 40 || actual.length - offset < 40;
        int count = 1 + random.nextInt(isNearAnEnd ? 3 : actual.length - offset - 30);
        count = Math.min(count, actual.length - offset);
        page.readBytes(offset, ByteBuffer.wrap(actual, offset, count));
        offset += count;
      }
      assertThat(Arrays.mismatch(actual, Arrays.copyOf(expected.bytes(), expected.length())))
          .isEqualTo(-1);
      assertThat(buffer.getBytes().length).isLessThan(frame.length() / 3);
    }
  }

  @Test
  void rejectsDamageAnywhereInTheStoredFrame() {
    int[] positions =
        IntStream.concat(
                IntStream.of(200_000, 700_000),
                IntStream.concat(
                    IntStream.range(FRAME_OFFSET, 40),
                    IntStream.range(file.length - 12, file.length)))
            .toArray();
    for (int position : positions) {
      for (int flippedBits : new int[] {1, 0x80, 0xFF}) {
        file[position] ^= (byte) flippedBits;
        assertThatThrownBy(() -> projectPage(List.of(0, 2), new ByteWriter()))
            .isInstanceOf(CorruptFrameException.class);
        file[position] ^= (byte) flippedBits;
      }
    }
  }

  private ProjectedPage projectPage(List<Integer> columns, ByteWriter buffer) throws IOException {
    SegmentBytes source = new LocalSegment.MemoryCopy(file, new MemoryBudget(0));
    return new ProjectedPage(
        source, FRAME_OFFSET, file.length - FRAME_OFFSET, COLUMN_COUNT, columns, buffer);
  }

  private byte[] createFile() {
    List<ByteRange> chunks = new ArrayList<>();
    for (int length : CHUNK_LENGTHS) {
      byte[] chunk = new byte[length];
      random.nextBytes(chunk);
      chunks.add(new ByteRange(chunk, 0, length));
    }
    ByteWriter output = new ByteWriter();
    output.allocateBytes(FRAME_OFFSET);
    PageFrames.writeFrame(chunks, output);
    return output.toByteArray();
  }
}
