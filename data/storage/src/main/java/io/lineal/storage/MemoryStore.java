package io.lineal.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A store on the heap, for class preloading, simulation and tests. Accepts any URI. */
public final class MemoryStore implements Store {
  private record StoredObject(ObjectInfo info, byte[] content) {}

  private final ConcurrentNavigableMap<String, StoredObject> objects =
      new ConcurrentSkipListMap<>();
  private final AtomicLong lastVersion = new AtomicLong();

  @Override
  public byte @Nullable [] readObject(String uri) {
    StoredObject object = objects.get(uri);
    return object == null ? null : object.content().clone();
  }

  @Override
  public void readRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    StoredObject object = objects.get(uri);
    if (object == null) {
      throw ObjectChangedException.createForMissingObject(uri);
    }
    if (expectedVersion != null && !expectedVersion.equals(object.info().version())) {
      throw ObjectChangedException.createForVersion(uri, expectedVersion);
    }
    if (offset + target.remaining() > object.content().length) {
      throw ObjectChangedException.createForShortObject(uri, offset + target.remaining());
    }
    target.put(object.content(), (int) offset, target.remaining());
  }

  @Override
  public void putObject(String uri, List<ByteBuffer> content) {
    ByteBuffer copy = ByteBuffer.allocate(content.stream().mapToInt(ByteBuffer::remaining).sum());
    content.forEach(buffer -> copy.put(buffer.duplicate()));
    objects.put(uri, createObject(uri, copy.array()));
  }

  @Override
  public synchronized void completeWrite(PendingWrite write) {
    StoredObject object = objects.remove(write.id());
    if (object == null) {
      throw ObjectChangedException.createForMissingObject(write.id());
    }
    objects.put(write.uri(), createObject(write.uri(), object.content()));
  }

  @Override
  public synchronized void revokeWrite(PendingWrite write) {
    objects.remove(write.id());
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    return objects.putIfAbsent(uri, createObject(uri, content.clone())) == null;
  }

  @Override
  public @Nullable ObjectInfo findObject(String uri) {
    StoredObject object = objects.get(uri);
    return object == null ? null : object.info();
  }

  @Override
  public List<ObjectInfo> listObjects(String directoryUri) {
    String prefix = Uris.resolveUri(directoryUri, "");
    return objects.tailMap(prefix).values().stream()
        .map(StoredObject::info)
        .takeWhile(info -> info.uri().startsWith(prefix))
        .toList();
  }

  @Override
  public void deleteObjects(List<String> uris) {
    uris.forEach(objects::remove);
  }

  private StoredObject createObject(String uri, byte[] content) {
    return new StoredObject(
        new ObjectInfo(uri, content.length, Long.toString(lastVersion.incrementAndGet()), 0),
        content);
  }
}
