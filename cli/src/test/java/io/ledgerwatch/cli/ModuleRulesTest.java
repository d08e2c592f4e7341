package io.ledgerwatch.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.ledgerwatch.audit.workload.Operation;
import io.ledgerwatch.hosted.Strike;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of the design that a new dependency in a pom would otherwise quietly undo. */
class ModuleRulesTest {
  private static final JavaClasses ALL =
      new ClassFileImporter()
          .importPaths(
              Stream.of(
                      "api",
                      "wire",
                      "audit",
                      "harness",
                      "hosted",
                      "mvstore",
                      "refstore",
                      "report",
                      "adapters/etcd",
                      "adapters/mongodb",
                      "adapters/sql",
                      "adapters/jdbc",
                      "adapters/mariadb",
                      "adapters/remote",
                      "adapters/postgresql",
                      "adapters/kafka",
                      "cli")
                  .map(module -> Path.of("..", module, "target", "classes"))
                  .toList());

  @ParameterizedTest
  @CsvSource({
    "api,      api",
    "wire,     wire api",
    "audit,    audit api",
    "harness,  harness audit api wire",
    "mvstore,  mvstore api wire",
    "hosted,   hosted api wire",
    "refstore, refstore hosted mvstore api wire",
    "report,   report audit api",
    "etcd,     etcd api",
    "mongodb,  mongodb api",
    "mariadb,  mariadb jdbc sql api",
    "remote,   remote api",
    "kafka,    kafka sql api",
    "sql,      sql api",
    "jdbc,     jdbc sql api",
    "postgresql, postgresql jdbc sql api",
  })
  void aModuleUsesOnlyThoseBeneathIt(String module, String allowed) {
    String[] packages =
        Stream.of(allowed.split(" ")).map(ModuleRulesTest::of).toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage(of(module))
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.ledgerwatch..").and(resideOutsideOfPackages(packages)))
        .check(ALL);
  }

  /** Every store, the reference store too, is reached through its adapter alone. */
  @Test
  void theCommandLineKnowsNoStore() {
    noClasses()
        .that()
        .resideInAPackage(of("cli"))
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.ledgerwatch..")
                .and(
                    resideOutsideOfPackages(
                        Stream.of(
                                "cli", "api", "wire", "audit", "harness", "hosted", "mvstore",
                                "report")
                            .map(ModuleRulesTest::of)
                            .toArray(String[]::new))))
        .check(ALL);
  }

  @Test
  void modulesHaveNoCycle() {
    slices().matching("io.ledgerwatch.(*)..").should().beFreeOfCycles().check(ALL);
  }

  @Test
  void thePackagesOfTheCommandLineHaveNoCycle() {
    slices()
        .matching("io.ledgerwatch.(**)")
        .should()
        .beFreeOfCycles()
        .check(ALL.that(resideInAPackage(of("cli"))));
  }

  /** All other code asks an operation for its legs, and so holds for operations of any shape. */
  @Test
  void onlyTheWorkloadAndTheStoredFormatsReadTheFieldsOfAnOperation() {
    Set<String> fields = Set.of("from", "to", "fee", "feeAccount", "back", "further");
    assertThat(ALL.stream().flatMap(type -> type.getAccessesFromSelf().stream()))
        .filteredOn(access -> access.getTargetOwner().isAssignableTo(Operation.class))
        .filteredOn(access -> fields.contains(access.getName()))
        .map(JavaAccess::getOriginOwner)
        .filteredOn(reader -> !reader.getPackageName().equals(Operation.class.getPackageName()))
        .map(reader -> reader.getName().replaceAll(".*[.]|[$].*", ""))
        .containsOnly(
            "Receipt",
            "Transfer",
            "StoredCommit",
            "Codec",
            "Violation",
            "HistoryCommand",
            "PaymentBatch");
  }

  @Test
  void theAdapterInterfaceNeedsOnlyJava() {
    classes()
        .that()
        .resideInAPackage(of("api"))
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(of("api"), "java..", "javax..", "org.jspecify..")
        .check(ALL);
  }

  @Test
  void theAuditOpensNoSockets() {
    noClasses()
        .that()
        .resideInAPackage(of("audit"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.channels.spi..", "io.netty..")
        .check(ALL);
  }

  /** The launcher scores too: after a run with no finding, it says whether the bug ever struck. */
  @Test
  void onlyScoringReadsWhatWasPlanted() {
    noClasses()
        .that()
        .resideOutsideOfPackages(of("cli.trial"), of("cli.launch"))
        .should()
        .callMethod(Strike.class, "read", Path.class)
        .check(ALL);
  }

  /** The arrows keep the store's classes out of reach. This keeps its file out of reach too. */
  @ParameterizedTest
  @ValueSource(strings = {"audit", "harness", "report"})
  void checkersDoNotMentionPlanting(String module) throws IOException {
    try (Stream<Path> tree = Files.walk(Path.of("..", module, "src", "main"))) {
      List<Path> files = tree.filter(Files::isRegularFile).toList();
      assertThat(files)
          .isNotEmpty()
          .allSatisfy(
              file -> assertThat(file).content().doesNotContain("planted.", "\"bugs\"", "/bugs"));
    }
  }

  @Test
  void everyPackageIsNullMarked() {
    assertThat(ALL.stream().map(JavaClass::getPackage).distinct())
        .filteredOn(each -> !each.getName().endsWith(".templates"))
        .allMatch(each -> each.isAnnotatedWith(NullMarked.class));
  }

  private static String of(String module) {
    return "io.ledgerwatch." + module + "..";
  }
}
