package io.lineal.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.planner.parser.ScriptNotices;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScriptNoticesTest {
  @Test
  void reportsOnlyThePartsWithoutEffect() {
    String script =
        """
        SET spark.sql.sources.partitionOverwriteMode = dynamic;
        CACHE TABLE v AS SELECT '/*+ MERGE(t) */' cache;
        CACHE LAZY TABLE v;
        SET hive.exec.dynamic.partition.mode = nonstrict;
        SELECT /*+ BROADCAST(v), SHUFFLE_HASH(v) REPARTITION(2, cache), typo */ * FROM v;
        UNCACHE TABLE v""";

    assertThat(ScriptNotices.findNotices(script, Map.of()))
        .containsExactly(
            "line 4: SET has no effect",
            "line 5: the hint SHUFFLE_HASH has no effect",
            "line 5: the hint typo has no effect",
            "line 6: UNCACHE TABLE has no effect");
  }
}
