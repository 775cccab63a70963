package io.lineal.planner.guess;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.expression.Lambdas;
import io.lineal.core.file.SchemaGuesses.MixedText;
import io.lineal.planner.guess.MixedTextLineage.Occurrence;
import io.lineal.planner.guess.MixedTextLineage.Source;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the expressions that depend on the order of a {@link MixedText}. For example, the CSV
 * values 9, 10 and n/a are inferred as STRING, so {@code amount > '5'} would omit 10.
 */
public final class TextOrderCheck {
  private final MixedTextLineage lineage;

  private TextOrderCheck(MixedTextLineage lineage) {
    this.lineage = lineage;
  }

  /** Call it before the optimizer, whose own sorts and comparisons work with any order. */
  public static void checkOutputs(List<QueryOutput> outputs) {
    List<LogicalNode> nodes = Plans.listAllNodes(Lists.map(outputs, QueryOutput::plan));
    if (nodes.stream().anyMatch(TextOrderCheck::scansMixedText)) {
      nodes.forEach(new TextOrderCheck(new MixedTextLineage(nodes))::checkNode);
    }
  }

  private static boolean scansMixedText(LogicalNode node) {
    return node instanceof LogicalNode.Scan scan
        && !scan.table().getGuesses().mixedTextsByPath().isEmpty();
  }

  private void checkNode(LogicalNode node) {
    List<Ordering> orderings =
        switch (node) {
          case LogicalNode.Sort sort -> sort.orderings();
          case LogicalNode.Window window -> window.orderings();
          case LogicalNode.TopN top -> top.orderings();
          default -> List.of();
        };
    orderings.forEach(key -> checkOperands("ORDER BY", List.of(key.column()), Map.of()));
    Lists.concat(node.getExpressions(), MixedTextLineage.listCalls(node))
        .forEach(expression -> checkExpression(expression, Map.of()));
  }

  private void checkExpression(Expression value, Map<Expression, List<Occurrence>> parameters) {
    if (!(value instanceof Call call)) {
      return;
    }
    checkOperands(call.function(), listOrderedArguments(call), parameters);
    for (Expression argument : call.arguments()) {
      checkExpression(
          argument,
          Lambdas.isLambda(argument)
              ? lineage.bindParameters(call, argument, parameters)
              : parameters);
    }
  }

  /** Returns the arguments whose values {@code call} compares by order. */
  private static List<Expression> listOrderedArguments(Call call) {
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case "<", "<=", ">", ">=", "least", "greatest" -> arguments;
      case "min", "max", "array_min", "array_max", "sort_array" -> arguments.subList(0, 1);
      case "min_by", "max_by" -> arguments.subList(1, 2);
      case "array_sort" -> arguments.size() == 1 ? arguments : List.of();
      default -> List.of();
    };
  }

  private void checkOperands(
      String operation, List<Expression> operands, Map<Expression, List<Occurrence>> parameters) {
    List<Occurrence> occurrences =
        Lists.flatMap(operands, operand -> lineage.findOccurrences(operand, parameters));
    for (Occurrence occurrence : occurrences) {
      String mask = findMask(occurrence);
      boolean hasNumericOrder =
          mask != null
              && (operands.size() == 1
                  || operands.stream().allMatch(operand -> hasMask(operand, mask, parameters)));
      if (!hasNumericOrder) {
        throw createError(operation, occurrence.source());
      }
    }
  }

  private boolean hasMask(
      Expression operand, String mask, Map<Expression, List<Occurrence>> parameters) {
    if (operand instanceof Literal literal) {
      return literal.value() == null || MixedText.maskDigits(literal.value()).equals(mask);
    }
    List<Occurrence> occurrences = lineage.findOccurrences(operand, parameters);
    return !occurrences.isEmpty()
        && occurrences.stream().allMatch(occurrence -> mask.equals(findMask(occurrence)));
  }

  private static @Nullable String findMask(Occurrence occurrence) {
    return occurrence.isUnchanged() ? occurrence.source().text().commonMask() : null;
  }

  private static LinealException createError(String operation, Source source) {
    return new LinealException(
        ErrorCode.INVALID_ARGUMENT,
        "Column '%s' of table '%s' has numbers or dates, but the value '%s' makes it a STRING, so '%s' would use text order, in which '9' follows '10'. %s. try_cast also converts the column"
            .formatted(
                source.path(),
                source.tableName(),
                source.text().value(),
                operation,
                source.text().remedy()));
  }
}
