package io.lineal.planner.parser;

import io.lineal.core.plan.Settings;
import io.lineal.core.settings.SqlSettings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** A job has one time zone, which the SET statements at the start of its script can choose. */
public final class ScriptSettings {
  /** Saves a client the loading of the parser for a script without these words. */
  private static final Pattern CANDIDATE = Pattern.compile("(?i)zone\\b(?<=\\b(?:time)?zone)");

  private ScriptSettings() {}

  public static Settings applyTimeZone(
      String sql, Map<String, String> parameters, Settings settings) {
    return CANDIDATE.matcher(sql).find()
        ? applyTimeZone(ScriptParser.parsePreamble(sql, parameters), settings)
        : settings;
  }

  public static Settings applyTimeZone(List<Statement> statements, Settings settings) {
    Map<String, String> values = new TreeMap<>(settings.values());
    for (Statement statement : statements.stream().takeWhile(ScriptSettings::isPreamble).toList()) {
      if (statement instanceof Statement.SetTimeZone set) {
        values.put(SqlSettings.TIME_ZONE.name(), set.zone().getId());
      }
    }
    return new Settings(values);
  }

  /** Returns whether the statement is SET or USE, neither of which depends on the time zone. */
  public static boolean isPreamble(Statement statement) {
    return statement instanceof Statement.SetTimeZone
        || statement instanceof Statement.SetOverwriteMode
        || statement instanceof Statement.SetAudit
        || statement instanceof Statement.Use;
  }
}
