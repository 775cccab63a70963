package io.lineal.planner.parser;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.expression.SourcePosition;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Adapts Calcite's tokens to Spark SQL: decodes strings, binds parameters and turns keywords into
 * identifiers. A parameter always becomes one token, so its value cannot change the statement.
 */
final class TokenSource extends SparkGrammarTokenManager {
  private static final int MAX_NESTING_DEPTH = 100;

  /**
   * Each use of a parameter copies its value, so the limit on a request does not bound the script.
   */
  private static final long MAX_EXPANDED_LENGTH =
      Math.max(16 << 20, Runtime.getRuntime().maxMemory() / 64);

  private static final Pattern EMBEDDED_PARAMETER = Pattern.compile("\\$\\{([^}]*)}");
  private static final Pattern HIVE_PREFIX = Pattern.compile("^hive(var|conf):");
  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?");
  private static final Pattern NAME = Pattern.compile("[A-Za-z_]\\w*");

  private final Map<String, String> parameters;
  private final List<Token> tokens = new ArrayList<>();
  private final List<Token> skippedStatements = new ArrayList<>();
  private final TokenText text;
  private final AmbiguousParameters ambiguousParameters;
  private int nextIndex;
  private long expandedLength;

  TokenSource(String sql, Map<String, String> parameters) {
    super(createStream(sql), BQID);
    this.parameters = parameters;
    text = new TokenText(sql);
    ambiguousParameters = new AmbiguousParameters(sql, text);

    do {
      Token token = readToken();
      if (SetStatements.isStart(token, tokens)) {
        List<Token> replacement = SetStatements.readStatement(token, this::readToken);
        replacement.forEach(this::addToken);
        if (!replacement.contains(token)) {
          skippedStatements.add(token);
        }
      } else {
        addToken(token);
      }
    } while (tokens.getLast().kind != EOF);
    Keywords.classifyWords(tokens);
    checkNestingDepth();
    for (int i = 1; i < tokens.size(); i++) {
      tokens.get(i - 1).next = tokens.get(i);
    }
  }

  /** Uses one buffer for the whole script. A byte order mark becomes a space. */
  static SimpleCharStream createStream(String sql) {
    SimpleCharStream stream =
        new SimpleCharStream(
            new StringReader(sql.replaceFirst("^\\uFEFF", " ")), 1, 1, sql.length() + 2);
    stream.setTabSize(1);
    return stream;
  }

  /**
   * Returns the first token of each statement of a valid script, skipped SET statements included.
   */
  static List<SourcePosition> listStatementStarts(String sql) {
    SparkGrammarTokenManager lexer = new SparkGrammarTokenManager(createStream(sql), BQID);
    List<SourcePosition> starts = new ArrayList<>();
    int previousKind = SEMICOLON;
    for (Token token = lexer.getNextToken(); token.kind != EOF; token = lexer.getNextToken()) {
      if (previousKind == SEMICOLON && token.kind != SEMICOLON) {
        starts.add(
            new SourcePosition(token.beginLine, token.beginColumn, token.endLine, token.endColumn));
      }
      previousKind = token.kind;
    }
    return starts;
  }

  @Override
  public Token getNextToken() {
    return tokens.get(nextIndex < tokens.size() - 1 ? nextIndex++ : nextIndex);
  }

  String getText(Token first, Token last) {
    return text.getText(first, last);
  }

  AmbiguousParameters getAmbiguousParameters() {
    return ambiguousParameters;
  }

  /** Returns the keyword of each SET statement that the parser does not see. */
  List<Token> getSkippedStatements() {
    return skippedStatements;
  }

  private Token readToken() {
    Token token = scanToken();
    // The lexer accepts the end of the input directly after the terminator of an inner comment.
    if (token.kind == EOF && isInComment(this)) {
      throw ScriptParser.createSyntaxError(
          token, "a comment is not closed. Comments nest, so each '/*' in one needs its own '*/'");
    }
    if (token.kind == CONTINUED_COMMENT) {
      throw ScriptParser.createError(
          ErrorCode.SQL_SYNTAX,
          token,
          "The comment ends with a backslash, so Spark skips the next line, which standard SQL runs. Remove the backslash, or start the next line with '--'");
    }
    return token;
  }

  static boolean isInComment(SparkGrammarTokenManager lexer) {
    return lexer.curLexState == IN_MULTI_LINE_COMMENT || lexer.curLexState == IN_FORMAL_COMMENT;
  }

  private Token scanToken() {
    try {
      return super.getNextToken();
    } catch (TokenMgrError e) {
      int line = input_stream.getBeginLine();
      int column = input_stream.getBeginColumn();
      throw SqlErrors.create(
          ErrorCode.SQL_SYNTAX,
          new SourcePosition(line, column, line, column),
          "Invalid character, or a comment or quoted name that is not closed. Comments nest");
    }
  }

  private void addToken(Token token) {
    switch (token.kind) {
      case STRING_VALUE, BIG_QUERY_QUOTED_STRING, BIG_QUERY_DOUBLE_QUOTED_STRING -> {
        String value = StringEscapes.decodeLiteral(token.image);
        setString(token, token.image.contains("${") ? bindString(token, value) : value);
      }
      case RAW_STRING -> setString(token, token.image.substring(2, token.image.length() - 1));
      case JOB_PARAMETER -> bindParameter(token);
      case QUOTE, DOUBLE_QUOTE ->
          throw ScriptParser.createError(ErrorCode.SQL_SYNTAX, token, "The string is not closed");
      case REGEXP -> token.kind = RLIKE;
      case EXCLAMATION_MARK -> {
        token.kind = NOT;
        token.image = "NOT";
      }
      case QUOTED_NAME, BIG_QUERY_BACK_QUOTED_IDENTIFIER -> bindQuotedName(token);
      default -> {}
    }
    if (Keywords.isWord(token) && followsDirectly(token, tokens.size())) {
      Token previous = tokens.getLast();
      if (previous.kind == COLON && !followsName(previous, tokens.size() - 1)) {
        setString(token, getParameter(previous, token.image));
        token.beginColumn = tokens.removeLast().beginColumn;
      } else if (Keywords.isNumber(previous)) {
        throw ScriptParser.createSyntaxError(token, "a number must be followed by a separator");
      }
    }
    tokens.add(token);
  }

  /** Returns whether no space separates {@code token}, at {@code index}, from its predecessor. */
  private boolean followsDirectly(Token token, int index) {
    return index > 0
        && tokens.get(index - 1).endLine == token.beginLine
        && tokens.get(index - 1).endColumn + 1 == token.beginColumn;
  }

  private boolean followsName(Token token, int index) {
    return followsDirectly(token, index)
        && (Keywords.isWord(tokens.get(index - 1))
            || tokens.get(index - 1).kind == BACK_QUOTED_IDENTIFIER);
  }

  private void bindParameter(Token token) {
    String value = bindEmbeddedParameters(token, token.image);
    boolean wholeToken = EMBEDDED_PARAMETER.matcher(token.image).matches();
    if (NUMBER.matcher(value).matches()) {
      token.kind = DECIMAL_NUMERIC_LITERAL;
      token.image = value;
    } else if (value.equalsIgnoreCase("true") || value.equalsIgnoreCase("false")) {
      token.kind = Boolean.parseBoolean(value) ? TRUE : FALSE;
      token.image = value;
    } else if (NAME.matcher(value).matches()) {
      ambiguousParameters.checkName(token, value);
      token.kind = BACK_QUOTED_IDENTIFIER;
      token.image = "`" + value + "`";
    } else if (wholeToken) {
      // INTERVAL 7 days means the same as INTERVAL '7 days'.
      if (tokens.isEmpty() || tokens.getLast().kind != INTERVAL) {
        ambiguousParameters.addUnquoted(token, value);
      }
      setString(token, value);
    } else {
      throw ScriptParser.createSyntaxError(
          token, "it expands to '" + value + "', which is not a name");
    }
  }

  private String bindString(Token token, String text) {
    String value = bindEmbeddedParameters(token, text);
    ambiguousParameters.addQuoted(token, bindEmbeddedParameters(token, token.image), value);
    return value;
  }

  private void bindQuotedName(Token token) {
    String text = token.image.substring(1, token.image.length() - 1).replace("``", "`");
    String name =
        Arrays.stream(text.split(Pattern.quote(SqlText.ESCAPED_PARAMETER_START), -1))
            .map(part -> bindEmbeddedParameters(token, part))
            .collect(Collectors.joining("${"));
    if (name.isEmpty()) {
      throw ScriptParser.createSyntaxError(token, "the name is empty");
    }
    token.kind = BACK_QUOTED_IDENTIFIER;
    token.image = "`" + name.replace("`", "``") + "`";
  }

  private String bindEmbeddedParameters(Token token, String text) {
    return EMBEDDED_PARAMETER
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(getParameter(token, match.group(1))));
  }

  private String getParameter(Token token, String name) {
    String value =
        parameters.getOrDefault(name, parameters.get(HIVE_PREFIX.matcher(name).replaceFirst("")));
    if (value == null) {
      throw ScriptParser.createError(
          ErrorCode.SQL_INVALID,
          token,
          "Parameter '%s' has no value; the job's parameters are %s"
              .formatted(name, new TreeSet<>(parameters.keySet())));
    }
    expandedLength += value.length();
    if (expandedLength > MAX_EXPANDED_LENGTH) {
      throw ScriptParser.createError(
          ErrorCode.SQL_UNSUPPORTED,
          token,
          "With parameter '%s' of %d characters, the uses of parameters expand to over %d characters. Use long values fewer times, or read them from a table"
              .formatted(name, value.length(), MAX_EXPANDED_LENGTH));
    }
    return value;
  }

  private static void setString(Token token, String value) {
    token.kind = STRING_VALUE;
    token.image = value;
  }

  private void checkNestingDepth() {
    int depth = 0;
    for (Token token : tokens) {
      switch (token.kind) {
        case LPAREN, LBRACKET, CASE -> depth++;
        case RPAREN, RBRACKET, END -> depth--;
        default -> {}
      }
      if (depth > MAX_NESTING_DEPTH) {
        throw ScriptParser.createError(
            ErrorCode.SQL_UNSUPPORTED,
            token,
            "Parentheses and CASE are nested more than " + MAX_NESTING_DEPTH + " levels deep");
      }
    }
  }
}
