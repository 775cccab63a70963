package io.lineal.core.table;

import org.jspecify.annotations.Nullable;

/**
 * Where a write's snapshot goes.
 *
 * @param createsBranch whether a missing branch starts at the current snapshot
 * @param wapId if not null, the snapshot only follows the branch, and is staged under this id
 */
public record BranchWrite(String name, boolean createsBranch, @Nullable String wapId) {
  public static final BranchWrite MAIN = new BranchWrite("main", false, null);

  public boolean isStaged() {
    return wapId != null;
  }
}
