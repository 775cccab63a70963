package io.lineal.table.files;

import io.lineal.core.expression.Expression;
import io.lineal.core.file.InputFile;
import io.lineal.table.files.FileLister.ListedFile;
import io.lineal.table.location.ExportDirectory;
import io.lineal.table.location.ExportVersions;
import io.lineal.table.location.TableLocations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Describes the files of one listing, and of its scans, to {@link ExportVersions}. */
final class ScannedExports {
  private final ExportVersions versions;
  private final TableListing listing;
  private final Map<DirectoryFiles, Set<String>> idsByGroup = new HashMap<>();

  ScannedExports(ExportVersions versions, TableListing listing) {
    this.versions = versions;
    this.listing = listing;
    versions.pinListedDirectories(
        listing.describeDirectories().stream()
            .map(directory -> directory.object().uri())
            // A directory that is not listed yet is a partition, and may be an export.
            .filter(uri -> uri.endsWith("/") || ExportDirectory.findExportId(uri) != null)
            .map(ScannedExports::getDirectoryUri)
            .toList());
  }

  /**
   * @param names the partition columns, outermost first
   * @param filter tests whether the scan may select a row with these partition values
   */
  Map<String, String> createScanOptions(
      List<DirectoryFiles> selection,
      List<String> names,
      Function<String, Map<String, Expression.Literal>> getValues,
      Predicate<Map<String, Expression.Literal>> filter) {
    Map<String, Set<String>> idsByDirectory = new HashMap<>();
    for (DirectoryFiles group : selection) {
      Set<String> ids = idsByGroup.computeIfAbsent(group, ScannedExports::collectExportIds);
      if (!ids.isEmpty()) {
        String fileUri = group.files().streamFiles().findFirst().orElseThrow().uri();
        idsByDirectory.put(getDirectoryUri(fileUri), ids);
      }
    }
    Set<String> prunedUris = new HashSet<>();
    for (ListedFile directory :
        versions.hasPartitions() ? listing.describeDirectories() : List.<ListedFile>of()) {
      String uri = TableLocations.resolveLinks(getDirectoryUri(directory.object().uri()));
      Map<String, Expression.Literal> values =
          new HashMap<>(getValues.apply(directory.getDirectoryPath()));
      // With "day = 2", day=1/hour=5 and day=1 are pruned; with "hour = 6", only the first.
      for (String name : names.reversed()) {
        if (!uri.startsWith(name + "=", uri.lastIndexOf('/') + 1) || filter.test(values)) {
          break;
        }
        prunedUris.add(uri);
        values.remove(name);
        uri = getDirectoryUri(uri);
      }
    }
    return versions.createScanOptions(idsByDirectory, prunedUris::contains);
  }

  private static Set<String> collectExportIds(DirectoryFiles group) {
    Set<String> ids = new HashSet<>();
    group
        .files()
        .streamFiles()
        .map(InputFile::uri)
        .map(ExportDirectory::findExportId)
        .filter(id -> id != null)
        .forEach(ids::add);
    return ids;
  }

  private static String getDirectoryUri(String uri) {
    return uri.substring(0, uri.lastIndexOf('/'));
  }
}
