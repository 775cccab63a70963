package io.lineal.cli.option;

import io.lineal.cli.Main;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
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
  private static final String SETTING_PREFIX = "set.";

  private final Supplier<@Nullable Path> fileOption;
  private @Nullable Map<String, String> values;

  public ConfigurationFile(Supplier<@Nullable Path> fileOption) {
    this.fileOption = fileOption;
  }

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option)) {
      return null;
    }
    Map<String, String> configured = getValues();
    return configured.isEmpty()
        ? null
        : configured.getOrDefault(getQualifiedKey(option), configured.get(getKey(option)));
  }

  /** Returns the job settings of the file that configures {@code command}. */
  static Map<String, String> getJobSettings(CommandSpec command) {
    Map<String, String> settings = new TreeMap<>();
    ((ConfigurationFile) command.defaultValueProvider())
        .getValues()
        .forEach(
            (key, value) -> {
              if (key.startsWith(SETTING_PREFIX)) {
                settings.put(key.substring(SETTING_PREFIX.length()), value);
              }
            });
    return settings;
  }

  private Map<String, String> getValues() {
    if (values == null) {
      Path file = fileOption.get();
      String variable = System.getenv("LINEAL_CONFIG");
      if (file == null && variable == null) {
        return Map.of();
      }
      values = readValues(file != null ? file : Path.of(variable));
    }
    return values;
  }

  private static Map<String, String> readValues(Path file) {
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(TextFiles.readText(file)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Set<String> validKeys =
        listOptions(Main.createCommandLine())
            .flatMap(option -> Stream.of(getKey(option), getQualifiedKey(option)))
            .collect(Collectors.toSet());
    Map<String, String> result = new HashMap<>();
    for (String key : properties.stringPropertyNames()) {
      if (!validKeys.contains(key) && !key.startsWith(SETTING_PREFIX)) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "Unknown key '%s' in %s; 'lineal reference' lists the keys".formatted(key, file));
      }
      result.put(key, properties.getProperty(key).strip());
    }
    return result;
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
