package io.lineal.coordinator;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.ObjectLocation;
import io.lineal.storage.Store;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A store that a test can crash or block at a chosen write. */
final class FaultyStore {
  private static final Set<String> WRITE_METHODS =
      Set.of("putObject", "putEquivalentObject", "putIfAbsent", "deleteObjects");

  private final Store delegate;
  private final AtomicInteger writesUntilCrash = new AtomicInteger(Integer.MAX_VALUE);
  private final AtomicInteger blockedWriteCount = new AtomicInteger();
  private final AtomicInteger rejectedEntryCount = new AtomicInteger();
  private final CountDownLatch blocked = new CountDownLatch(1);
  private final CompletableFuture<Boolean> released = new CompletableFuture<>();
  private volatile Predicate<String> blockedUris = _ -> false;
  private volatile Predicate<String> crashUris = _ -> false;
  private volatile Predicate<String> failingUris = _ -> false;
  private volatile ErrorCode failureCode = ErrorCode.STORE_UNAVAILABLE;
  private volatile Predicate<byte[]> isEntryRejected = _ -> false;
  private volatile Consumer<String> requestListener = _ -> {};
  private volatile Consumer<String> writeListener = _ -> {};
  private volatile UnaryOperator<byte[]> contentMapper = content -> content;
  private volatile String shardedUriPart = "\0";
  private volatile long clockLagMillis;
  private volatile boolean crashed;
  private volatile boolean unavailable;

  FaultyStore(Store delegate) {
    this.delegate = delegate;
  }

  Store asStore() {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (_, method, arguments) -> {
              if (method.getName().equals("locateObject")
                  && arguments[0].toString().contains(shardedUriPart)) {
                return ObjectLocation.createForShard(arguments[0].hashCode() & 1, 2);
              }
              if (arguments != null) {
                requestListener.accept(String.valueOf(arguments[0]));
              }
              boolean write = WRITE_METHODS.contains(method.getName());
              if (write) {
                writeListener.accept(arguments[0].toString());
              }
              boolean interrupted = false;
              if (write && blockedUris.test(arguments[0].toString())) {
                blockedWriteCount.incrementAndGet();
                blocked.countDown();
                released.join();
                interrupted = Thread.interrupted();
              }
              checkAlive();
              if (write && failingUris.test(arguments[0].toString())) {
                throw new LinealException(failureCode, "Simulated write error");
              }
              if (method.getName().equals("putIfAbsent")
                  && arguments[0].toString().contains("/log/entries/")
                  && isEntryRejected.test((byte[]) arguments[1])) {
                rejectedEntryCount.incrementAndGet();
                throw new LinealException(ErrorCode.INVALID_ARGUMENT, "Simulated size limit");
              }
              try {
                Object result = method.invoke(delegate, arguments);
                if (write
                    && (writesUntilCrash.decrementAndGet() == 0
                        || crashUris.test(arguments[0].toString()))) {
                  crashed = true;
                }
                checkAlive();
                return result instanceof byte[] content
                    ? contentMapper.apply(content)
                    : shiftTimes(result);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              } finally {
                if (interrupted) {
                  Thread.currentThread().interrupt();
                }
              }
            });
  }

  private Object shiftTimes(Object result) {
    if (clockLagMillis == 0) {
      return result;
    }
    return switch (result) {
      case Store.ObjectInfo object -> shiftTime(object);
      case Store.DirectoryListing listing ->
          new Store.DirectoryListing(
              listing.objects().stream().map(this::shiftTime).toList(), listing.directoryUris());
      case null, default -> result;
    };
  }

  private Store.ObjectInfo shiftTime(Store.ObjectInfo object) {
    return object.uri().contains("/metadata/")
        ? new Store.ObjectInfo(
            object.uri(),
            object.size(),
            object.version(),
            object.modifiedTimeMillis() - clockLagMillis)
        : object;
  }

  /** Reports earlier times for the tables' metadata, as to a process whose clock is ahead. */
  void setClockLagMillis(long millis) {
    clockLagMillis = millis;
  }

  /** Fails every later call, as if the process had died. */
  void crashNow() {
    crashed = true;
  }

  /** The write takes effect, and its caller sees the crash. */
  void crashAfterWrites(int writeCount) {
    writesUntilCrash.set(writeCount);
  }

  void crashAfterWriteTo(String uriPart) {
    crashUris = uri -> uri.contains(uriPart);
  }

  void failWritesTo(String... uriParts) {
    failingUris = uri -> Stream.of(uriParts).anyMatch(uri::contains);
  }

  void denyWritesTo(String uriPart) {
    failureCode = ErrorCode.ACCESS_DENIED;
    failWritesTo(uriPart);
  }

  /** {@code listener} gets the URI of each request before the store does. */
  void setRequestListener(Consumer<String> listener) {
    requestListener = listener;
  }

  void setWriteListener(Consumer<String> listener) {
    writeListener = listener;
  }

  /** Replaces {@code text} in each object that is read whole. */
  void replaceInContent(String text, String replacement) {
    contentMapper =
        content ->
            new String(content, StandardCharsets.ISO_8859_1)
                .replace(text, replacement)
                .getBytes(StandardCharsets.ISO_8859_1);
  }

  /** Reports two servers for the URIs that contain {@code uriPart}. */
  void shardUris(String uriPart) {
    shardedUriPart = uriPart;
  }

  void setMaxEntryBytes(int byteCount) {
    isEntryRejected = entry -> entry.length > byteCount;
  }

  void rejectEntriesContaining(String text) {
    isEntryRejected = entry -> new String(entry, StandardCharsets.ISO_8859_1).contains(text);
  }

  int getRejectedEntryCount() {
    return rejectedEntryCount.get();
  }

  void setUnavailable(boolean value) {
    unavailable = value;
  }

  boolean hasCrashed() {
    return crashed;
  }

  /** Blocked writes ignore interrupts, like those of a paused process. */
  void blockWritesTo(String uriPart) {
    blockedUris = uri -> uri.contains(uriPart);
  }

  void awaitBlockedWrite() throws InterruptedException {
    blocked.await();
  }

  int getBlockedWriteCount() {
    return blockedWriteCount.get();
  }

  void releaseWrites() {
    released.complete(true);
  }

  private void checkAlive() {
    if (unavailable) {
      throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "Simulated outage");
    }
    if (crashed) {
      throw new IllegalStateException("Simulated crash");
    }
  }
}
