package io.lineal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class CpuClockTest {
  private static final long BUSY_CPU_NANOS = 300_000_000;

  private final CpuClock clock = new CpuClock();

  @Test
  void anIdleJobDoesNotTakeTheTimeOfABusyOne() throws Exception {
    try (ExecutorService busyThread = Executors.newSingleThreadExecutor()) {
      clock.startBatch();
      Thread busy = busyThread.submit(this::startBusyBatch).get();
      long idleNanos = clock.getProcessNanos(Thread.currentThread());
      clock.finishBatch();
      assertThat(clock.getProcessNanos(busy)).isGreaterThan(idleNanos);
    }
  }

  private Thread startBusyBatch() {
    clock.startBatch();
    while (clock.getThreadNanos() < BUSY_CPU_NANOS) {
      Thread.onSpinWait();
    }
    return Thread.currentThread();
  }
}
