package io.lineal.planner.parser;

import java.util.List;
import java.util.Set;

/**
 * Decides which words are keywords. Calcite reserves hundreds of words that are ordinary names in
 * Spark SQL, such as {@code date}, {@code user} and {@code value}.
 */
final class Keywords implements SparkGrammarConstants {
  private static final Set<Integer> RESERVED =
      Set.of(
          AND,
          AS,
          BETWEEN,
          BOTH,
          BY,
          CASE,
          CREATE,
          CROSS,
          DISTINCT,
          ELSE,
          ESCAPE,
          EXCEPT,
          FALSE,
          FOLLOWING,
          FOR,
          FROM,
          HAVING,
          IN,
          INNER,
          INSERT,
          INTERSECT,
          INTO,
          IS,
          JOIN,
          LATERAL,
          LEADING,
          LIKE,
          ILIKE,
          NATURAL,
          NOT,
          NULL,
          ON,
          OR,
          OUTER,
          OVER,
          PRECEDING,
          QUALIFY,
          RLIKE,
          SELECT,
          TABLE,
          TABLESAMPLE,
          THEN,
          TRAILING,
          TRUE,
          UNBOUNDED,
          UNION,
          USING,
          WHEN,
          WHERE,
          WITH);

  private final List<Token> tokens;
  private int caseDepth;

  private Keywords(List<Token> tokens) {
    this.tokens = tokens;
  }

  /** Turns each word that is not a keyword in its context into an identifier. */
  static void classifyWords(List<Token> tokens) {
    Keywords keywords = new Keywords(tokens);
    for (int i = 0; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      if (isWord(token) && !keywords.isKeyword(i)) {
        token.kind = IDENTIFIER;
      }
      keywords.caseDepth += token.kind == CASE ? 1 : token.kind == END ? -1 : 0;
    }
  }

  static boolean isWord(Token token) {
    return switch (token.kind) {
      case EOF, STRING_VALUE, BINARY_STRING_LITERAL -> false;
      default -> token.kind == IDENTIFIER || Character.isLetter(token.image.charAt(0));
    };
  }

  static boolean isNumber(Token token) {
    return isAnyOf(
        token.kind,
        UNSIGNED_INTEGER_LITERAL,
        DECIMAL_NUMERIC_LITERAL,
        APPROX_NUMERIC_LITERAL,
        SUFFIXED_NUMBER);
  }

  private boolean isKeyword(int index) {
    int kind = getKind(index);
    int previous = getKind(index - 1);
    int next = getKind(index + 1);
    if (previous == DOT || (previous == AS && isAnyOf(next, COMMA, FROM, RPAREN, SEMICOLON, EOF))) {
      return false;
    }
    return switch (kind) {
      case GROUP -> next == BY || previous == WITHIN;
      case WITHIN -> next == GROUP && getKind(index + 2) == LPAREN;
      case ORDER, PARTITION, SORT, CLUSTER, DISTRIBUTE -> next == BY;
      case LEFT, RIGHT, FULL -> isAnyOf(next, JOIN, OUTER, SEMI, ANTI);
      case SEMI, ANTI -> next == JOIN;
      case NULLS -> isAnyOf(next, FIRST, LAST);
      case FIRST, LAST -> previous == NULLS;
      case IGNORE, RESPECT -> next == NULLS;
      case CURRENT -> next == ROW;
      case ROW -> previous == CURRENT;
      case GROUPING -> next == SETS;
      case SETS -> previous == GROUPING;
      case CAST, TRY_CAST, TRIM, POSITION, PIVOT, ROLLUP, CUBE -> next == LPAREN;
      case FILTER -> next == LPAREN && getKind(index + 2) == WHERE;
      case VERSION, SYSTEM_VERSION, TIMESTAMP, SYSTEM_TIME ->
          next == AS && getKind(index + 2) == OF;
      case WINDOW -> getKind(index + 2) == AS && getKind(index + 3) == LPAREN;
      case RECURSIVE -> previous == WITH && next != AS;
      case UNKNOWN -> previous == IS || (previous == NOT && getKind(index - 2) == IS);
      case ALL -> !isAnyOf(previous, BY, LIKE, ILIKE) && !isAnyOf(next, COMMA, FROM);
      case EXISTS -> next != LPAREN || !hasLambdaArgument(index + 1);
      case UNPIVOT -> isAnyOf(next, LPAREN, INCLUDE, EXCLUDE);
      case END -> caseDepth > 0;
      case ASC, DESC -> endsOperand(index - 1);
      case DIV -> endsOperand(index - 1) && !isAnyOf(next, COMMA, FROM);
      case RLIKE, LIKE, ILIKE -> endsOperand(previous == NOT ? index - 2 : index - 1);
      case SET_MINUS -> isAnyOf(next, SELECT, LPAREN, ALL, DISTINCT);
      case ROWS, RANGE -> isFrameStart(index + 1);
      case LIMIT, OFFSET ->
          previous != LBRACKET && (isConstant(index + 1) || isAnyOf(next, ALL, LPAREN, CAST));
      case VALUES -> isConstant(index + 1) || isAnyOf(next, LPAREN, NULL, TRUE, FALSE, MINUS);
      case INTERVAL ->
          isAnyOf(next, PLUS, MINUS)
              ? isConstant(index + 2) && Intervals.isUnit(tokens.get(index + 3))
              : isConstant(index + 1);
      default -> RESERVED.contains(kind);
    };
  }

  /** Returns whether the parenthesis at {@code start} directly contains a lambda arrow. */
  private boolean hasLambdaArgument(int start) {
    int depth = 1;
    for (int i = start + 1; depth > 0 && getKind(i) != EOF; i++) {
      if (depth == 1 && getKind(i) == LAMBDA) {
        return true;
      }
      depth += getKind(i) == LPAREN ? 1 : getKind(i) == RPAREN ? -1 : 0;
    }
    return false;
  }

  private boolean isFrameStart(int index) {
    int start = getKind(index) == BETWEEN ? index + 1 : index;
    return isAnyOf(getKind(start), UNBOUNDED, CURRENT, INTERVAL)
        || (isConstant(start) && isAnyOf(getKind(start + 1), PRECEDING, FOLLOWING));
  }

  private boolean endsOperand(int index) {
    return isConstant(index)
        || isAnyOf(
            getKind(index),
            IDENTIFIER,
            BACK_QUOTED_IDENTIFIER,
            RPAREN,
            RBRACKET,
            END,
            NULL,
            TRUE,
            FALSE,
            UNKNOWN,
            BINARY_STRING_LITERAL);
  }

  private boolean isConstant(int index) {
    return getKind(index) == STRING_VALUE || (getKind(index) != EOF && isNumber(tokens.get(index)));
  }

  private int getKind(int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index).kind : EOF;
  }

  private static boolean isAnyOf(int kind, int... candidates) {
    for (int candidate : candidates) {
      if (kind == candidate) {
        return true;
      }
    }
    return false;
  }
}
