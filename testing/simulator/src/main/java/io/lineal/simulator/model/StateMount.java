package io.lineal.simulator.model;

import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A store whose state directory shows the mount point's own files while it is unmounted. */
final class StateMount implements Store {
  private final World world;
  private final Store fileSystem;
  private final Store mountPoint = new MemoryStore();

  StateMount(World world, Store fileSystem) {
    this.world = world;
    this.fileSystem = fileSystem;
  }

  private Store selectStore(String uri) {
    return world.commitFaults.isStateUnmounted() && uri.startsWith(FaultyStore.STATE_DIRECTORY)
        ? mountPoint
        : fileSystem;
  }

  @Override
  public byte @Nullable [] readObject(String uri) {
    return selectStore(uri).readObject(uri);
  }

  @Override
  public void readRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    selectStore(uri).readRange(uri, expectedVersion, offset, target);
  }

  @Override
  public void putObject(String uri, List<ByteBuffer> content) {
    selectStore(uri).putObject(uri, content);
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    return selectStore(uri).putIfAbsent(uri, content);
  }

  @Override
  public @Nullable ObjectInfo findObject(String uri) {
    return selectStore(uri).findObject(uri);
  }

  @Override
  public List<ObjectInfo> listObjects(String directoryUri) {
    return selectStore(directoryUri).listObjects(directoryUri);
  }

  @Override
  public void deleteObjects(List<String> uris) {
    uris.forEach(uri -> selectStore(uri).deleteObjects(List.of(uri)));
  }
}
