package io.lineal.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.Serialization;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Origin;
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.SqlSettings;
import io.lineal.functions.FunctionRegistry;
import io.lineal.planner.parser.ScriptParser;
import io.lineal.planner.parser.SourceText;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.parser.Syntax;
import io.lineal.planner.session.SessionState;
import io.lineal.planner.stage.PlanningContext;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.junit.jupiter.api.Test;

class SessionStateTest {
  @Test
  void laterJobHasTheViewsAndSettingsOfAStoredSession() throws IOException {
    SessionState empty = new SessionState(Settings.DEFAULT);
    SessionState session =
        planScript(
                "SET TIME ZONE 'Asia/Tokyo'; CREATE TEMP VIEW v (x) AS SELECT rand() FROM range(9); CREATE TEMP VIEW w AS SELECT rand() y, x FROM v",
                empty)
            .session();
    SessionState stored =
        Serialization.JSON.readValue(
            Serialization.JSON.writeValueAsString(session), SessionState.class);

    Planner.PlannedStatements next = planScript("SELECT rand(), x, y FROM w; DROP VIEW w", stored);

    assertThat(next.plan().stages().getLast().origins())
        .extracting(Origin::expression)
        .containsExactly("rand()", "rand()", "rand()");
    assertThat(next.plan().settings().getValue(SqlSettings.TIME_ZONE).getId())
        .isEqualTo("Asia/Tokyo");
    assertThat(next.session().temporaryViews()).containsOnlyKeys("v");
    assertThat(stored).isEqualTo(session);
    assertThat(empty.temporaryViews()).isEmpty();
  }

  @Test
  void callsWithoutTextAreDistinct() {
    String sql = "SELECT 1 a, 2 b FROM range(9)";
    Statement.Query query = (Statement.Query) ScriptParser.parseScript(sql, Map.of()).getFirst();
    SqlNodeList items = ((SqlSelect) query.query()).getSelectList();
    for (int i = 0; i < items.size(); i++) {
      SqlNode call = Syntax.wrap(Syntax.FunctionCall.create("rand", List.of()), SqlNodeList.EMPTY);
      items.set(i, Syntax.wrap(new Syntax.SelectItem(call, List.of("c" + i), List.of()), call));
    }

    JobPlan plan = planStatements(List.of(query), sql, new SessionState(Settings.DEFAULT)).plan();

    assertThat(plan.stages().getLast().determinism()).isEqualTo(Determinism.RANDOM);
    assertThat(plan.stages().getLast().root().toString()).contains("ordinal=1", "ordinal=2");
  }

  private static Planner.PlannedStatements planScript(String sql, SessionState session) {
    return planStatements(ScriptParser.parseScript(sql, Map.of()), sql, session);
  }

  private static Planner.PlannedStatements planStatements(
      List<Statement> statements, String sql, SessionState session) {
    return Planner.planStatements(
        statements,
        new SourceText(sql),
        session,
        new TestCatalog(),
        FunctionRegistry.create(List.of()),
        new PlanningContext(Map.of(), 1, 0, List.of()));
  }
}
