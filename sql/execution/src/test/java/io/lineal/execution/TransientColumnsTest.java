package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.expression.Expression;
import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransientColumnsTest {
  private final PlanNode.Scan scan = new PlanNode.Scan(null, createTypes(4));

  @Test
  void includesDigestArgumentsThatReachNothingElse() {
    PlanNode filter =
        new PlanNode.Filter(scan, createCall("is_null", createReference(0)), createTypes(4));
    PlanNode root =
        createProject(
            filter,
            createReference(1),
            createCall(
                "keyed_hash",
                createReference(0),
                createReference(1),
                createCall("upper", createReference(2)),
                createReference(3)));

    assertThat(new TransientColumns(root, true).getColumns(scan)).containsExactly(3);
    assertThat(new TransientColumns(root, false).getColumns(scan)).containsExactlyInAnyOrder(1, 3);
  }

  @Test
  void followsBothSidesOfALookup() {
    PlanNode input = new PlanNode.ShuffleRead(1, List.of(0, 1), createTypes(2));
    PlanNode lookup = new PlanNode.RowLookup(input, 0, scan, createTypes(6));
    TransientColumns columns =
        new TransientColumns(createProject(lookup, createReference(1), createReference(3)), true);

    assertThat(columns.getColumns(lookup)).containsExactlyInAnyOrder(0, 2, 4, 5);
    assertThat(columns.getColumns(scan)).containsExactlyInAnyOrder(0, 2, 3);
    assertThat(columns.getColumns(input)).isEmpty();
  }

  @Test
  void followsTheProbeSideOfABroadcastJoin() {
    PlanNode build = new PlanNode.BroadcastRead(1, List.of(0), createTypes(1));
    PlanNode join =
        new PlanNode.Join(
            scan,
            build,
            JoinType.INNER,
            List.of(new PlanNode.JoinKey(0, 0, false)),
            null,
            List.of(2, 4, 1),
            createTypes(3));
    PlanNode root =
        createProject(join, createCall("upper", createReference(0)), createReference(2));

    assertThat(new TransientColumns(root, false).getColumns(scan))
        .containsExactlyInAnyOrder(0, 1, 3);
    assertThat(new TransientColumns(root, true).getColumns(scan)).containsExactlyInAnyOrder(0, 3);
    assertThat(new TransientColumns(root, false).getColumns(build)).isEmpty();
  }

  @Test
  void excludesColumnsThatAnyOtherOperatorReads() {
    PlanNode sort = new PlanNode.Sort(scan, List.of(), createTypes(4));
    PlanNode union = new PlanNode.Union(List.of(createProject(scan), sort), createTypes(4));

    assertThat(new TransientColumns(sort, false).getColumns(scan)).isEmpty();
    assertThat(new TransientColumns(union, false).getColumns(scan)).isEmpty();
  }

  @Test
  void enlargesOnlyTheScanBelowAClusteredExceptionMerge() {
    PlanNode input = new PlanNode.ShuffleRead(1, List.of(0, 1), createTypes(2));
    PlanNode merge = new PlanNode.ExceptionMerge(input, 0, input, scan, 0, createTypes(6));
    PlanNode lookup = new PlanNode.RowLookup(input, 0, scan, createTypes(6));

    assertThat(new TransientColumns(merge, false, true).isClustered(scan)).isTrue();
    assertThat(new TransientColumns(merge, false, false).isClustered(scan)).isFalse();
    assertThat(new TransientColumns(lookup, false, true).isClustered(scan)).isFalse();
  }

  private static PlanNode createProject(PlanNode input, Expression... expressions) {
    return new PlanNode.Project(input, List.of(expressions), createTypes(expressions.length));
  }

  private static Expression createCall(String function, Expression... arguments) {
    return new Expression.Call(function, List.of(arguments), DataType.STRING, null);
  }

  private static Expression createReference(int column) {
    return new Expression.ColumnReference(column, DataType.STRING);
  }

  private static List<DataType> createTypes(int count) {
    return Collections.nCopies(count, DataType.STRING);
  }
}
