package io.lineal.connect.session;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.coordinator.common.Threads;
import io.lineal.core.Digests;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores what DataFrames keep, their scopes and listings, in the directories of their sessions. */
final class FrameFiles {
  static final String LISTING_PREFIX = "listing-";

  /** Follows a listing's id in the name of the types that a job has inferred from its files. */
  static final String TYPES_SUFFIX = "-types";

  private record StoredScope(int byteCount, QueryScope scope) {}

  private final SessionStore sessions;
  private final Store store;
  private final String directoryUri;
  private final Cache<String, StoredScope> scopes =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 64)
          .<String, StoredScope>weigher((_, stored) -> 1024 + stored.byteCount())
          .build();

  private final Cache<String, Long> uploadBytesByServerId =
      CacheBuilder.newBuilder().maximumSize(1024).build();

  FrameFiles(SessionStore sessions, Store store, String directoryUri) {
    this.sessions = sessions;
    this.store = store;
    this.directoryUri = directoryUri;
  }

  /** Returns the digest under which {@code scope} is stored. */
  String writeScope(Session session, QueryScope scope) {
    byte[] json = StoredJson.encodeObject(scope);
    String digest = Digests.computeDigest(json);
    if (findScope(session, digest) == null) {
      var _ =
          sessions.callLocked(
              session.key(),
              () -> {
                // A loop can store thousands of scopes, so only the first lists the directory.
                Long knownBytes = uploadBytesByServerId.getIfPresent(session.serverId());
                long byteCount =
                    json.length
                        + (knownBytes != null
                            ? knownBytes
                            : SessionStore.sumUploadBytes(sessions.listObjects(session.key())));
                SessionStore.checkUploadBytes(byteCount);
                uploadBytesByServerId.put(session.serverId(), byteCount);
                return store.putIfAbsent(sessions.getArtifactUri(session, digest), json);
              });
    }
    return digest;
  }

  @Nullable QueryScope findScope(Session session, String digest) {
    String uri = sessions.getArtifactUri(session, digest);
    StoredScope stored = scopes.getIfPresent(session.serverId() + uri);
    if (stored == null && sessions.hasArtifact(session, digest)) {
      byte[] json = sessions.readArtifact(session, digest);
      stored = new StoredScope(json.length, StoredJson.decodeObject(uri, json, QueryScope.class));
      scopes.put(session.serverId() + uri, stored);
    }
    return stored == null ? null : stored.scope();
  }

  /** Stores {@code text} under its digest for the rest of the session. */
  void writeMarker(Session session, String text) {
    String uri = sessions.getArtifactUri(session, Digests.computeDigest(text));
    var _ =
        sessions.callLocked(
            session.key(), () -> store.putIfAbsent(uri, text.getBytes(StandardCharsets.UTF_8)));
  }

  boolean hasMarker(Session session, String text) {
    return sessions.hasArtifact(session, Digests.computeDigest(text));
  }

  void writeListing(Session session, String id, byte[] content) {
    var _ =
        sessions.callLocked(
            session.key(), () -> store.putIfAbsent(getListingUri(session, id), content));
  }

  byte @Nullable [] readListing(Session session, String id) {
    return sessions.<byte @Nullable []>callLocked(
        session.key(), () -> store.readObject(getListingUri(session, id)));
  }

  /** What a failure leaves is deleted with the session. */
  void deleteListings(Session session, List<ListingEntry> entries) {
    if (!entries.isEmpty()) {
      Threads.runLoggingFailure(
          () ->
              store.deleteObjects(
                  entries.stream()
                      .flatMap(entry -> Stream.of(entry.id(), entry.id() + TYPES_SUFFIX))
                      .map(id -> getListingUri(session, id))
                      .toList()));
    }
  }

  private String getListingUri(Session session, String id) {
    return Uris.resolveUri(directoryUri, session.key() + "/" + LISTING_PREFIX + id);
  }
}
