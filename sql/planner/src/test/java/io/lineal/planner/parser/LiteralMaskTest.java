package io.lineal.planner.parser;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LiteralMaskTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      a1 IN ('x@y', 42, -1.5e3, .5, 7L)  | a1 IN ('???', ??, -?????, ??, ??)
      "it's" = 'a\\'b' OR 'a''b' = c      | "????" = '????' OR '????' = c
      r'a\\' = X'0A' AND b                | ?'??' = ?'??' AND b
      `it's` = 'x'                       | `it's` = '?'
      a /* it's /* x */ y */ = 'x'       | a ?? ???? ?? ? ?? ? ?? = '?'
      ~a -- it's\r\n\t= '😀' AND b~         | ~a ?? ????\r\n\t= '??' AND b~
      a = ${email} AND b = :id           | a = ${email} AND b = :id
      SET spark.wap.id = jane-doe; a = b | SET spark.wap.id = ????????; a = b
      /* c */ SET a.b=c=d e             | ?? ? ?? SET a.b=??? ?
      SET VAR a = b; UPDATE t SET a = b  | SET VAR a = b; UPDATE t SET a = b
      a = 'unclosed x                    | a = ????????? ?
      """)
  void masksLiteralsAndCommentsInPlace(String sql, String expected) {
    assertThat(LiteralMask.maskSql(sql).text()).isEqualTo(expected);
  }
}
