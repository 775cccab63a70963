package io.lineal.cli.option;

import io.lineal.coordinator.access.TokenFile;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The further tokens of a coordinator. */
public final class NamedTokenOptions {
  private static final String NAME = "--named-tokens-file";

  @Option(
      names = NAME,
      paramLabel = "FILE",
      description = "Further client tokens, each with a name and the role read, write or admin.")
  @Nullable Path file;

  public @Nullable Path findFile() {
    return file;
  }

  /** Checks the file, and returns the arguments that give it to a child process. */
  public List<String> getArguments() {
    if (file == null) {
      return List.of();
    }
    var _ = TokenFile.readTokens(file);
    return List.of(NAME + "=" + file.toAbsolutePath());
  }
}
