package io.lineal.testing;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.ObjectInputStream;
import java.time.Clock;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  /** A module may depend only on the modules after it. */
  private static final List<String> MODULES =
      List.of(
          "cli",
          "backup",
          "connect",
          "coordinator",
          "worker",
          "planner",
          "execution",
          "table",
          "transaction",
          "shuffle",
          "format",
          "functions",
          "scheduler",
          "client",
          "rpc",
          "storage",
          "core");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages(MODULES.stream().map(module -> "io.lineal." + module).toList());

  @Test
  void moduleDependenciesPointDown() {
    slices().matching("io.lineal.(*)..").should().beFreeOfCycles().check(CLASSES);
    for (int index = 1; index < MODULES.size(); index++) {
      String[] higherPackages =
          MODULES.subList(0, index).stream()
              .map(module -> "io.lineal." + module + "..")
              .toArray(String[]::new);
      noClasses()
          .that()
          .resideInAPackage("io.lineal." + MODULES.get(index) + "..")
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(higherPackages)
          .check(CLASSES);
    }
  }

  @Test
  void schedulerPoliciesReadOnlyDurableState() {
    noClasses()
        .that()
        .resideInAPackage("io.lineal.scheduler.policy")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "io.lineal.scheduler.effects",
            "io.lineal.scheduler.workers",
            "io.lineal.scheduler.jobs")
        .check(CLASSES);
  }

  @Test
  void schedulerUsesNoInputOutputClockOrThread() {
    noClasses()
        .that()
        .resideInAPackage("io.lineal.scheduler..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.nio.file..", "java.net..", "java.util.concurrent..", "io.lineal.storage..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, Clock.class)
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(CLASSES);
  }

  @Test
  void otherModulesUseOnlyTheExchangeApi() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.lineal.shuffle..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.lineal.shuffle..")
                .and(resideOutsideOfPackage("io.lineal.shuffle.api")))
        .check(CLASSES);
  }

  @Test
  void shuffleRoutingUsesNoInputOutputOrClock() {
    noClasses()
        .that()
        .resideInAPackage("io.lineal.shuffle.routing")
        .should()
        .dependOnClassesThat()
        .resideOutsideOfPackages(
            "io.lineal.shuffle.routing",
            "io.lineal.core..",
            "java.lang..",
            "java.util..",
            "org.jspecify..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, System.class)
        .check(CLASSES);
  }

  @Test
  void productUsesNoJavaDeserialization() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(ObjectInputStream.class)
        .check(CLASSES);
  }
}
