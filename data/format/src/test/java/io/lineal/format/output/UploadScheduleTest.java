package io.lineal.format.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class UploadScheduleTest {
  /** The permit of such a file outlasts the test. */
  private static final long LARGE_BYTES = 1L << 30;

  private final UploadSchedule schedule = UploadSchedule.createForShardedBucket(1);
  private final Semaphore startedUploads = new Semaphore(0);
  private final CompletableFuture<Boolean> storeReply = new CompletableFuture<>();

  @AfterEach
  void finishUploads() {
    storeReply.complete(true);
  }

  @Test
  void thirdLargeUploadWaitsAndASmallOneDoesNot() throws InterruptedException {
    startUpload(LARGE_BYTES);
    startUpload(LARGE_BYTES);
    startedUploads.acquire(2);

    Thread third = startUpload(LARGE_BYTES);
    while (third.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }

    assertThat(startedUploads.availablePermits()).isZero();
    assertThat(schedule.runUpload(1000, () -> true)).isTrue();
    storeReply.complete(true);
    third.join();
    assertThat(startedUploads.availablePermits()).isOne();
  }

  @Test
  void stalledUploadsReturnTheirPermits() throws InterruptedException {
    startUpload(2 << 20);
    startUpload(2 << 20);
    startedUploads.acquire(2);

    assertThat(schedule.runUpload(LARGE_BYTES, () -> true)).isTrue();
  }

  private Thread startUpload(long byteCount) {
    return Thread.startVirtualThread(
        () ->
            schedule.runUpload(
                byteCount,
                () -> {
                  startedUploads.release();
                  return storeReply.join();
                }));
  }
}
