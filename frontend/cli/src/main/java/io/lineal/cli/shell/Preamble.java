package io.lineal.cli.shell;

import io.lineal.planner.parser.SqlText;
import io.lineal.planner.parser.SqlToken;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.parser.TableStatement;
import io.lineal.planner.parser.ViewStatement;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The SET, USE and temporary view statements of a shell. Each statement is a job of its own, so
 * they are repeated before it. Immutable.
 */
record Preamble(List<Entry> entries) {
  static final Preamble EMPTY = new Preamble(List.of());

  private static final Pattern UNQUOTED_PARAMETER = Pattern.compile("[^'\"]*\\$\\{");

  /**
   * @param viewName that of the view that the statement creates or drops, in lower case
   * @param repeatedSql what later jobs run in place of {@code sql}
   */
  record Entry(String sql, Statement statement, @Nullable String viewName, String repeatedSql) {
    Entry(String sql, Statement statement, @Nullable String viewName) {
      this(sql, statement, viewName, sql);
    }
  }

  /** Returns null if {@code statement} is a job. {@code initialZone} applies before any SET. */
  @Nullable Preamble tryAppend(String sql, Statement statement, ZoneId initialZone) {
    List<Entry> result = new ArrayList<>(entries);
    switch (statement) {
      case Statement.SetTimeZone set -> {
        if (result.stream()
            .noneMatch(entry -> entry.statement() instanceof Statement.SetTimeZone)) {
          // The views so far keep that zone.
          result.addFirst(
              new Entry(
                  "SET TIME ZONE '%s'".formatted(initialZone),
                  new Statement.SetTimeZone(set.keyword(), initialZone),
                  null));
        }
        result.add(new Entry(sql, statement, null));
      }
      case Statement.Use _, Statement.SetAudit _, Statement.SetOverwriteMode _ ->
          result.add(new Entry(sql, statement, null));
      case Statement.CreateView view -> {
        Entry entry = new Entry(sql, statement, formatName(view.name().names));
        result.add(entry);
        // A definition that names its view again may read the earlier one, which the engine
        // refuses.
        if (view.replace() && countMentions(sql, formatName(view.name().names)) <= 1) {
          removeIfUnread(result, formatName(view.name().names), entry);
        }
      }
      case ViewStatement.Drop _, TableStatement.Drop _ -> {
        List<String> name = ((Statement.Definition) statement).name().names;
        if (!listViews().contains(formatName(name))) {
          return null;
        }
        result.add(new Entry("DROP VIEW " + SqlText.formatName(name), statement, formatName(name)));
        removeIfUnread(result, formatName(name), null);
      }
      default -> {
        return null;
      }
    }
    return new Preamble(result);
  }

  Preamble removeLast() {
    return new Preamble(entries.subList(0, entries.size() - 1));
  }

  Preamble rewriteLast(String repeatedSql) {
    List<Entry> result = new ArrayList<>(entries);
    Entry last = result.removeLast();
    result.add(new Entry(last.sql(), last.statement(), last.viewName(), repeatedSql));
    return new Preamble(result);
  }

  Set<String> listViews() {
    Set<String> names = new TreeSet<>();
    for (Entry entry : entries) {
      if (entry.viewName() != null && entry.statement() instanceof Statement.CreateView) {
        names.add(entry.viewName());
      } else if (entry.viewName() != null) {
        names.remove(entry.viewName());
      }
    }
    return names;
  }

  /** Omits the views and namespaces that {@code sql} cannot use, because they may be broken now. */
  String formatFor(String sql) {
    List<String> readers = new ArrayList<>(List.of(sql));
    Set<String> neededNames = new TreeSet<>();
    boolean listsViews = startsWithWords(sql, "show", "views");
    for (int index = 0; index < readers.size(); index++) {
      for (Entry entry : entries) {
        String name = entry.viewName();
        if (name != null
            && (listsViews || countMentions(readers.get(index), name) > 0)
            && neededNames.add(name)) {
          entries.stream()
              .filter(other -> name.equals(other.viewName()))
              .map(Entry::sql)
              .forEach(readers::add);
        }
      }
    }
    StringBuilder script = new StringBuilder();
    boolean needsNamespace = !startsWithWords(sql, "use");
    for (Entry entry : entries.reversed()) {
      boolean isUse = entry.statement() instanceof Statement.Use;
      if (isUse
          ? needsNamespace
          : entry.viewName() == null || neededNames.contains(entry.viewName())) {
        script.insert(0, terminateStatement(entry.repeatedSql()));
        needsNamespace = !isUse && (needsNamespace || entry.viewName() != null);
      }
    }
    // The job's zone is the last one among the first statements, which a COMMIT ends.
    entries.reversed().stream()
        .filter(
            entry -> entry.statement() instanceof Statement.SetTimeZone && !neededNames.isEmpty())
        .findFirst()
        .ifPresent(entry -> script.insert(0, terminateStatement(entry.sql()) + "COMMIT;\n"));
    return script.toString();
  }

  private static boolean startsWithWords(String sql, String... words) {
    return SqlToken.listTokens(sql).stream()
        .limit(words.length)
        .map(SqlToken::findName)
        .toList()
        .equals(List.of(words));
  }

  /** SET needs its semicolon on its own line, whereas a comment would hide one there. */
  static String terminateStatement(String sql) {
    String text = sql.strip() + ";";
    return StatementSplitter.splitText(text).remainder().isEmpty() ? text + "\n" : sql + ";\n";
  }

  private static void removeIfUnread(List<Entry> entries, String name, @Nullable Entry kept) {
    if (entries.stream()
        .noneMatch(
            entry ->
                entry.viewName() != null
                    && !name.equals(entry.viewName())
                    && countMentions(entry.sql(), name) > 0)) {
      entries.removeIf(entry -> name.equals(entry.viewName()) && !entry.equals(kept));
    }
  }

  /** A parameter outside a string can stand for any name. */
  private static long countMentions(String sql, String name) {
    return SqlToken.listTokens(sql).stream()
        .filter(
            token ->
                name.equals(token.findName())
                    || UNQUOTED_PARAMETER.matcher(token.text()).lookingAt())
        .count();
  }

  private static String formatName(List<String> parts) {
    return String.join(".", parts).toLowerCase(Locale.ROOT);
  }
}
