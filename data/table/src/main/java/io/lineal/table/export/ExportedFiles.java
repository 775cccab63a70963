package io.lineal.table.export;

import io.lineal.core.file.ExportFormat;
import io.lineal.format.export.ExportFiles;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.IcebergSchemas;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.location.ExportDirectory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** The files of the export that is the current snapshot of a staging table, and their paths. */
final class ExportedFiles {
  /** {@code stagedUri} is null for the file of an export without rows. */
  record File(@Nullable String stagedUri, String relativePath) {}

  private final Store store;
  private final TableMetadata table;
  private final ExportFormat format;
  private final String nameSuffix;

  ExportedFiles(Store store, TableMetadata table) {
    this.store = store;
    this.table = table;
    this.format = Objects.requireNonNull(ExportFormat.findFormat(table.properties()));
    this.nameSuffix = "-" + ExportPaths.formatExportId(table.currentSnapshot().snapshotId());
  }

  ReplaceableFiles openReplaceableFiles(ExportDirectory destination) {
    return new ReplaceableFiles(destination, getJobId());
  }

  NestedExports openNestedExports(ExportDirectory destination) {
    return new NestedExports(destination, getJobId());
  }

  private String getJobId() {
    return Objects.requireNonNull(
        table.currentSnapshot().summary().get(MarkerProperties.JOB_ID_PROPERTY));
  }

  ExportFormat getFormat() {
    return format;
  }

  /** As in Spark, an unpartitioned export without rows has a file with its schema or header. */
  List<File> listFiles() {
    Manifests manifests = new Manifests(store, table);
    List<File> staged =
        manifests.mapDataFiles(
            manifests.listLiveManifests(table.currentSnapshot(), ManifestContent.DATA),
            file ->
                new File(
                    Uris.normalizeUri(file.location()),
                    ExportPaths.formatDirectory(format, file.partition())));
    List<File> files =
        staged.isEmpty() && format.partitionNames().isEmpty()
            ? List.of(new File(null, ""))
            : staged;
    return IntStream.range(0, files.size())
        .mapToObj(
            index ->
                new File(
                    files.get(index).stagedUri(),
                    "%spart-%05d%s%s"
                        .formatted(
                            files.get(index).relativePath(),
                            index,
                            nameSuffix,
                            format.getExtension())))
        .toList();
  }

  /** Returns relative paths with a trailing slash, or "" without partitions. */
  static Set<String> listDirectories(List<File> files) {
    return files.stream()
        .map(file -> file.relativePath().substring(0, file.relativePath().lastIndexOf('/') + 1))
        .collect(Collectors.toSet());
  }

  /** Returns a test of a relative path: whether the export of {@code files} deletes that file. */
  Predicate<String> matchReplacedPaths(List<File> files) {
    Set<String> directories = listDirectories(files);
    Predicate<String> isReplaced =
        switch (format.mode()) {
          case REPLACE -> _ -> true;
          case APPEND -> _ -> false;
          case REPLACE_PARTITIONS ->
              path ->
                  IntStream.range(0, path.length())
                      .filter(index -> path.charAt(index) == '/')
                      .anyMatch(index -> directories.contains(path.substring(0, index + 1)));
        };
    return path ->
        !Uris.getFileName(path).contains(nameSuffix + ".")
            && (isReplaced.test(path) || Store.isPendingWrite(path));
  }

  byte[] encodeEmptyFile() {
    List<ByteBuffer> buffers =
        ExportFiles.encodeEmptyFile(
            IcebergSchemas.convertSchema(table.location(), table.schema()), format);
    ByteBuffer content =
        ByteBuffer.allocate(buffers.stream().mapToInt(ByteBuffer::remaining).sum());
    buffers.forEach(content::put);
    return content.array();
  }
}
