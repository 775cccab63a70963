package io.lineal.connect.session;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Striped;
import io.lineal.coordinator.access.Caller;
import io.lineal.coordinator.common.RestoredSessions;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.coordinator.common.Threads;
import io.lineal.coordinator.service.SessionJobService;
import io.lineal.core.Digests;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.JsonEnvelope;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each session in a directory of the store: its uploads, and its record under a version
 * number. A version is created with put-if-absent, and confirmed only by a leader that has no
 * successor, so a paused leader cannot undo a change. Thread-safe.
 */
public final class SessionStore {
  static final Duration IDLE_TIMEOUT = Duration.ofHours(24);
  private static final Duration RENEWAL_INTERVAL = Duration.ofHours(1);
  private static final int FORMAT_VERSION = 3;
  private static final int MAX_SESSION_COUNT = 100_000;
  private static final int MAX_RECORD_BYTES = 16 << 20;
  private static final long MAX_ARTIFACT_BYTES = 1L << 30;

  private static final Pattern RECORD_NAME = Pattern.compile("\\d{12}\\.json");

  private record Version(
      long epoch,
      long number,
      long writeTimeMillis,
      int byteCount,
      SessionRecord record,
      boolean isRestored) {}

  private final Store store;
  private final String directoryUri;
  private final CacheFiles cacheFiles;
  private final FrameFiles frameFiles;
  private final SessionJobService jobs;
  private final @Nullable String defaultWarehouse;
  private final InstantSource clock;
  private final Striped<Lock> locks = Striped.lazyWeakLock(4096);
  private final AtomicInteger sessionCount = new AtomicInteger();
  private final Cache<String, Version> versions =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
          .<String, Version>weigher((_, version) -> 1024 + version.byteCount())
          .build();

  public SessionStore(
      Store store,
      StateLayout layout,
      SessionJobService jobs,
      @Nullable String defaultWarehouse,
      InstantSource clock) {
    this.store = store;
    this.directoryUri = layout.getSessionDirectory();
    this.cacheFiles = new CacheFiles(store, layout.getSessionCacheDirectory());
    this.jobs = jobs;
    this.defaultWarehouse = defaultWarehouse;
    this.clock = clock;
    this.frameFiles = new FrameFiles(this, store, directoryUri);
  }

  /** Creates the session unless the client has seen it before, with {@code observedServerId}. */
  public Session openSession(
      Caller caller, String userId, String sessionId, String observedServerId) {
    String key = computeKey(caller, userId, sessionId);
    Version version =
        callLocked(
            key,
            () -> {
              Version current = findVersion(key);
              while (current == null && observedServerId.isEmpty()) {
                checkSessionCount();
                tryWriteVersion(key, 0, SessionRecord.createEmpty());
                current = findVersion(key);
              }
              return checkIdentity(sessionId, current, observedServerId);
            });
    return createSession(caller, sessionId, key, version);
  }

  public @Nullable Session findSession(Caller caller, String userId, String sessionId) {
    String key = computeKey(caller, userId, sessionId);
    Version version = this.<@Nullable Version>callLocked(key, () -> findVersion(key));
    return version == null ? null : createSession(caller, sessionId, key, version);
  }

  public void deleteSession(Session session) {
    Set<String> cacheIds = listCacheIds(session.key());
    deleteIfUnusedSince(session.key(), Long.MAX_VALUE);
    cacheIds.forEach(id -> cacheFiles.deleteTable(session.key(), id));
  }

  /**
   * Deletes the sessions that no client has used within the idle timeout, and the caches of no
   * session.
   */
  public void deleteIdleSessions() {
    List<String> directoryUris = store.listDirectory(directoryUri).directoryUris();
    sessionCount.set(directoryUris.size());
    long minTimeMillis = clock.millis() - IDLE_TIMEOUT.plus(RENEWAL_INTERVAL).toMillis();
    directoryUris.forEach(uri -> deleteIfUnusedSince(Uris.getFileName(uri), minTimeMillis));
    // An entry is recorded before its table is written. A former leader may not know a new entry.
    cacheFiles.deleteUnknownTables(
        (key, id) -> {
          boolean isKnown = listCacheIds(key).contains(id);
          if (!isKnown) {
            jobs.checkLeadership();
          }
          return isKnown;
        });
  }

  /** Stores {@code content} under its SHA-256, and returns that. */
  public String writeArtifact(Session session, byte[] content) {
    String hash = Digests.computeDigest(content);
    return callLocked(
        session.key(),
        () -> {
          checkUploadBytes(sumUploadBytes(listObjects(session.key())) + content.length);
          store.putObject(getArtifactUri(session, hash), List.of(ByteBuffer.wrap(content)));
          return hash;
        });
  }

  /** Stores the missing ones of {@code files} in the directory for {@code key}, and returns it. */
  public String writeFiles(Session session, String key, List<Supplier<byte[]>> files) {
    String uri =
        Uris.resolveUri(directoryUri, session.key() + "/local-" + Digests.computeDigest(key));
    return callLocked(
        session.key(),
        () -> {
          List<Store.ObjectInfo> objects = listObjects(session.key());
          Set<String> storedUris =
              objects.stream().map(Store.ObjectInfo::uri).collect(Collectors.toSet());
          long byteCount = sumUploadBytes(objects);
          for (int index = 0; index < files.size(); index++) {
            String fileUri = Uris.resolveUri(uri, "%08d.parquet".formatted(index));
            if (!storedUris.contains(fileUri)) {
              byte[] content = files.get(index).get();
              byteCount += content.length;
              checkUploadBytes(byteCount);
              // A job may have pinned the version that an earlier leader wrote.
              var _ = store.putIfAbsent(fileUri, content);
            }
          }
          return uri;
        });
  }

  String getCodeDirectory(Session session) {
    return Uris.resolveUri(directoryUri, session.key() + "/code");
  }

  /** Stores Python code in the layout of {@code PinnedObjects}, and returns its URI. */
  public String writeCode(Session session, String fileName, byte[] code) {
    String uri =
        Uris.resolveUri(getCodeDirectory(session), Digests.computeDigest(code) + "/" + fileName);
    return callLocked(
        session.key(),
        () -> {
          if (store.findObject(uri) == null) {
            checkUploadBytes(code.length + sumUploadBytes(listObjects(session.key())));
            var _ = store.putIfAbsent(uri, code);
          }
          return uri;
        });
  }

  static long sumUploadBytes(List<Store.ObjectInfo> objects) {
    return objects.stream()
        .filter(object -> !Uris.getFileName(object.uri()).startsWith(FrameFiles.LISTING_PREFIX))
        .mapToLong(Store.ObjectInfo::size)
        .sum();
  }

  static void checkUploadBytes(long byteCount) {
    if (byteCount > MAX_ARTIFACT_BYTES) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The session's uploads would exceed %d MiB".formatted(MAX_ARTIFACT_BYTES >> 20));
    }
  }

  public boolean hasArtifact(Session session, String hash) {
    return callLocked(session.key(), () -> store.findObject(getArtifactUri(session, hash)) != null);
  }

  public byte[] readArtifact(Session session, String hash) {
    byte[] content =
        this.<byte @Nullable []>callLocked(
            session.key(), () -> store.readObject(getArtifactUri(session, hash)));
    if (content == null || !Digests.computeDigest(content).equals(hash)) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT, "The session's upload %s is missing or damaged".formatted(hash));
    }
    return content;
  }

  FrameFiles getFrameFiles() {
    return frameFiles;
  }

  CacheFiles getCacheFiles() {
    return cacheFiles;
  }

  @Nullable String getDefaultWarehouse() {
    return defaultWarehouse;
  }

  SessionRecord getRecord(Session session) {
    return updateRecord(session, UnaryOperator.identity());
  }

  /** Also renews the session. {@code change} runs again after a conflict with a former leader. */
  SessionRecord updateRecord(Session session, UnaryOperator<SessionRecord> change) {
    Lock lock = locks.get(session.key());
    lock.lock();
    try {
      while (true) {
        Version version =
            checkIdentity(
                session.id(),
                this.<@Nullable Version>callLocked(session.key(), () -> findVersion(session.key())),
                session.serverId());
        SessionRecord record = change.apply(version.record());
        boolean isCurrent =
            record.equals(version.record())
                && clock.millis() - version.writeTimeMillis() < RENEWAL_INTERVAL.toMillis();
        if (isCurrent
            || callLocked(
                session.key(),
                () -> tryWriteVersion(session.key(), version.number() + 1, record))) {
          return record;
        }
      }
    } finally {
      lock.unlock();
    }
  }

  private Set<String> listCacheIds(String key) {
    Version version = this.<@Nullable Version>callLocked(key, () -> findVersion(key));
    return version == null ? Set.of() : version.record().listCacheIds();
  }

  private Version checkIdentity(String sessionId, @Nullable Version version, String serverId) {
    if (version == null || (!serverId.isEmpty() && !serverId.equals(version.record().serverId()))) {
      jobs.checkLeadership();
      throw new ConnectException(
          ConnectException.SESSION_CHANGED,
          "Session %s was stopped, was idle for over %d hours, or belongs to another cluster; create a new one"
              .formatted(sessionId, IDLE_TIMEOUT.toHours()));
    }
    if (version.isRestored()) {
      throw new ConnectException(
          ConnectException.SESSION_CHANGED,
          "Session %s was restored from a backup, and may lack its later changes; create a new one"
              .formatted(sessionId));
    }
    return version;
  }

  private void checkSessionCount() {
    if (sessionCount.get() >= MAX_SESSION_COUNT) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The cluster has %d sessions; end each with spark.stop()".formatted(MAX_SESSION_COUNT));
    }
    sessionCount.incrementAndGet();
  }

  private @Nullable Version findVersion(String key) {
    long epoch = jobs.findEpoch();
    if (epoch == SessionJobService.NO_EPOCH) {
      throw new LinealException(ErrorCode.NOT_LEADER, "This coordinator is a standby");
    }
    Version cached = versions.getIfPresent(key);
    if (cached != null && cached.epoch() == epoch) {
      return cached;
    }
    List<Store.ObjectInfo> allObjects = listObjects(key);
    List<Store.ObjectInfo> objects =
        allObjects.stream()
            .filter(object -> RECORD_NAME.matcher(Uris.getFileName(object.uri())).matches())
            .toList();
    if (objects.isEmpty()) {
      return null;
    }
    String uri = objects.getLast().uri();
    byte[] content = store.readObject(uri);
    if (content == null) {
      return findVersion(key);
    }
    byte[] json = null;
    int formatVersion = FORMAT_VERSION + 1;
    while (json == null && formatVersion > 1) {
      json = JsonEnvelope.unwrapValue(--formatVersion, content);
    }
    if (json == null) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          uri + " is damaged, or a later release wrote it; create a new session");
    }
    SessionRecord record = StoredJson.decodeObject(uri, json, SessionRecord.class);
    if (formatVersion < 3) {
      record =
          record.updateCaches(
              entries -> entries.replaceAll((_, entry) -> entry.addUnknownReaders()));
    }
    Version version =
        new Version(
            epoch,
            Long.parseLong(Uris.getFileName(uri).replace(StoredJson.SUFFIX, "")),
            objects.getLast().modifiedTimeMillis(),
            json.length,
            record,
            RestoredSessions.hasMarker(Uris.resolveUri(directoryUri, key), allObjects));
    versions.put(key, version);
    return version;
  }

  private boolean tryWriteVersion(String key, long number, SessionRecord record) {
    byte[] json = StoredJson.encodeObject(record);
    if (json.length > MAX_RECORD_BYTES) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The session's properties and temporary views would exceed %d MiB; drop some views"
              .formatted(MAX_RECORD_BYTES >> 20));
    }
    long epoch = jobs.findEpoch();
    versions.invalidate(key);
    if (!store.putIfAbsent(
        getRecordUri(key, number), JsonEnvelope.wrapValue(FORMAT_VERSION, json))) {
      return false;
    }
    jobs.checkLeadership();
    versions.put(key, new Version(epoch, number, clock.millis(), json.length, record, false));
    if (number > 0) {
      // The change has applied, so the client must not get an error.
      Threads.runLoggingFailure(() -> store.deleteObjects(List.of(getRecordUri(key, number - 1))));
    }
    return true;
  }

  private void deleteIfUnusedSince(String key, long minTimeMillis) {
    var _ =
        callLocked(
            key,
            () -> {
              List<Store.ObjectInfo> objects = listObjects(key);
              boolean isUnused =
                  objects.stream().allMatch(object -> object.modifiedTimeMillis() < minTimeMillis);
              if (isUnused) {
                versions.invalidate(key);
                store.deleteObjects(objects.stream().map(Store.ObjectInfo::uri).toList());
                store.deleteEmptyDirectories(Uris.resolveUri(directoryUri, key));
                sessionCount.decrementAndGet();
              }
              return isUnused;
            });
  }

  /** A client repeats its request after an outage of the state's store. */
  <T extends @Nullable Object> T callLocked(String key, Supplier<T> action) {
    Lock lock = locks.get(key);
    lock.lock();
    try {
      return action.get();
    } catch (LinealException e) {
      throw e.getCode() == ErrorCode.STORE_UNAVAILABLE
          ? new LinealException(
              ErrorCode.COORDINATOR_UNAVAILABLE, String.valueOf(e.getMessage()), e)
          : e;
    } finally {
      lock.unlock();
    }
  }

  List<Store.ObjectInfo> listObjects(String key) {
    return store.listObjects(Uris.resolveUri(directoryUri, key));
  }

  private String getRecordUri(String key, long number) {
    return Uris.resolveUri(directoryUri, "%s/%012d%s".formatted(key, number, StoredJson.SUFFIX));
  }

  /** The client's text is never part of a path. */
  String getArtifactUri(Session session, String hash) {
    return Uris.resolveUri(directoryUri, session.key() + "/upload-" + Digests.computeDigest(hash));
  }

  /** A session may also use its own uploads, and the warehouse that the server gives it. */
  private Session createSession(Caller caller, String sessionId, String key, Version version) {
    List<String> locations =
        Stream.concat(
                Stream.of(Uris.resolveUri(directoryUri, key)), Stream.ofNullable(defaultWarehouse))
            .toList();
    return new Session(
        this, sessionId, key, version.record().serverId(), caller.addLocations(locations));
  }

  /** A client chooses both ids, so only its token's name keeps it from another's session. */
  private static String computeKey(Caller caller, String userId, String sessionId) {
    return Digests.computeDigest(caller.name() + ":" + userId.length() + ":" + userId + sessionId);
  }
}
