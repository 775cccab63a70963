package io.lineal.testsupport.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A compiled Maven module, for which {@code bin/test} has written target/test-class-path. */
record TestModule(Path directory) {
  String getName() {
    return directory.getFileName().toString();
  }

  Path getTestClassDirectory() {
    return directory.resolve("target/test-classes");
  }

  Path getLogDirectory() {
    return directory.resolve("target/test-logs");
  }

  String readClassPath() throws IOException {
    return String.join(
        ":",
        getTestClassDirectory().toString(),
        directory.resolve("target/classes").toString(),
        Files.readString(directory.resolve("target/test-class-path")).strip());
  }

  /** Returns the names of the classes whose source files end in Test.java. */
  List<String> listTestClassNames() throws IOException {
    Path sourceDirectory = directory.resolve("src/test/java");
    try (Stream<Path> files = Files.walk(sourceDirectory)) {
      return files
          .map(file -> sourceDirectory.relativize(file).toString())
          .filter(path -> path.endsWith("Test.java"))
          .map(path -> path.replace(".java", "").replace('/', '.'))
          .toList();
    }
  }
}
