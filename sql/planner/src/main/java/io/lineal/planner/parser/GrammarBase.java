package io.lineal.planner.parser;

import java.util.stream.Stream;
import org.apache.calcite.sql.parser.SqlAbstractParserImpl;

/** The lookahead that the productions of the generated parser share. */
abstract class GrammarBase extends SqlAbstractParserImpl {
  /** Returns the token at {@code index}, where 1 is the next one. */
  public abstract Token getToken(int index);

  /**
   * Returns whether the next tokens are the unquoted {@code words}, such as "ADD COLUMN|COLUMNS".
   */
  final boolean isNext(String words) {
    int index = 1;
    for (String word : words.split(" ", -1)) {
      Token token = getToken(index++);
      if (!Keywords.isWord(token)
          || Stream.of(word.split("\\|", -1)).noneMatch(token.image::equalsIgnoreCase)) {
        return false;
      }
    }
    return true;
  }
}
