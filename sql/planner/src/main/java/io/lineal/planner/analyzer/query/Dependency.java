package io.lineal.planner.analyzer.query;

import io.lineal.core.table.TableVersion;
import java.util.Locale;
import org.apache.calcite.sql.SqlIdentifier;
import org.jspecify.annotations.Nullable;

/** A temporary view, or a table or one of its versions, that a query has named. */
record Dependency(String key, boolean isView, @Nullable TableVersion version) {
  Dependency(String key, boolean isView) {
    this(key, isView, null);
  }

  /** Unlike that of a table, the name of a branch or tag in a suffix is case-sensitive. */
  static String getPinKey(SqlIdentifier name) {
    String text = String.join(".", name.names);
    int end = text.matches("(?s).+\\.(branch|tag)_[^.]+") ? text.lastIndexOf('.') : text.length();
    return text.substring(0, end).toLowerCase(Locale.ROOT) + text.substring(end);
  }

  /** Returns whether {@code pinKey} is the table {@code tableKey}, with or without a suffix. */
  static boolean isOfTable(String pinKey, String tableKey) {
    return (pinKey.toLowerCase(Locale.ROOT) + ".").startsWith(tableKey + ".");
  }

  /** Returns the key without the letter case that {@link #getPinKey} keeps. */
  String getLowerCaseKey() {
    return key.toLowerCase(Locale.ROOT);
  }
}
