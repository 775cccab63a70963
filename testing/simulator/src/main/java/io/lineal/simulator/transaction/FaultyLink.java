package io.lineal.simulator.transaction;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.transaction.CommitBlockedException;
import io.lineal.transaction.CommitRejectedException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The store and the catalog as all processes see them: requests fail, lose replies and come late.
 */
final class FaultyLink implements Store, ModelCatalog.Link {
  private static final int MAX_DELAY_STEP_COUNT = 300;

  private final Store objects;
  private final Interleaver interleaver;
  private final SplittableRandom random;
  private final RemovedSafeguard removed;
  private double errorRate;

  FaultyLink(
      Store objects, Interleaver interleaver, SplittableRandom random, RemovedSafeguard removed) {
    this.objects = objects;
    this.interleaver = interleaver;
    this.random = random;
    this.removed = removed;
  }

  void setErrorRate(double rate) {
    errorRate = rate;
  }

  @Override
  public void awaitRead() {
    interleaver.awaitTurn();
    if (random.nextDouble() < errorRate / 8) {
      throw createOutage();
    }
  }

  /** A gateway can also deny a request, or reject one that it forwards. */
  @Override
  public boolean sendCommit(BooleanSupplier request) {
    if (random.nextDouble() < errorRate / 2) {
      interleaver.awaitTurn();
      throw new CommitRejectedException(new LinealException(ErrorCode.ACCESS_DENIED, "HTTP 403"));
    }
    return sendWrite(
        request,
        random.nextBoolean()
            ? createOutage()
            : new CommitBlockedException(ErrorCode.TABLE_UNSUPPORTED, "HTTP 400"));
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    if ((removed == RemovedSafeguard.SINGLE_DECISION && uri.endsWith("/decision.json"))
        || (removed == RemovedSafeguard.HANDOVER && uri.endsWith("/handover.json"))) {
      putObject(uri, List.of(ByteBuffer.wrap(content)));
      return true;
    }
    // The client's retry can meet the object of its own first request (F31).
    return sendWrite(() -> objects.putIfAbsent(uri, content), createOutage())
        && random.nextDouble() >= errorRate / 2;
  }

  @Override
  public void putObject(String uri, List<ByteBuffer> content) {
    sendWrite(
        () -> {
          objects.putObject(uri, content);
          return true;
        },
        createOutage());
  }

  @Override
  public byte @Nullable [] readObject(String uri) {
    awaitRead();
    return objects.readObject(uri);
  }

  @Override
  public void readRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    awaitRead();
    objects.readRange(uri, expectedVersion, offset, target);
  }

  @Override
  public @Nullable ObjectInfo findObject(String uri) {
    awaitRead();
    return objects.findObject(uri);
  }

  @Override
  public List<ObjectInfo> listObjects(String directoryUri) {
    awaitRead();
    return objects.listObjects(directoryUri);
  }

  @Override
  public void deleteObjects(List<String> uris) {
    awaitRead();
    objects.deleteObjects(uris);
  }

  private boolean sendWrite(BooleanSupplier request, LinealException failure) {
    awaitRead();
    if (random.nextDouble() >= errorRate) {
      return request.getAsBoolean();
    }
    if (random.nextBoolean()) {
      var _ = request.getAsBoolean();
    } else {
      interleaver.startProcess(
          MAX_DELAY_STEP_COUNT,
          () -> {
            var _ = request.getAsBoolean();
          });
    }
    throw failure;
  }

  private static LinealException createOutage() {
    return new LinealException(ErrorCode.STORE_UNAVAILABLE, "injected");
  }
}
