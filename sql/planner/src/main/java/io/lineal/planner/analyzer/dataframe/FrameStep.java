package io.lineal.planner.analyzer.dataframe;

import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer;
import io.lineal.planner.analyzer.query.FrameRows;
import io.lineal.planner.analyzer.query.NamedColumn;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Scope;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.Frame;
import io.lineal.planner.parser.Frame.Step;
import io.lineal.planner.parser.SqlErrors;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Reads the inputs and arguments of one DataFrame step. Group 0 has the inputs. */
public record FrameStep(Step syntax, FrameAnalyzer frame, QueryContext context) {
  public SqlNode getNode() {
    return syntax.id();
  }

  public FrameRows readInput() {
    return readInput(0, context);
  }

  FrameRows readInput(int index, QueryContext readerContext) {
    return frame.readStep(getExpression(0, index), readerContext);
  }

  /** Returns the first input if it has {@code operator} and no other reader. */
  @Nullable FrameStep findExclusiveInput(String operator) {
    Step input = frame.getStep(getExpression(0, 0));
    return input.operator().equals(operator)
            && !frame.isRepeated(input)
            && !context.namespace().getCaches().isCached(input.findKey())
        ? new FrameStep(input, frame, context)
        : null;
  }

  public List<SqlNode> getItems(int groupIndex) {
    return syntax.getItems(groupIndex);
  }

  public SqlNode getExpression(int groupIndex, int index) {
    return syntax.getExpression(groupIndex, index);
  }

  Expression getConstant(int groupIndex, int index) {
    return ExpressionAnalyzer.analyzeConstant(
        context, getExpression(groupIndex, index), syntax.operator());
  }

  List<Expression> getConstants(int groupIndex) {
    return IntStream.range(0, getItems(groupIndex).size())
        .mapToObj(i -> getConstant(groupIndex, i))
        .toList();
  }

  public String getString(int groupIndex, int index) {
    return (String) evaluateArgument(groupIndex, index, DataType.STRING);
  }

  List<String> getStrings(int groupIndex) {
    return IntStream.range(0, getItems(groupIndex).size())
        .mapToObj(i -> getString(groupIndex, i))
        .toList();
  }

  boolean getBoolean(int groupIndex, int index) {
    return (Boolean) evaluateArgument(groupIndex, index, DataType.BOOLEAN);
  }

  long getCount(int groupIndex, int index) {
    return context.evaluateCount(getExpression(groupIndex, index), syntax.operator());
  }

  Object evaluateArgument(int groupIndex, int index, DataType type) {
    return context.evaluateConstant(getExpression(groupIndex, index), type, syntax.operator());
  }

  /** Reads a schema, which is written as {@code CAST(NULL AS type) AS name, ...}. */
  List<Field> getFields(int groupIndex) {
    List<SqlNode> items = getItems(groupIndex);
    return IntStream.range(0, items.size())
        .mapToObj(i -> new Field(getAlias(items.get(i)), getConstant(groupIndex, i).type()))
        .toList();
  }

  String getAlias(SqlNode item) {
    List<String> aliases = Frame.getAliases(item);
    if (aliases.size() != 1) {
      throw SqlErrors.createInvalid(item, syntax.operator() + " needs one name, not " + aliases);
    }
    return aliases.getFirst();
  }

  /** Returns the visible columns with one of {@code names}, each of which must exist. */
  List<NamedColumn> getColumns(FrameRows rows, List<String> names) {
    Scope scope = context.createScope(rows.relation());
    return Lists.flatMap(
        names,
        name -> {
          List<NamedColumn> matches = scope.listMatches(null, name);
          if (matches.isEmpty()) {
            throw scope.createUnknownColumnError(name, getNode());
          }
          return matches;
        });
  }
}
