package io.lineal.shuffle.transport.network;

import io.lineal.core.Serialization;
import io.lineal.core.codec.CorruptFrameException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerAddress;
import io.lineal.rpc.Connection;
import io.lineal.rpc.Listener;
import io.lineal.rpc.TransportSecurity;
import io.lineal.shuffle.format.SegmentFile;
import io.lineal.shuffle.format.SegmentIndex;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.format.SliceReader;
import io.lineal.shuffle.transport.store.LocalSegment;
import io.lineal.shuffle.transport.store.LocalSegments;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Serves this worker's segments to its peers. */
public final class ShuffleServer implements Closeable {
  private static final System.Logger LOG = System.getLogger(ShuffleServer.class.getName());
  private static final int MAX_REQUEST_BYTES = 32 << 20;

  /** Below this size, a redirect costs more than the data. */
  private static final int MIN_RELAY_BYTES = 32 << 10;

  private static final Duration PENDING_INTERVAL = Duration.ofMillis(20);

  /**
   * After a minute the requester is sent elsewhere, so that no chain of waiting relays can last
   * forever.
   */
  private static final int MAX_PENDING_COUNT = 3000;

  private final String workerId;
  private final LocalSegments segments;
  private final RelayTree relayTree = new RelayTree();
  private final Map<StageAttempt, SliceRelay> sliceRelays = new ConcurrentHashMap<>();
  private final ServedTraffic traffic = new ServedTraffic();
  private final Listener listener;

  public ShuffleServer(
      String workerId,
      InetSocketAddress bindAddress,
      TransportSecurity security,
      LocalSegments segments) {
    this.workerId = workerId;
    this.segments = segments;
    listener = Listener.startListening(bindAddress, security, this::serveConnection);
  }

  public int getPort() {
    return listener.getAddress().getPort();
  }

  public synchronized void addRelay(StageAttempt stage, SliceRelay relay) {
    sliceRelays.put(stage, relay);
    notifyAll();
  }

  public void removeRelay(SliceRelay relay) {
    sliceRelays.values().remove(relay);
  }

  public void removeStages(Predicate<StageAttempt> filter) {
    relayTree.removeStages(filter);
    traffic.removeStages(filter);
  }

  @Override
  public void close() {
    listener.close();
  }

  private void serveConnection(Connection connection) throws IOException, InterruptedException {
    while (true) {
      ShuffleRequest request =
          RequestCodec.decodeRequest(connection.receiveFrame(MAX_REQUEST_BYTES));
      if (!request.workerId().equals(workerId)) {
        return;
      }
      switch (request) {
        case ShuffleRequest.ReadSlices read ->
            sendSlices(read.segments(), read.selection(), SliceRelay.NO_SEGMENTS, connection);
        case ShuffleRequest.RelaySlices read -> {
          try (SliceRelay.LoadedSegments relayed = loadRelayedSegments(read)) {
            sendSlices(read.segments(), read.selection(), relayed, connection);
          }
        }
        case ShuffleRequest.CopySegments copy -> sendFiles(copy, connection);
      }
      connection.getOutput().flush();
    }
  }

  private SliceRelay.LoadedSegments loadRelayedSegments(ShuffleRequest.RelaySlices request)
      throws InterruptedException {
    SliceRelay relay = awaitRelay(request.segments().getFirst().stage());
    return relay == null
        ? SliceRelay.NO_SEGMENTS
        : relay.loadSegments(request.segments(), request.selection());
  }

  private synchronized @Nullable SliceRelay awaitRelay(StageAttempt stage)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + SliceRelay.COMMAND_TIMEOUT.toNanos();
    while (!sliceRelays.containsKey(stage) && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    return sliceRelays.get(stage);
  }

  private void sendSlices(
      List<BatchId> ids,
      Selection selection,
      SliceRelay.LoadedSegments relayed,
      Connection connection)
      throws IOException {
    try (SliceSender sender = new SliceSender(connection);
        SliceReader reader = new SliceReader(selection, segments.getIndexCache())) {
      for (BatchId id : ids) {
        LocalSegment segment = segments.findSegment(id);
        sender.endSegment(
            segment != null
                ? sendSegment(segment, reader, sender)
                : relayed.tryReadSlices(id, sender));
      }
      sender.flushBuffer();
      traffic.recordRequest(ids.getFirst().stage(), sender.getSentBytes());
    }
  }

  private static boolean sendSegment(LocalSegment segment, SliceReader reader, SliceSender sender)
      throws IOException {
    try {
      segment.readSlices(reader, sender);
      return true;
    } catch (IOException | CorruptFrameException e) {
      LOG.log(
          System.Logger.Level.WARNING,
          "Cannot serve segment " + SegmentIndex.formatId(segment.getId()) + ": " + e);
      // The exception closes the connection, so the reader reports this worker as unreachable.
      if (sender.isInsideElement() || !LocalSegment.isDamage(e)) {
        throw e;
      }
      return false;
    }
  }

  private void sendFiles(ShuffleRequest.CopySegments request, Connection connection)
      throws IOException, InterruptedException {
    WorkerAddress parent = findParent(request);
    StageAttempt stage = request.segments().getFirst().stage();
    if (parent != null) {
      traffic.recordRequest(stage, 0);
      connection.getOutput().writeByte(ResponseTag.REDIRECT);
      connection.sendFrame(Serialization.BINARY.writeValueAsBytes(parent));
      return;
    }
    long byteCount = 0;
    for (BatchId id : request.segments()) {
      for (int count = 0; count < MAX_PENDING_COUNT && segments.isCopyPending(id); count++) {
        connection.getOutput().writeByte(ResponseTag.PENDING);
        connection.getOutput().flush();
        Thread.sleep(PENDING_INTERVAL);
      }
      LocalSegment segment = segments.findSegment(id);
      sendFile(segment, connection);
      byteCount += segment == null ? 0 : segment.getByteCount();
    }
    traffic.recordRequest(stage, byteCount);
  }

  private @Nullable WorkerAddress findParent(ShuffleRequest.CopySegments request) {
    long byteCount =
        request.segments().stream()
            .map(segments::findSegment)
            .filter(Objects::nonNull)
            .mapToLong(LocalSegment::getByteCount)
            .sum();
    return request.requester() == null || byteCount < MIN_RELAY_BYTES
        ? null
        : relayTree.assignParent(request.segments().getFirst(), request.requester());
  }

  private static void sendFile(@Nullable LocalSegment segment, Connection connection)
      throws IOException {
    if (segment == null) {
      connection.getOutput().writeByte(ResponseTag.SEGMENT_DAMAGED);
      return;
    }
    LocalSegment.MemoryCopy copy = segment.findMemoryCopy();
    try (SegmentFile file = copy == null ? segment.openFile() : null) {
      connection.getOutput().writeByte(ResponseTag.FILE);
      connection.getOutput().writeLong(segment.getByteCount());
      if (file != null) {
        connection.transferFile(file.channel(), 0, segment.getByteCount());
      } else {
        connection.getOutput().write(Objects.requireNonNull(copy).bytes());
      }
    }
  }
}
