package io.lineal.planner.parser;

import org.apache.calcite.sql.parser.SqlAbstractParserImpl;

/** The lookahead that the productions of the generated parser share. */
abstract class GrammarBase extends SqlAbstractParserImpl {
  /** Returns the token at {@code index}, where 1 is the next one. */
  public abstract Token getToken(int index);

  /** Returns whether the next tokens are the unquoted {@code words}, such as "IF NOT EXISTS". */
  final boolean isNext(String words) {
    int index = 1;
    for (String word : words.split(" ", -1)) {
      Token token = getToken(index++);
      if (!Keywords.isWord(token) || !token.image.equalsIgnoreCase(word)) {
        return false;
      }
    }
    return true;
  }
}
