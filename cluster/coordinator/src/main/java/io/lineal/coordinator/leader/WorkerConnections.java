package io.lineal.coordinator.leader;

import io.lineal.coordinator.term.JobLogger;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.rpc.MessageChannel;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.table.iceberg.ManifestPrefetcher;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Numbers the control connections of one term, and turns their traffic into events. */
final class WorkerConnections implements ControlServer.Handler {
  private static final int MAX_CACHED_ENCODING_COUNT = 64;

  /** Encodes a message once, on the first writer thread that needs it. */
  private static final class SharedEncoding implements Supplier<byte[]> {
    private final CoordinatorMessage message;
    private byte @Nullable [] encoded;

    SharedEncoding(CoordinatorMessage message) {
      this.message = message;
    }

    @Override
    public synchronized byte[] get() {
      if (encoded == null) {
        encoded = MessageChannel.compressMessage(message);
      }
      return encoded;
    }
  }

  private final Consumer<Event> eventSink;
  private final ManifestPrefetcher manifestPrefetcher;
  private final AtomicLong lastConnectionId = new AtomicLong();
  private final Map<MessageChannel, Long> connectionIds = new ConcurrentHashMap<>();
  private final Map<Long, MessageChannel> channels = new ConcurrentHashMap<>();

  /** Only the event thread uses it. */
  private final IdentityHashMap<CoordinatorMessage, SharedEncoding> encodings =
      new IdentityHashMap<>();

  WorkerConnections(Consumer<Event> eventSink, ManifestPrefetcher manifestPrefetcher) {
    this.manifestPrefetcher = manifestPrefetcher;
    this.eventSink = eventSink;
  }

  @Override
  public void onMessage(MessageChannel channel, WorkerMessage message) {
    long connectionId = connectionIds.computeIfAbsent(channel, this::addChannel);
    eventSink.accept(new Event.MessageReceived(connectionId, message));
    if (message instanceof WorkerMessage.BatchFailed failure) {
      JobLogger.logBatchFailure(failure);
    } else if (message instanceof WorkerMessage.BatchSucceeded success) {
      success.files().manifests().forEach(manifestPrefetcher::prefetchManifest);
    }
  }

  @Override
  public void onDisconnected(MessageChannel channel) {
    long connectionId = Objects.requireNonNull(connectionIds.remove(channel));
    channels.remove(connectionId);
    eventSink.accept(new Event.ConnectionClosed(connectionId));
  }

  void sendMessage(Command.SendMessage command) {
    SharedEncoding encoding = getEncoding(command.message());
    for (long connectionId : command.connectionIds()) {
      MessageChannel channel = channels.get(connectionId);
      if (channel != null) {
        channel.sendEncoded(encoding);
      }
    }
  }

  void closeConnection(long connectionId) {
    MessageChannel channel = channels.get(connectionId);
    if (channel != null) {
      channel.close();
    }
  }

  private long addChannel(MessageChannel channel) {
    long connectionId = lastConnectionId.incrementAndGet();
    channels.put(connectionId, channel);
    return connectionId;
  }

  /** Plans and segment lists are large, and go to each worker in a command of its own. */
  private SharedEncoding getEncoding(CoordinatorMessage message) {
    if (message instanceof CoordinatorMessage.EndJob
        || encodings.size() >= MAX_CACHED_ENCODING_COUNT) {
      encodings.clear();
    }
    boolean large =
        message instanceof CoordinatorMessage.StartJob
            || message instanceof CoordinatorMessage.UpdateSegments;
    return large
        ? encodings.computeIfAbsent(message, SharedEncoding::new)
        : new SharedEncoding(message);
  }
}
