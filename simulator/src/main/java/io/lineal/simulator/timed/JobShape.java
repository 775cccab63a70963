package io.lineal.simulator.timed;

import io.lineal.core.plan.Determinism;
import io.lineal.simulator.plan.PlanBuilder;
import java.util.List;

/** The stages of the attribution job, with their costs for 100 million clicks. */
public enum JobShape {
  /** Rows of 35 bytes, from a measured run that journal/checkpoint-policy.md lists. */
  SHORT_ROWS,

  /**
   * Rows of 137 bytes with late materialization: the last stage scans the clicks again. The costs
   * are from a run on one-core VMs that journal/recovery-on-vms.md lists.
   */
  REALISTIC_ROWS;

  /** The costs of one stage. A consumer reads only its columns, so inputs differ from outputs. */
  record StageCost(
      double cpuSeconds, double scanBytes, double shuffleReadBytes, double outputBytes) {}

  static final int RANDOM_STAGE_ID = 2;

  private static final List<StageCost> SHORT_ROW_COSTS =
      List.of(
          new StageCost(36.0, 3507e6, 0, 3178e6),
          new StageCost(34.4, 0, 3415e6, 3179e6),
          new StageCost(1.5, 246e6, 0, 210e6),
          new StageCost(9.5, 0, 2199e6, 262e6),
          new StageCost(1.7, 0, 261e6, 154e6),
          new StageCost(43.3, 0, 3330e6, 2636e6));

  private static final List<StageCost> REALISTIC_ROW_COSTS =
      List.of(
          new StageCost(91, 13_700e6, 0, 5720e6),
          new StageCost(56, 0, 5960e6, 4180e6),
          new StageCost(3.5, 140e6, 0, 162e6),
          new StageCost(25, 0, 3710e6, 209e6),
          new StageCost(3.5, 0, 208e6, 134e6),
          new StageCost(29, 0, 3930e6, 568e6),
          new StageCost(184, 13_700e6, 588e6, 11_850e6));

  List<StageCost> getCosts() {
    return this == SHORT_ROWS ? SHORT_ROW_COSTS : REALISTIC_ROW_COSTS;
  }

  /** Returns the bytes of the input tables, which stages 1 and 3 scan. */
  double getInputBytes() {
    return getCosts().get(0).scanBytes() + getCosts().get(2).scanBytes();
  }

  PlanBuilder createBuilder(int taskCount) {
    if (this == SHORT_ROWS) {
      return PlanBuilder.createAttributionJob(taskCount);
    }
    PlanBuilder builder = new PlanBuilder(taskCount);
    builder.addStage(Determinism.DETERMINISTIC);
    builder.addStage(Determinism.RANDOM, 1);
    builder.addStage(Determinism.DETERMINISTIC);
    builder.addStage(Determinism.DETERMINISTIC, 2, 3);
    builder.addStage(Determinism.DETERMINISTIC, 4);
    builder.addStage(Determinism.DETERMINISTIC, 2, 5);
    builder.addStage(Determinism.DETERMINISTIC, 6).writeTable("attributed_clicks", 0);
    return builder;
  }
}
