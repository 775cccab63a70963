package io.lineal.table.catalog.directory;

import io.lineal.core.table.JobLayout;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The jobs' files that all removals of one dropped table delete. A running job can stage files in
 * the directory at any time. If only a slower removal had listed them, the job could find them
 * intact, commit them to a new table, and lose them afterwards.
 */
final class DeletionList {
  private static final String PREFIX = "_deleting-v";
  private static final Pattern NAME = Pattern.compile(PREFIX + "(\\d{1,18})");

  /** No file name has this character. */
  private static final String SEPARATOR = "\0";

  private final Store store;
  private final String location;
  private final String uri;

  /** {@code version} is the table's last. */
  DeletionList(Store store, String location, long version) {
    this.store = store;
    this.location = location;
    uri = Uris.resolveUri(location, "metadata/" + PREFIX + version);
  }

  /** Deletes the lists that an interrupted removal or a delayed request has left. */
  static void deleteFinishedLists(Store store, VersionListing listing) {
    for (Store.ObjectInfo object : listing.objects()) {
      Matcher name = NAME.matcher(Uris.getFileName(object.uri()));
      if (name.matches() && Long.parseLong(name.group(1)) <= listing.lastDroppedVersion()) {
        store.deleteObjects(List.of(object.uri()));
      }
    }
  }

  /** Returns {@code listedUris}, with the jobs' files of the first caller in place of their own. */
  List<String> claimUris(List<String> listedUris) {
    // The paths are relative, so that a copy of the directory deletes no original.
    byte[] content =
        listedUris.stream()
            .filter(this::isInJobDirectory)
            .map(listed -> listed.substring(location.length()))
            .collect(Collectors.joining(SEPARATOR))
            .getBytes(StandardCharsets.UTF_8);
    byte[] claimed = store.putIfAbsent(uri, content) ? content : store.readObject(uri);
    // A list is deleted only after its removal has finished.
    Stream<String> paths =
        claimed == null
            ? Stream.empty()
            : Stream.of(new String(claimed, StandardCharsets.UTF_8).split(SEPARATOR));
    return Stream.concat(
            paths.map(path -> location + path).filter(this::isInJobDirectory),
            listedUris.stream().filter(listed -> !isInJobDirectory(listed) && !listed.equals(uri)))
        .toList();
  }

  void deleteList() {
    store.deleteObjects(List.of(uri));
  }

  private boolean isInJobDirectory(String fileUri) {
    return Stream.of("/data/", "/metadata/")
            .anyMatch(
                name ->
                    fileUri.startsWith(name + JobLayout.JOB_DIRECTORY_PREFIX, location.length()))
        && !fileUri.contains("/../");
  }
}
