package io.lineal.format.deletes;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lineal.core.Heap;
import io.lineal.core.SoftReferences;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.DeleteFile;
import io.lineal.core.file.DeleteGroup;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import io.lineal.storage.RangeReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Loads delete files once per process, because every batch in a data file needs all of its deletes.
 * The results are shared, so callers must not modify them.
 */
final class DeleteLoader {
  /** A hash table entry, and a boxed value with a short string. */
  private static final int ENTRY_BYTES = 48;

  private static final int VALUE_BYTES = 64;

  /** Per key, the array that the hash table allocates when it doubles. */
  private static final long TABLE_BYTES = 22;

  /** The types change when a key column is widened. */
  private record GroupKey(DeleteGroup group, List<DataType> types) {}

  private static final Cache<DeleteFile, Map<String, RoaringBitmap>> POSITIONS = createCache();
  private static final Cache<GroupKey, Map<Object, Long>> KEYS = createCache();

  private final DeleteFileReader reader;
  private final TableScan scan;

  /** The schema of {@code scan} includes the keys of all equality deletes. */
  DeleteLoader(RangeReader store, TableScan scan) {
    this.reader = new DeleteFileReader(store, scan.tableName());
    this.scan = scan;
  }

  /** The garbage collector frees the entries that no batch uses when memory is short. */
  private static <K, V> Cache<K, V> createCache() {
    return Caffeine.newBuilder().softValues().expireAfterAccess(Duration.ofMinutes(1)).build();
  }

  /** Returns the positions that {@code files} delete in the data file at {@code location}. */
  RoaringBitmap loadPositions(List<DeleteFile> files, String location) {
    RoaringBitmap positions = new RoaringBitmap();
    for (DeleteFile file : files) {
      Map<String, RoaringBitmap> loaded =
          POSITIONS.get(
              file,
              _ ->
                  file.vectorOffset() == null
                      ? reader.readPositions(file)
                      : Map.of(location, reader.readVector(file)));
      positions.or(loaded.getOrDefault(location, new RoaringBitmap()));
    }
    return positions;
  }

  /** Returns for each deleted key the highest sequence number that deletes it. */
  Map<Object, Long> loadKeys(DeleteGroup group, List<List<String>> paths) {
    List<Integer> columns =
        paths.stream()
            .map(path -> EqualityKey.findField(scan.schema(), path.getFirst()))
            .distinct()
            .toList();
    EqualityKey key = new EqualityKey(scan.schema(), columns, paths);
    SoftReferences.markCacheFilled();
    return KEYS.get(
        new GroupKey(group, key.getTypes()),
        _ -> {
          checkMemory(group);
          Map<Object, Long> sequenceNumbers = new HashMap<>();
          for (DeleteFile file : group.files()) {
            Long sequenceNumber = file.sequenceNumber();
            reader.readPages(
                file,
                scan.schema(),
                scan.fieldIds(),
                EqualityKey.listFieldIds(scan, paths),
                columns,
                page -> {
                  checkFreeHeap(group, sequenceNumbers.size(), page.rowCount());
                  for (int row = 0; row < page.rowCount(); row++) {
                    sequenceNumbers.merge(
                        key.extractKey(page, row),
                        sequenceNumber,
                        (first, second) -> first > second ? first : second);
                  }
                });
          }
          return sequenceNumbers;
        });
  }

  private static long estimateKeyBytes(DeleteGroup group) {
    return ENTRY_BYTES + (long) VALUE_BYTES * group.equalityIds().size();
  }

  /** Each slot may load another partition's keys, and together they can exhaust the heap. */
  private void checkFreeHeap(DeleteGroup group, int keyCount, int addedCount) {
    if (!Heap.hasBytesForUserCode(addedCount * estimateKeyBytes(group) + TABLE_BYTES * keyCount)) {
      throw new LinealException(
          ErrorCode.OUT_OF_MEMORY,
          "The heap of %d MiB is full while loading the equality deletes of table %s. Compact the table with the engine that wrote them, or give the process more memory per core"
              .formatted(Runtime.getRuntime().maxMemory() >> 20, scan.tableName()));
    }
  }

  private void checkMemory(DeleteGroup group) {
    long rowCount = group.files().stream().mapToLong(DeleteFile::rowCount).sum();
    long limitBytes = Runtime.getRuntime().maxMemory() / 4;
    if (rowCount > limitBytes / estimateKeyBytes(group)) {
      throw new LinealException(
          ErrorCode.OUT_OF_MEMORY,
          "The %d equality deletes of one partition of table %s exceed %d MiB, a quarter of the heap. Compact the table with the engine that wrote them, or give the process more memory"
              .formatted(rowCount, scan.tableName(), limitBytes >> 20));
    }
  }
}
