package io.lineal.storage.log;

import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.NumberedObjects;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Snapshots, numbered by generation without gaps. A superseded snapshot is emptied but never
 * deleted, so one request for the next generation tells a reader whether the log was truncated.
 */
final class SnapshotSeries {
  record Snapshot(long generation, LogState state, byte[] content) {}

  private final Store store;
  private final String directoryUri;

  SnapshotSeries(Store store, String directoryUri) {
    this.store = store;
    this.directoryUri = directoryUri;
  }

  /** Returns the latest snapshot, or null if none is newer than {@code knownGeneration}. */
  @Nullable Snapshot findNewerSnapshot(long knownGeneration) {
    long generation = knownGeneration;
    while (true) {
      long lastGeneration = NumberedObjects.findLastNumber(store, this::formatUri, generation);
      if (lastGeneration == knownGeneration) {
        return null;
      }
      String uri = formatUri(lastGeneration);
      if (lastGeneration == generation) {
        throw LogObject.createCorruptionException(uri, "the latest snapshot is empty");
      }
      generation = lastGeneration;
      byte[] content = store.readObject(uri);
      if (content != null && content.length > 0) {
        return decodeSnapshot(generation, LogObject.decodeObject(uri, content));
      }
    }
  }

  /** Returns false if another snapshot has the generation. */
  boolean createSnapshot(Snapshot snapshot, String writerId) {
    LogState state = snapshot.state();
    int headerBytes =
        2 * Integer.BYTES
            + state.takeoverSequences().size() * Long.BYTES
            + state.leaderInfo().length;
    ByteBuffer payload = ByteBuffer.allocate(headerBytes + snapshot.content().length);
    payload.putInt(state.takeoverSequences().size());
    state.takeoverSequences().forEach(payload::putLong);
    payload.putInt(state.leaderInfo().length).put(state.leaderInfo()).put(snapshot.content());
    LogObject object =
        new LogObject(LogObject.Kind.SNAPSHOT, state.sequence(), writerId, payload.array());
    return ConditionalWrites.claimKey(
        store, formatUri(snapshot.generation()), object.encodeObject());
  }

  void emptyOlderSnapshots(long latestGeneration) {
    for (long generation = latestGeneration - 1; generation > 0; generation--) {
      Store.ObjectInfo object = store.findObject(formatUri(generation));
      if (object == null || object.size() == 0) {
        return;
      }
      store.putObject(object.uri(), List.of());
    }
  }

  private static Snapshot decodeSnapshot(long generation, LogObject object) {
    ByteBuffer payload = ByteBuffer.wrap(object.payload());
    List<Long> takeoverSequences = new ArrayList<>();
    for (int remainingCount = payload.getInt(); remainingCount > 0; remainingCount--) {
      takeoverSequences.add(payload.getLong());
    }
    byte[] leaderInfo = new byte[payload.getInt()];
    byte[] content = new byte[payload.get(leaderInfo).remaining()];
    payload.get(content);
    return new Snapshot(
        generation, new LogState(object.sequence(), takeoverSequences, leaderInfo), content);
  }

  private String formatUri(long generation) {
    return Uris.resolveUri(directoryUri, FencedLog.formatNumber(generation));
  }
}
