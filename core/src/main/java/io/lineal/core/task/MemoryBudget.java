package io.lineal.core.task;

import java.util.concurrent.atomic.AtomicLong;

/** A thread-safe byte budget. A holder that is refused spills or flushes; nobody waits. */
public final class MemoryBudget {
  private final long limitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  public MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public boolean tryReserve(long byteCount) {
    if (reservedBytes.addAndGet(byteCount) <= limitBytes) {
      return true;
    }
    reservedBytes.addAndGet(-byteCount);
    return false;
  }

  /** Reserves memory that the caller cannot work without, even past the limit. */
  public void forceReserve(long byteCount) {
    reservedBytes.addAndGet(byteCount);
  }

  public void release(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }
}
