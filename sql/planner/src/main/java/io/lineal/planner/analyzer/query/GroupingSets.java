package io.lineal.planner.analyzer.query;

import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** Expands ROLLUP, CUBE and GROUPING SETS to a list of key sets. */
final class GroupingSets {
  private static final int MAX_SET_COUNT = 4096;

  private GroupingSets() {}

  static List<List<SqlNode>> expandElements(SqlNodeList group) {
    return multiplySets(Lists.map(group, GroupingSets::expandElement), group);
  }

  static boolean isUsedBy(@Nullable SqlNodeList group) {
    return group != null
        && group.stream()
            .anyMatch(
                element ->
                    element.isA(Set.of(SqlKind.ROLLUP, SqlKind.CUBE, SqlKind.GROUPING_SETS)));
  }

  /** Returns whether a grouping set can omit a key, which is then NULL. */
  static boolean hasNullableKeys(SqlNodeList group) {
    List<List<SqlNode>> sets = expandElements(group);
    return sets.size() > 1 || !sets.getFirst().containsAll(listKeys(group));
  }

  /** Returns the keys in the order of the text, which is that of the bits of grouping_id(). */
  static List<SqlNode> listKeys(SqlNodeList group) {
    return Lists.removeDuplicates(
        Lists.<SqlNode, SqlNode>flatMap(
            group,
            element ->
                Syntax.unwrap(element) instanceof Syntax.DeclaredKeys(List<SqlNode> keys)
                    ? Lists.<SqlNode, SqlNode>flatMap(keys, GroupingSets::splitKeys)
                    : Lists.<List<SqlNode>, SqlNode>flatMap(expandElement(element), set -> set)));
  }

  private static List<List<SqlNode>> expandElement(SqlNode element) {
    List<SqlNode> operands = element instanceof SqlCall call ? call.getOperandList() : List.of();
    return switch (element.getKind()) {
      case GROUPING_SETS -> Lists.flatMap(operands, GroupingSets::expandElement);
      case CUBE ->
          multiplySets(
              Lists.map(operands, operand -> List.of(splitKeys(operand), List.of())), element);
      case ROLLUP -> {
        List<List<SqlNode>> levels = Lists.map(operands, GroupingSets::splitKeys);
        yield IntStream.rangeClosed(0, levels.size())
            .mapToObj(
                omitted ->
                    Lists.<List<SqlNode>, SqlNode>flatMap(
                        levels.subList(0, levels.size() - omitted), level -> level))
            .toList();
      }
      default -> List.of(splitKeys(element));
    };
  }

  private static List<SqlNode> splitKeys(SqlNode node) {
    if (node instanceof SqlNodeList list) {
      return list;
    }
    return node.getKind() == SqlKind.ROW ? ((SqlCall) node).getOperandList() : List.of(node);
  }

  private static List<List<SqlNode>> multiplySets(List<List<List<SqlNode>>> factors, SqlNode node) {
    List<List<SqlNode>> product = List.of(List.of());
    for (List<List<SqlNode>> factor : factors) {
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
