package io.lineal.testing.job;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/**
 * A Java agent that rewrites {@code SchedulerConfig.isEnabled} to return false for rollback. The
 * release has no option that does so.
 */
public final class RollbackDisabler implements ClassFileTransformer {
  private static final String CONFIG_CLASS = "io/lineal/scheduler/api/SchedulerConfig";

  /** Writes the agent's jar, and returns the JVM option that loads it. */
  static String createAgentOption(Path directory) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", RollbackDisabler.class.getName());
    String entryName = RollbackDisabler.class.getName().replace('.', '/') + ".class";
    Path jar = directory.resolve("rollback-disabler.jar");
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar), manifest);
        InputStream input = RollbackDisabler.class.getResourceAsStream("/" + entryName)) {
      output.putNextEntry(new JarEntry(entryName));
      input.transferTo(output);
    }
    return "-javaagent:" + jar;
  }

  public static void premain(String arguments, Instrumentation instrumentation) {
    instrumentation.addTransformer(new RollbackDisabler());
  }

  @Override
  public byte[] transform(
      ClassLoader loader,
      String className,
      Class<?> redefinedClass,
      ProtectionDomain domain,
      byte[] classBytes) {
    if (!CONFIG_CLASS.equals(className)) {
      return null;
    }
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(classBytes),
            (type, element) -> {
              if (element instanceof MethodModel method
                  && method.methodName().equalsString("isEnabled")) {
                type.withMethodBody(
                    method.methodName(),
                    method.methodType(),
                    method.flags().flagsMask(),
                    code -> emitComparison(code, method.methodTypeSymbol().parameterType(0)));
              } else {
                type.with(element);
              }
            });
  }

  /** Emits {@code return protection != Protection.ROLLBACK}. */
  private static void emitComparison(CodeBuilder code, ClassDesc protectionType) {
    Label isEnabled = code.newLabel();
    code.aload(1)
        .getstatic(protectionType, "ROLLBACK", protectionType)
        .if_acmpne(isEnabled)
        .iconst_0()
        .ireturn()
        .labelBinding(isEnabled)
        .iconst_1()
        .ireturn();
  }
}
