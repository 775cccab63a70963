package io.lineal.table.export;

import com.google.common.hash.Hashing;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.location.ExportDirectory;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The record of the files that an export's directory had before its job's decision. It is the union
 * of its parts, each an array of 64-bit fingerprints, so several leaders may write it at once.
 */
public final class ReplaceableFiles {
  private static final int FINGERPRINTS_PER_PART = 1 << 14;

  /** A larger record is compared in several passes over the directory. */
  private static final int FINGERPRINTS_PER_PASS = 1 << 20;

  private final Store store;
  private final ExportDirectory destination;
  private final String recordUri;
  private final int fingerprintsPerPass;

  public ReplaceableFiles(ExportDirectory destination, String jobId) {
    this(destination, jobId, FINGERPRINTS_PER_PASS);
  }

  ReplaceableFiles(ExportDirectory destination, String jobId, int fingerprintsPerPass) {
    this.store = destination.store();
    this.destination = destination;
    this.recordUri = destination.getStagingUri() + "/metadata/_lineal-replaceable/" + jobId;
    this.fingerprintsPerPass = fingerprintsPerPass;
  }

  /** {@code isDecided} is called after each part's listing, during which a leader can pause. */
  public void recordFiles(BooleanSupplier isDecided) {
    // The first fingerprint gives an empty directory a record.
    Stream.concat(Stream.of(0L), destination.streamObjects().map(this::computeFingerprint))
        .gather(Gatherers.windowFixed(FINGERPRINTS_PER_PART))
        .takeWhile(_ -> !isDecided.getAsBoolean())
        .forEach(this::writePart);
  }

  private void writePart(List<Long> fingerprints) {
    ByteBuffer content = ByteBuffer.allocate(fingerprints.size() * Long.BYTES);
    fingerprints.forEach(content::putLong);
    store.putObject(
        recordUri + "/" + Hashing.murmur3_128().hashBytes(content.array()),
        List.of(content.flip()));
  }

  /** Returns false for a job that a release up to 0.4.0 has decided. */
  public boolean hasRecord() {
    return !listParts().isEmpty();
  }

  /** Returns a file of the directory that the record lacks, and that {@code filter} accepts. */
  Store.@Nullable ObjectInfo findUnrecordedFile(Predicate<Store.ObjectInfo> filter) {
    List<Store.ObjectInfo> parts = listParts();
    long fingerprintCount = parts.stream().mapToLong(Store.ObjectInfo::size).sum() / Long.BYTES;
    long passCount = fingerprintCount / fingerprintsPerPass + 1;
    for (long pass = 0; pass < passCount; pass++) {
      long remainder = pass;
      long[] fingerprints =
          parts.stream()
              .flatMapToLong(this::readPart)
              .filter(fingerprint -> Math.floorMod(fingerprint, passCount) == remainder)
              .sorted()
              .toArray();
      Store.ObjectInfo file =
          destination
              .streamObjects()
              .filter(
                  object -> {
                    long fingerprint = computeFingerprint(object);
                    return Math.floorMod(fingerprint, passCount) == remainder
                        && Arrays.binarySearch(fingerprints, fingerprint) < 0;
                  })
              .filter(filter)
              .findFirst()
              .orElse(null);
      if (file != null) {
        return file;
      }
    }
    return null;
  }

  public void deleteRecord() {
    List<String> uris = store.listObjects(recordUri).stream().map(Store.ObjectInfo::uri).toList();
    if (!uris.isEmpty()) {
      store.deleteObjects(uris);
      store.deleteEmptyDirectories(recordUri);
    }
  }

  /** A temporary file's name starts with a period. */
  private List<Store.ObjectInfo> listParts() {
    return store.listObjects(recordUri).stream()
        .filter(object -> !Uris.getFileName(object.uri()).startsWith("."))
        .toList();
  }

  /** A missing or damaged part can only keep files. */
  private LongStream readPart(Store.ObjectInfo part) {
    byte[] content = store.readObject(part.uri());
    LongBuffer buffer = ByteBuffer.wrap(content == null ? new byte[0] : content).asLongBuffer();
    return LongStream.generate(buffer::get).limit(buffer.remaining());
  }

  /**
   * Changes with the file's content, but not with a restore. That keeps a local modification time
   * and the ETag of a plain upload. An export's multipart upload has a unique name instead.
   */
  private long computeFingerprint(Store.ObjectInfo object) {
    String version =
        Uris.isLocal(object.uri())
            ? Long.toString(object.modifiedTimeMillis())
            : ExportDirectory.findExportId(object.uri()) == null ? object.version() : "";
    return Hashing.murmur3_128()
        .hashString(
            object.uri().substring(destination.uri().length())
                + "\0"
                + object.size()
                + "\0"
                + version,
            StandardCharsets.UTF_8)
        .asLong();
  }
}
