package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.SeededCalls;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Analyzes the seeds that clients generate, and the functions that derive from seeded draws. */
record SeededFunctions(ExpressionAnalyzer analyzer, Syntax.FunctionCall call, SqlNode node) {
  /**
   * Returns the last argument of {@code call} if it is {@code generated_seed(seed, call number)}.
   */
  static Syntax.@Nullable FunctionCall findGeneratedSeed(Syntax.FunctionCall call) {
    return !call.arguments().isEmpty()
            && Syntax.unwrap(call.arguments().getLast()) instanceof Syntax.FunctionCall seed
            && seed.name().equals("generated_seed")
            && !seed.arguments().isEmpty()
        ? seed
        : null;
  }

  /** Analyzes a call whose last argument is {@code generated}, and registers its draws. */
  Expression analyzeGeneratedDraw(Syntax.FunctionCall generated) {
    SqlNode seedNode = generated.arguments().getFirst();
    long seed = evaluateInteger(seedNode);
    // A view of release 0.4.0 has no call numbers.
    long callNumber =
        generated.arguments().size() > 1
            ? evaluateInteger(generated.arguments().getLast())
            : node.getParserPosition().getColumnNum();
    List<SqlNode> arguments = new ArrayList<>(call.arguments());
    arguments.set(arguments.size() - 1, seedNode);
    Expression result =
        new FunctionAnalyzer(analyzer, Syntax.FunctionCall.create(call.name(), arguments), node)
            .analyzeCall();
    for (Expression.Call draw : SeededCalls.findCalls(List.of(result))) {
      long drawSeed = SeededCalls.getSeed(draw);
      // The complement seeds the second draw of uuid.
      if (drawSeed == seed || drawSeed == ~seed) {
        analyzer.context().namespace().getSeeds().addCall(draw, drawSeed + callNumber + 1);
      }
    }
    return result;
  }

  /**
   * Analyzes {@code uuid(seed)}. A row's key has 64 bits, with which two of a billion rows would
   * collide in 3% of the jobs, so the row's values contribute 64 more. Floating-point and nested
   * values are omitted, because a sum or list can differ between jobs.
   */
  Expression analyzeUuid() {
    long seed = evaluateInteger(call.arguments().getFirst());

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

  private long evaluateInteger(SqlNode argument) {
    return (Long) analyzer.context().evaluateConstant(argument, DataType.BIGINT, call.name());
  }
}
