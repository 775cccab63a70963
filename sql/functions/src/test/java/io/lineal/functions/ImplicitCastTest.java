package io.lineal.functions;

import static io.lineal.functions.TestExpressions.evaluateColumn;
import static io.lineal.functions.TestExpressions.parseExpression;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.column.LongColumn;
import io.lineal.core.error.LinealException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where Spark refuses the type of an argument, an implicit cast must keep its value. */
class ImplicitCastTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "timestamp_millis(1.5)",
        "timestamp_micros(1.5D)",
        "date_add(DATE'2020-01-01', 1.5)",
        "date_sub(DATE'2020-01-01', 1.5D)",
        "unix_date(TIMESTAMP'2020-01-01 23:00:00')",
        "unix_seconds(DATE'2020-01-01')",
        "unix_timestamp(20200102, 'yyyyMMdd')",
        "to_timestamp(20200102, 'yyyyMMdd')",
        "element_at(array(1), 1.5)",
        "get_item(array(1), 0.5)",
        "element_at(map(1D, 1), 1.5)",
        "array_repeat(1, 1.5)",
        "array_append(array(1D), 0.1)",
        "array_union(array(1D), array(0.1))",
        "array_position(array(0.5), 99999999999999999999999999999999999999)",
        "array(1D) = array(0.1)",
        "named_struct('a', 1D) = named_struct('b', 1L)",
        "coalesce(map(1, 1), map('007', 1))",
        "format_number(1, 1.5)",
        "format_number('9007199254740993', 0)",
        "bit_count('1')",
        "bit_get('1', 0)",
        "'9007199254740993' + '1'",
        "'1' / '2'",
        "TIMESTAMP'2020-01-01' + '1'",
        "pmod('1', '2')",
        "if('y', 1, 2)",
        "sort_array(array(1), 'true')",
        "overlay(CAST('é' AS BINARY), 'a', 2)",
        "get_json_object(1.50, '$')",
        "rand(1.5)"
      })
  void refusesCastThatCanChangeValue(String text) {
    assertThatThrownBy(() -> parseExpression(text))
        .isInstanceOf(LinealException.class)
        .hasMessageContaining("Cannot apply");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // Extensions that keep the value.
        "date_add(DATE'2020-01-01', 1L) = DATE'2020-01-02'",
        "unix_millis(timestamp_millis('1700000000001')) = 1700000000001L",
        "element_at(array(5, 6), CAST(2 AS DECIMAL(10,0))) = 6",
        "array_position(array(1, 2), 1.5) = 0",
        "get_json_object(CAST('[7]' AS BINARY), '$[0]') = '7'",
        // Casts that Spark inserts too.
        "get(array(5, 6), 1.5) = 6",
        "bit_get(2, 1.5) = 1",
        "array_position(array(1D), 1L) = 1",
        "'1' + 1 = 2"
      })
  void acceptsCast(String condition) {
    LongColumn result = (LongColumn) evaluateColumn(parseExpression(condition)).flatten();

    assertThat(result.isNull(0)).isFalse();
    assertThat(result.values()[0]).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"timestamp_millis('1.5')", "date_add(DATE'2020-01-01', 4294967297L)"})
  void failsOnValueThatIntegerCannotHold(String text) {
    assertThatThrownBy(() -> evaluateColumn(parseExpression(text)))
        .isInstanceOf(LinealException.class)
        .hasMessageContaining("CAST(");
  }
}
