package io.lineal.backup;

import com.google.common.collect.Maps;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The objects that all directories had at one instant, which is what a crash at that instant would
 * have left. That instant follows each write that the listing {@code before} has seen, and the
 * listing {@code after} adds the earlier writes that it has missed. See journal/backup.md.
 */
final class BackupCut {
  private final Sources sources;
  private final Listing before;
  private final Listing after;
  private final NavigableMap<String, Store.ObjectInfo> objects = new TreeMap<>();
  private final NavigableMap<String, Store.ObjectInfo> laterObjects = new TreeMap<>();

  /** Throws {@link ConcurrentChangeException} if a later deletion may hide a part of the cut. */
  BackupCut(
      Sources sources, Listing before, Listing after, Predicate<Store.ObjectInfo> precedesInstant) {
    this.sources = sources;
    this.before = before;
    this.after = after;
    before.objects().forEach(this::addListedObject);
    for (Store.ObjectInfo object : after.objects().values()) {
      if (!before.objects().containsKey(object.uri())) {
        (precedesInstant.test(object) ? objects : laterObjects).put(object.uri(), object);
      }
    }
    checkTablesRemain();
    checkExportsRemain();
  }

  static Set<String> listExportDirectories(Collection<String> objectUris) {
    return objectUris.stream()
        .flatMap(uri -> FileKinds.listExportDirectories(uri).stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  NavigableMap<String, Store.ObjectInfo> getObjects() {
    return objects;
  }

  /** Returns the URIs of the objects that were written after the cut. */
  Set<String> getLaterUris() {
    return laterObjects.keySet();
  }

  /** Returns the objects without an exact copy of which the backup would have another state. */
  List<Store.ObjectInfo> listEssentialObjects() {
    return Stream.concat(
            objects.values().stream()
                .filter(
                    object -> sources.isInLog(object.uri()) || FileKinds.isVersion(object.uri())),
            listExportDirectories(objects.keySet()).stream()
                .flatMap(uri -> selectExportFiles(objects, uri).values().stream()))
        .toList();
  }

  /** A directory that only later objects fill would look like an empty namespace. */
  List<String> listDirectories() {
    return Stream.concat(before.directoryUris().stream(), after.directoryUris().stream())
        .distinct()
        .filter(
            uri ->
                !Listing.selectTree(objects, uri).isEmpty()
                    || (before.directoryUris().contains(uri)
                        && after.directoryUris().contains(uri)
                        && Listing.selectTree(laterObjects, uri).isEmpty()))
        .toList();
  }

  private void addListedObject(String uri, Store.ObjectInfo object) {
    Store.ObjectInfo current = after.objects().get(uri);
    if (sources.isInLog(uri) && !object.equals(current)) {
      throw new ConcurrentChangeException(uri, "was deleted, because its job log was truncated");
    }
    if (current == null && FileKinds.isVersion(uri)) {
      throw new ConcurrentChangeException(uri, "was deleted");
    }
    // A plain file that is gone may have been renamed, and would then be copied twice.
    if (current != null || FileKinds.isInJobDirectory(uri) || sources.isInState(uri)) {
      objects.put(uri, object);
    }
  }

  /**
   * An emptied version or the marker of a drop may stand for a version that no listing has seen.
   */
  private void checkTablesRemain() {
    for (Store.ObjectInfo object : laterObjects.values()) {
      String directoryUri = Uris.getParentUri(object.uri());
      if (object.size() == 0 && Uris.getFileName(directoryUri).equals("metadata")) {
        throw new ConcurrentChangeException(
            Uris.getParentUri(directoryUri), "was dropped or expired");
      }
    }
  }

  /** A renamed file keeps its time, so only two equal listings show an export's files. */
  private void checkExportsRemain() {
    NavigableMap<String, Store.ObjectInfo> remaining =
        Maps.filterKeys(after.objects(), uri -> !laterObjects.containsKey(uri));
    Set<String> directoryUris = listExportDirectories(before.objects().keySet());
    directoryUris.addAll(listExportDirectories(remaining.keySet()));
    for (String uri : directoryUris) {
      if (!selectExportFiles(before.objects(), uri).equals(selectExportFiles(remaining, uri))) {
        throw new ConcurrentChangeException(uri, "was changed by an export");
      }
    }
  }

  /** Omits the unpublished files of a running job, of Lineal or of Spark. */
  private static Map<String, Store.ObjectInfo> selectExportFiles(
      NavigableMap<String, Store.ObjectInfo> objects, String directoryUri) {
    return Maps.filterKeys(
        Listing.selectTree(objects, directoryUri),
        uri -> !FileKinds.isInJobDirectory(uri) && !uri.contains("/_temporary/"));
  }
}
