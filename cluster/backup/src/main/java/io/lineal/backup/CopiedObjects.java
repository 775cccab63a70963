package io.lineal.backup;

import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A read-only view of a backup's copies under their original URIs, as a restore would write them.
 *
 * @param locator returns the URI of an object's copy, or null if the backup lacks the object
 */
record CopiedObjects(
    Store store,
    NavigableMap<String, ObjectInfo> objects,
    Function<String, @Nullable String> locator)
    implements Store {
  boolean hasCopy(String uri) {
    return locator.apply(uri) != null;
  }

  @Override
  public byte @Nullable [] readObject(String uri) {
    String copyUri = locator.apply(uri);
    return copyUri == null ? null : store.readObject(copyUri);
  }

  @Override
  public void readRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    String copyUri = locator.apply(uri);
    if (copyUri == null) {
      throw ObjectChangedException.createForMissingObject(uri);
    }
    store.readRange(copyUri, null, offset, target);
  }

  @Override
  public @Nullable ObjectInfo findObject(String uri) {
    return objects.get(uri);
  }

  @Override
  public List<ObjectInfo> listObjects(String directoryUri) {
    return List.copyOf(Listing.selectTree(objects, directoryUri).values());
  }

  @Override
  public void putObject(String uri, List<ByteBuffer> content) {
    throw new UnsupportedOperationException("Cannot write " + uri + " in a backup");
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    throw new UnsupportedOperationException("Cannot write " + uri + " in a backup");
  }

  @Override
  public void deleteObjects(List<String> uris) {
    throw new UnsupportedOperationException("Cannot delete " + uris + " in a backup");
  }
}
