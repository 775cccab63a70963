package io.lineal.simulator.model;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.ForwardingStore;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.storage.file.VolumeGuard;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The store of the log and of table metadata, whose requests fail with every possible outcome. */
final class SimulatedStore implements Store {
  static final String STATE_DIRECTORY = "file:///state";
  static final String LOG_DIRECTORY = STATE_DIRECTORY + "/log";

  private final World world;
  private final MemoryStore fileSystem = new MemoryStore();
  private final Store objects;

  SimulatedStore(World world) {
    this.world = world;
    // While it is unmounted, the state directory shows the mount point's own files.
    Store mountPoint = new MemoryStore();
    Store mount =
        new ForwardingStore(
            (String uri) ->
                world.commitFaults.isStateUnmounted() && uri.startsWith(STATE_DIRECTORY)
                    ? mountPoint
                    : fileSystem);
    objects =
        world.removedProtection == RemovedProtection.MOUNT_CHECK
            ? mount
            : new VolumeGuard(mount).guardDirectory(STATE_DIRECTORY);
  }

  /** Returns the objects, for access without faults. */
  Store getObjects() {
    return fileSystem;
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    if (!world.drawChance(world.faultRates.storeError())) {
      return createObject(uri, content);
    }
    switch (world.random.nextInt(4)) {
      case 0 -> {
        // The client's retry meets the object of its own first request (F31).
        createObject(uri, content);
        return false;
      }
      case 1 -> createObject(uri, content);
      case 2 ->
          world.loop.scheduleAction(
              world.random.nextLong(2000),
              () -> {
                if (!world.commitFaults.isStateUnmounted()) {
                  createObject(uri, content);
                }
              });
      default -> {}
    }
    throw createError(uri);
  }

  boolean createObject(String uri, byte[] content) {
    if (uri.startsWith(LOG_DIRECTORY) && world.removedProtection == RemovedProtection.FENCING) {
      objects.putObject(uri, List.of(ByteBuffer.wrap(content)));
      return true;
    }
    return objects.putIfAbsent(uri, content);
  }

  /** Fails a request that has had no effect. */
  void injectError(String uri) {
    if (world.drawChance(world.faultRates.storeError() / 4)) {
      throw createError(uri);
    }
  }

  private static LinealException createError(String uri) {
    return new LinealException(ErrorCode.STORE_UNAVAILABLE, uri);
  }

  @Override
  public byte @Nullable [] readObject(String uri) {
    injectError(uri);
    return objects.readObject(uri);
  }

  @Override
  public void readRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    objects.readRange(uri, expectedVersion, offset, target);
  }

  @Override
  public void putObject(String uri, List<ByteBuffer> content) {
    injectError(uri);
    objects.putObject(uri, content);
  }

  @Override
  public @Nullable ObjectInfo findObject(String uri) {
    injectError(uri);
    return objects.findObject(uri);
  }

  @Override
  public List<ObjectInfo> listObjects(String directoryUri) {
    injectError(directoryUri);
    return objects.listObjects(directoryUri);
  }

  @Override
  public void deleteObjects(List<String> uris) {
    objects.deleteObjects(uris);
  }
}
