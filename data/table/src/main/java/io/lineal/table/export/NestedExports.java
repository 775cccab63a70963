package io.lineal.table.export;

import com.google.common.primitives.Longs;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.ExportFormat;
import io.lineal.storage.OptionalAccess;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.AtomicFiles;
import io.lineal.table.location.ExportDirectory;
import io.lineal.table.location.ExportRegistry;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.TransactionDirectory;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an export apart from those to its parents and partitions, which have other staging tables.
 * Each announces its directories, and then reads the others' announcements, so the later of two
 * finds the earlier. An announcement counts until its export is aborted or published.
 */
public final class NestedExports {
  private static final String ANNOUNCEMENTS = "/metadata/_lineal-exporting";
  private static final String SEPARATOR = "\0";

  /** Each of {@code directoryUris} ends with a slash. */
  private record Announcement(
      String transactionUri, boolean isAppend, NavigableSet<String> directoryUris) {
    static Announcement parseText(String text) {
      List<String> fields = List.of(text.split(SEPARATOR, -1));
      return new Announcement(
          fields.getFirst(),
          fields.indexOf("true") == 1,
          new TreeSet<>(fields.stream().skip(2).toList()));
    }

    String formatText() {
      return String.join(
          SEPARATOR,
          transactionUri,
          Boolean.toString(isAppend),
          String.join(SEPARATOR, directoryUris));
    }

    boolean conflictsWith(Announcement other) {
      return !(isAppend && other.isAppend)
          && (directoryUris.stream().anyMatch(other::hasDirectoryIn)
              || other.directoryUris.stream().anyMatch(this::hasDirectoryIn));
    }

    private boolean hasDirectoryIn(String parentUri) {
      String uri = directoryUris.ceiling(parentUri);
      return uri != null && uri.startsWith(parentUri);
    }
  }

  private final Store store;
  private final ExportDirectory destination;
  private final String announcementUri;

  public NestedExports(ExportDirectory destination, String jobId) {
    this.store = destination.store();
    this.destination = destination;
    this.announcementUri = destination.getStagingUri() + ANNOUNCEMENTS + "/" + jobId;
  }

  /**
   * Throws COMMIT_CONFLICT while a nested export to any of the same directories is pending.
   *
   * @param partitionPaths relative, each with a trailing slash; "" is the destination itself
   * @param recovery gets the transaction of each such export first, and may finish it
   */
  public void announceExport(
      String transactionUri,
      ExportFormat.Mode mode,
      Collection<String> partitionPaths,
      Consumer<String> recovery) {
    NavigableSet<String> directoryUris = new TreeSet<>(List.of(destination.getStagingUri() + "/"));
    (mode == ExportFormat.Mode.REPLACE ? List.of("") : partitionPaths)
        .forEach(path -> directoryUris.add(destination.uri() + "/" + path));
    Announcement own =
        new Announcement(transactionUri, mode == ExportFormat.Mode.APPEND, directoryUris);
    store.putObject(announcementUri, List.of(StandardCharsets.UTF_8.encode(own.formatText())));
    ExportRegistry.registerInParents(destination, Uris.getFileName(announcementUri));
    for (String uri : listOtherAnnouncements()) {
      Announcement other = readAnnouncement(uri);
      if (other != null && own.conflictsWith(other) && isPending(uri)) {
        recovery.accept(other.transactionUri());
        if (isPending(uri)) {
          throw createConflict(uri);
        }
      }
    }
  }

  public boolean isAnnounced() {
    return store.findObject(announcementUri) != null;
  }

  public void deleteAnnouncement() {
    if (isAnnounced()) {
      store.deleteObjects(List.of(announcementUri));
      store.deleteEmptyDirectories(destination.getStagingUri() + ANNOUNCEMENTS);
    }
  }

  /** Credentials for the destination need not permit a listing beside its parents. */
  private List<String> listOtherAnnouncements() {
    Stream<Store.ObjectInfo> parentObjects =
        destination.listParents().stream()
            .map(parent -> parent.getStagingUri() + ANNOUNCEMENTS)
            .flatMap(
                uri ->
                    OptionalAccess.<List<Store.ObjectInfo>>tryRead(() -> store.listObjects(uri))
                        .stream())
            .flatMap(List::stream);
    return Stream.concat(parentObjects, destination.streamObjects())
        .map(Store.ObjectInfo::uri)
        .filter(uri -> uri.contains(ANNOUNCEMENTS + "/") && !AtomicFiles.isTemporaryFile(uri))
        .filter(uri -> !ExportDirectory.listStagingAndDestination(uri).isEmpty())
        .toList();
  }

  private @Nullable Announcement readAnnouncement(String uri) {
    byte[] content = store.readObject(uri);
    String text = content == null ? null : new String(content, StandardCharsets.UTF_8);
    return text == null ? null : Announcement.parseText(text);
  }

  private boolean isPending(String uri) {
    Announcement announcement = readAnnouncement(uri);
    if (announcement == null) {
      return false;
    }
    TransactionDirectory transaction =
        new TransactionDirectory(store, announcement.transactionUri());
    Outcome outcome = transaction.findOutcome();
    if (outcome == null) {
      return transaction.hasRecord();
    }
    ExportDirectory other = getDestination(uri);
    // A later export to that directory supersedes this one, and deletes the earlier markers.
    long publishedNumber =
        store.listObjects(other.getMarkersUri()).stream()
            .flatMap(marker -> Stream.ofNullable(Longs.tryParse(Uris.getFileName(marker.uri()))))
            .reduce(0L, Math::max);
    return outcome.commits().stream()
        .filter(commit -> commit.tableName().equals(other.uri()))
        .anyMatch(commit -> commit.sequenceNumber() > publishedNumber);
  }

  private ExportDirectory getDestination(String uri) {
    return new ExportDirectory(store, ExportDirectory.listStagingAndDestination(uri).getLast());
  }

  private LinealException createConflict(String uri) {
    return new LinealException(
        ErrorCode.COMMIT_CONFLICT,
        "The export to %s overlaps that of job %s to %s, which is not published yet. Wait for that job. If it has ended, finish its transaction, or delete %s to discard its export"
            .formatted(
                destination.uri(),
                Uris.getFileName(uri),
                getDestination(uri).uri(),
                getDestination(uri).getStagingUri()));
  }
}
