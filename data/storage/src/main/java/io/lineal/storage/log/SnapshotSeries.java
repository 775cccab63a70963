package io.lineal.storage.log;

import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.NumberedObjects;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Snapshots, numbered by generation without gaps. A superseded snapshot is emptied but never
 * deleted, so one request for the next generation tells a reader whether the log was truncated.
 */
final class SnapshotSeries {
  record Snapshot(long generation, LogState state, LogPayload content) {}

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
      Snapshot snapshot = readSnapshot(generation);
      if (snapshot != null) {
        return snapshot;
      }
    }
  }

  /** Returns false if another snapshot has the generation. */
  boolean createSnapshot(long generation, LogState state, byte[] content, String writerId) {
    ByteBuffer header = ByteBuffer.allocate(getHeaderSize(state));
    header.putInt(state.takeoverSequences().size());
    state.takeoverSequences().forEach(header::putLong);
    header.putInt(state.leaderInfo().length).put(state.leaderInfo());
    return ConditionalWrites.claimKey(
        store,
        formatUri(generation),
        LogObject.encodeObject(
            LogObject.Kind.SNAPSHOT, state.sequence(), writerId, header.array(), content));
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

  /** Returns null if the snapshot has been emptied. */
  private @Nullable Snapshot readSnapshot(long generation) {
    Store.ObjectInfo info = store.findObject(formatUri(generation));
    LogObject object =
        info == null || info.size() == 0
            ? null
            : LogObject.readObject(store, info, LogObject.MAX_BUFFERED_BYTES);
    if (object == null) {
      return null;
    }
    LogPayload payload = object.payload();
    try (DataInputStream input = new DataInputStream(payload.openStream())) {
      List<Long> takeoverSequences = new ArrayList<>();
      for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
        takeoverSequences.add(input.readLong());
      }
      LogState state =
          new LogState(object.sequence(), takeoverSequences, input.readNBytes(input.readInt()));
      return new Snapshot(
          generation, state, payload.sliceRange(getHeaderSize(state), payload.getSize()));
    } catch (ObjectChangedException e) {
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int getHeaderSize(LogState state) {
    return 2 * Integer.BYTES
        + state.takeoverSequences().size() * Long.BYTES
        + state.leaderInfo().length;
  }

  private String formatUri(long generation) {
    return Uris.resolveUri(directoryUri, FencedLog.formatNumber(generation));
  }
}
