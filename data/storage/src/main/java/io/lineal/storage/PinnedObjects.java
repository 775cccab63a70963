package io.lineal.storage;

import io.lineal.core.Digests;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;

/**
 * Objects that are stored as {@code DIGEST/NAME}, by their SHA-256. They pass through local files,
 * and never through the heap.
 */
public final class PinnedObjects {
  private PinnedObjects() {}

  /** Copies an object below {@code directoryUri}, and returns the copy's URI. */
  public static String pinObject(Store store, Store.ObjectInfo object, String directoryUri)
      throws IOException {
    Path file = Files.createTempFile("lineal-", null);
    try {
      String name = downloadObject(store, object, file) + "/" + Uris.getFileName(object.uri());
      String uri = Uris.resolveUri(directoryUri, name);
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ);
          Arena arena = Arena.ofShared()) {
        MemorySegment content =
            channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
        store.putObject(uri, List.of(content.asByteBuffer()));
      }
      return uri;
    } finally {
      Files.delete(file);
    }
  }

  /** Writes the object that {@link #pinObject} stored to {@code file}, and verifies its digest. */
  public static void downloadPinnedObject(Store store, String uri, Path file) throws IOException {
    Store.ObjectInfo object = store.findObject(uri);
    if (object == null) {
      throw ObjectChangedException.createForMissingObject(uri);
    }
    // Any version: pinning the same content again replaces the object.
    RangeReader reader = (_, _, offset, target) -> store.readRange(uri, null, offset, target);
    String digest = downloadObject(reader, object, file);
    if (!uri.endsWith("/" + digest + "/" + Uris.getFileName(uri))) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "%s is damaged: its SHA-256 is %s. Submit the job again, which stores it again"
              .formatted(uri, digest));
    }
  }

  /** Writes an object to {@code file}, and returns its digest. */
  public static String downloadObject(RangeReader reader, Store.ObjectInfo object, Path file)
      throws IOException {
    MessageDigest digest = Digests.createDigest();
    try (InputStream input =
            new DigestInputStream(new RangeInputStream(reader, object, 0, object.size()), digest);
        OutputStream output = Files.newOutputStream(file)) {
      input.transferTo(output);
    }
    return HexFormat.of().formatHex(digest.digest());
  }
}
