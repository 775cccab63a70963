package io.lineal.table.catalog;

import io.lineal.core.Serialization;
import io.lineal.core.error.LinealException;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A table that does not exist has no properties, so the PREPARED marker of its creation is a file
 * in the job's directory. A transaction writes it and then lists those of others, so of two that
 * create one table, at least one finds the other.
 */
public final class PendingCreations {
  private static final String FILE_NAME = "creation.json";

  private PendingCreations() {}

  public static boolean isMarkerUri(String uri) {
    return uri.endsWith("/" + FILE_NAME) && JobLayout.isTransactionObject(uri);
  }

  public static void writeMarker(Store store, TransactionRecord record, TableTarget target) {
    String json =
        Serialization.JSON
            .valueToTree(record.createMarker(Marker.State.PREPARED, null, null))
            .toString();
    store.putObject(formatUri(record, target), List.of(StandardCharsets.UTF_8.encode(json)));
  }

  public static void deleteMarker(Store store, TransactionRecord record, TableTarget target) {
    store.deleteObjects(List.of(formatUri(record, target)));
  }

  private static String formatUri(TransactionRecord record, TableTarget target) {
    return Uris.resolveUri(
        JobLayout.getMetadataDirectory(target, record.job().jobId()),
        Uris.getFileName(record.getUri()) + "/" + FILE_NAME);
  }

  /** Returns the markers of the unfinished transactions that create a table at {@code location}. */
  public static List<Marker> listMarkers(Store store, String location) {
    List<Marker> markers = new ArrayList<>();
    Set<String> uris =
        store.listObjects(location + "/metadata").stream()
            .map(Store.ObjectInfo::uri)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    for (String uri : uris) {
      // A name that is often dropped has many markers, most of them beside their outcomes.
      byte[] content =
          isMarkerUri(uri)
                  && uri.startsWith(location + "/metadata/" + JobLayout.JOB_DIRECTORY_PREFIX)
                  && !uris.contains(
                      new TransactionDirectory(store, uri.substring(0, uri.lastIndexOf('/')))
                          .getOutcomeUri())
              ? store.readObject(uri)
              : null;
      if (content != null) {
        Marker marker =
            IcebergErrors.translateErrors(
                uri, () -> Serialization.JSON.readValue(content, Marker.class));
        TransactionDirectory directory = new TransactionDirectory(store, marker.uri());
        if (directory.findOutcome() == null && directory.hasRecord()) {
          markers.add(marker);
        }
      }
    }
    return markers;
  }

  /** Finds none in a catalog that hides the location, or gives each attempt another one. */
  public static List<Marker> listMarkers(Store store, CatalogTable missingTable) {
    if (missingTable.findCatalogUrl() == null) {
      return listMarkers(store, missingTable.getAddress());
    }
    try {
      return missingTable.listCreationLocations().stream()
          .flatMap(location -> listMarkers(store, location).stream())
          .toList();
    } catch (LinealException _) {
      // For example, the store's credentials permit no listing there.
      return List.of();
    }
  }

  public static boolean isPending(Store store, String location) {
    return !listMarkers(store, location).isEmpty();
  }
}
