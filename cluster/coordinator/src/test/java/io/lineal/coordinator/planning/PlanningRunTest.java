package io.lineal.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.task.Cancellation;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PlanningRunTest {
  @Test
  @Timeout(60)
  void endsThePlanningAtItsCpuLimit() throws InterruptedException {
    CountDownLatch planningEnded = new CountDownLatch(1);

    assertThatThrownBy(
            () ->
                new PlanningRun(Duration.ofMillis(100))
                    .runPlanning(
                        () -> {
                          try {
                            while (true) {
                              Cancellation.checkCancelled();
                            }
                          } finally {
                            planningEnded.countDown();
                          }
                        }))
        .hasMessageContaining("of CPU time");
    planningEnded.await();
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void cancelledPlanningsOnAHungStoreLeaveTheirPermitsToOthers() {
    CountDownLatch storeReturned = new CountDownLatch(1);
    try {
      for (int index = 0; index < 10; index++) {
        AtomicBoolean hasStarted = new AtomicBoolean();
        assertThatThrownBy(
                () ->
                    Cancellation.runWithCheck(
                        () -> {
                          if (hasStarted.get()) {
                            throw new IllegalStateException("planning timeout");
                          }
                        },
                        () ->
                            new PlanningRun(PlanningRun.MAX_CPU_TIME)
                                .runPlanning(
                                    () -> {
                                      hasStarted.set(true);
                                      storeReturned.await();
                                      throw new IOException("store error");
                                    })))
            .hasMessage("planning timeout");
      }
    } finally {
      storeReturned.countDown();
    }
  }
}
