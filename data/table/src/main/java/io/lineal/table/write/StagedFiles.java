package io.lineal.table.write;

import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.OutputManifest;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.StoreErrors;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.OutputManifests;
import io.lineal.transaction.TransactionErrors;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a job's files before they are published: someone may have deleted their directory. */
final class StagedFiles {
  private static final int CONCURRENT_CHECK_COUNT = 16;

  /** Bounds the memory that is held between two checks, to about 8 MB. */
  private static final int MAX_RETAINED_FILE_COUNT = 50_000;

  private static final int FILES_PER_REQUEST = 1000;

  private final Store store;
  private final CommitRequest request;
  private @Nullable Map<String, Long> decodedSizes;

  StagedFiles(Store store, CommitRequest request) {
    this.store = store;
    this.request = request;
  }

  /** Returns whether the check of the data files takes one request. */
  boolean hasFewFiles() {
    return request.files().manifests().stream().mapToLong(OutputManifest::fileCount).sum()
        <= FILES_PER_REQUEST;
  }

  /** Throws COMMIT_CONFLICT unless each manifest is intact, and each data file has its size. */
  void checkFilesExist() {
    TableTarget target = request.target();
    String prefix = JobLayout.getDataDirectory(target, request.jobId()) + "/";
    Map<String, Long> sizesByName = readManifests(target, () -> loadSizes(prefix));
    if (Uris.isLocal(prefix) || sizesByName.size() <= 1) {
      checkEachFile(store, target, prefix, sizesByName);
    } else {
      checkListing(store, target, prefix, sizesByName);
    }
  }

  /** A later check reads the manifests again, but their checksums replace the decoding. */
  private Map<String, Long> loadSizes(String prefix) {
    if (decodedSizes != null) {
      OutputManifests.verifyManifests(store, request.files().manifests());
      return new HashMap<>(decodedSizes);
    }
    Map<String, Long> sizesByName = readSizes(store, request, prefix);
    if (sizesByName.size() <= MAX_RETAINED_FILE_COUNT) {
      decodedSizes = new HashMap<>(sizesByName);
    }
    return sizesByName;
  }

  private static Map<String, Long> readSizes(Store store, CommitRequest request, String prefix) {
    Map<String, Long> sizesByName = new HashMap<>();
    // Normalizing each file's URI would take as long as decoding its entry.
    Map<String, String> normalizedDirectories = new ConcurrentHashMap<>();
    OutputManifests.mapFiles(
            store,
            request.files().manifests(),
            file -> {
              String location = file.location();
              String uri =
                  normalizedDirectories.computeIfAbsent(
                          location.substring(0, location.lastIndexOf('/') + 1), Uris::normalizeUri)
                      + "/"
                      + Uris.getFileName(location);
              if (!uri.startsWith(prefix)) {
                throw createFailure(request.target(), uri, file.fileSizeInBytes());
              }
              return Map.entry(uri.substring(prefix.length()), file.fileSizeInBytes());
            })
        .forEach(
            file -> {
              if (sizesByName.put(file.getKey(), file.getValue()) != null) {
                throw createFailure(request.target(), prefix + file.getKey(), file.getValue());
              }
            });
    return sizesByName;
  }

  /** The listing of a file system also reads each file's attributes, but on one thread. */
  private static void checkEachFile(
      Store store, TableTarget target, String prefix, Map<String, Long> sizesByName) {
    Predicate<Map.Entry<String, Long>> isChanged =
        file -> {
          Store.ObjectInfo object =
              StoreErrors.<Store.@Nullable ObjectInfo>fetchResult(
                  prefix, () -> store.findObject(prefix + file.getKey()));
          return object == null || object.size() != file.getValue();
        };
    Optional<Map.Entry<String, Long>> changed =
        sizesByName.entrySet().stream()
            .gather(Gatherers.windowFixed(FILES_PER_REQUEST))
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_CHECK_COUNT,
                    files -> removeFound(store, prefix, files).filter(isChanged).findFirst()))
            .flatMap(Optional::stream)
            .findFirst();
    if (changed.isPresent()) {
      throw createFailure(target, prefix + changed.get().getKey(), changed.get().getValue());
    }
  }

  /** Checks the mount once for all of {@code files}, since that costs more than a file's check. */
  private static Stream<Map.Entry<String, Long>> removeFound(
      Store store, String prefix, List<Map.Entry<String, Long>> files) {
    if (files.size() == 1) {
      return files.stream();
    }
    List<String> names = files.stream().map(Map.Entry::getKey).toList();
    Set<Map.Entry<String, Long>> foundFiles =
        StoreErrors.fetchResult(
                prefix, () -> store.findObjects(prefix.substring(0, prefix.length() - 1), names))
            .stream()
            .map(object -> Map.entry(object.uri().substring(prefix.length()), object.size()))
            .collect(Collectors.toSet());
    return files.stream().filter(file -> !foundFiles.contains(file));
  }

  private static void checkListing(
      Store store, TableTarget target, String prefix, Map<String, Long> sizesByName) {
    String directoryUri = prefix.substring(0, prefix.length() - 1);
    String nextToken = null;
    do {
      String token = nextToken;
      Store.ObjectPage page =
          StoreErrors.fetchResult(prefix, () -> store.listPage(directoryUri, token));
      page.objects()
          .forEach(
              object -> sizesByName.remove(object.uri().substring(prefix.length()), object.size()));
      nextToken = page.nextToken();
    } while (nextToken != null);
    if (!sizesByName.isEmpty()) {
      Map.Entry<String, Long> file = sizesByName.entrySet().iterator().next();
      throw createFailure(target, prefix + file.getKey(), file.getValue());
    }
  }

  private static LinealException createFailure(TableTarget target, String uri, long size) {
    return TransactionErrors.createConflictError(
        target,
        "its staged file %s of %d bytes is missing, changed or listed twice".formatted(uri, size));
  }

  /** Runs a reader of the job's own manifests, whose loss is a conflict and no changed input. */
  static <T> T readManifests(TableTarget target, Supplier<T> reader) {
    try {
      return reader.get();
    } catch (ObjectChangedException e) {
      throw TransactionErrors.createConflictError(target, String.valueOf(e.getMessage()));
    }
  }
}
