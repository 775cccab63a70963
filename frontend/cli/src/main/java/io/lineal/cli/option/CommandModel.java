package io.lineal.cli.option;

import picocli.CommandLine;

/** A process parses only the command that it runs, so the model of all is built on demand. */
public interface CommandModel {
  CommandLine describeAllCommands();
}
