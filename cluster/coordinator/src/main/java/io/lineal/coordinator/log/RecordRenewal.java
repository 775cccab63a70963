package io.lineal.coordinator.log;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.Threads;
import io.lineal.core.error.LinealException;
import io.lineal.storage.log.ReservedRecord;
import java.time.Duration;

/** Keeps an unused {@link ReservedRecord} in the store, with a delay after a failed write. */
final class RecordRenewal {
  private static final Duration RETRY_DELAY = Duration.ofMinutes(1);

  private final ReservedRecord record;
  private final CoordinatorClock clock;
  private long nextRenewalNanos;

  RecordRenewal(ReservedRecord record, CoordinatorClock clock) {
    this.record = record;
    this.clock = clock;
    nextRenewalNanos = clock.readNanos();
  }

  void renewIfDue() {
    if (record.needsRenewal() && clock.readNanos() - nextRenewalNanos >= 0) {
      try {
        record.renewRecord();
      } catch (LinealException e) {
        Threads.logFailure(e);
        nextRenewalNanos = clock.readNanos() + RETRY_DELAY.toNanos();
      }
    }
  }
}
