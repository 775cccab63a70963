package io.lineal.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.EndpointPair;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableValueGraph;
import com.google.common.graph.ValueGraph;
import com.google.common.graph.ValueGraphBuilder;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Forbids cycles between the packages of all compiled modules. */
class PackageCycleTest {
  private static final String PACKAGE_PREFIX = "io.lineal.";

  /** The value of an edge names one pair of classes that causes it. */
  private static final MutableValueGraph<String, String> PACKAGES =
      ValueGraphBuilder.directed().build();

  @BeforeAll
  static void importClasses() throws IOException {
    try (Stream<Path> modules = Files.walk(Path.of(System.getProperty("lineal.home")), 2)) {
      List<Path> classDirectories =
          modules.map(module -> module.resolve("target/classes")).filter(Files::exists).toList();
      for (JavaClass origin : new ClassFileImporter().importPaths(classDirectories)) {
        origin.getDirectDependenciesFromSelf().forEach(PackageCycleTest::addDependency);
      }
    }
  }

  @Test
  void noDependencyClosesACycle() {
    assertThat(PACKAGES.edges()).isNotEmpty();
    assertThat(
            streamCyclicEdges(PACKAGES)
                .map(edge -> formatEdge(edge) + " (" + PACKAGES.edgeValue(edge).orElseThrow() + ")")
                .sorted())
        .as("Package dependencies in a cycle")
        .isEmpty();
  }

  private static void addDependency(Dependency dependency) {
    JavaClass origin = dependency.getOriginClass();
    JavaClass target = dependency.getTargetClass();
    if (target.getName().startsWith(PACKAGE_PREFIX)
        && !target.getPackageName().equals(origin.getPackageName())) {
      PACKAGES.putEdgeValue(
          origin.getPackageName(),
          target.getPackageName(),
          origin.getSimpleName() + " uses " + target.getSimpleName());
    }
  }

  private static Stream<EndpointPair<String>> streamCyclicEdges(ValueGraph<String, String> graph) {
    return graph.edges().stream()
        .filter(
            edge -> Graphs.reachableNodes(graph.asGraph(), edge.target()).contains(edge.source()));
  }

  private static String formatEdge(EndpointPair<String> edge) {
    return (edge.source() + " -> " + edge.target()).replace(PACKAGE_PREFIX, "");
  }
}
