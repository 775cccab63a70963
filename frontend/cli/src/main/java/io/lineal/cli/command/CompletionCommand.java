package io.lineal.cli.command;

import io.lineal.cli.option.CommandModel;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParentCommand;

@Command(
    name = "completion",
    description = "Prints a completion script for Bash and Zsh: source <(lineal completion)")
public final class CompletionCommand implements Runnable {
  @ParentCommand @Nullable CommandModel commandModel;

  @Override
  public void run() {
    System.out.print(
        AutoComplete.bash("lineal", Objects.requireNonNull(commandModel).describeAllCommands()));
  }
}
