package io.lineal.storage;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Request and byte counters of one process. Retries count as requests. */
public final class StoreMetrics {
  public enum Operation {
    READ,
    WRITE,
    STAT,
    LIST,
    DELETE
  }

  private final Map<Operation, LongAdder> requestCounts = new ConcurrentHashMap<>();
  private final LongAdder retryCount = new LongAdder();
  private final LongAdder readBytes = new LongAdder();
  private final LongAdder writtenBytes = new LongAdder();

  public long getRequestCount(Operation operation) {
    return getCounter(operation).sum();
  }

  public long getRetryCount() {
    return retryCount.sum();
  }

  public long getReadBytes() {
    return readBytes.sum();
  }

  public long getWrittenBytes() {
    return writtenBytes.sum();
  }

  public void recordRequest(Operation operation) {
    getCounter(operation).increment();
  }

  public void recordRetry() {
    retryCount.increment();
  }

  public void recordReadBytes(long byteCount) {
    readBytes.add(byteCount);
  }

  public void recordWrittenBytes(long byteCount) {
    writtenBytes.add(byteCount);
  }

  private LongAdder getCounter(Operation operation) {
    return requestCounts.computeIfAbsent(operation, _ -> new LongAdder());
  }
}
