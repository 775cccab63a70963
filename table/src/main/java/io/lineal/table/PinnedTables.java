package io.lineal.table;

import io.lineal.core.table.TableBase;
import io.lineal.table.iceberg.MetadataCatalog;
import io.lineal.table.iceberg.TableLocations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** The Iceberg tables of one job, each with one state whichever path or URL leads to it. */
final class PinnedTables {
  /** A table that may not exist yet, and how the job uses it. */
  static final class PinnedTable {
    /** As at first use; null if the table did not exist. */
    final @Nullable TableMetadata metadata;

    /** In lower case, with those that have a {@link TableSuffix}. */
    final Set<String> readNames = new HashSet<>();

    final Set<String> readRefNames = new HashSet<>();
    boolean readsAllRefs;

    /** The definition after the job's writes so far; null before the first. */
    @Nullable TableMetadata plannedMetadata;

    @Nullable String writtenName;

    private PinnedTable(@Nullable TableMetadata metadata) {
      this.metadata = metadata;
    }

    @Nullable TableBase describeBase() {
      if (metadata == null) {
        return null;
      }
      Map<String, Long> readRefs = new TreeMap<>();
      metadata
          .refs()
          .forEach(
              (name, ref) -> {
                if (!name.equals(SnapshotRef.MAIN_BRANCH)
                    && (readsAllRefs || readRefNames.contains(name))) {
                  readRefs.put(name, ref.snapshotId());
                }
              });
      return new TableBase(
          metadata.uuid(),
          metadata.lastSequenceNumber(),
          metadata.currentSchemaId(),
          readRefs,
          readsAllRefs);
    }
  }

  private final Map<String, PinnedTable> tablesByAddress = new HashMap<>();
  private final Map<String, PinnedTable> tablesByUuid = new HashMap<>();

  PinnedTable pinTable(MetadataCatalog catalog) {
    return tablesByAddress.computeIfAbsent(
        TableLocations.resolveLinks(catalog.getAddress()), _ -> loadTable(catalog));
  }

  private PinnedTable loadTable(MetadataCatalog catalog) {
    TableMetadata metadata = catalog.loadMetadata();
    // A copy of a table, or one of its metadata files, has its UUID but does not follow its writes.
    return metadata == null
            || metadata.uuid() == null
            || !(TableDefinition.isCatalogUrl(catalog.getAddress())
                || TableLocations.isSameDirectory(catalog.getAddress(), metadata.location()))
        ? new PinnedTable(metadata)
        : tablesByUuid.computeIfAbsent(metadata.uuid(), _ -> new PinnedTable(metadata));
  }
}
