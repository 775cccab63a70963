package io.lineal.cli.shell;

import java.util.List;
import org.jline.reader.CompletingParsedLine;
import org.jline.reader.EOFError;
import org.jline.reader.ParsedLine;
import org.jline.reader.Parser;

/** Continues the input until a semicolon ends it, and finds the name at the cursor. */
final class SqlLineParser implements Parser {
  private record Name(String line, int cursor, String word) implements CompletingParsedLine {
    @Override
    public int wordCursor() {
      return word.length();
    }

    @Override
    public int wordIndex() {
      return 0;
    }

    @Override
    public List<String> words() {
      return List.of(word);
    }

    @Override
    public CharSequence escape(CharSequence candidate, boolean isComplete) {
      return candidate;
    }

    @Override
    public int rawWordCursor() {
      return word.length();
    }

    @Override
    public int rawWordLength() {
      return word.length();
    }
  }

  @Override
  public ParsedLine parse(String line, int cursor, ParseContext context) {
    if (context == ParseContext.ACCEPT_LINE
        && !StatementSplitter.EXIT.matcher(line).matches()
        && !StatementSplitter.splitText(line).remainder().isEmpty()) {
      throw new EOFError(-1, -1, "The statement has no semicolon");
    }
    int startIndex = cursor;
    while (startIndex > 0 && Character.isJavaIdentifierPart(line.charAt(startIndex - 1))) {
      startIndex--;
    }
    return new Name(line, cursor, line.substring(startIndex, cursor));
  }

  /** A backslash belongs to the SQL text. */
  @Override
  public boolean isEscapeChar(char character) {
    return false;
  }
}
