package io.lineal.table.files;

import io.lineal.storage.Store;
import io.lineal.storage.StoreCapability;
import io.lineal.storage.Uris;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A large directory that holds only {@code NAME=VALUE} directories, down to the same depth. The
 * names of all of them are listed at once, because they decide the partition columns' types. The
 * files of a leaf, such as {@code day=3/hour=7/}, are listed when they are first needed.
 */
final class PartitionTree {
  private static final int PAGE_OBJECT_COUNT = 1000;

  private final FileLister lister;
  private final String rootUri;
  private final FileLister.ListedFile firstFile;
  private final List<String> levelPrefixes;
  private final double filesPerLeaf;
  private final Map<String, List<DirectoryFiles>> filesByLeaf = new HashMap<>();
  private List<String> leafPaths = List.of("");
  private volatile boolean isIrregular;
  private volatile boolean hasLinks;
  private volatile @Nullable Consumer<String> fileCheck;

  private PartitionTree(FileLister lister, String rootUri, List<FileLister.ListedFile> firstFiles) {
    this.lister = lister;
    this.rootUri = rootUri;
    this.firstFile = firstFiles.getFirst();
    this.levelPrefixes =
        Arrays.stream(firstFile.getDirectoryPath().split("/", -1))
            .takeWhile(name -> name.indexOf('=') > 0)
            .map(name -> name.substring(0, name.indexOf('=') + 1))
            .toList();
    this.filesPerLeaf =
        (double) firstFiles.size() / countDirectories(firstFiles, levelPrefixes.size());
  }

  /**
   * Returns null if the directory has another shape, or if listing all its files takes fewer
   * requests.
   *
   * @param firstFiles the data files of the listing's first page; not empty
   */
  static @Nullable PartitionTree listLeaves(
      FileLister lister, String rootUri, List<FileLister.ListedFile> firstFiles) {
    PartitionTree tree = new PartitionTree(lister, rootUri, firstFiles);
    int depth = tree.levelPrefixes.size();
    if (depth == 0
        || tree.firstFile.getDirectoryPath().indexOf('=', tree.getFirstLeaf().length()) >= 0
        || (Uris.hasCapability(rootUri, StoreCapability.RECURSIVE_LISTING)
            && countDirectories(firstFiles, depth - 1)
                > 2 * RecursiveLister.MAX_DIRECTORIES_PER_PAGE)) {
      return null;
    }
    for (String levelPrefix : tree.levelPrefixes) {
      tree.leafPaths =
          RecursiveLister.mapConcurrently(
              tree.leafPaths, path -> tree.listChildren(path, levelPrefix));
    }
    return tree.isIrregular || !tree.leafPaths.contains(tree.getFirstLeaf()) ? null : tree;
  }

  /**
   * Returns the paths below the root, in the order of their files. A leaf may have no data file.
   */
  List<String> getLeafPaths() {
    return leafPaths;
  }

  /** Returns the first leaf that has a data file. */
  String getFirstLeaf() {
    return truncatePath(firstFile.relativePath(), levelPrefixes.size());
  }

  String getRootUri() {
    return rootUri;
  }

  void restrictFiles(Consumer<String> check) {
    fileCheck = check;
  }

  /** Returns the files of some leaves. Each is listed once, so all scans of a job agree. */
  synchronized List<DirectoryFiles> loadLeaves(List<String> paths) {
    Set<String> missingPaths = new LinkedHashSet<>(paths);
    missingPaths.removeIf(filesByLeaf::containsKey);
    if (!missingPaths.isEmpty()) {
      List<DirectoryFiles> groups =
          RecursiveLister.mapConcurrently(planListings(missingPaths), this::listFiles);
      lister.checkMounts(rootUri, List.of());
      Consumer<String> check = fileCheck;
      if (check != null) {
        groups.forEach(group -> group.checkFiles(check));
      }
      missingPaths.forEach(path -> filesByLeaf.put(path, new ArrayList<>()));
      for (DirectoryFiles group : groups) {
        String path = truncatePath(group.relativePath(), levelPrefixes.size());
        if (missingPaths.contains(path)) {
          Objects.requireNonNull(filesByLeaf.get(path)).add(group);
        }
      }
      if (hasLinks) {
        // Refuses a file that links place in two partitions.
        LinkedFiles.removeDuplicates(
            filesByLeaf.values().stream()
                .flatMap(List::stream)
                .flatMap(DirectoryFiles::streamListedFiles)
                .toList());
      }
    }
    return paths.stream()
        .flatMap(path -> Objects.requireNonNull(filesByLeaf.get(path)).stream())
        .toList();
  }

  /** Lists a parent in place of its leaves if that takes fewer requests. */
  private List<String> planListings(Set<String> paths) {
    Function<String, String> getParent = path -> truncatePath(path, levelPrefixes.size() - 1);
    Map<String, Long> leafCounts =
        leafPaths.stream().collect(Collectors.groupingBy(getParent, Collectors.counting()));
    List<String> listedPaths = new ArrayList<>();
    paths.stream()
        .collect(Collectors.groupingBy(getParent))
        .forEach(
            (parent, children) -> {
              double pageCount =
                  Math.ceil(leafCounts.getOrDefault(parent, 0L) * filesPerLeaf / PAGE_OBJECT_COUNT);
              // The parent's pages are fetched in sequence, and the leaves concurrently.
              double parentCost =
                  pageCount * Math.min(pageCount, RecursiveLister.MAX_DIRECTORIES_PER_PAGE);
              listedPaths.addAll(parentCost < children.size() ? List.of(parent) : children);
            });
    return listedPaths;
  }

  private List<DirectoryFiles> listFiles(String path) {
    if (Uris.hasCapability(rootUri, StoreCapability.RECURSIVE_LISTING)) {
      return lister.listRemoteDirectory(rootUri, path, false);
    }
    List<FileLister.ListedFile> files =
        listAcrossOutage(
            () ->
                FileLister.selectDataFiles(
                    rootUri, lister.getRecursiveLister().listObjects(rootUri + path)),
            FileLister.ListedFile::relativePath);
    if (LinkedFiles.hasLinks(rootUri, files)) {
      hasLinks = true;
      files = LinkedFiles.removeDuplicates(files);
    }
    return DirectoryFiles.groupFiles(files);
  }

  private List<String> listChildren(String path, String levelPrefix) {
    return isIrregular
        ? List.of()
        : listAcrossOutage(() -> listChildrenOnce(path, levelPrefix), child -> child);
  }

  private List<String> listChildrenOnce(String path, String levelPrefix) {
    Store.DirectoryListing listing = lister.getRecursiveLister().listDirectory(rootUri + path);
    List<String> childPaths =
        listing.directoryUris().stream()
            .filter(
                uri -> uri.endsWith("/") || !FileLister.isIgnoredDirectory(Uris.getFileName(uri)))
            .map(uri -> uri.substring(rootUri.length()) + "/")
            .toList();
    if (!FileLister.selectDataFiles(rootUri, listing.objects()).isEmpty()
        || !childPaths.stream().allMatch(child -> child.startsWith(levelPrefix, path.length()))) {
      isIrregular = true;
    }
    return childPaths;
  }

  /**
   * Returns the entries, sorted by path. A local directory looks empty while its mount is missing.
   * If a known file exists between two listings, an outage has affected at most one of them.
   */
  private <T> List<T> listAcrossOutage(Supplier<List<T>> listing, Function<T, String> getPath) {
    Map<String, T> entries = new TreeMap<>();
    listing.get().forEach(entry -> entries.put(getPath.apply(entry), entry));
    if (Uris.isLocal(rootUri)) {
      lister.checkExists(firstFile.object().uri());
      listing.get().forEach(entry -> entries.put(getPath.apply(entry), entry));
    }
    return List.copyOf(entries.values());
  }

  private static long countDirectories(List<FileLister.ListedFile> files, int depth) {
    return files.stream().map(file -> truncatePath(file.relativePath(), depth)).distinct().count();
  }

  /** Returns at most the first {@code depth} directories of {@code path}. */
  private static String truncatePath(String path, int depth) {
    int length = 0;
    for (int level = 0; level < depth; level++) {
      length = Math.max(length, path.indexOf('/', length) + 1);
    }
    return path.substring(0, length);
  }
}
