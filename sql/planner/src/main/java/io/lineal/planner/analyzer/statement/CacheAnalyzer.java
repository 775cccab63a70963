package io.lineal.planner.analyzer.statement;

import io.lineal.core.plan.StageOutput;
import io.lineal.planner.analyzer.query.Namespace;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.parser.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlIdentifier;

/**
 * Analyzes CACHE TABLE. A view that several statements read is evaluated once anyway, so only the
 * errors of a cached relation are observable: Spark computes all of its rows and columns, and
 * scripts use that as a quality gate with {@code assert_true}.
 */
final class CacheAnalyzer {
  private final QueryContext context;
  private final List<QueryOutput> outputs = new ArrayList<>();

  /** The relations of CACHE LAZY TABLE that no statement has read yet, by key. */
  private final Map<String, SqlIdentifier> lazyNames = new LinkedHashMap<>();

  CacheAnalyzer(QueryContext context) {
    this.context = context;
  }

  void addCache(Statement.Cache statement, int commitGroup) {
    if (statement.isLazy()) {
      lazyNames.put(
          context.namespace().checkRelationExists(statement.name(), context.registry()),
          statement.name());
    } else {
      addEvaluation(statement.name(), commitGroup);
    }
  }

  void removeCache(Statement.Uncache statement) {
    if (!statement.ifExists()) {
      context.namespace().checkRelationExists(statement.name(), context.registry());
    }
    lazyNames
        .values()
        .removeIf(name -> Namespace.getKey(name).equals(Namespace.getKey(statement.name())));
  }

  /** Evaluates a lazily cached relation at its first read. */
  void handleRead(String key, int commitGroup) {
    SqlIdentifier name = lazyNames.remove(key);
    if (name != null) {
      addEvaluation(name, commitGroup);
    }
  }

  List<QueryOutput> getOutputs() {
    return outputs;
  }

  private void addEvaluation(SqlIdentifier name, int commitGroup) {
    addEvaluation(context.namespace().readRelation(name, context), commitGroup);
  }

  /** Computes {@code rows} only for their errors. */
  void addEvaluation(Relation rows, int commitGroup) {
    outputs.add(
        new QueryOutput(rows.plan(), rows.getColumns(), new StageOutput.Discard(), commitGroup));
  }
}
