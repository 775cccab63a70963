package io.lineal.coordinator.commit;

import com.google.common.cache.CacheBuilder;
import io.lineal.scheduler.api.Event;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Reports the steps of catalog updates. An update is repeated from its start, so a step counts only
 * if no earlier attempt has come as far; otherwise a lasting failure would never time out.
 */
final class CatalogProgress {
  private static final int MAX_JOB_COUNT = 10_000;

  private final Consumer<Event> eventConsumer;
  private final Map<String, AtomicLong> maxStepCountsByJob =
      CacheBuilder.newBuilder().maximumSize(MAX_JOB_COUNT).<String, AtomicLong>build().asMap();

  CatalogProgress(Consumer<Event> eventConsumer) {
    this.eventConsumer = eventConsumer;
  }

  /** Returns the listener that one attempt calls after each step, from any thread. */
  Runnable startAttempt(String jobId) {
    AtomicLong maxStepCount = maxStepCountsByJob.computeIfAbsent(jobId, _ -> new AtomicLong());
    AtomicLong stepCount = new AtomicLong();
    return () -> {
      long count = stepCount.incrementAndGet();
      if (maxStepCount.getAndAccumulate(count, Math::max) < count) {
        eventConsumer.accept(new Event.CatalogUpdateAdvanced(jobId));
      }
    };
  }
}
