package io.lineal.testing;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.properties.HasName;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.lineal.table.catalog.CatalogProvider;
import java.io.ObjectInputStream;
import java.time.Clock;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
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
  void tablePackageDependenciesPointDown() {
    List<String> packages =
        Stream.of(
                "location",
                "files",
                "iceberg",
                "catalog",
                "catalog.*",
                "scan",
                "write",
                "conflict",
                "expiry",
                "export",
                "commit",
                "maintenance",
                "planning")
            .map(name -> "io.lineal.table." + name)
            .toList();
    classes()
        .that()
        .resideInAPackage("io.lineal.table.*..")
        .should()
        .resideInAnyPackage(packages.toArray(String[]::new))
        .check(CLASSES);
    for (int index = 0; index < packages.size() - 1; index++) {
      noClasses()
          .that()
          .resideInAPackage(packages.get(index))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages.subList(index + 1, packages.size()).toArray(String[]::new))
          .check(CLASSES);
    }
  }

  /** All other code reaches a catalog through the interfaces in {@code table.catalog}. */
  @Test
  void onlyItsOwnPackageNamesAKindOfCatalog() {
    List<String> packages =
        CLASSES.stream()
            .filter(type -> type.isAssignableTo(CatalogProvider.class) && !type.isInterface())
            .map(type -> type.getPackageName())
            .toList();
    assertThat(packages)
        .contains("io.lineal.table.catalog.directory", "io.lineal.table.catalog.rest");
    for (String name : packages) {
      noClasses()
          .that()
          .resideOutsideOfPackage(name)
          .should()
          .dependOnClassesThat()
          .resideInAPackage(name)
          .check(CLASSES);
    }
    noClasses()
        .that()
        .resideOutsideOfPackage("io.lineal.table.catalog.rest")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.iceberg.rest..")
        .check(CLASSES);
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
  void coordinatorReadsTimeOnlyFromItsClock() {
    noClasses()
        .that()
        .resideInAPackage("io.lineal.coordinator..")
        .and()
        .haveNameNotMatching(".*\\.CoordinatorClock(\\$.*)?")
        .should()
        .accessTargetWhere(
            JavaAccess.Predicates.target(
                HasName.AndFullName.Predicates.fullNameMatching(
                    "java\\.lang\\.System\\.(nanoTime|currentTimeMillis).*|java\\.time\\.\\w+\\.now.*")))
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
