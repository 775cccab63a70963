package io.lineal.connect.translation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/** Numbers the steps of one request, and formats the query that ends with one of them. */
final class StepList {
  /** A match in a string only adds a step that nothing reads. */
  private static final Pattern READ = Pattern.compile("\\$(\\d{1,9})(?![\\d.])");

  private final Map<Long, String> idsByPlanId = new HashMap<>();
  private final Map<String, String> textsById = new LinkedHashMap<>();
  private int idCount;

  /** Returns the id of a client's relation, whose step may be added later or never. */
  String getId(long planId) {
    return idsByPlanId.computeIfAbsent(planId, _ -> "$" + ++idCount);
  }

  boolean hasStep(String id) {
    return textsById.containsKey(id);
  }

  /** Adds a step that is no relation of the client, and returns its id. */
  String addStep(Step step) {
    return putStep("$" + ++idCount, step);
  }

  String putStep(String id, Step step) {
    textsById.put(id, step.toString());
    return id;
  }

  String formatQuery(String resultId) {
    Set<String> reachedIds = new HashSet<>(Set.of(resultId));
    Deque<String> lines = new ArrayDeque<>();
    for (String id : List.copyOf(textsById.keySet()).reversed()) {
      if (reachedIds.contains(id)) {
        String text = Objects.requireNonNull(textsById.get(id));
        lines.addFirst("  " + id + " = " + text);
        READ.matcher(text).results().forEach(match -> reachedIds.add(match.group()));
      }
    }
    return "TABLE DATAFRAME(\n" + String.join(",\n", lines) + ")";
  }
}
