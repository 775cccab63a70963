package io.lineal.transaction;

import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The end of a transaction.
 *
 * @param commits in script order; all of them if COMMITTED, and none if ABORTED
 * @param undecidedTableNames the tables that may have the update under another name, or may still
 *     get it from a delayed request, so that their files must stay
 */
public record Outcome(State state, List<TableCommit> commits, List<String> undecidedTableNames) {
  public enum State {
    COMMITTED,
    ABORTED,
    /** An operator has given up the tables that were not yet published. */
    ABANDONED
  }

  public static final Outcome ABORTED = new Outcome(State.ABORTED, List.of(), List.of());

  public boolean isCommitted() {
    return state == State.COMMITTED;
  }

  @Nullable TableCommit findCommit(TableTarget target) {
    return commits.stream().filter(commit -> commit.isTo(target)).findFirst().orElse(null);
  }
}
