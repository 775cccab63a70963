package io.lineal.coordinator.election;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.CoordinatorRegistration;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.coordinator.common.Threads;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Rewrites this coordinator's presence object until it is closed, then deletes it. */
public final class RegistrationPublisher implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(RegistrationPublisher.class.getName());

  private final Store store;
  private final String uri;
  private final LongFunction<CoordinatorRegistration> presenceFactory;
  private final ScheduledExecutorService executor = Threads.createScheduledExecutor("presence");
  private final IdleSchedule schedule;
  private long sequence;

  public RegistrationPublisher(
      Store store,
      String uri,
      LongFunction<CoordinatorRegistration> presenceFactory,
      CoordinatorClock clock) {
    schedule = new IdleSchedule(clock);
    this.store = store;
    this.uri = uri;
    this.presenceFactory = presenceFactory;
  }

  /**
   * Returns once the first heartbeat is durable. Later ones are omitted while {@code isPaused}, and
   * within {@code minInterval} of the previous one.
   */
  public void startPublishing(
      Duration interval, BooleanSupplier isPaused, Supplier<Duration> minInterval) {
    writePresence();
    Threads.repeatTask(
        executor,
        interval,
        interval,
        () -> {
          if (!isPaused.getAsBoolean()) {
            schedule.runIfDue(minInterval.get(), this::writePresence);
          }
        });
  }

  Duration getTimeSinceHeartbeat() {
    return schedule.getTimeSinceSuccess();
  }

  @Override
  public void close() {
    executor.close();
    try {
      store.deleteObjects(List.of(uri));
    } catch (LinealException e) {
      LOG.log(Level.WARNING, "Cannot delete " + uri + ": " + e.getMessage());
    }
  }

  private void writePresence() {
    StoredJson.writeObject(store, uri, presenceFactory.apply(++sequence));
  }
}
