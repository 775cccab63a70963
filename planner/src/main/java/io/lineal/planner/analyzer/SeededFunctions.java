package io.lineal.planner.analyzer;

import io.lineal.core.plan.Expression;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlNode;

/** Analyzes the seeds that clients generate, and the functions that derive from seeded draws. */
record SeededFunctions(ExpressionAnalyzer analyzer, Syntax.FunctionCall call, SqlNode node) {
  /** {@code generated_seed(n)} is n, and permits {@link SeededDraws} to remove that seed. */
  Expression analyzeGeneratedSeed() {
    long seed = evaluateSeed();
    analyzer.context().namespace().getSeeds().addSeed(seed);
    return Expressions.createBigint(seed);
  }

  /**
   * Analyzes {@code uuid(seed)}. A row's key has 64 bits, with which two of a billion rows would
   * collide in 3% of the jobs, so the row's values contribute 64 more. Floating-point and nested
   * values are omitted, because a sum or list can differ between jobs.
   */
  Expression analyzeUuid() {
    long seed = evaluateSeed();

    List<Expression> values = new ArrayList<>(List.of(Expressions.createBigint(seed)));
    for (NamedColumn named : analyzer.scope().columns()) {
      DataType type = named.column().type();
      if (!named.qualifiedOnly() && type.children().isEmpty() && !type.isFloatingPoint()) {
        values.add(named.column());
      }
    }
    return analyzer.createCall(
        node,
        "uuid",
        analyzer.createCall(node, "rand", Expressions.createBigint(seed)),
        analyzer.createCall(node, "rand", Expressions.createBigint(~seed)),
        analyzer.createCall(node, "xxhash64", values));
  }

  private long evaluateSeed() {
    if (call.arguments().size() != 1) {
      throw SqlErrors.createInvalid(node, call.name() + " takes one seed");
    }
    return (Long)
        analyzer
            .context()
            .evaluateConstant(call.arguments().getFirst(), DataType.BIGINT, call.name());
  }
}
