package io.lineal.shuffle.transport.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.format.Selection;
import java.net.ProtocolException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RequestCodecTest {
  private static final StageAttempt STAGE = new StageAttempt("jöb", 300, 2);
  private static final List<BatchId> IDS =
      List.of(
          new BatchId(STAGE, new ExecutionId(7, 1_799_573_122_178_039L), new TaskRange(500, 650)),
          new BatchId(STAGE, new ExecutionId(8, 3), new TaskRange(0, 1)),
          new BatchId(STAGE, new ExecutionId(1, Long.MAX_VALUE), new TaskRange(1, 60_000)));

  static List<ShuffleRequest> listRequests() {
    return List.of(
        new ShuffleRequest.ReadSlices(
            "a", IDS, new Selection(new TaskRange(5, 9), List.of(0, 200))),
        new ShuffleRequest.RelaySlices(
            "b", IDS, new Selection(Selection.ALL_PARTITIONS, List.of())),
        new ShuffleRequest.CopySegments("c", IDS, null),
        new ShuffleRequest.CopySegments("d", IDS, new WorkerAddress("e", "::1", 65_535)));
  }

  @ParameterizedTest
  @MethodSource("listRequests")
  void aRequestArrivesUnchanged(ShuffleRequest request) throws ProtocolException {
    assertThat(RequestCodec.decodeRequest(RequestCodec.encodeRequest(request))).isEqualTo(request);
  }

  @ParameterizedTest
  @MethodSource("listRequests")
  void eachTruncationIsRefused(ShuffleRequest request) {
    byte[] bytes = RequestCodec.encodeRequest(request);
    for (int length = 0; length < bytes.length; length++) {
      byte[] prefix = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> RequestCodec.decodeRequest(prefix))
          .isInstanceOf(ProtocolException.class);
    }
  }

  @Test
  void segmentsOfTwoAttemptsAreRefused() {
    BatchId other =
        new BatchId(new StageAttempt("jöb", 300, 3), new ExecutionId(7, 1), new TaskRange(0, 1));
    ShuffleRequest request =
        new ShuffleRequest.CopySegments("a", List.of(IDS.getFirst(), other), null);

    assertThatThrownBy(() -> RequestCodec.encodeRequest(request))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
