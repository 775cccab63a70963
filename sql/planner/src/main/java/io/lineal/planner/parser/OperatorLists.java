package io.lineal.planner.parser;

import io.lineal.core.task.Cancellation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.parser.SqlParserUtil;
import org.apache.calcite.sql.parser.SqlParserUtil.ToTreeListItem;
import org.jspecify.annotations.Nullable;

/**
 * Builds the tree of a list of operands and operators. Calcite takes time that is quadratic in the
 * list's length and cannot be cancelled, so it gets only the parts between the operators of lowest
 * precedence.
 */
final class OperatorLists {
  private static final int MAX_UNDIVIDED_LENGTH = 100;

  /** Far above the depth of any plan, and about two seconds of Calcite's time. */
  private static final int MAX_PART_LENGTH = 20_000;

  /** By rising precedence. A list has either set operators or the operators of an expression. */
  private static final List<Set<SqlKind>> LEVELS =
      List.of(
          Set.of(SqlKind.OR, SqlKind.UNION, SqlKind.EXCEPT),
          Set.of(SqlKind.AND, SqlKind.INTERSECT));

  private OperatorLists() {}

  static SqlNode buildTree(List<@Nullable Object> items) {
    return items.size() <= MAX_UNDIVIDED_LENGTH ? SqlParserUtil.toTree(items) : joinParts(items, 0);
  }

  private static SqlNode joinParts(List<@Nullable Object> items, int level) {
    List<ToTreeListItem> operators = new ArrayList<>();
    List<SqlNode> parts = new ArrayList<>();
    int startIndex = 0;
    int openBetweenCount = 0;
    for (int index = 0; index < items.size(); index++) {
      if (items.get(index) instanceof ToTreeListItem item) {
        SqlKind itemKind = item.getOperator().getKind();
        if (itemKind == SqlKind.BETWEEN) {
          openBetweenCount++;
        } else if (itemKind == SqlKind.AND && openBetweenCount > 0) {
          openBetweenCount--;
        } else if (LEVELS.get(level).contains(itemKind)) {
          operators.add(item);
          parts.add(buildPart(items.subList(startIndex, index), level));
          startIndex = index + 1;
        }
      }
    }
    parts.add(buildPart(items.subList(startIndex, items.size()), level));
    SqlNode tree = parts.getFirst();
    for (int index = 1; index < parts.size(); index++) {
      ToTreeListItem operator = operators.get(index - 1);
      SqlParserPos position = operator.getPos().plusAll(List.of(tree, parts.get(index)));
      tree = operator.getOperator().createCall(position, tree, parts.get(index));
    }
    return tree;
  }

  private static SqlNode buildPart(List<@Nullable Object> items, int level) {
    Cancellation.checkCancelled();
    if (level + 1 < LEVELS.size()) {
      return joinParts(items, level + 1);
    }
    if (items.size() > MAX_PART_LENGTH) {
      throw SqlErrors.createUnsupported(
          items.stream()
              .filter(SqlNode.class::isInstance)
              .map(SqlNode.class::cast)
              .findFirst()
              .orElseThrow(),
          "A chain of over %d operands and operators, other than AND and OR,"
              .formatted(MAX_PART_LENGTH));
    }
    // Calcite changes the list.
    return SqlParserUtil.toTree(new ArrayList<>(items));
  }
}
