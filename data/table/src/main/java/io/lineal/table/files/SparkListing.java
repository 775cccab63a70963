package io.lineal.table.files;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import io.lineal.table.files.FileLister.ListedFile;
import io.lineal.table.location.Globs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects the files that Spark's readers read. Each match of a glob is a root of its own, so its
 * name gives no partition column. Below a root, only partitions have subdirectories.
 */
final class SparkListing {
  static final String BASE_PATH_OPTION = "base_path";

  private final boolean isRecursive;

  /** The directory below which NAME=VALUE directories are partitions; null for each root. */
  private final @Nullable String baseUri;

  SparkListing(Map<String, String> options) {
    isRecursive = "ignore".equalsIgnoreCase(options.get("partitions"));
    String basePath = options.get(BASE_PATH_OPTION);
    baseUri = basePath == null ? null : Uris.normalizeUri(basePath) + "/";
  }

  boolean hasBasePath() {
    return baseUri != null;
  }

  /** Returns the files of {@code pattern}, with their paths below the match that they are in. */
  static List<ListedFile> listMatches(FileLister lister, String pattern) {
    List<ListedFile> files = lister.listFiles(pattern.replace("/**", "/*"), true);
    List<String> globSegments =
        Arrays.stream(pattern.split("/", -1))
            .dropWhile(segment -> !Globs.hasWildcard(segment))
            .toList();
    if (globSegments.contains("**") && !Set.copyOf(files).containsAll(lister.listFiles(pattern))) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "In Spark, the ** of %s matches one level, but there are files at other levels. Write *, or name the directory and set the option partitions=ignore, which is Spark's recursiveFileLookup"
              .formatted(pattern));
    }
    List<ListedFile> belowMatches =
        files.stream()
            .map(
                file -> {
                  String[] parts = file.relativePath().split("/+", globSegments.size() + 1);
                  return new ListedFile(file.object(), parts[parts.length - 1]);
                })
            .toList();
    // Spark refuses several partitioned roots. Without the year of /year=*, their months would mix.
    long partitionedRootCount =
        belowMatches.stream()
            .filter(file -> file.getDirectoryPath().contains("="))
            .map(SparkListing::getRootUri)
            .distinct()
            .count();
    return partitionedRootCount > 1 ? files : belowMatches;
  }

  /** Returns the files to read among the results of {@link #listMatches} for all patterns. */
  List<ListedFile> selectFiles(List<ListedFile> files) {
    List<ListedFile> rebased = files.stream().map(this::rebaseFile).toList();
    if (!isRecursive && rebased.stream().anyMatch(file -> file.getDirectoryPath().contains("="))) {
      return rebased;
    }
    List<ListedFile> selected = new ArrayList<>();
    Set<String> uris = new HashSet<>();
    for (ListedFile file : files) {
      if (!isRecursive && !file.getDirectoryPath().isEmpty()) {
        continue;
      } else if (!isRecursive && !uris.add(file.object().uri())) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "Two paths include %s, which Spark would read twice. Remove one path, or use a union"
                .formatted(file.object().uri()));
      }
      selected.add(file);
    }
    if (selected.isEmpty() && !files.isEmpty()) {
      throw createSubdirectoryError(files.getFirst());
    }
    return selected;
  }

  /** Like {@link #selectFiles}, for all files below one directory. */
  List<DirectoryFiles> selectGroups(List<DirectoryFiles> groups) {
    if (isRecursive || groups.stream().anyMatch(group -> group.relativePath().contains("="))) {
      return groups;
    }
    List<DirectoryFiles> selected =
        groups.stream().filter(group -> group.relativePath().isEmpty()).toList();
    if (selected.isEmpty()) {
      throw createSubdirectoryError(TableListing.describeGroups(groups).getFirst());
    }
    return selected;
  }

  private static String getRootUri(ListedFile file) {
    String uri = file.object().uri();
    return uri.substring(0, uri.length() - file.relativePath().length());
  }

  private ListedFile rebaseFile(ListedFile file) {
    if (baseUri == null) {
      return file;
    } else if (!file.object().uri().startsWith(baseUri)) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The option basePath is %s, which does not contain %s"
              .formatted(baseUri, file.object().uri()));
    }
    return new ListedFile(file.object(), file.object().uri().substring(baseUri.length()));
  }

  private static LinealException createSubdirectoryError(ListedFile example) {
    return new LinealException(
        ErrorCode.TABLE_NOT_FOUND,
        "All data files, such as %s, are in subdirectories that are no partitions, which Spark skips. Use a glob, or set the option partitions=ignore, which is Spark's recursiveFileLookup"
            .formatted(example.object().uri()));
  }
}
