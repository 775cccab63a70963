package io.lineal.cli.option;

import io.lineal.cli.process.TextFiles;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/**
 * Option defaults from a properties file. A key is an option's name without dashes, optionally
 * after a command's name and a dot; {@code set.NAME} is a job setting.
 */
public final class ConfigurationFile implements CommandLine.IDefaultValueProvider {
  public static final String FILE_VARIABLE = "LINEAL_CONFIG";

  private static final String SETTING_PREFIX = "set.";

  /** The options that {@link Assignments} merges. Only their keys can be repeated. */
  private static final Set<String> ASSIGNMENT_KEYS =
      Set.of("table", "param", "set", "label", "define-pool");

  /** Their names mean something else for all other commands: {@code state} is a directory. */
  private static final Set<String> QUALIFIED_ONLY_KEYS = Set.of("job.list.state");

  /** A space ends a key, so {@code table expire.retain-last = 5} would be a value of "table". */
  private static final Pattern TWO_WORD_COMMAND =
      Pattern.compile("(?m)^(\\h*(?:table|job|cluster))\\h+(?=[a-z]+\\.)");

  private final Supplier<@Nullable Path> fileOption;
  private final CommandModel commandModel;
  private @Nullable Map<String, List<String>> values;

  public ConfigurationFile(Supplier<@Nullable Path> fileOption, CommandModel commandModel) {
    this.commandModel = commandModel;
    this.fileOption = fileOption;
  }

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option)
        || getValues().isEmpty()
        || ASSIGNMENT_KEYS.contains(getKey(option))) {
      return null;
    }
    List<String> configured = getValues().get(getQualifiedKey(option));
    if (configured == null && !QUALIFIED_ONLY_KEYS.contains(getQualifiedKey(option))) {
      configured = getValues().get(getKey(option));
    }
    return configured == null ? null : configured.getFirst();
  }

  /** Returns the value of {@code optionName} in the file that configures {@code command}. */
  public static @Nullable String findValue(CommandSpec command, String optionName) {
    return getFile(command).defaultValue(command.findOption(optionName));
  }

  /** Returns the values of {@code optionName} for all commands, and then for {@code command}. */
  static List<List<String>> listAssignments(CommandSpec command, String optionName) {
    OptionSpec option = command.findOption(optionName);
    Map<String, List<String>> configured = getFile(command).getValues();
    return Stream.of(getKey(option), getQualifiedKey(option))
        .map(key -> configured.getOrDefault(key, List.of()))
        .toList();
  }

  private static ConfigurationFile getFile(CommandSpec command) {
    return (ConfigurationFile) command.defaultValueProvider();
  }

  private Map<String, List<String>> getValues() {
    if (values == null) {
      Path file = fileOption.get();
      String variable = System.getenv(FILE_VARIABLE);
      if (file == null && variable == null) {
        return Map.of();
      }
      values = readValues(file != null ? file : Path.of(variable));
    }
    return values;
  }

  private Map<String, List<String>> readValues(Path file) {
    Map<String, List<String>> result = new HashMap<>();
    // The parser passes each line to put, which would keep only the last value of a key.
    Properties parser =
        new Properties() {
          @Override
          public synchronized @Nullable Object put(Object key, Object value) {
            String name = key.toString();
            String text = value.toString().strip();
            if (name.startsWith(SETTING_PREFIX)) {
              text = name.substring(SETTING_PREFIX.length()) + "=" + text;
              name = "set";
            }
            result.computeIfAbsent(name, _ -> new ArrayList<>()).add(text);
            return null;
          }
        };
    try {
      parser.load(
          new StringReader(TWO_WORD_COMMAND.matcher(TextFiles.readText(file)).replaceAll("$1.")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Set<String> validKeys =
        listOptions(commandModel.describeAllCommands())
            .flatMap(option -> Stream.of(getKey(option), getQualifiedKey(option)))
            .collect(Collectors.toSet());
    result.forEach(
        (key, texts) -> {
          String problem = findProblem(key, texts, validKeys);
          if (problem != null) {
            throw new LinealException(
                ErrorCode.INVALID_ARGUMENT, problem.formatted("'" + key + "' in " + file));
          }
        });
    return result;
  }

  /** Returns a message with {@code %s} for the key, or null if {@code texts} are valid. */
  private static @Nullable String findProblem(
      String key, List<String> texts, Set<String> validKeys) {
    String optionKey = key.substring(key.lastIndexOf('.') + 1);
    if (!validKeys.contains(key)) {
      return "Unknown key %s; 'lineal reference' lists the keys";
    }
    if (!ASSIGNMENT_KEYS.contains(optionKey) && Set.copyOf(texts).size() > 1) {
      return "Key %s has several values; keep one";
    }
    // A parameter's value is data.
    if (!optionKey.equals("param") && texts.stream().anyMatch(text -> text.contains("${"))) {
      return "Key %s contains ${...}, but the file has no variables; write the value, or give it on the command line";
    }
    return null;
  }

  private static Stream<OptionSpec> listOptions(CommandLine command) {
    return Stream.concat(
        command.getCommandSpec().options().stream(),
        command.getSubcommands().values().stream().flatMap(ConfigurationFile::listOptions));
  }

  private static String getKey(OptionSpec option) {
    return option.longestName().substring(2);
  }

  private static String getQualifiedKey(OptionSpec option) {
    return option.command().qualifiedName(".").replaceFirst("^lineal\\.", "")
        + "."
        + getKey(option);
  }
}
