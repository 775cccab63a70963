package io.lineal.table.catalog.rest;

import io.lineal.core.error.LinealException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A credential that is renewed after half of its lifetime. Until it expires, one caller at a time
 * tries that, and neither a slow nor a failed renewal affects the others.
 */
final class RenewedValue<T> {
  /** A class, because the text of a record would show the value. */
  static final class Lease<T> {
    private final T value;
    private final long lifetimeNanos;

    Lease(T value, Duration lifetime) {
      this.value = value;
      lifetimeNanos =
          Math.clamp(lifetime.toSeconds(), 1, Duration.ofDays(1).toSeconds()) * 1_000_000_000;
    }
  }

  private record State<T>(Lease<T> lease, long renewalNanos, long expiryNanos) {}

  private final Supplier<Lease<T>> loader;
  private final LongSupplier nanoClock;
  private final ReentrantLock renewalLock = new ReentrantLock();
  private final AtomicReference<@Nullable State<T>> state = new AtomicReference<>();

  RenewedValue(Supplier<Lease<T>> loader, LongSupplier nanoClock) {
    this.loader = loader;
    this.nanoClock = nanoClock;
  }

  T getValue() {
    State<T> current = findValidState();
    if (current == null) {
      renewalLock.lock();
    } else if (nanoClock.getAsLong() - current.renewalNanos() < 0 || !renewalLock.tryLock()) {
      return current.lease().value;
    }
    try {
      return renewValue();
    } finally {
      renewalLock.unlock();
    }
  }

  void discardValue(Predicate<T> isRefused) {
    State<T> current = state.get();
    if (current != null && isRefused.test(current.lease().value)) {
      state.compareAndSet(current, null);
    }
  }

  private T renewValue() {
    State<T> current = findValidState();
    long startNanos = nanoClock.getAsLong();
    if (current != null && startNanos - current.renewalNanos() < 0) {
      return current.lease().value;
    }
    try {
      Lease<T> lease = loader.get();
      state.set(
          new State<>(
              lease, startNanos + lease.lifetimeNanos / 2, startNanos + lease.lifetimeNanos));
      return lease.value;
    } catch (LinealException e) {
      if (current == null) {
        throw e;
      }
      long nextNanos = nanoClock.getAsLong() + current.lease().lifetimeNanos / 20;
      state.compareAndSet(current, new State<>(current.lease(), nextNanos, current.expiryNanos()));
      return current.lease().value;
    }
  }

  private @Nullable State<T> findValidState() {
    State<T> current = state.get();
    return current != null && nanoClock.getAsLong() - current.expiryNanos() < 0 ? current : null;
  }
}
