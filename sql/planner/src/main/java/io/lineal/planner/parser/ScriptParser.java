package io.lineal.planner.parser;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.SourcePosition;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.SqlBinaryOperator;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.jspecify.annotations.Nullable;

/** Parses a script in Spark SQL's dialect with the grammar generated from Calcite's template. */
public final class ScriptParser {
  private static final int MAX_SCRIPT_LENGTH = 4 << 20;
  private static final int MAX_IDENTIFIER_LENGTH = 1024;

  private ScriptParser() {}

  public static List<Statement> parseScript(String sql, Map<String, String> parameters) {
    return parseStatements(sql, parameters, false);
  }

  /** Parses only the SET and USE statements before any other. */
  static List<Statement> parsePreamble(String sql, Map<String, String> parameters) {
    return parseStatements(sql, parameters, true);
  }

  private static List<Statement> parseStatements(
      String sql, Map<String, String> parameters, boolean isPreamble) {
    if (sql.length() > MAX_SCRIPT_LENGTH) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The script has %d characters; the limit is %d"
              .formatted(sql.length(), MAX_SCRIPT_LENGTH));
    }
    TokenSource tokens = new TokenSource(sql, parameters);
    List<Statement> statements = parseSource(sql, tokens, isPreamble);
    if (!isPreamble) {
      tokens.getAmbiguousParameters().checkSubstitutions(text -> hasValidSyntax(text, parameters));
    }
    return statements;
  }

  /** Syntax that is only unsupported here is valid in Spark. */
  private static boolean hasValidSyntax(String sql, Map<String, String> parameters) {
    try {
      var _ = parseSource(sql, new TokenSource(sql, parameters), false);
      return true;
    } catch (LinealException e) {
      return e.getCode() == ErrorCode.SQL_UNSUPPORTED;
    }
  }

  private static List<Statement> parseSource(String sql, TokenSource tokens, boolean isPreamble) {
    SparkGrammar grammar = new SparkGrammar(tokens);
    grammar.setOriginalSql(sql);
    grammar.setQuotedCasing(Casing.UNCHANGED);
    grammar.setUnquotedCasing(Casing.UNCHANGED);
    grammar.setIdentifierMaxLength(MAX_IDENTIFIER_LENGTH);
    grammar.setConformance(SqlConformanceEnum.LENIENT);
    Token first = grammar.getToken(1);
    try {
      return parseTokens(grammar, isPreamble);
    } catch (LinealException e) {
      throw e.getCode() == ErrorCode.SQL_SYNTAX
          ? Objects.requireNonNullElse(
              UnsupportedSyntax.findError(findStatementStart(first, grammar.token)), e)
          : e;
    }
  }

  /** Parses the query of a view that is not in the script, after appending it to {@code source}. */
  public static SqlNode parseQuery(String sql, SourceText source) {
    List<Statement> statements = parseScript("\n".repeat(source.appendText(sql)) + sql, Map.of());
    if (statements.size() == 1 && statements.getFirst() instanceof Statement.Query(SqlNode query)) {
      return query;
    }
    throw new LinealException(ErrorCode.SQL_INVALID, "The text is not one query");
  }

  /** Returns the token after the last semicolon up to {@code current}, or else {@code first}. */
  private static Token findStatementStart(Token first, Token current) {
    Token start = first;
    for (Token token = first;
        token.kind != SparkGrammarConstants.EOF && !token.equals(current.next);
        token = token.next) {
      start = token.kind == SparkGrammarConstants.SEMICOLON ? token.next : start;
    }
    return start;
  }

  private static List<Statement> parseTokens(SparkGrammar grammar, boolean isPreamble) {
    try {
      return isPreamble ? grammar.Preamble() : grammar.Script();
    } catch (ParseException e) {
      Token token = e.currentToken == null ? grammar.getToken(1) : e.currentToken.next;
      throw createSyntaxError(token, "the syntax is invalid or not supported");
    } catch (UnsupportedOperationException | IndexOutOfBoundsException e) {
      // Calcite finds an ESCAPE without LIKE, or BETWEEN a AND NOT b, only when it builds the tree.
      throw createSyntaxError(grammar.token, "an operator in this expression is misplaced");
    } catch (CalciteContextException e) {
      throw SqlErrors.create(
          ErrorCode.SQL_SYNTAX,
          new SourcePosition(
              e.getPosLine(), e.getPosColumn(), e.getEndPosLine(), e.getEndPosColumn()),
          String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage()));
    }
  }

  /** Returns the sort keys of {@code listagg}, or the operand of a percentile function. */
  static SqlNode getWithinGroupArgument(String function, SqlNodeList order) {
    if (function.equals("listagg") || function.equals("string_agg")) {
      return order;
    }
    SqlNode key = order.getFirst();
    if (!Set.of("percentile_cont", "percentile_disc").contains(function)
        || order.size() > 1
        || key.isA(Set.of(SqlKind.DESCENDING, SqlKind.NULLS_FIRST, SqlKind.NULLS_LAST))) {
      throw SqlErrors.createUnsupported(
          order,
          "WITHIN GROUP, other than for listagg or with one ascending key for percentile_cont or percentile_disc,");
    }
    return key;
  }

  /**
   * Refuses IGNORE NULLS and RESPECT NULLS where they would have no effect or contradict a flag.
   */
  static void checkNullTreatment(String function, int argumentCount, Token token) {
    boolean applicable =
        switch (function) {
          case "any_value", "first", "first_value", "last", "last_value" -> argumentCount == 1;
          case "lag", "lead", "nth_value" -> true;
          default -> false;
        };
    if (!applicable) {
      throw createError(
          ErrorCode.SQL_UNSUPPORTED,
          token,
          "%s NULLS is not supported for this call of %s"
              .formatted(token.image.toUpperCase(Locale.ROOT), function));
    }
  }

  /** FROM and FOR separate only the arguments of EXTRACT and SUBSTRING. */
  static void checkSeparator(String function, int argumentCount, Token separator) {
    boolean substring = function.equals("substring") || function.equals("substr");
    boolean valid =
        switch (separator.kind) {
          case SparkGrammarConstants.FROM ->
              argumentCount == 1 && (substring || function.equals("extract"));
          case SparkGrammarConstants.FOR -> argumentCount == 2 && substring;
          default -> true;
        };
    if (!valid) {
      throw createSyntaxError(separator, "expected ',' or ')'");
    }
  }

  /** Applies a PIVOT or UNPIVOT that ends a join, at token {@code last}, to the whole join. */
  static SqlNode hoistTrailingPivot(SqlNode relation, Token last) {
    if (!(relation instanceof SqlJoin join)) {
      return relation;
    }
    SqlParserPos position = join.getRight().getParserPosition();
    if (position.getEndLineNum() != last.endLine || position.getEndColumnNum() != last.endColumn) {
      return join;
    }
    return switch (Syntax.unwrap(join.getRight())) {
      case Syntax.Pivot pivot -> {
        join.setRight(pivot.relation());
        yield new SyntaxNode(
            new Syntax.Pivot(join, pivot.aggregates(), pivot.column(), pivot.values()), position);
      }
      case Syntax.Unpivot unpivot -> {
        join.setRight(unpivot.relation());
        yield new SyntaxNode(
            new Syntax.Unpivot(
                join,
                unpivot.includeNulls(),
                unpivot.valueColumn(),
                unpivot.nameColumn(),
                unpivot.columns()),
            position);
      }
      case null, default -> join;
    };
  }

  /**
   * Returns whether one pair of parentheses encloses the tokens from {@code first} to before {@code
   * end}.
   */
  static boolean isParenthesized(Token first, Token end) {
    int depth = 0;
    Token token = first;
    do {
      depth += token.kind == SparkGrammarConstants.LPAREN ? 1 : 0;
      depth -= token.kind == SparkGrammarConstants.RPAREN ? 1 : 0;
      token = token.next;
    } while (depth > 0);
    return first.kind == SparkGrammarConstants.LPAREN && token.equals(end);
  }

  static boolean isWord(Token token, String word) {
    return token.kind == SparkGrammarConstants.IDENTIFIER && token.image.equalsIgnoreCase(word);
  }

  static LinealException createSyntaxError(Token token, String explanation) {
    String text =
        token.kind == SparkGrammarConstants.EOF ? "end of input" : "'" + token.image + "'";
    return createError(ErrorCode.SQL_SYNTAX, token, "Unexpected " + text + ": " + explanation);
  }

  /** Returns the table of {@code SHOW COLUMNS IN name IN namespace}. */
  static SqlIdentifier qualifyName(@Nullable SqlIdentifier namespace, SqlIdentifier name) {
    if (namespace == null) {
      return name;
    }
    SqlIdentifier qualified = namespace.plus(name.names.getLast(), name.getParserPosition());
    if (!name.isSimple() && !name.toString().equalsIgnoreCase(qualified.toString())) {
      throw SqlErrors.createInvalid(
          name, "Table '%s' is not in the namespace '%s'".formatted(name, namespace));
    }
    return qualified;
  }

  static LinealException createStatementError(Token token) {
    return createSyntaxError(
        token,
        "a statement is a query, INSERT, DELETE, UPDATE, MERGE, CREATE, ALTER, DROP, TRUNCATE, CALL, SHOW, DESCRIBE, USE, SET or COMMIT");
  }

  static LinealException createError(ErrorCode code, Token token, String message) {
    return SqlErrors.create(
        code,
        new SourcePosition(token.beginLine, token.beginColumn, token.endLine, token.endColumn),
        message);
  }

  static SqlParserPos getParserPosition(Token token) {
    return new SqlParserPos(token.beginLine, token.beginColumn, token.endLine, token.endColumn);
  }

  /** Returns a left-associative operator that calls {@code function}. */
  static SqlBinaryOperator createOperator(String function, int precedence) {
    return new SqlBinaryOperator(function, SqlKind.OTHER, precedence, true, null, null, null);
  }

  /** Comparisons bind more strongly than IN, BETWEEN and LIKE, whose precedence is 32. */
  static SqlBinaryOperator adjustPrecedence(SqlBinaryOperator operator) {
    return switch (operator.getKind()) {
      case PLUS, MINUS -> withPrecedence(operator, 50);
      case EQUALS, NOT_EQUALS, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL ->
          withPrecedence(operator, 40);
      default -> operator;
    };
  }

  static SqlBinaryOperator withPrecedence(SqlBinaryOperator operator, int precedence) {
    return new SqlBinaryOperator(
        operator.getName(), operator.getKind(), precedence, true, null, null, null);
  }

  /** Returns whether DELETE, UPDATE or MERGE starts at {@code first}, possibly after WITH. */
  static boolean isRowChange(Token first) {
    if (first.kind != SparkGrammarConstants.WITH) {
      return isWord(first, "DELETE") || isWord(first, "UPDATE") || isWord(first, "MERGE");
    }
    int depth = 0;
    for (Token token = first;
        token.kind != SparkGrammarConstants.EOF && token.kind != SparkGrammarConstants.SEMICOLON;
        token = token.next) {
      depth += token.kind == SparkGrammarConstants.LPAREN ? 1 : 0;
      // The WITH clause ends at a parenthesis that closes a definition and precedes no other.
      if (token.kind == SparkGrammarConstants.RPAREN
          && --depth == 0
          && token.next.kind != SparkGrammarConstants.COMMA
          && token.next.kind != SparkGrammarConstants.AS) {
        return token.next.kind != SparkGrammarConstants.WITH && isRowChange(token.next);
      }
    }
    return false;
  }

  /** Returns whether the statement that starts at {@code first} is {@code WITH ... INSERT}. */
  static boolean isInsertAfterWith(Token first) {
    if (first.kind != SparkGrammarConstants.WITH) {
      return false;
    }
    Token token = first;
    while (token.kind != SparkGrammarConstants.EOF
        && token.kind != SparkGrammarConstants.SEMICOLON
        && token.kind != SparkGrammarConstants.INSERT) {
      token = token.next;
    }
    return token.kind == SparkGrammarConstants.INSERT;
  }
}
