package io.lineal.testing;

import com.sun.source.tree.AnnotationTree;
import com.sun.source.tree.AssignmentTree;
import com.sun.source.tree.ExpressionTree;
import com.sun.source.tree.LiteralTree;
import com.sun.source.tree.MemberSelectTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TreeScanner;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.tools.JavaCompiler;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;

/**
 * A method's annotations, read from its source so that its module need not be compiled.
 *
 * @param annotations the attribute values by annotation name and attribute name
 */
record AnnotatedMethod(
    String className, String methodName, Map<String, Map<String, String>> annotations) {
  static List<AnnotatedMethod> parseFile(Path file) throws IOException {
    String className = file.getFileName().toString().replace(".java", "");
    List<AnnotatedMethod> methods = new ArrayList<>();
    TreeScanner<Void, Void> scanner =
        new TreeScanner<>() {
          @Override
          public Void visitMethod(MethodTree method, Void unused) {
            Map<String, Map<String, String>> annotations = new HashMap<>();
            for (AnnotationTree annotation : method.getModifiers().getAnnotations()) {
              annotations.put(
                  annotation.getAnnotationType().toString(), readAttributes(annotation));
            }
            methods.add(new AnnotatedMethod(className, method.getName().toString(), annotations));
            return null;
          }
        };
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    try (StandardJavaFileManager files =
        compiler.getStandardFileManager(null, null, StandardCharsets.UTF_8)) {
      JavacTask task =
          (JavacTask)
              compiler.getTask(null, files, null, null, null, files.getJavaFileObjects(file));
      scanner.scan(task.parse(), null);
    }
    return methods;
  }

  boolean hasAnnotation(String name) {
    return annotations.containsKey(name);
  }

  String getAttribute(String annotationName, String attributeName) {
    return annotations.get(annotationName).get(attributeName);
  }

  private static Map<String, String> readAttributes(AnnotationTree annotation) {
    Map<String, String> attributes = new HashMap<>();
    for (ExpressionTree argument : annotation.getArguments()) {
      if (argument instanceof AssignmentTree assignment) {
        attributes.put(
            assignment.getVariable().toString(), formatValue(assignment.getExpression()));
      } else {
        attributes.put("value", formatValue(argument));
      }
    }
    return attributes;
  }

  /** The parser has already joined concatenated string literals. */
  private static String formatValue(ExpressionTree value) {
    return switch (value) {
      case LiteralTree literal -> String.valueOf(literal.getValue());
      case MemberSelectTree constant -> constant.getIdentifier().toString();
      default -> value.toString();
    };
  }
}
