package io.lineal.shuffle.transport.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.task.MemoryBudget;
import io.lineal.rpc.Connection;
import io.lineal.rpc.Listener;
import io.lineal.rpc.TransportSecurity;
import io.lineal.shuffle.format.SegmentFile;
import io.lineal.shuffle.format.SliceSink;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.transport.store.LocalSegments;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SliceSenderTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @ParameterizedTest
  @ValueSource(ints = {0, SliceSender.POOLED_BUFFER_COUNT})
  void elementsOfAnySizeArriveIntactWhileOtherResponsesHoldBuffers(
      int heldBufferCount, @TempDir Path directory) throws IOException {
    byte[] content = new byte[16 << 20];
    new Random(1).nextBytes(content);
    Path path = Files.write(directory.resolve("segment"), content);
    Listener.Handler handler =
        peer -> {
          List<SliceSender> otherSenders =
              Stream.generate(() -> new SliceSender(peer)).limit(heldBufferCount).toList();
          try (SliceSender sender = new SliceSender(peer);
              SegmentFile file = SegmentFile.openFile(path)) {
            sendContent(sender, content, file);
          } finally {
            otherSenders.forEach(SliceSender::close);
          }
        };
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    SliceSink sink =
        new SliceSink() {
          @Override
          public void beginSlice(ByteRange header, long rowCount) {
            assertThat(rowCount).isEqualTo(received.size());
            addPages(header);
          }

          @Override
          public void addPages(ByteRange pages) {
            received.write(pages.bytes(), pages.offset(), pages.length());
          }
        };
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Listener listener = Listener.startListening(address, TransportSecurity.NONE, handler);
        Connection connection =
            Connection.connectTo(listener.getAddress(), TransportSecurity.NONE, TIMEOUT);
        ShuffleResponse response =
            new ShuffleResponse(
                connection,
                new PollingWait(() -> TIMEOUT),
                new LargePageReceiver(
                    new MemoryBudget(550_000), new LocalSegments(directory, 0)))) {
      assertThat(response.readSlices(sink)).isTrue();
    }
    assertThat(Arrays.mismatch(received.toByteArray(), content)).isEqualTo(-1);
  }

  /** Tiny elements put prefixes at the buffer's end, and the later ones span several buffers. */
  private static void sendContent(SliceSender sender, byte[] content, SegmentFile file)
      throws IOException {
    Random random = new Random(2);
    int offset = 0;
    while (offset < content.length) {
      int maxLength = offset < 1 << 20 ? 30 : 600_000;
      int length = Math.min(content.length - offset, 1 + random.nextInt(maxLength));
      switch (random.nextInt(3)) {
        case 0 -> sender.beginSlice(new ByteRange(content, offset, length), offset);
        case 1 -> sender.addPages(new ByteRange(content, offset, length));
        default -> sender.transferPages(file, offset, length);
      }
      offset += length;
    }
    sender.endSegment(true);
    sender.flushBuffer();
  }
}
