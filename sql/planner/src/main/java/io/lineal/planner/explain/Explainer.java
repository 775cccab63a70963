package io.lineal.planner.explain;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.core.Serialization;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Origin;
import io.lineal.core.plan.SizeCheck;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.planner.logical.Lists;
import java.util.List;

/** Formats a job's plan for people and for scripts. */
public final class Explainer {
  private Explainer() {}

  public static String formatText(JobPlan plan) {
    return String.join(
        "\n",
        Lists.concat(
            Lists.concat(
                Lists.map(plan.stages(), Explainer::formatStage),
                Lists.map(
                    Lists.concat(
                        Lists.map(plan.deferralNotes(), note -> "Columns: " + note),
                        describeChecks(plan)),
                    line -> line + "\n")),
            Lists.map(
                listCatalogChanges(plan), change -> "After the last commit: " + change + "\n")));
  }

  private static List<String> describeChecks(JobPlan plan) {
    return Lists.map(
        Lists.filter(plan.sizeChecks(), check -> check.role() != SizeCheck.Role.SHUFFLE),
        check ->
            "The plan is revised if stage %d has far %s than the estimated %d rows"
                .formatted(
                    check.stageId(),
                    check.role() == SizeCheck.Role.BROADCAST ? "more" : "fewer",
                    (long) check.rowCount()));
  }

  private static List<String> listCatalogChanges(JobPlan plan) {
    CatalogUpdate update = plan.catalogUpdate();
    return update == null ? List.of() : update.describeChanges();
  }

  public static String formatStage(StagePlan stage) {
    StringBuilder text = new StringBuilder();
    text.append(
        "Stage %d: %s (%d %s)\n"
            .formatted(
                stage.id(),
                stage.description(),
                stage.taskCount(),
                stage.taskCount() == 1 ? "task" : "tasks"));
    text.append("  determinism: ").append(stage.determinism());
    if (stage.effectiveDeterminism() != stage.determinism()) {
      text.append(", effective ").append(stage.effectiveDeterminism());
    }
    text.append('\n');
    stage
        .origins()
        .forEach(origin -> text.append("  origin: ").append(formatOrigin(origin)).append('\n'));
    stage
        .inheritedOrigins()
        .forEach(origin -> text.append("  inherited: ").append(formatOrigin(origin)).append('\n'));
    text.append("  output: ").append(OperatorFormatter.formatOutput(stage.output())).append('\n');
    OperatorFormatter.formatTree(stage.root())
        .forEach(line -> text.append("    ").append(line).append('\n'));
    return text.toString();
  }

  /** Returns, for example, {@code salt <- draw <- RAND() at 11:64, stage 3}. */
  public static String formatOrigin(Origin origin) {
    String path = origin.path().isEmpty() ? "rows" : String.join(" <- ", origin.path());
    return "%s <- %s at %s, stage %d"
        .formatted(path, origin.expression(), origin.position(), origin.stageId());
  }

  public static String formatJson(JobPlan plan) {
    return toJson(plan).toPrettyString();
  }

  public static ObjectNode toJson(JobPlan plan) {
    ObjectNode json = Serialization.JSON.createObjectNode();
    ArrayNode stages = json.putArray("stages");
    for (StagePlan stage : plan.stages()) {
      ObjectNode item =
          stages
              .addObject()
              .put("id", stage.id())
              .put("description", stage.description())
              .put("task_count", stage.taskCount())
              .put("determinism", stage.determinism().name())
              .put("effective_determinism", stage.effectiveDeterminism().name());
      addOrigins(item.putArray("origins"), stage.origins());
      addOrigins(item.putArray("inherited_origins"), stage.inheritedOrigins());
      item.set("inputs", Serialization.JSON.valueToTree(stage.inputs()));
      item.put("output", OperatorFormatter.formatOutput(stage.output()))
          .put("commit_group", stage.commitGroup())
          .put("estimated_bytes", stage.estimatedBytes());
      OperatorFormatter.formatTree(stage.root()).forEach(item.putArray("operators")::add);
    }
    describeChecks(plan).forEach(json.putArray("size_checks")::add);
    plan.deferralNotes().forEach(json.putArray("deferred_columns")::add);
    listCatalogChanges(plan).forEach(json.putArray("catalog_changes")::add);
    return json;
  }

  private static void addOrigins(ArrayNode array, List<Origin> origins) {
    for (Origin origin : origins) {
      array.add(
          Serialization.JSON.<ObjectNode>valueToTree(origin).put("text", formatOrigin(origin)));
    }
  }
}
