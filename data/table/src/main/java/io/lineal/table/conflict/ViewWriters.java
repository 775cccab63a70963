package io.lineal.table.conflict;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import io.lineal.core.table.ViewWrite;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.conflict.InputWriters.Writer;
import io.lineal.transaction.TransactionRecord;
import io.lineal.transaction.ViewTransaction;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link ViewTransaction}s of one view. Each has a lasting announcement with the name
 * BASE_VERSION-READ_SET-JOB_ID-HANDLE_ID.
 */
final class ViewWriters {
  private static final String SEPARATOR = "-";

  private record Announcement(int baseVersionId, Writer writer) {}

  private final List<Announcement> announcements = new ArrayList<>();

  ViewWriters(Store store, String announcementRoot) {
    for (Store.ObjectInfo object : store.listDirectory(announcementRoot).objects()) {
      String[] parts = Uris.getFileName(object.uri()).split(SEPARATOR, 3);
      Integer versionId = parts.length < 3 ? null : Ints.tryParse(parts[0]);
      if (versionId != null) {
        announcements.add(
            new Announcement(
                versionId,
                new Writer(
                    parts[1],
                    Suppliers.memoize(() -> InputWriters.readText(store, object.uri())),
                    false)));
      }
    }
  }

  /** Returns no URI for a transaction with tables, whose job changes its views later. */
  static List<String> formatAnnouncementUris(TransactionRecord record, String handleId) {
    List<String> uris = new ArrayList<>();
    for (ViewWrite write : record.views().writes()) {
      if (record.updates().isEmpty() && write.announcementRoot() != null) {
        uris.add(
            Uris.resolveUri(
                write.announcementRoot(),
                String.join(
                    SEPARATOR,
                    Integer.toString(write.base().versionId()),
                    InputWriters.hashReadSet(record, ""),
                    record.job().jobId(),
                    handleId)));
      }
    }
    return uris;
  }

  /** Returns the writers that replace or drop {@code minVersionId} or a later version. */
  List<Writer> listWriters(int minVersionId) {
    return announcements.stream()
        .filter(announcement -> announcement.baseVersionId() >= minVersionId)
        .map(Announcement::writer)
        .toList();
  }
}
