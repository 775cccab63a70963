package io.lineal.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cli.Main;
import io.lineal.cli.option.JobOptions;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** What a command runs and prints is what the user wrote and what the query returned. */
class OptionValuesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      query 'SELECT 1' --table=t={a,b}.csv       |                                | defines t twice
      query 'SELECT 1' --param p=1 --param p=2   |                                | defines p twice
      query 'SELECT 1' --set a=1 --set a=2       |                                | defines a twice
      table history t --table t=a --table t=b    |                                | defines t twice
      query 'SELECT 1' --config conf             | table = t=a;table = t=b        | defines t twice
      query 'SELECT 1' --config conf             | set.a = 1;set = a=2            | defines a twice
      query 'SELECT 1' --config conf             | warehouse = a;warehouse = b    | has several values
      query 'SELECT 1' --config conf             | warehouse = lake/${STAGE}      | has no variables
      """)
  void refusesAValueThatWouldBeDiscarded(String arguments, String lines, String message)
      throws IOException {
    Files.writeString(directory.resolve("conf"), String.valueOf(lines).replace(';', '\n'));

    LinealCommand.Result result = runInShell(arguments);

    assertThat(result.errorOutput()).contains(message);
    assertThat(result.exitCode()).isEqualTo(2);
  }

  @Test
  void mergesConfiguredValuesByNameAndKeepsTheirText() throws IOException {
    Files.writeString(
        directory.resolve("conf"),
        """
        param = a=$$
        param = b=${user.home}
        param = c=general
        query.param = c=specific
        param = d=file
        table = t=$$.csv
        """);
    Files.writeString(directory.resolve("$$.csv"), "n\n7\n");

    assertThat(
            runInShell(
                    "query 'SELECT :a a, :b b, :c c, :d d, n FROM t' --config conf --param d=line --format csv")
                .getCheckedOutput())
        .isEqualTo("a,b,c,d,n\n$$,${user.home},specific,line,7\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      pool = file        | --set=pool=line     | pool     | line
      set.pool = file    | --pool=line         | pool     | line
      pool = file        | --pool=line         | pool     | line
      pool = file        | --set=job.name=line | pool     | file
      name = file        | --set=job.name=line | job.name | line
      label = a=file     | --set=label.a=line  | label.a  | line
      set.label.a = file | --label=a=line      | label.a  | line
      """)
  void commandLineOverridesEitherFormOfAConfiguredSetting(
      String line, String option, String settingName, String expectedValue) throws IOException {
    Path file = Files.writeString(directory.resolve("conf"), line);

    for (String command : List.of("run job.sql", "job submit job.sql")) {
      String[] arguments = (command + " --config=" + file + " " + option).split(" ");
      CommandLine leaf =
          Main.createCommandLine().parseArgs(arguments).asCommandLineList().getLast();
      JobOptions options =
          leaf.getMixins().values().stream()
              .filter(JobOptions.class::isInstance)
              .map(JobOptions.class::cast)
              .findFirst()
              .orElseThrow();

      assertThat(options.createRequest("SELECT 1").settings())
          .as(command)
          .containsEntry(settingName, expectedValue);
    }
  }

  @Test
  void keyCanNameACommandOfTwoWords() throws IOException {
    Files.writeString(directory.resolve("job.sql"), "CREATE TABLE t AS SELECT 1 AS a");
    Files.writeString(directory.resolve("conf"), "warehouse = w\ntable history.format = json\n");
    runInShell("run job.sql --config conf").getCheckedOutput();

    assertThat(runInShell("table history t --config conf").getCheckedOutput()).startsWith("[");
  }

  @Test
  void flagKeepsItsMeaningWhenTheConfigurationSetsIt() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("conf"), "analyze = true\nforeground = true\nno-warm-up = true\n");
    for (String command :
        List.of(
            "explain job.sql CONFIG --analyze",
            "cluster start --directory=d CONFIG --foreground",
            "cluster start --directory=d CONFIG --no-warm-up")) {
      String[] arguments = command.replace("CONFIG", "--config=" + file).split(" ");
      String flag = arguments[arguments.length - 1];
      CommandLine leaf =
          Main.createCommandLine().parseArgs(arguments).asCommandLineList().getLast();

      assertThat(leaf.getCommandSpec().findOption(flag).<Boolean>getValue()).as(flag).isTrue();
    }
  }

  @Test
  void configuredStateDirectoryIsNoFilterOfJobs() throws IOException {
    Path file = Files.writeString(directory.resolve("state.properties"), "state = /var/lineal\n");

    for (String command : List.of("job list", "coordinator")) {
      String[] arguments = (command + " --config=" + file).split(" ");
      CommandLine leaf =
          Main.createCommandLine().parseArgs(arguments).asCommandLineList().getLast();

      assertThat(leaf.getCommandSpec().findOption("--state").<String>getValue())
          .isEqualTo(command.equals("coordinator") ? "/var/lineal" : null);
    }
  }

  @Test
  void parentOfALinkIsThatOfItsTarget() throws IOException {
    Files.createSymbolicLink(
        directory.resolve("current"), Files.createDirectories(directory.resolve("releases/v1")));
    Files.writeString(directory.resolve("releases/rates.csv"), "rate\n42\n");
    Files.writeString(directory.resolve("rates.csv"), "rate\n1\n");

    assertThat(
            runInShell("query 'TABLE t' --table t=./current/../rates.csv --format csv")
                .getCheckedOutput())
        .isEqualTo("rate\n42\n");
  }

  @Test
  void refusesSqlThatIsNotUtf8() throws IOException {
    Files.writeString(
        directory.resolve("job.sql"), "SELECT 'München'", StandardCharsets.ISO_8859_1);

    for (String arguments : List.of("run - <job.sql", "query \"$(cat job.sql)\"")) {
      LinealCommand.Result result = runInShell(arguments);
      assertThat(result.errorOutput()).contains("UTF-8");
      assertThat(result.exitCode()).isEqualTo(2);
    }
    assertThat(runInShell("explain - --param p=\uFFFD <<<'SELECT :p'").exitCode()).isZero();
  }

  @Test
  void jsonKeysAreUnique() {
    assertThat(
            runInShell(
                    "query 'SELECT 1 id, 2 id, 3 id_1, array(struct(4 AS a, 5 AS a)) s' --format json")
                .getCheckedOutput())
        .isEqualTo("[{\"id\":1,\"id_2\":2,\"id_1\":3,\"s\":[{\"a\":4,\"a_1\":5}]}\n]\n");
  }

  @Test
  void longValueDoesNotWidenOtherRows() {
    String output =
        runInShell("query \"SELECT repeat('x', IF(id = 0, 100000, 1)) s, id FROM range(100)\"")
            .getCheckedOutput();

    assertThat(output.length()).isLessThan(200_000);
    assertThat(output).contains("x".repeat(100_000) + "  0\n").hasLineCount(102);
  }

  private LinealCommand.Result runInShell(String arguments) {
    return LinealCommand.DEFAULT
        .startProgram(
            "bash",
            List.of(
                "-c",
                "cd \"$1\" && exec \"$0\" " + arguments,
                LinealCommand.HOME.resolve("bin/lineal").toAbsolutePath().toString(),
                directory.toString()))
        .waitForExit();
  }
}
