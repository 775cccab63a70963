package io.lineal.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SegmentSource;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class MessageChannelTest {
  /** The second list is compressed; the first is too small for that, and the third too large. */
  @ParameterizedTest
  @CsvSource({"1, 200", "400, 9700", "120000, 7000000"})
  void aSharedSegmentListArrivesUnchanged(int workerCount, int maxByteCount) throws IOException {
    Random random = new Random(1);
    List<SegmentSource> sources = new ArrayList<>();
    for (int index = 0; index < workerCount; index++) {
      sources.add(
          new SegmentSource(
              new WorkerAddress(
                  Long.toHexString(random.nextLong()),
                  "10.0." + index / 250 + "." + index % 250,
                  7402),
              List.of(
                  new SegmentSource.Segment(
                      new ExecutionId(1, index),
                      new TaskRange(150 * index, 150 * index + 150),
                      index % 7 == 0)),
              index % 3 == 0));
    }
    sources.add(
        new SegmentSource(
            null,
            List.of(
                new SegmentSource.Segment(new ExecutionId(2, 1L << 50), new TaskRange(0, 1), true),
                new SegmentSource.Segment(new ExecutionId(3, 5), new TaskRange(1, 9), false))));
    CoordinatorMessage message =
        new CoordinatorMessage.UpdateSegments(new StageAttempt("job", 1, 1), 60_000, true, sources);
    byte[] frame = MessageChannel.compressMessage(message);

    assertThat(frame.length)
        .isLessThanOrEqualTo(maxByteCount)
        .isLessThanOrEqualTo(MessageChannel.encodeMessage(message).length);
    try (Listener listener =
            Listener.startListening(
                ConnectionTest.ANY_PORT, TransportSecurity.NONE, peer -> peer.sendFrame(frame));
        MessageChannel channel =
            new MessageChannel(
                Connection.connectTo(
                    listener.getAddress(), TransportSecurity.NONE, Duration.ofSeconds(20)),
                Thread.ofVirtual())) {
      assertThat(channel.receiveMessage(CoordinatorMessage.class)).isEqualTo(message);
    }
  }
}
