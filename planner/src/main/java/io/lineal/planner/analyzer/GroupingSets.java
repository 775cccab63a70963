package io.lineal.planner.analyzer;

import io.lineal.core.plan.Expression;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;

/** Expands ROLLUP, CUBE and GROUPING SETS to a list of key sets. */
final class GroupingSets {
  private static final int MAX_SET_COUNT = 4096;

  private final Function<SqlNode, Expression> keyAnalyzer;

  private GroupingSets(Function<SqlNode, Expression> keyAnalyzer) {
    this.keyAnalyzer = keyAnalyzer;
  }

  static List<List<Expression>> expandElements(
      SqlNodeList group, Function<SqlNode, Expression> keyAnalyzer) {
    GroupingSets sets = new GroupingSets(keyAnalyzer);
    return multiplySets(Lists.map(group, sets::expandElement), group);
  }

  /** Returns the keys of {@code group} if it has several sets, in some of which they are NULL. */
  static List<SqlNode> listNullableKeys(SqlNodeList group) {
    List<SqlNode> keys = new ArrayList<>();
    Function<SqlNode, Expression> recordKey =
        key -> {
          keys.add(key);
          return Expressions.TRUE;
        };
    return expandElements(group, recordKey).size() > 1 ? keys : List.of();
  }

  private List<List<Expression>> expandElement(SqlNode element) {
    List<SqlNode> operands = element instanceof SqlCall call ? call.getOperandList() : List.of();
    return switch (element.getKind()) {
      case GROUPING_SETS -> Lists.flatMap(operands, this::expandElement);
      case CUBE ->
          multiplySets(
              Lists.map(operands, operand -> List.of(analyzeKeys(operand), List.of())), element);
      case ROLLUP -> {
        List<List<Expression>> levels = Lists.map(operands, this::analyzeKeys);
        yield IntStream.rangeClosed(0, levels.size())
            .mapToObj(
                omitted ->
                    Lists.<List<Expression>, Expression>flatMap(
                        levels.subList(0, levels.size() - omitted), level -> level))
            .toList();
      }
      default -> List.of(analyzeKeys(element));
    };
  }

  private List<Expression> analyzeKeys(SqlNode node) {
    if (node instanceof SqlNodeList list) {
      return Lists.map(list, keyAnalyzer);
    }
    return Lists.map(
        node.getKind() == SqlKind.ROW ? ((SqlCall) node).getOperandList() : List.of(node),
        keyAnalyzer);
  }

  private static List<List<Expression>> multiplySets(
      List<List<List<Expression>>> factors, SqlNode node) {
    List<List<Expression>> product = List.of(List.of());
    for (List<List<Expression>> factor : factors) {
      if ((long) product.size() * factor.size() > MAX_SET_COUNT) {
        throw SqlErrors.createUnsupported(
            node, "GROUP BY with more than " + MAX_SET_COUNT + " grouping sets");
      }
      product =
          Lists.flatMap(product, prefix -> Lists.map(factor, set -> Lists.concat(prefix, set)));
    }
    return product;
  }
}
