package io.lineal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.rpc.Connection;
import io.lineal.rpc.LeaderAnnouncement;
import io.lineal.rpc.Listener;
import io.lineal.rpc.MessageChannel;
import io.lineal.rpc.TransportSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;

/** A coordinator's control port, driven by the test. */
final class FakeLeader implements AutoCloseable {
  private final BlockingQueue<WorkerMessage> messages = new LinkedBlockingQueue<>();
  private final CompletableFuture<Long> epoch = new CompletableFuture<>();
  private final CountDownLatch heartbeatReceived = new CountDownLatch(1);
  private final BlockingQueue<BatchProgress> progress = new LinkedBlockingQueue<>();
  private final Listener listener =
      Listener.startListening(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
          TransportSecurity.NONE,
          this::serveWorker);
  private volatile MessageChannel channel;

  InetSocketAddress getAddress() {
    return listener.getAddress();
  }

  /** Announces {@code newEpoch} and returns the worker's registration. */
  WorkerMessage.Register becomeLeader(long newEpoch) throws InterruptedException {
    epoch.complete(newEpoch);
    WorkerMessage.Register registration = receiveMessage(WorkerMessage.Register.class);
    sendMessage(new CoordinatorMessage.Registered(newEpoch, 50, ""));
    return registration;
  }

  void sendMessage(CoordinatorMessage message) {
    channel.sendMessage(message);
  }

  /** Returns the next message other than a heartbeat. */
  <T> T receiveMessage(Class<T> expectedType) throws InterruptedException {
    WorkerMessage message = messages.take();
    assertThat(message).isInstanceOf(expectedType);
    return expectedType.cast(message);
  }

  BatchProgress receiveProgress() throws InterruptedException {
    return progress.take();
  }

  void awaitHeartbeat() throws InterruptedException {
    heartbeatReceived.await();
  }

  @Override
  public void close() {
    epoch.complete(0L);
    listener.close();
  }

  private void serveWorker(Connection connection) throws IOException {
    try (MessageChannel opened = new MessageChannel(connection, Thread.ofVirtual())) {
      channel = opened;
      opened.sendMessage(new LeaderAnnouncement(epoch.join()));
      while (true) {
        WorkerMessage message = opened.receiveMessage(WorkerMessage.class);
        if (message instanceof WorkerMessage.Heartbeat heartbeat) {
          progress.addAll(heartbeat.batches());
          heartbeatReceived.countDown();
        } else {
          messages.add(message);
        }
      }
    }
  }
}
