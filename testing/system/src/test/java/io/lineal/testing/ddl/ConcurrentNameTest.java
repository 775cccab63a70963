package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** Another job takes or frees a name of a warehouse directory after a script's planning. */
class ConcurrentNameTest extends CatalogFixture {
  @Test
  void newTableConflictsWithANewView() {
    assertThatThrownBy(
            () ->
                runAroundAction(
                    "CREATE TABLE t AS SELECT 1 a", () -> runJob("CREATE VIEW T AS SELECT 2 a")))
        .hasMessageContaining("another job has created the view");

    assertThat(readRows("TABLE t")).containsExactly("2");
    runJob("DROP VIEW t; CREATE TABLE t AS SELECT 3 a");
    assertThat(readRows("TABLE t")).containsExactly("3");
  }

  @Test
  void onlyADropWithoutIfExistsConflictsWithARename() {
    runJob("CREATE VIEW u AS SELECT 1 a");

    assertThatThrownBy(
            () -> runAroundAction("DROP VIEW u", () -> runJob("ALTER VIEW u RENAME TO v")))
        .hasMessageContaining("dropped or renamed the view");
    runAroundAction("DROP VIEW IF EXISTS v", () -> runJob("ALTER VIEW v RENAME TO w"));

    assertThat(readRows("TABLE w")).containsExactly("1");
  }
}
