package io.lineal.planner.parser;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds valid Spark SQL that the grammar lacks, in a statement that could not be parsed. */
final class UnsupportedSyntax {
  /** {@code pattern} matches upper-case tokens, each followed by a space; a string is {@code '}. */
  private record Construct(String name, Pattern pattern) {
    Construct(String name, String regex) {
      this(name, Pattern.compile("(?<![^ ])(?:" + regex + ") "));
    }
  }

  private static final List<Construct> CONSTRUCTS =
      List.of(
          new Construct(
              "This kind of statement",
              "^(ADD|ANALYZE|BEGIN|CLEAR|EXECUTE|EXPLAIN|LIST|LOAD|MSCK|REFRESH (?!TABLE)\\S+|REPAIR|RESET)"
                  + "|^(CREATE (OR REPLACE )?(TEMP |TEMPORARY )?|DROP (TEMPORARY )?)(EXTERNAL|FUNCTION|GLOBAL|INDEX|MATERIALIZED|VARIABLE)"
                  + "|^SHOW (PARTITIONS|PROCEDURES)|^(DESC|DESCRIBE) PROCEDURE"),
          new Construct(
              "This clause of ALTER",
              "IDENTIFIER FIELDS|REPLACE COLUMNS|RECOVER PARTITIONS|SET (SERDE|SERDEPROPERTIES|FILEFORMAT)|DROP DEFAULT|(ADD|DROP) CONSTRAINT"),
          new Construct(
              "ALTER VIEW with a query, which CREATE OR REPLACE VIEW replaces,",
              "^ALTER VIEW .*? AS"),
          new Construct(
              "A PARTITION clause outside INSERT",
              "^(ALTER|DESC|DESCRIBE|SHOW|TRUNCATE) .*?PARTITION \\("),
          new Construct(
              "DESCRIBE AS JSON, or SHOW CREATE TABLE AS SERDE,",
              "^(DESC|DESCRIBE|SHOW) .* AS (JSON|SERDE)"),
          new Construct(
              "CREATE TABLE LIKE", "^CREATE TABLE (IF NOT EXISTS )?\\w+ (\\. \\w+ )*+LIKE"),
          new Construct("The schema mode of a view", "^(CREATE|ALTER) .*? WITH SCHEMA"),
          new Construct("A query that starts with FROM", "^FROM"),
          new Construct(
              "SET VAR with a list of variables, or with DEFAULT,",
              "^SET (VAR|VARIABLE) (\\(|\\w+ = (DEFAULT|.* , \\w+ =))"),
          new Construct(
              "INSERT to a LOCAL directory, or to a directory without USING and its format,",
              "OVERWRITE (LOCAL DIRECTORY|DIRECTORY(?! (' )?(USING|STORED AS PARQUET)))"),
          new Construct("MERGE WITH SCHEMA EVOLUTION", "MERGE WITH SCHEMA"),
          new Construct(
              "A table option other than USING, PARTITIONED BY, COMMENT and TBLPROPERTIES",
              "(?<!DIRECTORY (' )?USING \\w{1,9} )OPTIONS \\(|LOCATION '|STORED (AS|BY)|ROW FORMAT|(CLUSTERED|SKEWED) BY"),
          new Construct(
              "A table format other than parquet or iceberg",
              "(?<!DIRECTORY |DIRECTORY ' )USING (?!PARQUET|ICEBERG|.* WHEN (NOT )?MATCHED )\\w+"),
          new Construct(
              "A column default, or a constraint other than NOT NULL on a top-level column,",
              "(?<!IS )NOT NULL|(PRIMARY|FOREIGN) KEY|GENERATED (ALWAYS|BY)|DEFAULT ('|\\d+|NULL)"),
          new Construct("TABLESAMPLE by bucket", "TABLESAMPLE \\( BUCKET"),
          new Construct(
              "PIVOT or UNPIVOT on several columns",
              "FOR \\( \\w+ ,|UNPIVOT (\\w+ NULLS )?\\( \\("),
          new Construct("TRANSFORM with a script", "\\) USING '"),
          new Construct("COLLATE", "COLLATE \\w+"),
          new Construct("OVERLAY with PLACING", "PLACING"),
          new Construct("A cast to an interval type", "(AS|::) INTERVAL \\w+"),
          new Construct("A named argument", "=>"),
          new Construct("The pipe operator", "\\| >"),
          new Construct("The operator >>>", "> > >"));

  private UnsupportedSyntax() {}

  /** Returns the error for the statement that starts at {@code first}, if it has such a part. */
  static @Nullable LinealException findError(Token first) {
    StringBuilder text = new StringBuilder();
    NavigableMap<Integer, Token> tokensByOffset = new TreeMap<>();
    for (Token token = first;
        token.kind != SparkGrammarConstants.EOF && token.kind != SparkGrammarConstants.SEMICOLON;
        token = token.next) {
      tokensByOffset.put(text.length(), token);
      text.append(
              switch (token.kind) {
                case SparkGrammarConstants.STRING_VALUE -> "'";
                case SparkGrammarConstants.BACK_QUOTED_IDENTIFIER -> "name";
                default -> token.image.toUpperCase(Locale.ROOT);
              })
          .append(' ');
    }
    for (Construct construct :
        ScriptParser.isWord(first, "CALL") ? List.<Construct>of() : CONSTRUCTS) {
      Matcher matcher = construct.pattern().matcher(text);
      if (matcher.find()) {
        return ScriptParser.createError(
            ErrorCode.SQL_UNSUPPORTED,
            tokensByOffset.floorEntry(matcher.start()).getValue(),
            construct.name() + " is not supported");
      }
    }
    return null;
  }
}
