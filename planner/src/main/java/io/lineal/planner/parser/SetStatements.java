package io.lineal.planner.parser;

import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Accepts the SET statements of a Spark script that only tune Spark and cannot change a result. */
final class SetStatements {
  private static final Pattern TUNING_PROPERTY =
      Pattern.compile(
          "(?i)spark\\.(sql\\.(shuffle|adaptive|cbo|codegen|optimizer\\.(runtime|dynamicPartitionPruning))|executor|driver|memory|shuffle|dynamicAllocation)\\..+"
              + "|spark\\.sql\\.(autoBroadcastJoinThreshold|broadcastTimeout|join\\.preferSortMergeJoin|files\\.(maxPartitionBytes|maxRecordsPerFile|openCostInBytes)|parquet\\.compression\\.codec)"
              + "|spark\\.default\\.parallelism|hive\\.exec\\.(max\\.)?dynamic\\.partition.*");

  private SetStatements() {}

  /** Returns whether a statement starts with {@code token}, and it is SET. */
  static boolean isStart(Token token, List<Token> preceding) {
    return token.kind == SparkGrammarConstants.SET
        && (preceding.isEmpty() || preceding.getLast().kind == SparkGrammarConstants.SEMICOLON);
  }

  /**
   * Consumes the statement that starts with {@code keyword}, and returns the token that ends it.
   */
  static Token skipStatement(Token keyword, Supplier<Token> tokens) {
    StringBuilder text = new StringBuilder();
    Token token = tokens.get();
    for (;
        token.kind != SparkGrammarConstants.SEMICOLON && token.kind != SparkGrammarConstants.EOF;
        token = tokens.get()) {
      // A value ends with its line, so that a missing semicolon cannot hide the next statement.
      if (token.beginLine != keyword.beginLine) {
        throw ScriptParser.createSyntaxError(token, "SET must end with ';' on its own line");
      }
      text.append(token.image);
    }
    if (!TUNING_PROPERTY.matcher(text.toString().split("=", 2)[0]).matches()) {
      throw ScriptParser.createSyntaxError(
          keyword,
          "a script cannot change settings; pass them with --set, and parameters with --param");
    }
    return token;
  }
}
