package io.lineal.planner.parser;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlTokenTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          a /* b /* ; */ ; */ ? -- ;   | a,?
          a /*+ b */ ';' r'\\' `;`;  | a,/*+,b,*/,';',r'\\',`;`,;
          a; /* /* */ b;               | a,;,/* /* */ b;
          a; /* b;                     | a,;,/* b;
          a 'b; c                      | a,'b; c
          a "b; c                      | a,"b; c
          a `b; c                      | a,`b; c
          a # b \\ ; c #             | a,#,b,\\,;,c,#
          """)
  void dividesAnyText(String sql, String expected) {
    assertThat(SqlToken.listTokens(sql))
        .allMatch(token -> sql.startsWith(token.text(), token.start()))
        .extracting(SqlToken::text)
        .containsExactly(expected.split(","));
  }
}
