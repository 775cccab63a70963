package io.lineal.table.export;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.ExportFormat;
import io.lineal.core.table.Volume;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.AtomicFiles;
import io.lineal.table.location.ExportDirectory;
import io.lineal.transaction.TransactionDirectory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.iceberg.TableMetadata;

/**
 * The files that were put in an export's directory after its transaction was decided. An export
 * that resumes after an interruption must not delete them: another tool, or an export to a parent
 * or a partition, may have written them, and neither commits to this export's staging table.
 */
final class PostDecisionFiles {
  private final ExportDirectory destination;
  private final TableMetadata table;
  private final ExportedFiles export;
  private final Set<String> startedExportIds = new HashSet<>();

  PostDecisionFiles(ExportDirectory destination, TableMetadata table, ExportedFiles export) {
    this.destination = destination;
    this.table = table;
    this.export = export;
    // Releases up to 0.4.0 write no start marker.
    Long parentId = table.currentSnapshot().parentId();
    if (parentId != null) {
      startedExportIds.add(ExportPaths.formatExportId(parentId));
    }
  }

  /**
   * Throws COMMIT_CONFLICT if the publication of {@code files} would delete a later file, or meet a
   * nested export. The first check keeps an export that stays staged from refusing those.
   */
  void checkPublication(List<ExportedFiles.File> files, String transactionUri) {
    checkNoneIsReplaced(files, transactionUri);
    NestedExports nested = export.openNestedExports(destination);
    if (!nested.isAnnounced()) {
      nested.announceExport(
          transactionUri, export.getFormat().mode(), ExportedFiles.listDirectories(files), _ -> {});
      checkNoneIsReplaced(files, transactionUri);
    }
  }

  private void checkNoneIsReplaced(List<ExportedFiles.File> files, String transactionUri) {
    if (export.getFormat().mode() == ExportFormat.Mode.APPEND) {
      return;
    }
    Predicate<String> isReplaced = export.matchReplacedPaths(files);
    Predicate<Store.ObjectInfo> isLost =
        object ->
            isReplaced.test(object.uri().substring(destination.uri().length() + 1))
                && !isStagedFile(object.uri())
                && !isPublisherFile(object.uri());
    var record = export.openReplaceableFiles(destination);
    Store.ObjectInfo laterFile =
        record.findUnrecordedFile(
            record.hasRecord() ? isLost : matchNewerFiles(transactionUri).and(isLost));
    if (laterFile != null) {
      throw new LinealException(
          ErrorCode.COMMIT_CONFLICT,
          "The export to %s would delete %s, which was written after its decision. Move that file, or delete %s to discard the export"
              .formatted(destination.uri(), laterFile.uri(), destination.getStagingUri()));
    }
  }

  /** A partition's export has nothing to lose until its staging table has a new version. */
  private static boolean isStagedFile(String uri) {
    return Volume.isMarker(Uris.getFileName(uri))
        || (!ExportDirectory.listStagingAndDestination(uri).isEmpty()
            && !uri.endsWith(".metadata.json"));
  }

  /** Without a record, only the stores' clocks order a file and the decision. */
  private Predicate<Store.ObjectInfo> matchNewerFiles(String transactionUri) {
    // A blocked transaction commits long after its decision, which a purge can delete.
    long decisionMillis =
        new TransactionDirectory(destination.store(), transactionUri)
            .findDecisionTimeMillis()
            .orElse(table.currentSnapshot().timestampMillis());
    return object -> object.modifiedTimeMillis() > decisionMillis;
  }

  /**
   * An earlier export of the staging table can still reveal its files after this one's decision.
   */
  private boolean isPublisherFile(String uri) {
    String exportId = ExportDirectory.findExportId(uri);
    if (exportId == null) {
      return Store.isPendingWrite(uri)
          || AtomicFiles.isTemporaryFile(uri)
          || Uris.getFileName(uri).equals(ExportDirectory.SUCCESS_NAME);
    }
    if (!startedExportIds.contains(exportId)) {
      // A start marker precedes its export's files, so it is listed after them.
      destination.store().listObjects(destination.getStartMarkersUri()).stream()
          .map(marker -> marker.uri().substring(marker.uri().lastIndexOf('-') + 1))
          .forEach(startedExportIds::add);
    }
    return startedExportIds.contains(exportId);
  }
}
