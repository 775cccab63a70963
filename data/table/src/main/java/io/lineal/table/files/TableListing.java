package io.lineal.table.files;

import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.Samples;
import io.lineal.storage.Store;
import io.lineal.table.location.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The data files of a table of plain files: all of them, or a {@link PartitionTree} of them. */
public final class TableListing {
  /**
   * The files from which a schema is inferred. No filter influences them.
   *
   * @param scale the table's estimated size, as a multiple of theirs
   */
  record Sample(List<DirectoryFiles> groups, double scale) {}

  private List<DirectoryFiles> groups;
  private @Nullable PartitionTree tree;
  private List<FileLister.ListedFile> directories;

  /** With a {@code tree}, {@code groups} are only the first files. */
  TableListing(List<DirectoryFiles> groups, @Nullable PartitionTree tree) {
    this.groups = groups;
    this.tree = tree;
    this.directories =
        tree == null
            ? describeGroups(groups)
            : tree.getLeafPaths().stream()
                .map(path -> DirectoryFiles.describeEntry(tree.getRootUri() + path, path))
                .toList();
  }

  /**
   * Lists files, directories and globs, and reports each one without a file to {@code
   * emptyListener}.
   */
  public static TableListing listPatterns(
      Store store, TableDefinition definition, Consumer<String> emptyListener) {
    FileLister lister = new FileLister(store);
    List<String> patterns = definition.getUris();
    SparkListing spark =
        new ReadOptions(definition.options()).followsSpark()
            ? new SparkListing(definition.options())
            : null;
    TableListing large =
        patterns.size() == 1 && (spark == null || !spark.hasBasePath())
            ? lister.listLargeDirectory(patterns.getFirst())
            : null;
    if (large != null) {
      return spark == null || large.tree != null
          ? large
          : new TableListing(spark.selectGroups(large.groups), null);
    }
    List<FileLister.ListedFile> allFiles = new ArrayList<>();
    for (String pattern : patterns) {
      if (!allFiles.addAll(
          spark == null ? lister.listFiles(pattern) : SparkListing.listMatches(lister, pattern))) {
        emptyListener.accept(pattern);
      }
    }
    return new TableListing(
        DirectoryFiles.groupFiles(
            LinkedFiles.removeDuplicates(spark == null ? allFiles : spark.selectFiles(allFiles))),
        null);
  }

  /** Lets {@code fileCheck} refuse each file before it is read, also one that is listed later. */
  public void restrictFiles(Consumer<String> fileCheck) {
    if (tree != null) {
      tree.restrictFiles(fileCheck);
    }
    groups.forEach(group -> group.checkFiles(fileCheck));
  }

  public boolean isEmpty() {
    return groups.isEmpty();
  }

  /** Returns the files with a suffix among those that needed no partition filter to be listed. */
  public List<FileLister.ListedFile> findFiles(String suffix) {
    return groups.stream()
        .flatMap(DirectoryFiles::streamListedFiles)
        .filter(file -> file.relativePath().endsWith(suffix))
        .toList();
  }

  /** Returns whether each entry of {@link #describeDirectories} is known to have a data file. */
  boolean isComplete() {
    return tree == null;
  }

  public void loadAllFiles() {
    groups = loadFiles(_ -> true);
    directories = describeGroups(groups);
    tree = null;
  }

  /** Returns a file of each directory, or the directory itself if it is not listed yet. */
  List<FileLister.ListedFile> describeDirectories() {
    return directories;
  }

  static List<FileLister.ListedFile> describeGroups(List<DirectoryFiles> groups) {
    return groups.stream()
        .map(group -> group.streamListedFiles().findFirst().orElseThrow())
        .toList();
  }

  /** Returns the files in and below those directories whose path {@code filter} accepts. */
  List<DirectoryFiles> loadFiles(Predicate<String> filter) {
    return tree == null
        ? groups.stream().filter(group -> filter.test(group.relativePath())).toList()
        : tree.loadLeaves(tree.getLeafPaths().stream().filter(filter).toList());
  }

  /** Lists evenly spaced leaves, from the first to the last that has a data file. */
  Sample loadSample(int leafCount) {
    if (tree == null) {
      return new Sample(groups, 1);
    }
    List<String> paths = tree.getLeafPaths();
    paths = paths.subList(paths.indexOf(tree.getFirstLeaf()), paths.size());
    Set<String> sampledPaths = new TreeSet<>(Samples.selectEvenly(paths, leafCount));
    tree.loadLeaves(List.copyOf(sampledPaths));
    // The newest files usually have the newest columns.
    for (String path : paths.reversed()) {
      if (!tree.loadLeaves(List.of(path)).isEmpty()) {
        sampledPaths.add(path);
        break;
      }
    }
    return new Sample(
        tree.loadLeaves(List.copyOf(sampledPaths)), (double) paths.size() / sampledPaths.size());
  }
}
