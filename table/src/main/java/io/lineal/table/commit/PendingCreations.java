package io.lineal.table.commit;

import io.lineal.core.Serialization;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.transaction.Marker;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * A table that does not exist has no properties, so the PREPARED marker of its creation is a file
 * in the job's directory. It shows the transaction to other jobs, but does not exclude them: the
 * creation itself is the conditional write.
 */
public final class PendingCreations {
  private static final String FILE_NAME = "creation.json";

  private PendingCreations() {}

  public static boolean isMarkerUri(String uri) {
    return uri.endsWith("/" + FILE_NAME) && JobLayout.isTransactionObject(uri);
  }

  static void writeMarker(Store store, TransactionRecord record, TableTarget target) {
    String uri =
        Uris.resolveUri(
            JobLayout.getMetadataDirectory(target, record.job().jobId()),
            Uris.getFileName(record.getUri()) + "/" + FILE_NAME);
    String json =
        Serialization.JSON
            .valueToTree(record.createMarker(Marker.State.PREPARED, null, null))
            .toString();
    store.putObject(uri, List.of(StandardCharsets.UTF_8.encode(json)));
  }

  /** Returns the markers of the unfinished transactions that create a table at {@code location}. */
  public static List<Marker> listMarkers(Store store, String location) {
    List<Marker> markers = new ArrayList<>();
    for (Store.ObjectInfo object : store.listObjects(location + "/metadata")) {
      byte[] content =
          isMarkerUri(object.uri())
                  && object
                      .uri()
                      .startsWith(location + "/metadata/" + JobLayout.JOB_DIRECTORY_PREFIX)
              ? store.readObject(object.uri())
              : null;
      if (content != null) {
        Marker marker =
            IcebergErrors.translateErrors(
                object.uri(), () -> Serialization.JSON.readValue(content, Marker.class));
        TransactionDirectory directory = new TransactionDirectory(store, marker.uri());
        if (directory.findOutcome() == null && directory.hasRecord()) {
          markers.add(marker);
        }
      }
    }
    return markers;
  }

  public static boolean isPending(Store store, String location) {
    return !listMarkers(store, location).isEmpty();
  }
}
