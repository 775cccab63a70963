package io.lineal.storage.file;

import io.lineal.core.DiskSpace;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.StoreMetrics.Operation;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;

/** Objects as files of a local or shared POSIX file system. */
public final class FileStore implements Store {
  /** The JDK copies a heap buffer through a cached direct buffer as large as the transfer. */
  static final int TRANSFER_BYTES = 256 << 10;

  /**
   * A smaller control object, such as a heartbeat or a version hint, may use the reserved space.
   */
  private static final long MIN_BULK_OBJECT_BYTES = 16 << 10;

  private static final int PAGE_OBJECT_COUNT = 1000;

  private final StoreMetrics metrics;
  private final long reservedBytes;
  private final Set<Path> privateDirectories = new CopyOnWriteArraySet<>();

  public FileStore(StoreMetrics metrics) {
    this(metrics, DiskSpace.RESERVED_BYTES);
  }

  /** Data files and checkpoints must leave {@code reservedBytes} free for the job log. */
  public FileStore(StoreMetrics metrics, long reservedBytes) {
    this.metrics = metrics;
    this.reservedBytes = reservedBytes;
  }

  @Override
  public byte @Nullable [] readObject(String uri) {
    metrics.recordRequest(Operation.READ);
    try (FileChannel channel = FileChannel.open(Uris.convertToPath(uri))) {
      ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(channel.size()));
      readFully(uri, channel, 0, content);
      return content.array();
    } catch (IOException e) {
      if (FileErrors.isMissing(e)) {
        return null;
      }
      throw FileErrors.translateException("read", uri, e);
    }
  }

  @Override
  public void readRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    metrics.recordRequest(Operation.READ);
    Path path = Uris.convertToPath(uri);
    try (FileChannel channel = FileChannel.open(path)) {
      readFully(uri, channel, offset, target);
      // Checked after the read, so that a concurrent modification is detected too.
      if (expectedVersion != null && !FileAttributes.read(path).hasVersion(expectedVersion)) {
        throw ObjectChangedException.createForVersion(uri, expectedVersion);
      }
    } catch (IOException e) {
      throw FileErrors.isMissing(e)
          ? ObjectChangedException.createForMissingObject(uri)
          : FileErrors.translateException("read", uri, e);
    }
  }

  @Override
  public void putObject(String uri, List<ByteBuffer> content) {
    writeFile(uri, content, true, sumBytes(content) < MIN_BULK_OBJECT_BYTES ? 0 : reservedBytes);
  }

  /** A job writes any number of such objects, so even the smallest leaves the reserved space. */
  @Override
  public String putEquivalentObject(List<String> candidateUris, List<ByteBuffer> content) {
    writeFile(candidateUris.getFirst(), content, true, reservedBytes);
    return candidateUris.getFirst();
  }

  @Override
  public void copyObject(String sourceUri, String targetUri) {
    metrics.recordRequest(Operation.WRITE);
    try {
      AtomicFiles.copyFile(
          Uris.convertToPath(sourceUri), Uris.convertToPath(targetUri), this::isPrivate);
    } catch (IOException e) {
      throw FileErrors.translateException("write", targetUri, e);
    }
  }

  @Override
  public void completeWrite(PendingWrite write) {
    metrics.recordRequest(Operation.WRITE);
    try {
      AtomicFiles.renameFile(Uris.convertToPath(write.id()), Uris.convertToPath(write.uri()));
    } catch (IOException e) {
      throw FileErrors.isMissing(e)
          ? ObjectChangedException.createForMissingObject(write.id())
          : FileErrors.translateException("write", write.uri(), e);
    }
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    return writeFile(uri, List.of(ByteBuffer.wrap(content)), false, 0);
  }

  @Override
  public @Nullable ObjectInfo findObject(String uri) {
    metrics.recordRequest(Operation.STAT);
    FileAttributes attributes = findAttributes(Uris.convertToPath(uri));
    return attributes != null && attributes.isRegularFile()
        ? attributes.createObjectInfo(uri)
        : null;
  }

  @Override
  public List<ObjectInfo> listObjects(String directoryUri) {
    List<ObjectInfo> objects = new ArrayList<>();
    Deque<String> pendingDirectories = new ArrayDeque<>(List.of(directoryUri));
    while (!pendingDirectories.isEmpty()) {
      DirectoryListing listing = listDirectory(pendingDirectories.pop());
      objects.addAll(listing.objects());
      listing.directoryUris().forEach(pendingDirectories::push);
    }
    objects.sort(Comparator.comparing(ObjectInfo::uri));
    return objects;
  }

  /** A page ends before a subdirectory, whose URI and a slash are the token. */
  @Override
  public ObjectPage listPage(String directoryUri, @Nullable String token) {
    List<ObjectInfo> objects = new ArrayList<>();
    return new ObjectPage(objects, fillPage(directoryUri, token == null ? "" : token, objects));
  }

  /** Adds the objects from {@code startUri} on, and returns the next token if the page is full. */
  private @Nullable String fillPage(String directoryUri, String startUri, List<ObjectInfo> page) {
    DirectoryListing listing = listDirectory(directoryUri);
    Deque<ObjectInfo> objects = new ArrayDeque<>(listing.objects());
    objects.removeIf(object -> object.uri().compareTo(startUri) < 0);
    for (String prefix : listing.directoryUris().stream().map(uri -> uri + "/").sorted().toList()) {
      while (!objects.isEmpty() && objects.getFirst().uri().compareTo(prefix) < 0) {
        page.add(objects.removeFirst());
      }
      if (prefix.compareTo(startUri) >= 0 || startUri.startsWith(prefix)) {
        String nextToken =
            page.size() >= PAGE_OBJECT_COUNT ? prefix : fillPage(prefix, startUri, page);
        if (nextToken != null) {
          return nextToken;
        }
      }
    }
    page.addAll(objects);
    return null;
  }

  @Override
  public DirectoryListing listDirectory(String directoryUri) {
    metrics.recordRequest(Operation.LIST);
    List<ObjectInfo> objects = new ArrayList<>();
    List<String> directoryUris = new ArrayList<>();
    for (Path child : listChildren(Uris.convertToPath(directoryUri))) {
      FileAttributes attributes = findAttributes(child);
      if (attributes == null) {
        // A broken link is listed, so that a job fails on it instead of omitting its rows.
        attributes = findAttributes(child, LinkOption.NOFOLLOW_LINKS);
      }
      // So is a directory whose name is not UTF-8, and which therefore has no URI.
      if (attributes != null
          && attributes.isDirectory()
          && child.equals(Path.of(child.toString()))) {
        directoryUris.add(Uris.formatUri(child));
      } else if (attributes != null && !attributes.isOther()) {
        objects.add(attributes.createObjectInfo(Uris.formatUri(child)));
      }
    }
    objects.sort(Comparator.comparing(ObjectInfo::uri));
    Collections.sort(directoryUris);
    return new DirectoryListing(objects, directoryUris);
  }

  @Override
  public void deleteObjects(List<String> uris) {
    for (String uri : uris) {
      metrics.recordRequest(Operation.DELETE);
      try {
        Files.deleteIfExists(Uris.convertToPath(uri));
      } catch (IOException e) {
        throw FileErrors.translateException("delete", uri, e);
      }
    }
  }

  @Override
  public void deleteEmptyDirectories(String directoryUri) {
    deleteIfEmpty(Uris.convertToPath(directoryUri));
  }

  @Override
  public void restrictToOwner(String directoryUri) {
    Path directory = Uris.convertToPath(directoryUri);
    if (privateDirectories.add(directory)) {
      Directories.restrictExistingDirectory(directory);
    }
  }

  private boolean isPrivate(Path path) {
    return privateDirectories.stream().anyMatch(path::startsWith);
  }

  /** Skips another user's private directory. */
  private static void deleteIfEmpty(Path directory) {
    if (!Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS) || !Files.isReadable(directory)) {
      return;
    }
    listChildren(directory).forEach(FileStore::deleteIfEmpty);
    try {
      Files.deleteIfExists(directory);
    } catch (DirectoryNotEmptyException e) {
      // The directory holds objects, so it stays.
    } catch (IOException e) {
      throw FileErrors.translateException("delete", directory.toString(), e);
    }
  }

  private static long sumBytes(List<ByteBuffer> content) {
    return content.stream().mapToLong(ByteBuffer::remaining).sum();
  }

  private boolean writeFile(
      String uri, List<ByteBuffer> content, boolean replace, long minFreeBytes) {
    metrics.recordRequest(Operation.WRITE);
    try {
      boolean created =
          AtomicFiles.writeFile(
              Uris.convertToPath(uri), content, replace, minFreeBytes, this::isPrivate);
      metrics.recordWrittenBytes(sumBytes(content));
      return created;
    } catch (IOException e) {
      throw FileErrors.translateException("write", uri, e);
    }
  }

  private void readFully(String uri, FileChannel channel, long offset, ByteBuffer target)
      throws IOException {
    long endOffset = offset + target.remaining();
    for (long position = offset; position < endOffset; ) {
      int length = Math.min(TRANSFER_BYTES, target.remaining());
      int byteCount = channel.read(target.slice(target.position(), length), position);
      if (byteCount < 0) {
        throw ObjectChangedException.createForShortObject(uri, endOffset);
      }
      target.position(target.position() + byteCount);
      position += byteCount;
    }
    metrics.recordReadBytes(endOffset - offset);
  }

  private static List<Path> listChildren(Path directory) {
    try {
      return Directories.listChildren(directory);
    } catch (IOException e) {
      if (FileErrors.isMissing(e)) {
        return List.of();
      }
      throw FileErrors.translateException("list", directory.toString(), e);
    }
  }

  private static @Nullable FileAttributes findAttributes(Path path, LinkOption... options) {
    try {
      return FileAttributes.read(path, options);
    } catch (IOException e) {
      if (FileErrors.isMissing(e)) {
        return null;
      }
      throw FileErrors.translateException("read", path.toString(), e);
    }
  }
}
