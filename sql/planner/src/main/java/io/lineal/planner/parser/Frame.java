package io.lineal.planner.parser;

import io.lineal.core.column.JavaValues;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * An unresolved DataFrame plan, such as {@code TABLE DATAFRAME($1 = query()((TABLE t)), $2 =
 * filter($1)($1.a > 0))}. A step's id is also a qualifier of the columns that the step has emitted.
 *
 * @param steps by id
 * @param repeatedIds of the steps that have several readers
 */
public record Frame(Map<String, Step> steps, Step result, Set<String> repeatedIds) {
  private static final Pattern STEP_ID = Pattern.compile("\\$\\d+");

  /**
   * One relation of the plan.
   *
   * @param id has the position of the whole step
   * @param groups the lists in parentheses, of select items or sort keys; the first has the inputs
   */
  public record Step(SqlIdentifier id, String operator, List<List<SqlNode>> groups) {
    /** Returns an empty list for an omitted group. */
    public List<SqlNode> getItems(int groupIndex) {
      return groupIndex < groups.size() ? groups.get(groupIndex) : List.of();
    }

    /** Returns the key by which a session can cache the step: a string after the inputs. */
    public @Nullable String findKey() {
      List<SqlNode> inputs = getExpressions(0);
      return !inputs.isEmpty()
              && Syntax.unwrap(inputs.getLast()) instanceof Syntax.Constant key
              && JavaValues.getValue(key.literal()) instanceof String text
          ? text
          : null;
    }

    /** Returns the items without their aliases. */
    public List<SqlNode> getExpressions(int groupIndex) {
      return getItems(groupIndex).stream().map(Frame::getExpression).toList();
    }

    public SqlNode getExpression(int groupIndex, int index) {
      if (index >= getItems(groupIndex).size()) {
        throw SqlErrors.createInvalid(
            id, "%s needs argument %d in list %d".formatted(operator, index + 1, groupIndex + 1));
      }
      return Frame.getExpression(getItems(groupIndex).get(index));
    }
  }

  public static boolean isStepId(String name) {
    return name.startsWith("$") && STEP_ID.matcher(name).matches();
  }

  public static SqlNode getExpression(SqlNode item) {
    return Syntax.unwrap(item) instanceof Syntax.SelectItem selected ? selected.expression() : item;
  }

  public static List<String> getAliases(SqlNode item) {
    return Syntax.unwrap(item) instanceof Syntax.SelectItem selected
        ? selected.aliases()
        : List.of();
  }

  /** Counts the readers of each step in the tokens from {@code first} to {@code last}. */
  static Frame create(List<Step> steps, Token first, Token last) {
    Map<String, Step> stepsById = new LinkedHashMap<>();
    for (Step step : steps) {
      String id = step.id().getSimple();
      if (!isStepId(id) || stepsById.put(id, step) != null) {
        throw SqlErrors.createInvalid(step.id(), "A step needs a new id such as $1, not " + id);
      }
    }
    Set<String> readIds = new HashSet<>();
    Set<String> repeatedIds = new HashSet<>();
    for (Token token = first; !token.equals(last); token = token.next) {
      if (token.kind == SparkGrammarConstants.IDENTIFIER
          && stepsById.containsKey(token.image)
          && token.next.kind != SparkGrammarConstants.DOT
          && token.next.kind != SparkGrammarConstants.EQ
          && !readIds.add(token.image)) {
        repeatedIds.add(token.image);
      }
    }
    return new Frame(stepsById, steps.getLast(), repeatedIds);
  }
}
