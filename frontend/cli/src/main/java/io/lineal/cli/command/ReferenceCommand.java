package io.lineal.cli.command;

import io.lineal.cli.option.CommandModel;
import io.lineal.cli.process.TextFiles;
import io.lineal.core.plan.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParentCommand;

@Command(
    name = "reference",
    description = "Prints the reference of all commands, options and settings as Markdown.")
public final class ReferenceCommand implements Runnable {
  @ParentCommand @Nullable CommandModel commandModel;

  @Override
  public void run() {
    System.out.print(formatReference(Objects.requireNonNull(commandModel).describeAllCommands()));
  }

  /** Returns the content of docs/reference/command-line.md. */
  public static String formatReference(CommandLine commandLine) {
    StringBuilder text = new StringBuilder(TextFiles.readResource("reference-introduction.md"));
    text.append("\n## Job settings\n\n| Setting | Default | Meaning |\n| --- | --- | --- |\n");
    Settings.getKeys()
        .forEach(
            key ->
                text.append(
                    "| `%s` | `%s` | %s |\n"
                        .formatted(key.name(), key.defaultValue(), key.description())));
    Map<String, List<String>> commandsByOption = new TreeMap<>();
    text.append("\n## Commands\n\n| Command | Meaning |\n| --- | --- |\n");
    for (CommandSpec command : listLeafCommands(commandLine).toList()) {
      String name = command.qualifiedName().substring("lineal ".length());
      String parameters =
          command.positionalParameters().stream()
              .map(parameter -> " " + parameter.paramLabel())
              .collect(Collectors.joining());
      text.append(
          "| `%s%s` | %s |\n"
              .formatted(name, parameters, String.join(" ", command.usageMessage().description())));
      command.options().stream()
          .filter(
              option ->
                  !option.hidden()
                      && !option.inherited()
                      && !option.usageHelp()
                      && !option.versionHelp())
          .forEach(
              option ->
                  commandsByOption
                      .computeIfAbsent(formatOption(option), _ -> new ArrayList<>())
                      .add(name));
    }
    text.append(
        "\n## Options\n\n| Option | Default | Meaning | Commands |\n| --- | --- | --- | --- |\n");
    commandsByOption.forEach(
        (option, commands) ->
            text.append("| %s | %s |\n".formatted(option, String.join(", ", commands))));
    return text.toString();
  }

  private static Stream<CommandSpec> listLeafCommands(CommandLine command) {
    return command.getSubcommands().isEmpty()
        ? Stream.of(command.getCommandSpec())
        : command.getSubcommands().values().stream().flatMap(ReferenceCommand::listLeafCommands);
  }

  private static String formatOption(OptionSpec option) {
    String label = option.arity().max() == 0 ? "" : " " + option.paramLabel();
    String defaultValue =
        option.defaultValue() != null
            ? "`" + option.defaultValue() + "`"
            : option.required() ? "required" : "";
    return "`%s%s` | %s | %s"
        .formatted(
            option.longestName(),
            label,
            defaultValue,
            // A description is a format string, which the help also formats.
            String.join(" ", option.description())
                .replace("${FALLBACK-VALUE}", option.fallbackValue())
                .replace("%%", "%"));
  }
}
