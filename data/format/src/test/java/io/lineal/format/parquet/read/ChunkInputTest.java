package io.lineal.format.parquet.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.file.InputFile;
import io.lineal.format.scan.PinnedFile;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChunkInputTest {
  @Test
  void returnsTheFileBytesAfterAnySequenceOfOperations(@TempDir Path directory) throws IOException {
    Random random = new Random(1);
    byte[] content = new byte[8 << 20];
    random.nextBytes(content);
    String uri = Uris.normalizeUri(Files.write(directory.resolve("chunk"), content).toString());
    PinnedFile file =
        new PinnedFile(Stores.create(), new InputFile(uri, content.length, null, Map.of()));
    ChunkInput input = new ChunkInput(file, 0, content.length, 10_000);

    for (int position = 0; position < content.length; ) {
      int length = Math.min(random.nextInt(1 << random.nextInt(17)), content.length - position);
      switch (random.nextInt(5)) {
        case 0 -> input.skipBytes(length);
        case 1 -> {
          assertThat(input.readSlice(length)).isEqualTo(ByteBuffer.wrap(content, position, length));
          input.shrinkWindow();
        }
        case 2 -> {
          byte[] target = new byte[length];
          length = input.readBuffered(target, 0, length);
          assertThat(ByteBuffer.wrap(target, 0, length))
              .isEqualTo(ByteBuffer.wrap(content, position, length));
        }
        case 3 -> {
          length = -Math.min(length, position);
          input.rewindBytes(-length);
        }
        default -> {
          length = 1;
          assertThat(input.read()).isEqualTo(content[position] & 0xFF);
        }
      }
      position += length;
      assertThat(input.getRemaining()).isEqualTo(content.length - position);
    }
  }
}
