package io.lineal.connect.session;

import com.google.common.collect.Lists;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.List;
import java.util.function.BiPredicate;

/** The tables of all sessions' caches, each in the directory {@code SESSION_KEY.ENTRY_ID}. */
record CacheFiles(Store store, String directoryUri) {
  private static final int DELETION_BATCH_SIZE = 1000;

  String getTableUri(String sessionKey, String entryId) {
    return Uris.resolveUri(directoryUri, sessionKey + "." + entryId);
  }

  void deleteTable(String sessionKey, String entryId) {
    String uri = getTableUri(sessionKey, entryId);
    List<String> uris = store.listObjects(uri).stream().map(Store.ObjectInfo::uri).toList();
    Lists.partition(uris, DELETION_BATCH_SIZE).forEach(store::deleteObjects);
    store.deleteEmptyDirectories(uri);
  }

  /** Deletes the tables whose session key and entry id fail {@code isKnown}. */
  void deleteUnknownTables(BiPredicate<String, String> isKnown) {
    for (String uri : store.listDirectory(directoryUri).directoryUris()) {
      String[] parts = Uris.getFileName(uri).split("\\.", -1);
      if (parts.length == 2 && !isKnown.test(parts[0], parts[1])) {
        deleteTable(parts[0], parts[1]);
      }
    }
  }
}
