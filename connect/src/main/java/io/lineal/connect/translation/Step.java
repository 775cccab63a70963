package io.lineal.connect.translation;

import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlText;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** The text of one step of a DataFrame plan: an operator, its inputs and lists of arguments. */
final class Step {
  private final StringBuilder text;

  Step(String operator, String... inputIds) {
    text = new StringBuilder(operator);
    addAll(List.of(inputIds));
  }

  /** Creates a step without inputs from a SQL query. */
  static Step createQuery(String sql) {
    return new Step("query").addList("(" + sql + ")");
  }

  static Step createIdentity(String inputId) {
    return new Step("rename", inputId);
  }

  Step addList(Object... items) {
    return addAll(Arrays.asList(items));
  }

  Step addAll(List<?> items) {
    text.append(items.stream().map(String::valueOf).collect(Collectors.joining(", ", "(", ")")));
    return this;
  }

  Step addStrings(List<String> values) {
    return addAll(Lists.map(values, SqlText::quoteString));
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
