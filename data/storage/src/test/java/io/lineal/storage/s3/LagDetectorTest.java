package io.lineal.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LagDetectorTest {
  private static final long TOTAL_BYTES = 100 << 20;
  private static final long SECOND_NANOS = 1_000_000_000;

  private final LagDetector detector = new LagDetector();

  @ParameterizedTest
  @CsvSource({
    "1.5, 0, 0, false",
    "2, 0, 0, true",
    "2.1, 2.1, 60, false",
    "3, 3, 30, true",
    "5, 5, 95, false",
    "5, 1, 95, true"
  })
  void restartsOnlyWhatHasLostMoreThanANewTransferTakesAndWouldEndLater(
      double ageSeconds, double progressSeconds, int percent, boolean expected) throws IOException {
    finishTransfers(4);

    ObjectTransfer transfer = startTransfer(percent, progressSeconds);

    assertThat(detector.isLagging(transfer, (long) (ageSeconds * SECOND_NANOS)))
        .isEqualTo(expected);
  }

  @Test
  void restartsNothingWithoutEnoughFinishedTransfers() throws IOException {
    finishTransfers(3);

    assertThat(detector.isLagging(startTransfer(0, 0), 100 * SECOND_NANOS)).isFalse();
  }

  @Test
  void restartsNothingWhileAllRunningTransfersAreSlow() throws IOException {
    finishTransfers(4);
    ObjectTransfer transfer = startTransfer(10, 5);
    startTransfer(12, 5);
    assertThat(detector.isLagging(transfer, 10 * SECOND_NANOS)).isFalse();

    ObjectTransfer fast = new ObjectTransfer(TOTAL_BYTES, 9 * SECOND_NANOS);
    detector.startTransfer(fast);
    fast.addBytes(TOTAL_BYTES / 100 * 90, 10 * SECOND_NANOS);
    assertThat(detector.isLagging(transfer, 10 * SECOND_NANOS)).isTrue();
  }

  @Test
  void bodyIsEitherAbortedOrCompleted() throws IOException {
    AtomicInteger abortCount = new AtomicInteger();
    ObjectTransfer complete = startTransfer(100, 0);
    ObjectTransfer incomplete = startTransfer(50, 0);
    complete.setAbortAction(abortCount::incrementAndGet);
    incomplete.setAbortAction(abortCount::incrementAndGet);

    complete.abortTransfer();
    incomplete.abortTransfer();

    assertThat(abortCount).hasValue(1);
    assertThat(complete.isAborted()).isFalse();
    assertThatIOException().isThrownBy(() -> incomplete.addBytes(TOTAL_BYTES / 2, 0));
    assertThat(incomplete.isBodyComplete()).isFalse();
  }

  /** Each takes one second. */
  private void finishTransfers(int count) throws IOException {
    for (int i = 0; i < count; i++) {
      detector.finishTransfer(startTransfer(100, 1), SECOND_NANOS);
    }
  }

  private ObjectTransfer startTransfer(int percent, double progressSeconds) throws IOException {
    ObjectTransfer transfer = new ObjectTransfer(TOTAL_BYTES, 0);
    detector.startTransfer(transfer);
    transfer.addBytes(TOTAL_BYTES * percent / 100, (long) (progressSeconds * SECOND_NANOS));
    return transfer;
  }
}
