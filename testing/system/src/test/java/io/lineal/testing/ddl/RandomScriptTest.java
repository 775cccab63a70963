package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.planner.logical.Lists;
import io.lineal.table.maintenance.SnapshotInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs random statements as separate jobs in one namespace, and as one script in another. */
class RandomScriptTest extends CatalogFixture {
  private static final int STATEMENT_COUNT = 8;
  private static final int MAX_CANDIDATE_COUNT = 60;

  /** A namespace after {@link ScriptGenerator#SETUP_SCRIPTS}. */
  private final class Copy {
    private final String name;
    private final List<Long> snapshotIds;

    Copy(String name) {
      this.name = name;
      warehouse.runJob("CREATE NAMESPACE " + name);
      ScriptGenerator.SETUP_SCRIPTS.forEach(
          sql -> warehouse.runJob("USE %s; %s".formatted(name, sql)));
      snapshotIds =
          warehouse.openMaintenance(name + ".t").listHistory().stream()
              .map(SnapshotInfo::snapshotId)
              .toList();
    }

    String bindScript(List<String> statements) {
      String sql = "USE $N;" + String.join(";\n", statements);
      for (int i = 0; i < snapshotIds.size(); i++) {
        sql = sql.replace("@" + i, snapshotIds.get(i).toString());
      }
      return sql.replace("$N", name).replace("$E", directory.resolve(name).toString());
    }

    Map<String, Object> describeState() throws IOException {
      Map<String, Object> state = new TreeMap<>();
      for (String tableName : List.of("t", "u", "w")) {
        TableMetadata table = warehouse.openCatalog(name + "." + tableName).loadMetadata();
        if (table != null) {
          state.put(
              tableName,
              warehouse
                  .readRows("SHOW CREATE TABLE %s.%s".formatted(name, tableName))
                  .toString()
                  .replace(name, "$N")
                  .replaceAll("'current-snapshot-id' = '\\w+'", ""));
          for (String ref : table.refs().keySet()) {
            state.put(
                tableName + "." + ref,
                warehouse.readRows(
                    "SELECT * FROM %s.%s VERSION AS OF '%s'".formatted(name, tableName, ref)));
          }
        }
      }
      for (int i = 0; i <= MAX_CANDIDATE_COUNT; i++) {
        Path export = directory.resolve(name).resolve("e" + i);
        if (Files.exists(export)) {
          state.put("e" + i, readLines(export));
        }
      }
      return state;
    }

    /** Returns the indexes of the set-up's snapshots that a table still has. */
    List<Integer> listRetainedSnapshots() {
      List<TableMetadata> tables =
          Stream.of("t", "u", "w")
              .flatMap(
                  table ->
                      Stream.ofNullable(warehouse.openCatalog(name + "." + table).loadMetadata()))
              .toList();
      return IntStream.range(0, snapshotIds.size())
          .filter(
              i -> tables.stream().anyMatch(table -> table.snapshot(snapshotIds.get(i)) != null))
          .boxed()
          .toList();
    }
  }

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("lineal.first_seed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("lineal.query_count", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void scriptEqualsItsStatementsInOrder(int seed) throws IOException {
    Copy separate = new Copy(namespace + "_separate");
    Copy combined = new Copy(namespace + "_combined");
    List<String> script = runStatements(new ScriptGenerator(seed), separate, combined);
    String description = "seed %d:%n%s%n".formatted(seed, String.join(";\n", script));

    Map<String, Object> state =
        assertDoesNotThrow(
            () -> {
              warehouse.runJob(combined.bindScript(script));
              return combined.describeState();
            },
            description);

    assertThat(state).as("%s", description).isEqualTo(separate.describeState());
    // A script combines writes into one snapshot, so its expiry may retain older ones.
    assertThat(combined.listRetainedSnapshots())
        .as("%s", description)
        .containsAll(separate.listRetainedSnapshots());
  }

  /**
   * Returns the statements that the script may have, and that have succeeded as separate jobs. They
   * end before one that fails both alone and in the script, unless that is the first.
   */
  private List<String> runStatements(ScriptGenerator generator, Copy separate, Copy combined) {
    List<String> script = new ArrayList<>();
    List<String> settings = new ArrayList<>();
    for (int i = 0; i < MAX_CANDIDATE_COUNT && script.size() < STATEMENT_COUNT; i++) {
      String statement = generator.generateStatement();
      List<String> addition =
          Stream.of(List.of(statement), List.of("COMMIT", statement))
              .filter(
                  statements ->
                      findError(
                              () ->
                                  warehouse.planJob(
                                      combined.bindScript(Lists.concat(script, statements))))
                          == null)
              .findFirst()
              .orElse(List.of());
      if (addition.isEmpty()) {
        continue;
      }
      if (statement.matches("(RE)?SET .*")) {
        settings.add(statement);
      } else if (!statement.equals("COMMIT")) {
        LinealException error =
            findError(
                () -> warehouse.runJob(separate.bindScript(Lists.append(settings, statement))));
        if (error != null) {
          // The script may still have the snapshot that the statement needs.
          if (script.toString().contains("expire_snapshots")) {
            continue;
          }
          // Only a commit checks a cherry-pick, or an operation after a procedure's snapshot.
          String failing =
              new Copy(namespace + "_failing" + i).bindScript(Lists.concat(script, addition));
          assertThat(findError(() -> warehouse.runJob(failing)))
              .as("%s ends with a statement that fails alone: %s", failing, error)
              .isNotNull();
          if (script.isEmpty()) {
            continue;
          }
          return script;
        }
      }
      script.addAll(addition);
    }
    return script;
  }

  private static @Nullable LinealException findError(Runnable job) {
    try {
      job.run();
      return null;
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.INTERNAL) {
        throw e;
      }
      return e;
    }
  }

  private static List<String> readLines(Path export) throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> files = Files.list(export)) {
      for (Path file : files.toList()) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines.stream().sorted().toList();
  }
}
