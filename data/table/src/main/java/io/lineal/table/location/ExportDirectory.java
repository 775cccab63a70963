package io.lineal.table.location;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.ExportFormat;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.DirectoryExchange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The destination of an export. A hidden Iceberg table beside it stages its files. */
public record ExportDirectory(Store store, String uri) {
  public static final String SUCCESS_NAME = "_SUCCESS";
  private static final String STAGING_PREFIX = "_lineal-export-";

  /** Finds each directory that is a table, if the destination is among its files. */
  private static final Pattern TABLE_CHILD = Pattern.compile("/(data|metadata)(?=/|$)");

  /** The objects in which a warehouse directory stores a view or a namespace. */
  private static final Pattern CATALOG_OBJECT =
      Pattern.compile("(_view-.+|_namespace)\\.v\\d+\\.json");

  private static final Pattern BELOW_ROOT = Pattern.compile("\\w+://[^/]*(/[^/]+)+");
  private static final Pattern PARTITION_NAME = Pattern.compile("(?s)[^=]+=.*");

  /** Spark's uncommitted files, and the staging table of an export to one partition. */
  private static final Pattern WORK_DIRECTORY_NAME =
      Pattern.compile("(?s)_temporary|" + STAGING_PREFIX + ".*%3D.*");

  private static final Pattern FILE_NAME = Pattern.compile("part-\\d{5,}-(\\p{XDigit}{16})\\..+");

  /** Returns null unless the file is named like that of an export. */
  public static @Nullable String findExportId(String fileUri) {
    Matcher name = FILE_NAME.matcher(Uris.getFileName(fileUri));
    return name.matches() ? name.group(1) : null;
  }

  public static boolean isStagingUri(String uri) {
    return Uris.getFileName(uri).startsWith(STAGING_PREFIX);
  }

  public static ExportDirectory openDestination(Store store, String stagingUri) {
    return new ExportDirectory(store, listStagingAndDestination(stagingUri + "/").getLast());
  }

  /** Returns whether {@code target} is the staging table of an export. */
  public static boolean isExport(Store store, TableTarget target) {
    return target.location().equals(new ExportDirectory(store, target.name()).getStagingUri());
  }

  /** Readers do not skip a name with an underscore if it looks like a partition. */
  public String getStagingUri() {
    return uri.substring(0, uri.lastIndexOf('/') + 1)
        + STAGING_PREFIX
        + Uris.getFileName(uri).replace("%", "%25").replace("=", "%3D");
  }

  /** Returns the staging table that has {@code objectUri} and its destination, or nothing. */
  public static List<String> listStagingAndDestination(String objectUri) {
    int nameStart = objectUri.lastIndexOf("/" + STAGING_PREFIX) + 1;
    int nameEnd = objectUri.indexOf('/', nameStart);
    if (nameStart == 0 || nameEnd < 0) {
      return List.of();
    }
    String name = objectUri.substring(nameStart + STAGING_PREFIX.length(), nameEnd);
    return List.of(
        objectUri.substring(0, nameEnd),
        objectUri.substring(0, nameStart) + name.replace("%3D", "=").replace("%25", "%"));
  }

  /** Has an object that is named after the sequence number of the last published snapshot. */
  public String getMarkersUri() {
    return getStagingUri() + "/_published";
  }

  /** Has an object N-ID for each export since the last overwrite that may have revealed files. */
  public String getStartMarkersUri() {
    return getStagingUri() + "/_started";
  }

  /** Returns the directories of which this one is a partition, at any depth. */
  public List<ExportDirectory> listParents() {
    List<ExportDirectory> parents = new ArrayList<>();
    for (String child = uri; PARTITION_NAME.matcher(Uris.getFileName(child)).matches(); ) {
      child = child.substring(0, child.lastIndexOf('/'));
      if (!BELOW_ROOT.matcher(child).matches()) {
        break;
      }
      parents.add(new ExportDirectory(store, child));
    }
    return parents;
  }

  /** Lists the directory recursively, and retains one page at a time. */
  public Stream<Store.ObjectInfo> streamObjects() {
    return Stream.iterate(
            store.listPage(uri, null),
            Objects::nonNull,
            page -> page.nextToken() == null ? null : store.listPage(uri, page.nextToken()))
        .flatMap(page -> page.objects().stream());
  }

  /** Returns false for a root, which has no place for a staging table. */
  boolean isBelowRoot() {
    return BELOW_ROOT.matcher(uri).matches();
  }

  public boolean isPublished(long sequenceNumber) {
    return store.findObject(getMarkersUri() + "/" + sequenceNumber) != null;
  }

  /**
   * Refuses a path that holds more than an export, such as a table, a warehouse or a home
   * directory. An append deletes no file, so it need not list the partitions.
   */
  public void checkReplaceable(ExportFormat.Mode mode) {
    if (!BELOW_ROOT.matcher(uri).matches()
        || uri.contains("/" + STAGING_PREFIX)
        || store.findObject(uri) != null) {
      throw createRefusal("it is a file, a root or reserved");
    }
    Store.DirectoryListing listing = store.listDirectory(uri);
    listing.objects().forEach(object -> checkEntry(object.uri()));
    listing.directoryUris().forEach(childUri -> checkEntry(childUri + "/"));
    if (mode != ExportFormat.Mode.APPEND && !listing.directoryUris().isEmpty()) {
      streamObjects().forEach(object -> checkEntry(object.uri()));
    }
    for (Matcher child = TABLE_CHILD.matcher(uri); child.find(); ) {
      String tableUri = uri.substring(0, child.start());
      if (hasMetadata(tableUri + "/metadata")) {
        throw createRefusal("it is in the Iceberg table " + tableUri);
      }
    }
  }

  /** Checks each name below the destination. The URI of a directory ends with a slash. */
  private void checkEntry(String entryUri) {
    List<String> names = List.of(entryUri.substring(uri.length() + 1).split("/", -1));
    for (int index = 0; index < names.size() - 1; index++) {
      if (WORK_DIRECTORY_NAME.matcher(names.get(index)).matches()) {
        return;
      }
      if (!PARTITION_NAME.matcher(names.get(index)).matches()) {
        throw createRefusal(
            "it has the subdirectory %s, which is no partition"
                .formatted(String.join("/", names.subList(0, index + 1))));
      }
    }
    if (CATALOG_OBJECT.matcher(names.getLast()).matches()) {
      throw createRefusal("it is a namespace, or has views");
    }
  }

  public boolean isAtomicallyReplaceable() {
    return Uris.isLocal(uri) && DirectoryExchange.canReplace(Uris.convertToPath(uri));
  }

  /** Credentials for the destination need not permit a listing of its ancestors. */
  private boolean hasMetadata(String directoryUri) {
    try {
      return !directoryUri.equals(Uris.getServerUri(directoryUri))
          && store.listDirectory(directoryUri).objects().stream()
              .anyMatch(object -> object.uri().endsWith(".metadata.json"));
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.ACCESS_DENIED) {
        throw e;
      }
      return false;
    }
  }

  private LinealException createRefusal(String cause) {
    return new LinealException(
        ErrorCode.INVALID_ARGUMENT,
        "INSERT OVERWRITE DIRECTORY does not replace %s, because %s".formatted(uri, cause));
  }
}
