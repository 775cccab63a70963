package io.lineal.backup;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.RestoreMarkers;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.VolumeGuard;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The result of a traversal, which visits its directories at different times.
 *
 * @param directoryUris those of a file system, and those for which an object store has a marker
 */
record Listing(NavigableMap<String, Store.ObjectInfo> objects, NavigableSet<String> directoryUris) {
  Listing() {
    this(new TreeMap<>(), new TreeSet<>());
  }

  /** Adds whatever is below {@code treeUris}. It enters no other directory that is skipped. */
  Listing addTrees(Store store, Collection<String> treeUris, Predicate<String> isSkipped) {
    List<String> level = List.copyOf(treeUris);
    while (!level.isEmpty()) {
      List<Store.DirectoryListing> listings =
          ObjectCopier.mapConcurrently(level, uri -> listDirectory(store, uri));
      List<String> children = new ArrayList<>();
      for (int index = 0; index < level.size(); index++) {
        addDirectory(level.get(index), listings.get(index));
        children.addAll(listings.get(index).directoryUris());
      }
      level = children.stream().filter(isSkipped.negate()).toList();
    }
    return this;
  }

  SortedMap<String, Store.ObjectInfo> selectTree(String directoryUri) {
    return selectTree(objects, directoryUri);
  }

  /** "0" is the character after "/". */
  static <T> SortedMap<String, T> selectTree(NavigableMap<String, T> values, String directoryUri) {
    return values.subMap(directoryUri + "/", directoryUri + "0");
  }

  /** Most directories belong to a job, which has created them, so they are no mount points. */
  private static Store.DirectoryListing listDirectory(Store store, String uri) {
    Store.DirectoryListing listing = RestoreMarkers.checkListing(store.listDirectory(uri));
    if (!FileKinds.isInJobDirectory(uri + "/")) {
      VolumeGuard.checkProcessMounts(uri);
    }
    return listing;
  }

  private void addDirectory(String uri, Store.DirectoryListing listing) {
    if (listing.directoryUris().stream().anyMatch(child -> child.endsWith("/"))) {
      throw Backup.createError("A key in %s has two successive slashes; rename it", uri);
    }
    if (Uris.isLocal(uri)) {
      directoryUris.add(uri);
      if (Files.isSymbolicLink(Uris.convertToPath(uri)) && VolumeGuard.resemblesMountPoint(uri)) {
        throw new LinealException(
            ErrorCode.STORE_UNAVAILABLE,
            "%s is a symbolic link to an empty directory, which may be a mount point. Mount it, or create any file there"
                .formatted(uri));
      }
    }
    for (Store.ObjectInfo object : listing.objects()) {
      if (object.uri().endsWith("/")) {
        directoryUris.add(uri);
      } else if (!FileKinds.isOmitted(object.uri())) {
        objects.put(object.uri(), object);
      }
    }
  }
}
