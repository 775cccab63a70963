package io.lineal.backup;

import com.google.common.collect.Maps;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.Volume;
import io.lineal.storage.Uris;
import io.lineal.table.location.ExportDirectory;
import io.lineal.table.location.TableLocations;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directories of a backup.
 *
 * @param roots the URI of each, by a name such as "warehouse"
 */
record Sources(Map<String, String> roots) {
  static boolean isInDirectory(String uri, String directoryUri) {
    return uri.startsWith(directoryUri)
        && (uri.length() == directoryUri.length() || uri.charAt(directoryUri.length()) == '/');
  }

  /** Returns the name of the innermost root that has {@code uri}. */
  @Nullable String findRoot(String uri) {
    return roots.entrySet().stream()
        .filter(root -> isInDirectory(uri, root.getValue()))
        .max(Comparator.comparingInt(root -> root.getValue().length()))
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  /** Returns whether a root has {@code uri}, whichever symbolic links the two paths take. */
  boolean containsFile(String uri) {
    String realUri = TableLocations.resolveLinks(uri);
    return findRoot(uri) != null
        || roots.values().stream()
            .anyMatch(root -> isInDirectory(realUri, TableLocations.resolveLinks(root)));
  }

  static Map<String, String> selectTableRoots(Map<String, String> roots) {
    return Maps.filterKeys(
        roots, name -> !name.equals(Backup.STATE) && !name.equals(Backup.CHECKPOINTS));
  }

  /** Heartbeats belong to their processes, and checkpoints are recomputed. */
  boolean isOmittedDirectory(String uri) {
    return uri.endsWith("/lost+found")
        || FileKinds.isRunCheckpointDirectory(uri)
        || streamLayouts().anyMatch(layout -> uri.equals(layout.getPresenceDirectory()))
        || streamStateUris()
            .anyMatch(root -> uri.equals(JobLayout.listJobDataRoots(root).getFirst()));
  }

  boolean isInLog(String uri) {
    return FileKinds.isInRunLog(uri)
        || streamLayouts().anyMatch(layout -> isInDirectory(uri, layout.getLogDirectory()));
  }

  /** Returns whether {@code uri} belongs to a cluster or to standalone runs, and to no table. */
  boolean isInState(String uri) {
    return uri.contains(FileKinds.STANDALONE_DIRECTORY + "/")
        || Stream.concat(
                streamLayouts().flatMap(layout -> layout.listDirectories().stream()),
                streamStateUris().flatMap(root -> JobLayout.listJobDataRoots(root).stream()))
            .anyMatch(directoryUri -> isInDirectory(uri, directoryUri));
  }

  /** Returns the directories of the tables that have a version among {@code objectUris}. */
  List<String> listTableUris(Collection<String> objectUris) {
    return objectUris.stream()
        .flatMap(uri -> Stream.ofNullable(FileKinds.parseVersion(uri)))
        .map(FileKinds.TableVersion::tableUri)
        .distinct()
        // A published export has deleted its staged files, and a session deletes its caches.
        .filter(uri -> ExportDirectory.listStagingAndDestination(uri + "/").isEmpty())
        .filter(uri -> !isInState(uri))
        .toList();
  }

  /** Returns the directories of {@code listing} in which ordinary jobs delete or replace files. */
  Set<String> listVolatileDirectories(Listing listing) {
    Stream<String> standaloneUris =
        roots.values().stream()
            .map(root -> new StateLayout(root + FileKinds.STANDALONE_DIRECTORY))
            .flatMap(
                layout -> Stream.of(layout.rootUri() + "/runs", layout.getPendingJobDirectory()));
    Stream<String> clusterUris =
        streamLayouts()
            .flatMap(layout -> Stream.of(layout.getLogDirectory(), layout.getSessionDirectory()));
    return Stream.of(
            standaloneUris,
            clusterUris,
            roots.values().stream()
                .map(root -> Uris.resolveUri(root, Volume.COUNTER_DIRECTORY_NAME)),
            BackupCut.listExportDirectories(listing.objects().keySet()).stream())
        .flatMap(uris -> uris)
        .filter(uri -> !listing.selectTree(uri).isEmpty())
        .collect(Collectors.toSet());
  }

  private Stream<StateLayout> streamLayouts() {
    return Stream.ofNullable(roots.get(Backup.STATE)).map(StateLayout::new);
  }

  private Stream<String> streamStateUris() {
    return Stream.of(Backup.STATE, Backup.CHECKPOINTS)
        .flatMap(name -> Stream.ofNullable(roots.get(name)));
  }
}
