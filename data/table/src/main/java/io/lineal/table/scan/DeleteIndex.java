package io.lineal.table.scan;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.DeleteFile;
import io.lineal.core.file.DeleteGroup;
import io.lineal.core.file.FileBlock;
import io.lineal.core.file.FileDeletes;
import io.lineal.core.file.FileList;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.Relocation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.util.ContentFileUtil;
import org.apache.iceberg.util.PartitionMap;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the delete files of a snapshot to its data files. Iceberg's planner lists every pair,
 * which makes a plan quadratic; here a data file refers to the groups of its partition.
 */
public final class DeleteIndex {
  private final String tableName;
  private final Relocation relocation;
  private final Map<Integer, PartitionSpec> specsById;

  /** The files of a group ascend by sequence number. A group's id is its index. */
  private final List<DeleteGroup> groups = new ArrayList<>();

  private final PartitionMap<List<Integer>> partitionGroupIds;
  private final List<Integer> globalGroupIds = new ArrayList<>();
  private final Map<String, List<DeleteFile>> filesByDataLocation = new HashMap<>();

  DeleteIndex(String tableName, Manifests manifests, List<ManifestFile> deleteManifests) {
    this.tableName = tableName;
    relocation = manifests.getRelocation();
    specsById = manifests.getSpecsById();
    partitionGroupIds = PartitionMap.create(specsById);
    manifests.readDeleteFiles(deleteManifests).stream()
        .sorted(Comparator.comparing(org.apache.iceberg.DeleteFile::dataSequenceNumber))
        .forEach(this::addFile);
  }

  /**
   * Returns the URIs of the delete files of {@code snapshot} that apply to any of {@code files}.
   */
  public static Set<String> collectDeleteUris(
      String tableName, Manifests manifests, @Nullable Snapshot snapshot, List<DataFile> files) {
    DeleteIndex index =
        new DeleteIndex(
            tableName, manifests, manifests.listLiveManifests(snapshot, ManifestContent.DELETES));
    Set<String> uris = new HashSet<>();
    Map<Integer, Long> minSequenceNumbers = new HashMap<>();
    for (DataFile file : files) {
      FileDeletes deletes = index.findDeletes(file);
      if (deletes != null) {
        deletes.positionFiles().forEach(deleteFile -> uris.add(deleteFile.uri()));
        addSequenceNumber(deletes, minSequenceNumbers);
      }
    }
    index
        .selectGroups(minSequenceNumbers)
        .values()
        .forEach(group -> group.files().forEach(deleteFile -> uris.add(deleteFile.uri())));
    return uris;
  }

  private void addFile(org.apache.iceberg.DeleteFile file) {
    boolean isEquality = file.content() == FileContent.EQUALITY_DELETES;
    String dataLocation = ContentFileUtil.referencedDataFileLocation(file);
    DeleteFile converted = convertFile(tableName, relocation, file);
    if (!isEquality && dataLocation != null) {
      filesByDataLocation.computeIfAbsent(dataLocation, _ -> new ArrayList<>()).add(converted);
      return;
    }
    List<Integer> equalityIds =
        isEquality && file.equalityFieldIds() != null
            ? file.equalityFieldIds().stream().sorted().toList()
            : List.of();
    if (converted.vectorOffset() != null || (isEquality && equalityIds.isEmpty())) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "The delete file %s of table %s has neither referenced_data_file nor equality_ids"
              .formatted(file.location(), tableName));
    }
    List<Integer> groupIds =
        isEquality && Objects.requireNonNull(specsById.get(file.specId())).isUnpartitioned()
            ? globalGroupIds
            : partitionGroupIds.computeIfAbsent(file.specId(), file.partition(), ArrayList::new);
    for (int groupId : groupIds) {
      if (groups.get(groupId).equalityIds().equals(equalityIds)) {
        groups.get(groupId).files().add(converted);
        return;
      }
    }
    groupIds.add(groups.size());
    groups.add(new DeleteGroup(equalityIds, new ArrayList<>(List.of(converted))));
  }

  static DeleteFile convertFile(
      String tableName, Relocation relocation, org.apache.iceberg.DeleteFile file) {
    boolean isVector = ContentFileUtil.isDV(file);
    if ((!isVector && file.format() != FileFormat.PARQUET) || file.keyMetadata() != null) {
      throw IcebergErrors.createUnsupportedException(
          tableName,
          "has the delete file %s, which is encrypted or not Parquet; compact the table with the engine that wrote it"
              .formatted(file.location()));
    }
    return new DeleteFile(
        relocation.resolveUri(file.location()),
        isVector ? file.contentSizeInBytes() : file.fileSizeInBytes(),
        file.recordCount(),
        file.dataSequenceNumber(),
        isVector ? Objects.requireNonNull(file.contentOffset()) : null);
  }

  /** Returns null if no delete applies to {@code file}. Thread-safe. */
  @Nullable FileDeletes findDeletes(DataFile file) {
    if (groups.isEmpty() && filesByDataLocation.isEmpty()) {
      return null;
    }
    long sequenceNumber = file.dataSequenceNumber();
    List<DeleteFile> ownFiles =
        filesByDataLocation.getOrDefault(file.location(), List.of()).stream()
            .filter(deleteFile -> deleteFile.sequenceNumber() >= sequenceNumber)
            .toList();
    // A deletion vector replaces all position deletes of its data file.
    List<DeleteFile> vectors =
        ownFiles.stream().filter(deleteFile -> deleteFile.vectorOffset() != null).toList();
    List<Integer> groupIds =
        Stream.concat(
                globalGroupIds.stream(),
                Stream.ofNullable(partitionGroupIds.get(file.specId(), file.partition()))
                    .flatMap(List::stream))
            .filter(
                groupId -> {
                  DeleteGroup group = groups.get(groupId);
                  return (vectors.isEmpty() || !group.equalityIds().isEmpty())
                      && group.appliesTo(group.files().getLast(), sequenceNumber);
                })
            .toList();
    if (ownFiles.isEmpty() && groupIds.isEmpty()) {
      return null;
    }
    return new FileDeletes(
        file.location().equals(relocation.resolveUri(file.location())) ? null : file.location(),
        sequenceNumber,
        vectors.isEmpty() ? ownFiles : vectors,
        groupIds);
  }

  /** Returns the groups of {@code files}, without the delete files that apply to none of them. */
  Map<Integer, DeleteGroup> selectGroups(FileList files) {
    Map<Integer, Long> minSequenceNumbers = new HashMap<>();
    for (FileBlock block : files.blocks()) {
      block.deletes().values().forEach(deletes -> addSequenceNumber(deletes, minSequenceNumbers));
    }
    return selectGroups(minSequenceNumbers);
  }

  private static void addSequenceNumber(
      FileDeletes deletes, Map<Integer, Long> minSequenceNumbers) {
    deletes
        .groupIds()
        .forEach(id -> minSequenceNumbers.merge(id, deletes.sequenceNumber(), Math::min));
  }

  private Map<Integer, DeleteGroup> selectGroups(Map<Integer, Long> minSequenceNumbers) {
    Map<Integer, DeleteGroup> selected = new TreeMap<>();
    minSequenceNumbers.forEach(
        (id, sequenceNumber) -> {
          DeleteGroup group = groups.get(id);
          selected.put(
              id,
              new DeleteGroup(
                  group.equalityIds(),
                  group.files().stream()
                      .filter(file -> group.appliesTo(file, sequenceNumber))
                      .toList()));
        });
    return selected;
  }
}
