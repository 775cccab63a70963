package io.lineal.planner.analyzer.query;

import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.Frame;
import io.lineal.planner.parser.ScriptParser;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;

/** The functions that derived-functions.txt defines in SQL. Each argument is evaluated once. */
final class DerivedFunctions {
  private static final Map<String, String> BODIES =
      ResourceTables.loadTable("derived-functions.txt");

  private DerivedFunctions() {}

  static Set<String> listFunctions() {
    return Set.copyOf(Lists.map(BODIES.keySet(), key -> key.substring(0, key.indexOf('/'))));
  }

  static boolean isDefined(Syntax.FunctionCall call) {
    return BODIES.containsKey(getKey(call));
  }

  private static String getKey(Syntax.FunctionCall call) {
    return call.name() + "/" + call.arguments().size();
  }

  static Expression analyzeCall(FunctionAnalyzer function) {
    ExpressionAnalyzer analyzer = function.analyzer();
    SqlSelect select =
        (SqlSelect)
            ScriptParser.parseQuery(
                "SELECT " + BODIES.get(getKey(function.call())), analyzer.context().source());
    SqlNode body = Frame.getExpression(select.getSelectList().getFirst());
    return analyzer
        .context()
        .factory()
        .bindValues(
            function.analyzeArguments(analyzer),
            arguments -> analyzeBody(function, body, arguments));
  }

  private static Expression analyzeBody(
      FunctionAnalyzer function, SqlNode body, List<Expression> arguments) {
    Clause clause = function.analyzer().clause();
    Map<String, Expression> parameters = new HashMap<>();
    arguments.forEach(
        argument -> parameters.put(Character.toString('a' + parameters.size()), argument));
    LambdaScope scope =
        new LambdaScope(parameters, LambdaScope.getScope(clause).nextId(), Clause.INPUT_ONLY);
    try {
      // Under this name, an aggregate call passes the parameters on to its arguments.
      return function
          .analyzer()
          .withClause(new Clause("SELECT", clause.aggregations(), null, scope))
          .analyzeExpression(body);
    } catch (LinealException e) {
      throw SqlErrors.create(
          e.getCode(),
          SqlErrors.getPosition(function.node()),
          "%s cannot take %s: %s"
              .formatted(
                  function.call().name(),
                  Lists.map(arguments, Expression::type),
                  SqlErrors.getProblem(e)));
    }
  }
}
