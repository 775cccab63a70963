package io.lineal.core.table;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a commit has done, if that is not just adding its snapshot to the main branch.
 *
 * @param changedRefs the new snapshot id of each branch or tag that has moved, or {@link
 *     #NO_SNAPSHOT}
 * @param result the result row of its last procedure, as the values of literals; empty without one
 */
public record SnapshotEffects(Map<String, Long> changedRefs, List<@Nullable String> result) {
  /** The snapshot id of a branch or tag that does not exist. */
  public static final long NO_SNAPSHOT = 0;
}
