package io.lineal.core.plan;

import io.lineal.core.table.TableScan;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Lists and replaces the scans of a plan. */
public final class PlanScans {
  private PlanScans() {}

  /** Omits the scans of the fallback, which reads the same versions of the same tables. */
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

  public static JobPlan replaceScans(JobPlan plan, UnaryOperator<TableScan> replacer) {
    return (JobPlan) copyRecord(plan, replacer);
  }

  private static @Nullable Object copyValue(
      @Nullable Object value, UnaryOperator<TableScan> replacer) {
    if (value instanceof List<?> elements) {
      return elements.stream().map(element -> copyValue(element, replacer)).toList();
    }
    if (value instanceof FallbackPlan || value instanceof StagePlan || value instanceof PlanNode) {
      return copyRecord(value, replacer);
    }
    return value instanceof TableScan scan ? replacer.apply(scan) : value;
  }

  /** Goes by record components, so that a new operator needs no case here. */
  private static Object copyRecord(Object value, UnaryOperator<TableScan> replacer) {
    RecordComponent[] components = value.getClass().getRecordComponents();
    Class<?>[] types = new Class<?>[components.length];
    @Nullable Object[] arguments = new Object[components.length];
    try {
      for (int index = 0; index < components.length; index++) {
        types[index] = components[index].getType();
        arguments[index] = copyValue(components[index].getAccessor().invoke(value), replacer);
      }
      return value.getClass().getConstructor(types).newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot copy the record " + value.getClass(), e);
    }
  }
}
