package io.lineal.cli;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * A build step that rewrites a jar on the class path in Java 6's class format, which adds stack
 * maps. picocli is compiled for Java 5, and the ahead-of-time cache of JDK 25 omits such classes
 * and their subtypes; see journal/cold-start.md.
 */
public final class ClassVersionUpgrade {
  private ClassVersionUpgrade() {}

  public static void main(String[] arguments) throws IOException {
    try (FileSystem jar = FileSystems.newFileSystem(Path.of(arguments[0]));
        Stream<Path> entries = Files.walk(jar.getPath("/"))) {
      for (Path entry : entries.filter(path -> path.toString().endsWith(".class")).toList()) {
        upgradeClass(entry);
      }
    }
  }

  private static void upgradeClass(Path file) throws IOException {
    ClassFile format = ClassFile.of(ClassFile.StackMapsOption.GENERATE_STACK_MAPS);
    var model = format.parse(file);
    if (model.majorVersion() < ClassFile.JAVA_6_VERSION) {
      ClassTransform transform =
          ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
              .andThen(
                  ClassTransform.endHandler(
                      builder -> builder.withVersion(ClassFile.JAVA_6_VERSION, 0)));
      Files.write(file, format.transformClass(model, transform));
    }
  }
}
