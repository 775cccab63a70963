package io.lineal.worker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.functions.user.BlockingCall;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UserCodeWatchdogTest {
  private final Semaphore commonPoolPermits = new Semaphore(0);

  /** A user function's parallel stream can occupy every thread of the common pool. */
  @BeforeEach
  void blockCommonPool() {
    for (int index = 0; index < 2 * ForkJoinPool.getCommonPoolParallelism() + 2; index++) {
      ForkJoinPool.commonPool().execute(commonPoolPermits::acquireUninterruptibly);
    }
  }

  @AfterEach
  void releaseCommonPool() {
    commonPoolPermits.release(Integer.MAX_VALUE);
  }

  @Test
  void releasesTheSlotButInterruptsOnlyOnceTheJobHasEnded() throws Exception {
    AtomicBoolean jobEnded = new AtomicBoolean();
    UserCodeWatchdog watchdog = new UserCodeWatchdog(jobEnded::get);
    CompletableFuture<String> firstEvent = new CompletableFuture<>();
    CompletableFuture<Boolean> reportsOutcome = new CompletableFuture<>();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              watchdog.startWatching(() -> firstEvent.complete("abandoned"));
              watchdog.recordCancellation();
              BlockingCall.waitForInterrupt(() -> firstEvent.complete("interrupted"));
              reportsOutcome.complete(watchdog.stopWatching());
            });

    assertThat(firstEvent.get(60, SECONDS)).isEqualTo("abandoned");

    jobEnded.set(true);

    assertThat(reportsOutcome.get(60, SECONDS)).isFalse();
  }
}
