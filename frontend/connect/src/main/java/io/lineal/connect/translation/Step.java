package io.lineal.connect.translation;

import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** The text of one step of a DataFrame plan: an operator, its inputs and lists of arguments. */
final class Step {
  private final String operator;
  private final List<String> inputs;
  private final StringBuilder text = new StringBuilder();

  Step(String operator, String... inputIds) {
    this.operator = operator;
    this.inputs = new ArrayList<>(List.of(inputIds));
  }

  /** Creates a step without inputs from a SQL query. */
  static Step createQuery(String sql) {
    return new Step("query").addList("(" + sql + ")");
  }

  static Step createIdentity(String inputId) {
    return new Step("rename", inputId);
  }

  /** Sets the key by which the session can cache the step's rows. */
  Step addKey(String key) {
    inputs.add(SqlText.quoteString(key));
    return this;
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
    return operator + "(" + String.join(", ", inputs) + ")" + text;
  }
}
