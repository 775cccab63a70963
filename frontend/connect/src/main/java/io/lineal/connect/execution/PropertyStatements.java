package io.lineal.connect.execution;

import io.lineal.connect.arrow.ArrowRows;
import io.lineal.connect.session.Session;
import io.lineal.connect.session.SparkProperties;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** SET and RESET, which in a session are another spelling of {@code spark.conf}. */
final class PropertyStatements {
  private static final Pattern STATEMENT =
      Pattern.compile(
          "(?is)(?:\\s|--[^\\n]*+|/\\*(?>.*?\\*/))*+"
              + "(?:SET\\s++TIME\\s++ZONE\\s++['\"](?<zone>[^'\"]*+)['\"]"
              + "|(?:SET|(?<reset>RESET))(?:\\s++`?(?<name>[\\w.:-]++)`?(?:\\s*+=(?<value>[^;]*+))?)?)[\\s;]*+");

  private PropertyStatements() {}

  /** Returns null if {@code sql} is another statement. */
  static @Nullable ArrowRows tryExecute(Session session, String sql) {
    Matcher matcher = STATEMENT.matcher(sql);
    if (!matcher.matches()) {
      return null;
    }
    String zone = matcher.group("zone");
    String name = zone != null ? SparkProperties.TIME_ZONE : matcher.group("name");
    String value = zone != null ? zone : matcher.group("value");
    if (matcher.group("reset") != null) {
      if (value != null) {
        return null;
      }
      session.updateProperties(
          properties -> properties.keySet().removeIf(key -> name == null || key.equals(name)));
      return ArrowRows.EMPTY;
    }
    if (name == null) {
      return formatProperties(new TreeMap<>(session.getRecord().properties()));
    }
    if (value != null) {
      session.updateProperties(
          properties -> SparkProperties.assignProperties(properties, Map.of(name, value.strip())));
    }
    return formatProperties(
        Map.of(name, Objects.requireNonNullElse(session.findProperty(name), "<undefined>")));
  }

  private static ArrowRows formatProperties(Map<String, String> properties) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    properties.forEach((name, value) -> rows.add(Arrays.asList(name, value)));
    return new ArrowRows(
        List.of(new Field("key", DataType.STRING), new Field("value", DataType.STRING)), rows);
  }
}
