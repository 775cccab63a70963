package io.lineal.testsupport.runner;

import io.lineal.testsupport.ProcessTest;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A discovered test method with all its invocations, which is the unit of scheduling.
 *
 * @param uniqueId JUnit's id, by which another JVM selects the method
 */
record TestMethod(String className, String methodName, List<String> tags, String uniqueId) {
  private static final Pattern PROCESS_TEST_CLASS =
      Pattern.compile("io\\.lineal\\.testing\\.(?!sql\\.)\\w+\\..*");

  static TestMethod parseLine(String line) {
    String[] fields = line.split("\t", -1);
    return new TestMethod(fields[0], fields[1], List.of(fields[2].split(",", -1)), fields[3]);
  }

  String formatLine() {
    return String.join("\t", className, methodName, String.join(",", tags), uniqueId);
  }

  String getQualifiedName() {
    return className + "#" + methodName;
  }

  String getSimpleClassName() {
    return className.substring(className.lastIndexOf('.') + 1);
  }

  /** Returns the name that {@code bin/test} accepts, such as {@code FooTest#readsRows}. */
  String getShortName() {
    return getSimpleClassName() + "#" + methodName;
  }

  boolean isProcessTest() {
    return tags.contains(ProcessTest.TAG) || PROCESS_TEST_CLASS.matcher(className).matches();
  }

  /** {@code selector} is CLASS or CLASS#METHOD, in which {@code *} matches any text. */
  boolean matchesSelector(String selector) {
    String regex = Pattern.quote(selector).replace("*", "\\E.*\\Q");
    return getShortName().matches(selector.contains("#") ? regex : regex + "[#$].*");
  }
}
