package io.lineal.core.table;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a write depends on, besides the current snapshot, of a table that existed at submit.
 *
 * @param uuid null if the table has none, as format version 1 permits
 * @param readRefs the snapshot id of each branch or tag on which the job's reads depend, or {@link
 *     SnapshotEffects#NO_SNAPSHOT}
 * @param readsAllRefs whether the job has listed the references, so that a new one is a change
 * @param readsHistory whether the job has read a metadata table or selected a snapshot by id or
 *     time, which any commit can change
 * @param location as the metadata spells it, maybe with {@code s3a}; null up to release 0.3.0
 */
public record TableBase(
    @Nullable String uuid,
    long lastSequenceNumber,
    int schemaId,
    Map<String, Long> readRefs,
    boolean readsAllRefs,
    boolean readsHistory,
    @Nullable String location) {
  /** Adds the reads of the references {@code names} that {@code other} has. */
  public TableBase addReadRefs(TableBase other, List<String> names) {
    Map<String, Long> refs = new TreeMap<>(other.readRefs);
    refs.keySet().retainAll(names);
    refs.putAll(readRefs);
    return new TableBase(
        uuid, lastSequenceNumber, schemaId, refs, readsAllRefs, readsHistory, location);
  }

  public TableBase removeReads() {
    return new TableBase(uuid, lastSequenceNumber, schemaId, Map.of(), false, false, location);
  }
}
