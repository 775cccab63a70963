package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks that accepted syntax is not ignored. It inserts each fragment between all tokens of
 * statements that cover the grammar; the result must be refused or have another plan.
 */
class SyntaxEffectTest {
  private static final Map<String, List<String>> LINES =
      SampleValues.readLines("syntax.txt").stream()
          .map(line -> line.split(" :: ", 2))
          .collect(
              Collectors.groupingBy(
                  fields -> fields[0],
                  Collectors.mapping(fields -> fields[1], Collectors.toList())));
  private static final String VIEW =
      "CREATE TEMP VIEW t AS SELECT id a, id % 2 b, string(id) s, array(id) l FROM range(9);\n";
  private static final Pattern TOKEN = Pattern.compile("'[^']*'|[\\w.]+|->|/\\*\\+|\\*/|\\S");

  @TempDir Path directory;

  @Test
  void eachFragmentHasAnEffectOrIsRefused() {
    List<Pattern> neutral = LINES.get("neutral").stream().map(Pattern::compile).toList();

    assertThat(
            LINES.get("statement").parallelStream()
                .flatMap(statement -> listIgnoredInsertions(statement).stream())
                .filter(text -> neutral.stream().noneMatch(pattern -> pattern.matcher(text).find()))
                .collect(Collectors.joining("\n")))
        .isEmpty();
  }

  /** Returns the variants of {@code statement} with its plan, each with its fragment in braces. */
  private List<String> listIgnoredInsertions(String statement) {
    Optional<String> original = describePlan(statement);
    assertThat(original).as(statement).isPresent();
    List<String> fragments =
        LINES.get("fragments").stream().flatMap(line -> Stream.of(line.split(" ¦ "))).toList();
    return TOKEN
        .matcher(statement)
        .results()
        .map(MatchResult::end)
        .flatMap(
            end ->
                fragments.stream()
                    .map(
                        fragment ->
                            statement.substring(0, end)
                                + " {"
                                + fragment
                                + "} "
                                + statement.substring(end).strip()))
        .filter(variant -> describePlan(variant.replaceAll("[{}]", "")).equals(original))
        .toList();
  }

  /** Returns the stages without positions in the text, or nothing for a refusal. */
  private Optional<String> describePlan(String sql) {
    try {
      return Optional.of(
          PlanRunner.planQuery(VIEW + sql, PlanRunner.createCatalog(directory), Map.of())
              .stages()
              .stream()
              .map(stage -> stage.root() + " " + stage.taskCount() + " " + stage.output())
              .collect(Collectors.joining())
              .replaceAll("\\b\\d+:\\d+\\b|SourcePosition\\[[^]]*]", ""));
    } catch (LinealException e) {
      assertThat(e.getCode().getCategory())
          .as("%s: %s", sql, e)
          .isEqualTo(ErrorCode.Category.USAGE);
      return Optional.empty();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("Planning crashed for " + sql, e);
    }
  }
}
