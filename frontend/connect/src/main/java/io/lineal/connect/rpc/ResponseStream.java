package io.lineal.connect.rpc;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Sends a response once the previous one has left, so that a slow client costs one batch. */
final class ResponseStream<T> implements Consumer<T> {
  private final ServerCallStreamObserver<T> observer;
  private final Semaphore events = new Semaphore(0);

  /** Must be called by the call's handler. Another thread then sends, so that events can arrive. */
  ResponseStream(ServerCallStreamObserver<T> observer) {
    this.observer = observer;
    observer.setOnReadyHandler(events::release);
    observer.setOnCancelHandler(events::release);
  }

  @Override
  public void accept(T response) {
    while (!observer.isReady() && !observer.isCancelled()) {
      events.acquireUninterruptibly();
    }
    if (observer.isCancelled()) {
      throw Status.CANCELLED.withDescription("The client has disconnected").asRuntimeException();
    }
    observer.onNext(response);
  }
}
