package io.lineal.cli.command;

import io.lineal.cli.Main;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
    name = "completion",
    description = "Prints a completion script for Bash and Zsh: source <(lineal completion)")
public final class CompletionCommand implements Runnable {
  @Override
  public void run() {
    System.out.print(AutoComplete.bash("lineal", Main.createCommandLine()));
  }
}
