package io.lineal.core.plan;

import io.lineal.core.table.TableScan;
import java.util.ArrayList;
import java.util.List;

/** Lists the scans of a plan. */
public final class PlanScans {
  private PlanScans() {}

  /** A revision reads the same versions of the same tables. */
  public static List<TableScan> listScans(JobPlan plan) {
    return plan.stages().stream().flatMap(stage -> listScans(stage).stream()).toList();
  }

  public static List<TableScan> listScans(StagePlan stage) {
    List<TableScan> scans = new ArrayList<>();
    collectScans(stage.root(), scans);
    return scans;
  }

  private static void collectScans(PlanNode node, List<TableScan> scans) {
    if (node instanceof PlanNode.Scan scan) {
      scans.add(scan.scan());
    }
    for (PlanNode input : node.getInputs()) {
      collectScans(input, scans);
    }
  }
}
