package io.lineal.planner.parser;

import java.util.Set;

/** The hints that the analyzer applies or refuses. {@link ScriptNotices} reports all others. */
public final class HintNames {
  public static final Set<String> BROADCAST = Set.of("broadcast", "broadcastjoin", "mapjoin");
  public static final Set<String> PARTITIONING =
      Set.of("repartition", "rebalance", "coalesce", "repartition_by_range");

  private HintNames() {}
}
