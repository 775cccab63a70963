package io.lineal.table.files;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import io.lineal.table.files.FileLister.ListedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the files behind the symbolic links of a listing. */
final class LinkedFiles {
  private LinkedFiles() {}

  /**
   * Keeps one entry for each file, however many patterns and links lead to it. A link to a file
   * outside the table is a file of its own, as in a checkout that stores equal content once.
   */
  static List<ListedFile> removeDuplicates(List<ListedFile> files) {
    List<String> entryUris =
        files.stream().map(file -> resolveParent(file.object().uri())).toList();
    Set<String> ownUris = Set.copyOf(entryUris);
    Map<String, ListedFile> filesByTarget = new LinkedHashMap<>();
    for (int index = 0; index < files.size(); index++) {
      resolveLinks(files.get(index).object().uri());
      filesByTarget.merge(
          findLastOwnUri(entryUris.get(index), ownUris),
          files.get(index),
          LinkedFiles::selectEntry);
    }
    return List.copyOf(filesByTarget.values());
  }

  /**
   * Returns false if {@link #removeDuplicates} would neither remove nor refuse one of the files.
   */
  static boolean hasLinks(String rootUri, List<ListedFile> files) {
    Path realRoot = Uris.convertToPath(resolveLinks(rootUri));
    return files.stream()
            .map(file -> file.object().uri())
            .anyMatch(
                uri -> uri.indexOf('\uFFFD') >= 0 || Files.isSymbolicLink(Uris.convertToPath(uri)))
        || files.stream()
            .map(ListedFile::getDirectoryPath)
            .distinct()
            .anyMatch(
                path ->
                    !Uris.convertToPath(resolveLinks(rootUri + path))
                        .equals(realRoot.resolve(path)));
  }

  /** Returns the URI of an entry's target, and refuses an entry whose rows cannot be reached. */
  static String resolveLinks(String uri) {
    if (Uris.isRemote(uri)) {
      return uri;
    }
    Path path = Uris.convertToPath(uri);
    try {
      return Uris.convertToUri(path.toRealPath());
    } catch (IOException e) {
      if (Files.isSymbolicLink(path)) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "%s is a symbolic link whose target is missing; mount the target or remove the link"
                .formatted(uri),
            e);
      }
      if (uri.indexOf('\uFFFD') >= 0) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "The name of %s is not valid UTF-8; rename it".formatted(uri),
            e);
      }
      // It was deleted after the listing, which a read of it reports.
      return uri;
    }
  }

  /** Follows a chain of links that is known to end, and returns its last entry in the table. */
  private static String findLastOwnUri(String entryUri, Set<String> ownUris) {
    String lastUri = entryUri;
    for (String uri = entryUri;
        Uris.isLocal(uri) && Files.isSymbolicLink(Uris.convertToPath(uri)); ) {
      Path link = Uris.convertToPath(uri);
      try {
        uri = resolveParent(Uris.formatUri(link.resolveSibling(Files.readSymbolicLink(link))));
      } catch (IOException e) {
        throw new LinealException(
            ErrorCode.INPUT_CHANGED, "Cannot read the symbolic link " + link + ": " + e, e);
      }
      lastUri = ownUris.contains(uri) ? uri : lastUri;
    }
    return lastUri;
  }

  private static String resolveParent(String uri) {
    int nameIndex = uri.lastIndexOf('/') + 1;
    return Uris.resolveUri(resolveLinks(uri.substring(0, nameIndex)), uri.substring(nameIndex));
  }

  private static ListedFile selectEntry(ListedFile first, ListedFile second) {
    List<String> firstPartition = listPartitionNames(first);
    List<String> secondPartition = listPartitionNames(second);
    if (first.object().uri().equals(second.object().uri())
        || firstPartition.containsAll(secondPartition)) {
      return first;
    }
    if (secondPartition.containsAll(firstPartition)) {
      return second;
    }
    throw new LinealException(
        ErrorCode.INVALID_ARGUMENT,
        "%s and %s are one file in two partitions; remove the symbolic link, or replace it by a copy"
            .formatted(first.object().uri(), second.object().uri()));
  }

  private static List<String> listPartitionNames(ListedFile file) {
    String[] names = file.object().uri().split("/", -1);
    return Arrays.stream(names, 0, names.length - 1).filter(name -> name.contains("=")).toList();
  }
}
