package io.lineal.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Durable objects, addressed by URI; see {@link StoreProvider}. Thread-safe. Implementations retry
 * transient errors, then throw STORE_UNAVAILABLE, after which a write's outcome is unknown.
 */
public interface Store extends RangeReader {
  /** An object; {@code version} changes whenever its content is replaced. */
  record ObjectInfo(String uri, long size, String version, long modifiedTimeMillis) {}

  /** The direct children of a directory, each list in URI order. */
  record DirectoryListing(List<ObjectInfo> objects, List<String> directoryUris) {}

  /** A part of a recursive listing; {@code nextToken} is null after the last one. */
  record ObjectPage(List<ObjectInfo> objects, @Nullable String nextToken) {}

  /** A write that has not created {@code uri} yet. Any process can complete or revoke it. */
  record PendingWrite(String uri, String id) {}

  /** Returns the whole object, or null if it does not exist. */
  byte @Nullable [] readObject(String uri);

  /**
   * Durably creates or replaces an object in one bounded request; readers never see a part. The
   * positions of the buffers do not change, and the caller may overwrite them after the return.
   */
  void putObject(String uri, List<ByteBuffer> content);

  /**
   * Like {@link #putObject}, for an object that may have any of several new URIs, and returns the
   * one that it got. A store prefers the first, and takes another if that server is busy. A job's
   * data files and checkpoints are written this way, and never use the space reserved for the log.
   */
  default String putEquivalentObject(List<String> candidateUris, List<ByteBuffer> content) {
    putObject(candidateUris.getFirst(), content);
    return candidateUris.getFirst();
  }

  /**
   * Like {@link #putObject}, with the content of an immutable object in the same bucket or file
   * system. {@code targetUri} never has another content.
   */
  default void copyObject(String sourceUri, String targetUri) {
    byte[] content = readObject(sourceUri);
    if (content == null) {
      throw ObjectChangedException.createForMissingObject(sourceUri);
    }
    putObject(targetUri, List.of(ByteBuffer.wrap(content)));
  }

  /**
   * Transfers the content of a {@link #putObject}, which {@link #completeWrite} applies. Unlike a
   * plain request, whose sender may pause at any time, it can be fenced by {@link #revokeWrite}.
   * Unless the store has multipart uploads, the content waits in a hidden sibling of {@code uri}.
   */
  default PendingWrite prepareWrite(String uri, byte[] content) {
    PendingWrite write = createPendingWrite(uri);
    putObject(write.id(), List.of(ByteBuffer.wrap(content)));
    return write;
  }

  /** Like {@link #prepareWrite}, for a {@link #copyObject}. */
  default PendingWrite prepareCopy(String sourceUri, String targetUri) {
    PendingWrite write = createPendingWrite(targetUri);
    copyObject(sourceUri, write.id());
    return write;
  }

  /** Throws {@link ObjectChangedException} if the write was revoked, or maybe already completed. */
  default void completeWrite(PendingWrite write) {
    throw new UnsupportedOperationException(getClass().getName() + " cannot complete a write");
  }

  /** After the return, the write has either created its object or never will. */
  default void revokeWrite(PendingWrite write) {
    deleteObjects(List.of(write.id()));
  }

  /** Returns whether the object is the hidden sibling of {@link #prepareWrite}. */
  static boolean isPendingWrite(String uri) {
    return Uris.getFileName(uri).startsWith(".lineal-") && uri.endsWith(".pending");
  }

  private static PendingWrite createPendingWrite(String uri) {
    String directoryUri = uri.substring(0, uri.lastIndexOf('/'));
    return new PendingWrite(
        uri, "%s/.lineal-%s.pending".formatted(directoryUri, UUID.randomUUID()));
  }

  /** Atomically and durably creates an object. Returns false if it exists, maybe from our retry. */
  boolean putIfAbsent(String uri, byte[] content);

  /**
   * Replaces an object that has {@code expectedVersion}, and otherwise returns false. Only an
   * object store checks atomically; there a request can arrive long after its sender gave it up.
   */
  default boolean putIfVersion(String uri, String expectedVersion, byte[] content) {
    ObjectInfo object = findObject(uri);
    if (object == null || !object.version().equals(expectedVersion)) {
      return false;
    }
    putObject(uri, List.of(ByteBuffer.wrap(content)));
    return true;
  }

  @Nullable ObjectInfo findObject(String uri);

  /** Returns those of the objects {@code names} in one directory that exist. */
  default List<ObjectInfo> findObjects(String directoryUri, List<String> names) {
    return names.stream()
        .flatMap(name -> Stream.ofNullable(findObject(Uris.resolveUri(directoryUri, name))))
        .toList();
  }

  /**
   * Lists all objects below a directory URI, recursively, in URI order. The list includes the
   * temporary files of interrupted writes, whose names start with a period.
   */
  List<ObjectInfo> listObjects(String directoryUri);

  /**
   * Returns the next objects of {@link #listObjects}, about 1,000 where the store can divide them.
   * Only the last page can be empty.
   *
   * @param token null for the first page, and then the previous page's {@code nextToken}
   */
  default ObjectPage listPage(String directoryUri, @Nullable String token) {
    return new ObjectPage(listObjects(directoryUri), null);
  }

  /** Deletes objects; a missing one is not an error. */
  void deleteObjects(List<String> uris);

  /** Sends no request. */
  default ObjectLocation locateObject(String uri) {
    return ObjectLocation.SINGLE_SERVER;
  }

  /** Lists one level of a directory. */
  default DirectoryListing listDirectory(String directoryUri) {
    int prefixLength = Uris.resolveUri(directoryUri, "").length();
    List<ObjectInfo> objects = new ArrayList<>();
    Set<String> directoryUris = new TreeSet<>();
    for (ObjectInfo object : listObjects(directoryUri)) {
      int separatorIndex = object.uri().indexOf('/', prefixLength);
      if (separatorIndex < 0) {
        objects.add(object);
      } else {
        directoryUris.add(object.uri().substring(0, separatorIndex));
      }
    }
    return new DirectoryListing(objects, List.copyOf(directoryUris));
  }

  /** Removes a directory and those below it where they hold no object, if the store has any. */
  default void deleteEmptyDirectories(String directoryUri) {}

  /**
   * Makes a directory, and whatever this store later creates in it, accessible only to its owner.
   * It has no effect on an object store, where the bucket's policy decides.
   */
  default void restrictToOwner(String directoryUri) {}
}
