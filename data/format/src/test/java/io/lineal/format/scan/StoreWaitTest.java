package io.lineal.format.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.InputFile;
import io.lineal.core.task.Cancellation;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.RangeReader;
import io.lineal.storage.StoreWaits;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class StoreWaitTest {
  private static final InputFile INPUT_FILE = new InputFile("s3://input/a", 1000, null, Map.of());

  private final StoreWaits waits = new StoreWaits(new MemoryStore());
  private final CountDownLatch requestEnd = new CountDownLatch(1);

  @Test
  void blockedBatchReportsItsServerAndItsCancellationEndsTheRequest() throws InterruptedException {
    RangeReader stalledStore = (_, _, _, _) -> awaitCancellation();
    Runnable cancelOnceBlocked =
        () -> {
          if (waits.findLongestWait() != null) {
            throw new LinealException(ErrorCode.CANCELLED, "cancelled by the test");
          }
        };

    try (PinnedFile file = new PinnedFile(stalledStore, INPUT_FILE)) {
      file.prefetchRange(0, 100);
      assertThatThrownBy(
              () ->
                  Cancellation.runWithCheck(
                      cancelOnceBlocked, () -> waits.recordWaits(() -> readStart(file))))
          .hasMessageContaining("cancelled by the test");
      assertThat(requestEnd.getCount()).isOne();
    }

    requestEnd.await();
    assertThat(waits.findLongestWait().server()).isEqualTo("s3://input#0");
  }

  private static ByteBuffer readStart(PinnedFile file) {
    ByteBuffer target = ByteBuffer.allocate(100);
    file.readRange(0, target);
    return target;
  }

  private void awaitCancellation() {
    try {
      while (true) {
        Cancellation.checkCancelled();
        LockSupport.parkNanos(1_000_000);
      }
    } finally {
      requestEnd.countDown();
    }
  }
}
