package io.lineal.planner.parser;

import io.lineal.core.error.LinealException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Reports the statements and hints that are accepted because they only tune Spark. */
public final class ScriptNotices {
  /** Saves a client the loading of the lexer for a script without these keywords. */
  private static final Pattern CANDIDATE =
      Pattern.compile("(?i)/\\*\\+|\\b(set|uncache|refresh)\\b");

  private record Notice(int line, String subject) {}

  private ScriptNotices() {}

  /** Returns one message for each part of {@code sql} that has no effect, in line order. */
  public static List<String> findNotices(String sql, Map<String, String> parameters) {
    if (!CANDIDATE.matcher(sql).find()) {
      return List.of();
    }
    TokenSource source;
    try {
      source = new TokenSource(sql, parameters);
    } catch (LinealException e) {
      // Planning reports this error.
      return List.of();
    }
    List<Notice> notices = new ArrayList<>();
    source.getSkippedStatements().forEach(set -> notices.add(new Notice(set.beginLine, "SET")));
    boolean startsStatement = true;
    for (Token token = source.getNextToken(); token.next != null; token = token.next) {
      if (startsStatement
          && (ScriptParser.isWord(token, "UNCACHE") || ScriptParser.isWord(token, "REFRESH"))) {
        notices.add(new Notice(token.beginLine, token.image.toUpperCase(Locale.ROOT) + " TABLE"));
      } else if (token.kind == SparkGrammarConstants.HINT_BEG) {
        addUnknownHints(token.next, notices);
      }
      startsStatement = token.kind == SparkGrammarConstants.SEMICOLON;
    }
    return notices.stream()
        .sorted(Comparator.comparingInt(Notice::line))
        .map(notice -> "line %d: %s has no effect".formatted(notice.line(), notice.subject()))
        .toList();
  }

  private static void addUnknownHints(Token first, List<Notice> notices) {
    int depth = 0;
    for (Token token = first;
        token.next != null && token.kind != SparkGrammarConstants.COMMENT_END;
        token = token.next) {
      switch (token.kind) {
        case SparkGrammarConstants.LPAREN -> depth++;
        case SparkGrammarConstants.RPAREN -> depth--;
        case SparkGrammarConstants.COMMA -> {}
        default -> {
          String name = token.image.replace("`", "").toLowerCase(Locale.ROOT);
          if (depth == 0
              && !HintNames.BROADCAST.contains(name)
              && !HintNames.PARTITIONING.contains(name)) {
            notices.add(new Notice(token.beginLine, "the hint " + token.image));
          }
        }
      }
    }
  }
}
