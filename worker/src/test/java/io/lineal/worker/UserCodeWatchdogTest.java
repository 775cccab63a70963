package io.lineal.worker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.functions.user.BlockingCall;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class UserCodeWatchdogTest {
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
