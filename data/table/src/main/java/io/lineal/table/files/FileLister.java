package io.lineal.table.files;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.RestoreMarkers;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.location.Globs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Expands a file, directory or glob to the data files that it denotes. */
public final class FileLister {
  private static final String VERSION_PATH = "metadata/v\\d+\\.metadata\\.json";

  /** A file, with its path below the directory or the glob's literal prefix. */
  public record ListedFile(Store.ObjectInfo object, String relativePath) {
    /** Returns {@code relativePath} up to and including its last slash. */
    String getDirectoryPath() {
      return relativePath.substring(0, relativePath.lastIndexOf('/') + 1);
    }
  }

  private static final Pattern JOB_DIRECTORY =
      Pattern.compile(
          "(?<parent>/data|/metadata)?/"
              + JobLayout.JOB_DIRECTORY_PREFIX
              + JobLayout.GENERATED_JOB_ID
              + "/");
  private static final List<String> TABLE_LOG_DIRECTORIES =
      List.of("/_delta_log/", "/.hoodie/", "/_spark_metadata/");

  /** These hold files that are not published, so no glob matches them. */
  private static final Pattern STAGING_DIRECTORY =
      Pattern.compile("(?s)[._]lineal.*|_temporary|\\.(?:spark|hive)-staging.*|.*\\._COPYING_");

  private final Store store;
  private final RecursiveLister recursiveLister;
  private final Map<String, Optional<Store.ObjectInfo>> filesByLiteralUri = new HashMap<>();
  private final VolumeGuard volumeGuard;

  public FileLister(Store store) {
    this(store, new VolumeGuard(store));
  }

  FileLister(Store store, VolumeGuard volumeGuard) {
    this.store = store;
    this.recursiveLister = new RecursiveLister(store);
    this.volumeGuard = volumeGuard;
  }

  RecursiveLister getRecursiveLister() {
    return recursiveLister;
  }

  /**
   * Lists a directory of more than one page without holding an object per file. Returns null if
   * {@code pattern} needs {@link #listFiles}, which then repeats no request.
   */
  @Nullable TableListing listLargeDirectory(String pattern) {
    if (Globs.hasWildcard(pattern) || findFile(Globs.unescapeText(pattern)) != null) {
      return null;
    }
    String rootUri = Globs.unescapeText(pattern) + "/";
    Store.ObjectPage page = recursiveLister.peekFirstPage(rootUri);
    List<ListedFile> firstFiles =
        page.nextToken() == null ? List.of() : selectDataFiles(rootUri, page.objects());
    if (firstFiles.isEmpty()) {
      return null;
    }
    PartitionTree tree = PartitionTree.listLeaves(this, rootUri, firstFiles);
    if (tree != null) {
      return new TableListing(DirectoryFiles.groupFiles(firstFiles), tree);
    }
    // Local files must be compared with each other, because links can repeat them.
    return Uris.isLocal(rootUri)
        ? null
        : new TableListing(listRemoteDirectory(rootUri, "", true), null);
  }

  List<DirectoryFiles> listRemoteDirectory(String rootUri, String relativePath, boolean mayDivide) {
    return recursiveLister.mapPages(
        rootUri + relativePath,
        mayDivide,
        objects -> DirectoryFiles.groupFiles(selectDataFiles(rootUri, objects)));
  }

  void checkExists(String uri) {
    if (store.findObject(uri) == null) {
      throw ObjectChangedException.createForMissingObject(uri);
    }
  }

  private Store.@Nullable ObjectInfo findFile(String uri) {
    return filesByLiteralUri
        .computeIfAbsent(uri, _ -> Optional.ofNullable(requestFile(uri)))
        .orElse(null);
  }

  private Store.@Nullable ObjectInfo requestFile(String uri) {
    try {
      Store.ObjectInfo file = store.findObject(uri);
      // Some tools write an empty object with the name of each S3 directory.
      return file != null && file.size() == 0 && hasObjects(uri) ? null : file;
    } catch (LinealException e) {
      // A policy that grants logs/clicks/* denies the HEAD request for the key logs/clicks.
      if (e.getCode() == ErrorCode.ACCESS_DENIED && hasObjects(uri)) {
        return null;
      }
      throw e;
    }
  }

  private boolean hasObjects(String uri) {
    return !recursiveLister.peekFirstPage(uri + "/").objects().isEmpty();
  }

  /** Returns the files in URI order, without hidden ones. */
  public List<ListedFile> listFiles(String pattern) {
    return listFiles(pattern, false);
  }

  /** With {@code matchesHidden}, a glob also matches hidden directories, as in Spark. */
  List<ListedFile> listFiles(String pattern, boolean matchesHidden) {
    String literalUri = Globs.unescapeText(pattern);
    Store.ObjectInfo file = findFile(literalUri);
    if (file != null) {
      return List.of(new ListedFile(file, Uris.getFileName(literalUri)));
    }
    List<String> segments = List.of(pattern.split("/", -1));
    int literalCount =
        (int) segments.stream().takeWhile(segment -> !Globs.hasWildcard(segment)).count();
    String rootUri = Globs.unescapeText(String.join("/", segments.subList(0, literalCount))) + "/";
    List<String> globSegments = segments.subList(literalCount, segments.size());
    List<ListedFile> files = listDataFiles(rootUri, globSegments, matchesHidden);
    if (Uris.isRemote(rootUri)) {
      return files;
    }
    checkMounts(rootUri, globSegments);
    if (files.isEmpty()) {
      return files;
    }
    // A directory looks empty while its mount is missing. An outage that began during the first
    // listing either has ended before a second one, or leaves that empty.
    List<ListedFile> postDecisionFiles = listDataFiles(rootUri, globSegments, matchesHidden);
    // The last version of a dropped table vanishes too, and is never read as a plain file.
    if (postDecisionFiles.isEmpty()
        && files.stream().noneMatch(listed -> listed.relativePath().matches(VERSION_PATH))) {
      throw ObjectChangedException.createForMissingObject(files.getFirst().object().uri());
    }
    Map<String, ListedFile> filesByUri = new TreeMap<>();
    Stream.concat(files.stream(), postDecisionFiles.stream())
        .forEach(listed -> filesByUri.put(listed.object().uri(), listed));
    return List.copyOf(filesByUri.values());
  }

  /** Refuses a listing that enters a directory which has lost its mount, or is being restored. */
  void checkMounts(String rootUri, List<String> globSegments) {
    RestoreMarkers.checkAncestors(rootUri);
    Consumer<String> mountCheck = Uris.isLocal(rootUri) ? volumeGuard.createListingCheck() : null;
    if (mountCheck != null) {
      checkMounts(rootUri, globSegments, mountCheck);
    }
  }

  private void checkMounts(
      String directoryUri, List<String> segments, Consumer<String> mountCheck) {
    mountCheck.accept(directoryUri);
    boolean isRecursive = segments.isEmpty() || segments.getFirst().equals("**");
    if (!isRecursive && segments.size() == 1) {
      return;
    }
    Predicate<String> matcher = isRecursive ? _ -> true : Globs.compileSegment(segments.getFirst());
    List<String> remainder = isRecursive ? List.of() : segments.subList(1, segments.size());
    for (String uri : store.listDirectory(directoryUri).directoryUris()) {
      String name = Uris.getFileName(uri);
      if (matcher.test(name) && !isHiddenName(name)) {
        checkMounts(uri, remainder, mountCheck);
      }
    }
  }

  private List<ListedFile> listDataFiles(
      String rootUri, List<String> segments, boolean matchesHidden) {
    return selectDataFiles(
        rootUri,
        expandSegments(rootUri, segments, matchesHidden).stream().distinct().toList(),
        matchesHidden ? segments.size() : 0);
  }

  static List<ListedFile> selectDataFiles(String rootUri, List<Store.ObjectInfo> objects) {
    return selectDataFiles(rootUri, objects, 0);
  }

  /** The first {@code matchedCount} directories of a path may be hidden. */
  private static List<ListedFile> selectDataFiles(
      String rootUri, List<Store.ObjectInfo> objects, int matchedCount) {
    return objects.stream()
        .sorted(Comparator.comparing(Store.ObjectInfo::uri))
        .map(object -> new ListedFile(object, object.uri().substring(rootUri.length())))
        .filter(file -> isDataFile(file, matchedCount))
        .toList();
  }

  private List<Store.ObjectInfo> expandSegments(
      String directoryUri, List<String> segments, boolean matchesHidden) {
    if (segments.isEmpty()) {
      return recursiveLister.listObjects(directoryUri);
    }
    List<String> remainder = segments.subList(1, segments.size());
    boolean isRecursive = segments.getFirst().equals("**");
    if (isRecursive && remainder.isEmpty()) {
      return recursiveLister.listObjects(directoryUri);
    }
    Store.DirectoryListing listing = recursiveLister.listDirectory(directoryUri);
    Predicate<String> matcher = Globs.compileSegment(segments.getFirst());
    List<Store.ObjectInfo> objects = new ArrayList<>();
    if (isRecursive) {
      objects.addAll(expandSegments(directoryUri, remainder, matchesHidden));
    }
    for (Store.ObjectInfo object : listing.objects()) {
      String name = Uris.getFileName(object.uri());
      if (matcher.test(name)) {
        if (remainder.isEmpty()) {
          objects.add(object);
        } else if (!isHiddenName(name)) {
          // A directory that cannot be entered is listed as an object.
          LinkedFiles.resolveLinks(object.uri());
        }
      }
    }
    // As in a path, an empty segment of an S3 key stays in this directory.
    listing.directoryUris().stream()
        .filter(uri -> uri.endsWith("/"))
        .forEach(uri -> objects.addAll(expandSegments(uri + "/", segments, matchesHidden)));
    List<String> childUris =
        listing.directoryUris().stream()
            .filter(uri -> !uri.endsWith("/"))
            .filter(
                uri ->
                    matcher.test(Uris.getFileName(uri))
                        && !isSkippedMatch(Uris.getFileName(uri), matchesHidden))
            .toList();
    objects.addAll(
        RecursiveLister.mapConcurrently(
            childUris,
            uri -> expandSegments(uri, isRecursive ? segments : remainder, matchesHidden)));
    return objects;
  }

  private static boolean isSkippedMatch(String directoryName, boolean matchesHidden) {
    return isHiddenName(directoryName)
        && (!matchesHidden || STAGING_DIRECTORY.matcher(directoryName).matches());
  }

  private static boolean isDataFile(ListedFile file, int matchedCount) {
    String[] names = file.relativePath().split("/", -1);
    String path = "/" + file.relativePath();
    if (TABLE_LOG_DIRECTORIES.stream().anyMatch(path::contains)) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "%s belongs to the log of a Delta, Hudi or Spark streaming table, whose directory also holds files that are not part of it; convert it to Iceberg or name the files with a glob"
              .formatted(file.object().uri()));
    }
    if (Uris.isDirectoryMarker(path)
        || Arrays.stream(names)
            .skip(Math.min(matchedCount, names.length - 1))
            .anyMatch(FileLister::isHiddenName)) {
      return false;
    }
    // The files of a job are visible only through a commit (P3).
    Matcher jobDirectory = JOB_DIRECTORY.matcher(path);
    if (!path.contains(JobLayout.JOB_DIRECTORY_PREFIX) || !jobDirectory.find()) {
      return true;
    }
    if (jobDirectory.group("parent") == null) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "%s is in the data directory of an Iceberg table, which also holds uncommitted and replaced files; read the table instead"
              .formatted(file.object().uri()));
    }
    return false;
  }

  /** Returns whether nothing in a directory of this name is read or refused. */
  static boolean isIgnoredDirectory(String name) {
    return isHiddenName(name) && !TABLE_LOG_DIRECTORIES.contains("/" + name + "/");
  }

  /** Follows Spark, which also skips the destination of an unfinished {@code hadoop fs -put}. */
  private static boolean isHiddenName(String name) {
    return name.startsWith(".")
        || name.endsWith("._COPYING_")
        || (name.startsWith("_") && !name.contains("="));
  }
}
