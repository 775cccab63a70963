package io.lineal.table.maintenance;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.DeleteFile;
import io.lineal.core.file.DeleteGroup;
import io.lineal.core.file.FileDeletes;
import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.CompactionRequest;
import io.lineal.core.table.PropertyChange;
import io.lineal.core.table.TableAlteration;
import io.lineal.core.table.TableDeclaration;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.WriteOrder;
import io.lineal.table.iceberg.TableAlterer;
import io.lineal.table.iceberg.WritePlanner;
import io.lineal.table.scan.CompactedFiles;
import io.lineal.table.scan.IcebergTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.util.StructLikeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Selects the files of {@code rewrite_data_files} by Iceberg's rules, and divides them into tasks
 * that each fill one file, or hold whole partitions. No row then needs a shuffle. See
 * journal/compaction.md.
 */
public final class CompactionPlanner {
  /** Small partitions share a task until it has this fraction of all bytes. */
  private static final double MIN_TASK_SHARE = 1e-4;

  /** A file that is too small, too large or has deletes. */
  private record Candidate(InputFile file, int specId, long sequenceNumber, long rowCount) {}

  private final String name;
  private final TableMetadata metadata;
  private final CompactionRequest request;
  private final CompactionOptions options;

  public CompactionPlanner(String name, TableMetadata metadata, CompactionRequest request) {
    this.name = name;
    this.metadata = metadata;
    this.request = request;
    this.options = CompactionOptions.parseOptions(request.options(), metadata);
    if (List.of().equals(request.sortFields()) && metadata.sortOrder().isUnsorted()) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "Table %s has no sort order, so the strategy sort needs sort_order".formatted(name));
    }
    new WritePlanner(name, metadata).checkFormatVersion();
  }

  /** Returns null if no file needs to be rewritten. */
  public @Nullable CompactedFiles selectFiles(IcebergTable table) {
    Map<StructLike, Queue<Candidate>> filesByPartition =
        new ConcurrentSkipListMap<>(Comparators.forType(metadata.spec().partitionType()));
    Queue<Candidate> earlierSpecFiles = new ConcurrentLinkedQueue<>();
    FileList listed =
        table.listFiles(
            request.predicate(),
            (entry, file) -> {
              boolean isCandidate =
                  options.rewritesAll() || hasWrongSize(file) || file.deletes() != null;
              if (isCandidate) {
                (entry.specId() == metadata.defaultSpecId()
                        ? filesByPartition.computeIfAbsent(
                            StructLikeUtil.copy(entry.partition()),
                            _ -> new ConcurrentLinkedQueue<>())
                        : earlierSpecFiles)
                    .add(
                        new Candidate(
                            file, entry.specId(), entry.dataSequenceNumber(), entry.recordCount()));
              }
              return isCandidate;
            });
    List<List<Candidate>> groups = new ArrayList<>();
    long remainingCount = options.maxFileCount();
    boolean hasEarlierSpec = false;
    for (Queue<Candidate> partition :
        Stream.concat(filesByPartition.values().stream(), Stream.of(earlierSpecFiles)).toList()) {
      List<Candidate> group =
          selectGroup(partition, listed).stream().limit(remainingCount).toList();
      if (!group.isEmpty()) {
        groups.add(group);
        remainingCount -= group.size();
        hasEarlierSpec |= group.getFirst().specId() != metadata.defaultSpecId();
      }
    }
    FileList.Builder files = new FileList.Builder();
    groups.forEach(group -> group.forEach(candidate -> files.addFile(candidate.file())));
    return groups.isEmpty()
        ? null
        : new CompactedFiles(
            table,
            files.buildList().withDeleteGroups(listed.deleteGroups()),
            groups.stream().flatMap(List::stream).mapToLong(Candidate::rowCount).sum(),
            planTaskStarts(groups.stream().map(CompactionPlanner::sumBytes).toList()),
            hasEarlierSpec);
  }

  /** Returns the layout of a table with the write properties and the sort order of this rewrite. */
  public TableLayout planLayout(CompactedFiles files) {
    TableMetadata table =
        TableAlterer.applyAlteration(
            name,
            metadata,
            new TableAlteration.ChangeProperties(
                new PropertyChange(
                    Map.of(
                        TableProperties.WRITE_TARGET_FILE_SIZE_BYTES,
                        Long.toString(options.getRolloverBytes()),
                        TableProperties.WRITE_DISTRIBUTION_MODE,
                        files.hasEarlierSpec() ? "hash" : "none"),
                    List.of())));
    if (!List.of().equals(request.sortFields())) {
      table =
          TableAlterer.applyAlteration(
              name,
              table,
              new TableAlteration.SetWriteOrder(
                  null, Objects.requireNonNullElse(request.sortFields(), List.of())));
    }
    WritePlanner planner = new WritePlanner(name, table);
    TableTarget.WriteMode mode = TableTarget.WriteMode.COMPACT;
    TableLayout layout =
        planner.planLayout(
            mode,
            planner.planSchema(mode, List.of()),
            new TableDeclaration(List.of(), Map.of(), null, Map.of()));
    WriteOrder order = layout.order();
    return layout.withOrder(
        new WriteOrder(order.clustersPartitions(), order.sortFields(), request.isZOrder()));
  }

  /** Returns the files of one partition in the order of their commits, if a rewrite is worth it. */
  private List<Candidate> selectGroup(Collection<Candidate> partition, FileList listed) {
    List<Candidate> files =
        partition.stream()
            .filter(
                candidate ->
                    options.rewritesAll()
                        || hasWrongSize(candidate.file())
                        || hasManyDeletes(candidate, listed))
            .sorted(
                Comparator.comparingLong(Candidate::sequenceNumber)
                    .thenComparing(candidate -> candidate.file().uri()))
            .toList();
    long byteCount = sumBytes(files);
    boolean isWorthwhile =
        options.rewritesAll()
            || (files.size() > 1
                && (files.size() >= options.minInputFileCount()
                    || byteCount > options.targetBytes()))
            || byteCount > options.maxBytes()
            || files.stream().anyMatch(candidate -> hasManyDeletes(candidate, listed));
    return isWorthwhile ? files : List.of();
  }

  private boolean hasWrongSize(InputFile file) {
    return file.size() < options.minBytes() || file.size() > options.maxBytes();
  }

  private boolean hasManyDeletes(Candidate candidate, FileList listed) {
    FileDeletes deletes = candidate.file().deletes();
    if (deletes == null) {
      return options.deleteFileThreshold() == 0;
    }
    long deleteFileCount = deletes.positionFiles().size();
    for (int groupId : deletes.groupIds()) {
      DeleteGroup group = Objects.requireNonNull(listed.deleteGroups().get(groupId));
      deleteFileCount +=
          group.files().stream()
              .filter(file -> group.appliesTo(file, deletes.sequenceNumber()))
              .count();
    }
    return deleteFileCount >= options.deleteFileThreshold()
        || deletes.positionFiles().stream().mapToLong(DeleteFile::rowCount).sum()
            >= options.deleteRatioThreshold() * candidate.rowCount();
  }

  private List<Long> planTaskStarts(List<Long> groupBytes) {
    double minTaskBytes =
        Math.min(
            MIN_TASK_SHARE * groupBytes.stream().mapToLong(Long::longValue).sum(),
            (double) options.targetBytes());
    List<Long> starts = new ArrayList<>(List.of(0L));
    long groupStart = 0;
    for (long byteCount : groupBytes) {
      long fileCount = countOutputFiles(byteCount);
      for (long index = 0; index < fileCount; index++) {
        long start = groupStart + byteCount / fileCount * index;
        if (start - starts.getLast() > minTaskBytes || index > 0) {
          starts.add(start);
        }
      }
      groupStart += byteCount;
    }
    return starts;
  }

  /** Spreads a remainder over the other files, unless they would exceed the target by a tenth. */
  private long countOutputFiles(long byteCount) {
    long fullCount = Math.max(1, byteCount / options.targetBytes());
    return byteCount > 1.1 * options.targetBytes() * fullCount ? fullCount + 1 : fullCount;
  }

  private static long sumBytes(List<Candidate> files) {
    return files.stream().mapToLong(candidate -> candidate.file().size()).sum();
  }
}
