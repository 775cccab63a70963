package io.lineal.planner.analyzer.statement;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.Catalog;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.PruningRanges;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the files whose metadata proves that a predicate is true for every row. These are the files
 * that the pruning of scans excludes for the predicate's complement, which includes NULL:
 *
 * <pre>{@code
 * day < 5 AND NOT (x = 1)
 * day >= 5 OR day IS NULL, and x = 1 OR x IS NULL: no row of the file may match either
 * }</pre>
 */
record MatchingFiles(Catalog.Table table, ExpressionFactory factory) {
  private static final Map<String, List<String>> COMPLEMENTS =
      Map.of(
          "=", List.of("<", ">"),
          "<>", List.of("="),
          "<", List.of(">="),
          "<=", List.of(">"),
          ">", List.of("<="),
          ">=", List.of("<"));

  /** Wherever {@link PruningRanges} bounds one of these, it is NULL only for a NULL time. */
  private static final Set<String> TIME_FUNCTIONS =
      Set.of("cast", "to_date", "year", "extract", "date_part", "datepart", "date_trunc");

  /** Returns the files' URIs. {@code predicate} is over the table's schema, and is not volatile. */
  Set<String> findUris(Expression predicate) {
    if (Fallibility.canFail(predicate)) {
      return Set.of();
    }
    PruningRanges ranges = new PruningRanges(factory.getTimeZone());
    Expression pruning = ranges.addRanges(predicate);
    Set<String> uris = new HashSet<>();
    listFiles(pruning).forEach(file -> uris.add(file.uri()));
    // A transformed partition value may prove one conjunct, and a column's bounds another.
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      if (uris.isEmpty()) {
        break;
      }
      Expression complement = ranges.addRanges(createComplement(conjunct, true));
      Map<Expression, Boolean> resultsByExpression = new HashMap<>();
      listFiles(Expressions.combineConjuncts(List.of(pruning, complement)))
          .filter(
              file ->
                  !resultsByExpression.computeIfAbsent(
                      bindPartitionValues(conjunct, file), this::isAlwaysTrue))
          .forEach(file -> uris.remove(file.uri()));
    }
    return uris;
  }

  private Stream<InputFile> listFiles(Expression predicate) {
    return table.planScan(List.of(), predicate).getFileList().streamFiles();
  }

  private Expression bindPartitionValues(Expression predicate, InputFile file) {
    Map<ColumnReference, Expression> values = new HashMap<>();
    for (ColumnReference column : Expressions.getColumns(predicate)) {
      Literal value = file.partitionValues().get(table.getSchema().get(column.index()).name());
      values.put(column, value == null ? column : value);
    }
    return Expressions.substituteColumns(predicate, values);
  }

  private boolean isAlwaysTrue(Expression predicate) {
    return factory.simplifyExpression(predicate).equals(Expressions.TRUE);
  }

  /** Returns a predicate that is true wherever {@code predicate} is NULL or not {@code value}. */
  private static Expression createComplement(Expression predicate, boolean value) {
    List<Expression> arguments = Expressions.getArguments(predicate);
    String function = predicate instanceof Call call ? call.function() : "";
    return switch (function) {
      case "not" -> createComplement(arguments.getFirst(), !value);
      case "and", "or" -> {
        List<Expression> parts = Lists.map(arguments, part -> createComplement(part, value));
        yield function.equals("and") == value
            ? Expressions.combineDisjuncts(parts)
            : Expressions.combineConjuncts(parts);
      }
      case "in" ->
          createComplement(
              Expressions.combineDisjuncts(
                  Lists.map(
                      arguments.subList(1, arguments.size()),
                      candidate ->
                          Expressions.createPredicate("=", arguments.getFirst(), candidate))),
              value);
      case "<=>" -> createNullSafeComplement(arguments.getFirst(), arguments.getLast(), value);
      case "=", "<>", "<", "<=", ">", ">=" -> {
        List<Expression> comparisons =
            Lists.map(
                value ? Objects.requireNonNull(COMPLEMENTS.get(function)) : List.of(function),
                operator ->
                    Expressions.createPredicate(operator, arguments.toArray(Expression[]::new)));
        yield Expressions.combineDisjuncts(
            Lists.concat(comparisons, Lists.map(arguments, MatchingFiles::createNullTest)));
      }
      case "is_null", "is_not_null" -> negateIf(value, predicate);
      default ->
          Expressions.combineDisjuncts(
              List.of(negateIf(value, predicate), createNullTest(predicate)));
    };
  }

  private static Expression createNullSafeComplement(
      Expression left, Expression right, boolean value) {
    if (!(right instanceof Literal constant)) {
      return left instanceof Literal
          ? createNullSafeComplement(right, left, value)
          : Expressions.TRUE;
    }
    if (constant.value() == null) {
      return createComplement(Expressions.createPredicate("is_null", left), value);
    }
    if (constant.type().equals(DataType.BOOLEAN)) {
      // This is IS TRUE or IS FALSE.
      boolean expected = constant.equals(Expressions.TRUE);
      return value ? createComplement(left, expected) : negateIf(!expected, left);
    }
    Expression equality = Expressions.createPredicate("=", left, right);
    return value ? createComplement(equality, true) : equality;
  }

  private static Expression negateIf(boolean negates, Expression predicate) {
    return negates ? Expressions.createPredicate("not", predicate) : predicate;
  }

  private static Expression createNullTest(Expression operand) {
    if (operand instanceof Call call && TIME_FUNCTIONS.contains(call.function())) {
      List<Expression> variables =
          Lists.filter(call.arguments(), argument -> !(argument instanceof Literal));
      if (variables.size() == 1) {
        return createNullTest(variables.getFirst());
      }
    }
    return Expressions.createPredicate("is_null", operand);
  }
}
