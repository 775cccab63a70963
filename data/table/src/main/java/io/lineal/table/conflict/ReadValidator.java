package io.lineal.table.conflict;

import com.google.common.collect.Sets;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.DeleteFile;
import io.lineal.core.file.FileDeletes;
import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.DefinitionChange;
import io.lineal.core.table.TableBase;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.table.location.TableLocations;
import io.lineal.table.scan.IcebergTable;
import io.lineal.table.scan.PinnedSnapshot;
import io.lineal.table.write.CommitRequest;
import io.lineal.table.write.SnapshotWriter;
import io.lineal.transaction.TransactionRecord;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Plans each of a job's scans of its target on the snapshot that it read and on the current one. If
 * both give the same files and deletes, the job would compute the same rows now. See
 * journal/read-validation.md.
 */
public final class ReadValidator {
  private static final List<String> ISOLATION_PROPERTIES =
      List.of(
          TableProperties.DELETE_ISOLATION_LEVEL,
          TableProperties.UPDATE_ISOLATION_LEVEL,
          TableProperties.MERGE_ISOLATION_LEVEL);

  /**
   * A data file with its own deletes. {@code sequenceNumber} is null if no delete applies to it.
   */
  private record FileState(
      String uri, @Nullable Long sequenceNumber, Set<DeleteFile> positionFiles) {
    static FileState describeFile(InputFile file) {
      FileDeletes deletes = file.deletes();
      return deletes == null
          ? new FileState(file.uri(), null, Set.of())
          : new FileState(
              file.uri(), deletes.sequenceNumber(), Set.copyOf(deletes.positionFiles()));
    }
  }

  /** The entries of a manifest inherit its sequence number. */
  private record ManifestKey(String path, long sequenceNumber) {
    ManifestKey(ManifestFile manifest) {
      this(manifest.path(), manifest.sequenceNumber());
    }
  }

  private final Store store;
  private final TableMetadata table;
  private final @Nullable Snapshot readSnapshot;
  private final @Nullable Snapshot latestSnapshot;

  ReadValidator(
      Store store,
      TableMetadata table,
      @Nullable Snapshot readSnapshot,
      @Nullable Snapshot latestSnapshot) {
    this.store = store;
    this.table = table;
    this.readSnapshot = readSnapshot;
    this.latestSnapshot = latestSnapshot;
  }

  /** Returns false also if the job depends on more of the table than its scans show. */
  static boolean areReadsUnchanged(Store store, TableMetadata table, CommitRequest request) {
    TableTarget target = request.target();
    TableBase base = target.base();
    Long readId = target.baseSnapshotId();
    Snapshot readSnapshot = readId == null ? null : table.snapshot(readId);
    if (base == null
        || base.readsHistory()
        || base.schemaId() != table.currentSchemaId()
        || target.mode().definesTable()
        || target.change() != null
        || request.earlierCommits().stream().anyMatch(commit -> commit.isTo(target))
        || (readId != null && readSnapshot == null)) {
      return false;
    }
    List<TableScan> scans =
        request.inputs().stream()
            .filter(
                scan ->
                    TableLocations.isSameDirectory(scan.location(), table.location())
                        || TableLocations.isSameDirectory(scan.location(), target.location()))
            .toList();
    ReadValidator validator =
        new ReadValidator(
            store, table, readSnapshot, TableChanges.findLatestSnapshot(table, target));
    return !scans.isEmpty()
        && scans.stream()
            .allMatch(
                scan ->
                    !scan.fieldIds().isEmpty()
                        && Objects.equals(scan.snapshotId(), readId)
                        && (scan.isCopy() || validator.hasSameFiles(scan)));
  }

  /** Returns whether equal files show that the commit to {@code target} leaves the result alone. */
  static boolean isComparable(TableScan scan, TableTarget target) {
    DefinitionChange change = target.change();
    return !scan.getRead().readsMetadata()
        && !scan.getRead().isRenamedBy(target)
        && !target.mode().definesTable()
        && (change == null || !change.changesAllRows());
  }

  /**
   * Returns the table at {@code location} after the commit of {@code record}, without publishing
   * it. The job's cleanup deletes the staged files, as after a lost race.
   */
  static TableMetadata previewCommit(
      Store store, TransactionRecord record, String location, TableMetadata base) {
    TableUpdate update =
        record.updates().stream()
            .filter(candidate -> candidate.target().location().equals(location))
            .findFirst()
            .orElseThrow();
    CommitRequest request =
        CommitRequest.describeUpdate(
            record.job().jobId(), update, record.inputs(), record.earlierCommits(), false);
    ConflictChecker.checkConflicts(store, base, request);
    CatalogTable catalog = CatalogRegistry.openTable(store, update.target());
    SnapshotWriter writer = new SnapshotWriter(store, request);
    return IcebergErrors.translateErrors(
        catalog.getAddress(),
        () ->
            update.target().mode() == TableTarget.WriteMode.ALTER
                ? writer.changeDefinition(catalog, base).table()
                : writer.writeSnapshot(catalog, base, Map.of()).table());
  }

  /** Returns the paths of the partitions with a data file that only one of the snapshots has. */
  Set<String> collectChangedPartitions() {
    Set<ManifestKey> sharedKeys =
        Sets.intersection(collectDataManifests(readSnapshot), collectDataManifests(latestSnapshot));
    return Sets.symmetricDifference(
            collectPartitionFiles(readSnapshot, sharedKeys),
            collectPartitionFiles(latestSnapshot, sharedKeys))
        .stream()
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private Set<Map.Entry<String, String>> collectPartitionFiles(
      @Nullable Snapshot snapshot, Set<ManifestKey> skippedKeys) {
    Manifests manifests = new Manifests(store, table);
    return Set.copyOf(
        manifests.mapDataFiles(
            manifests.listLiveManifests(snapshot, ManifestContent.DATA).stream()
                .filter(manifest -> !skippedKeys.contains(new ManifestKey(manifest)))
                .toList(),
            file -> Map.entry(table.spec().partitionToPath(file.partition()), file.location())));
  }

  boolean hasSameFiles(TableScan scan) {
    boolean hasSameDeletes =
        listDeleteManifests(readSnapshot).equals(listDeleteManifests(latestSnapshot));
    // Under the same deletes a shared manifest gives the same files, so a long scan is not
    // repeated.
    Set<ManifestKey> sharedKeys = new HashSet<>();
    if (hasSameDeletes) {
      sharedKeys.addAll(collectDataManifests(readSnapshot));
      sharedKeys.retainAll(collectDataManifests(latestSnapshot));
    }
    FileList read = planFiles(scan, readSnapshot, sharedKeys);
    FileList current = planFiles(scan, latestSnapshot, sharedKeys);
    // A file that snapshot isolation ignores may be in a further group, although no delete is new.
    if (!hasSameDeletes && !collectSharedDeletes(read).equals(collectSharedDeletes(current))) {
      return false;
    }
    Map<FileState, Long> readCounts = countFiles(read);
    Map<FileState, Long> currentCounts = countFiles(current);
    return ignoresAddedFiles(scan)
        ? currentCounts.entrySet().containsAll(readCounts.entrySet())
        : currentCounts.equals(readCounts);
  }

  /** One commit can combine DELETE, UPDATE and MERGE, so each must have snapshot isolation. */
  private boolean ignoresAddedFiles(TableScan scan) {
    return scan.isChangeTarget() && hasSnapshotIsolation(table);
  }

  static boolean hasSnapshotIsolation(TableMetadata table) {
    return ISOLATION_PROPERTIES.stream()
        .allMatch(property -> table.property(property, "").equalsIgnoreCase("snapshot"));
  }

  /** A table can list a file twice, and then has its rows twice. */
  private static Map<FileState, Long> countFiles(FileList files) {
    return files
        .streamFiles()
        .collect(Collectors.groupingBy(FileState::describeFile, Collectors.counting()));
  }

  /** Returns the files of the delete groups. Their sequence numbers decide where they apply. */
  private static Set<DeleteFile> collectSharedDeletes(FileList files) {
    return files.deleteGroups().values().stream()
        .flatMap(group -> group.files().stream())
        .collect(Collectors.toSet());
  }

  private List<String> listDeleteManifests(@Nullable Snapshot snapshot) {
    return new Manifests(store, table)
        .listLiveManifests(snapshot, ManifestContent.DELETES).stream()
            .map(ManifestFile::path)
            .toList();
  }

  private Set<ManifestKey> collectDataManifests(@Nullable Snapshot snapshot) {
    return new Manifests(store, table)
        .listLiveManifests(snapshot, ManifestContent.DATA).stream()
            .map(ManifestKey::new)
            .collect(Collectors.toSet());
  }

  private FileList planFiles(
      TableScan scan, @Nullable Snapshot snapshot, Set<ManifestKey> skippedKeys) {
    Set<Integer> excludedIds =
        table.schema().columns().stream()
            .map(Types.NestedField::fieldId)
            .filter(id -> !scan.fieldIds().containsValue(id))
            .collect(Collectors.toSet());
    IcebergTable version =
        new IcebergTable(
            store,
            scan.tableName(),
            table,
            new PinnedSnapshot(snapshot, table.schema()),
            excludedIds,
            null);
    Expression predicate = scan.pruningPredicate();
    boolean isApplicable =
        predicate != null
            && Collections.indexOfSubList(scan.schema(), version.getSchema()) == 0
            && usesOnlyColumns(predicate, version.getSchema().size());
    return version.listFiles(
        isApplicable ? predicate : null,
        manifest -> !skippedKeys.contains(new ManifestKey(manifest)),
        (_, _) -> true);
  }

  /** The planner appends columns, such as the file's name, to those of the table. */
  private static boolean usesOnlyColumns(Expression expression, int columnCount) {
    return switch (expression) {
      case Expression.ColumnReference column -> column.index() < columnCount;
      case Expression.Call call ->
          call.arguments().stream().allMatch(argument -> usesOnlyColumns(argument, columnCount));
      default -> true;
    };
  }
}
