package io.lineal.planner.deferral;

import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import java.util.List;

/**
 * The choices that the search has made for one source. {@link Propagation} adds the lookups that
 * they leave necessary.
 *
 * @param isSparse whether only the active rows and a default row per task follow the source
 */
record Placement(boolean isSparse, List<Choice> choices) {
  /** What happens to the output of an operator. */
  enum Kind {
    /** A lookup reads the columns that later operators need, and the id continues. */
    LOOKUP,
    /** A lookup reads all remaining columns. */
    LAST_LOOKUP,
    /** The id ends without a further lookup, so the shuffles below carry the columns. */
    NO_LOOKUP,
    /** A lookup restores the inactive rows, and the id continues. */
    RESTORATION,
    /** The operator is a join whose matches are active, instead of being repeated by the lookup. */
    MATCH,
    /** The operator is a join that the lookup repeats, although few rows may match. */
    REPETITION
  }

  /** {@code node} is compared by identity. */
  record Choice(Kind kind, LogicalNode node) {}

  Placement addChoice(Choice choice) {
    return new Placement(isSparse, Lists.append(choices, choice));
  }
}
