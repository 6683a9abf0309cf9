package org.halvern.cli;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.AndFullName.Predicates.fullNameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The module boundaries. Maven alone would let a module use all that its dependencies use. */
class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("/org/halvern/testkit/"))
          .importPackages("org.halvern");

  /** What each module may use besides {@code model}. The command line may use all. */
  private static final Map<String, Set<String>> MAY_USE =
      Map.ofEntries(
          Map.entry("model", Set.of()),
          Map.entry("language", Set.of()),
          Map.entry("reference", Set.of()),
          Map.entry("match", Set.of()),
          Map.entry("storage", Set.of()),
          Map.entry("formats", Set.of()),
          Map.entry("node", Set.of()),
          Map.entry("replication", Set.of("node")),
          Map.entry("ledger", Set.of("node", "replication")),
          Map.entry("site", Set.of("node", "replication", "ledger", "storage", "match", "formats")),
          Map.entry("workbench", Set.of("node")),
          Map.entry(
              "gateway", Set.of("node", "ledger", "match", "language", "formats", "workbench")),
          Map.entry("client", Set.of("node", "formats")),
          Map.entry("synthetic", Set.of("formats")),
          Map.entry(
              "bench", Set.of("node", "client", "formats", "synthetic", "language", "reference")));

  @Test
  void modulesUseOnlyWhatTheyMay() {
    Set<String> violations = new TreeSet<>();
    for (JavaClass origin : PRODUCT) {
      String from = module(origin);
      for (var dependency : origin.getDirectDependenciesFromSelf()) {
        String to = module(dependency.getTargetClass().getBaseComponentType());
        boolean free = from.equals("cli") || Set.of("", "model").contains(to) || to.equals(from);
        if (!free && !MAY_USE.getOrDefault(from, Set.of()).contains(to)) {
          violations.add(origin.getName() + " uses " + to);
        }
      }
    }
    assertThat(violations).isEmpty();
    assertThat(PRODUCT.stream().map(ArchitectureTest::module)).containsAll(MAY_USE.keySet());
  }

  @Test
  void everyModuleLiesInItsLayersFolderAndInTheManual() throws IOException {
    List<String> folders = moduleFolders();
    String manual = Files.readString(Path.of("../docs/architecture.md"));
    assertThat(folders)
        .hasSizeGreaterThan(MAY_USE.size())
        .allMatch(folder -> folder.matches("(core|server|clients|testing|bench)/\\w+|cli"))
        .allSatisfy(folder -> assertThat(manual).contains("| `" + folder + "`"));

    MAY_USE.forEach(
        (module, used) -> {
          for (var layer : List.of(Set.of("core"), Set.of("core", "server"))) {
            Predicate<String> inLayer =
                name -> layer.stream().anyMatch(top -> folders.contains(top + "/" + name));
            if (inLayer.test(module)) {
              assertThat(used).as("what %s may use", module).allMatch(inLayer);
            }
          }
        });
  }

  @Test
  void noTwoSourceFilesHaveOneName() throws IOException {
    List<String> names = new ArrayList<>();
    for (String folder : moduleFolders()) {
      try (var files = Files.walk(Path.of("..", folder, "src/main/java"))) {
        files
            .map(file -> file.getFileName().toString())
            .filter(name -> name.matches("[A-Z].*"))
            .forEach(names::add);
      }
    }
    assertThat(names).doesNotHaveDuplicates();
  }

  @Test
  void modulesHaveNoCycles() {
    slices().matching("org.halvern.(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  /** The packages that a query or a write passes through, a module's root among them. */
  @ParameterizedTest
  @ValueSource(strings = {"cli", "gateway", "match", "site", "ledger"})
  void noPackageCallsBackUp(String module) {
    JavaClasses inModule = PRODUCT.that(resideInAPackage("org.halvern." + module + ".."));
    slices().matching("org.halvern.(**)").should().beFreeOfCycles().check(inModule);
  }

  @Test
  void matchingAndItsReferenceDoNoInputOrOutput() {
    noClasses()
        .that()
        .resideInAnyPackage("org.halvern.match..", "org.halvern.reference..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..", "org.slf4j..")
        .check(PRODUCT);
  }

  /** Long work belongs to the node's {@code Scheduler} and its {@code Background}. */
  @Test
  void aNodeGetsNoFurtherThreadsOrPools() {
    String owners = "Background|Scheduler|NodeThreads|LateStarts|LongJobs|KeptThreads";
    String mostlyWaiting = "Node|RpcServer|Transport|SystemClock|Chore|PublishedTotals";
    String ofQueries =
        "Asker|Merger|SiteQueries|DirectoryFollower|DirectoryBuilder|VocabularyStore";
    String pacedOrUrgent = "StagedLoads|Maintenance|Store";
    String ofAStart = "Checkpoint|OldSpellings";
    String notYetPaced = "CodeCensus|LetterCases|VocabularyBuilder|Links";
    String allowed =
        String.join("|", owners, mostlyWaiting, ofQueries, pacedOrUrgent, ofAStart, notYetPaced);
    String starts =
        ".*\\b(Thread\\.(ofPlatform|<init>)|Executors\\.new(?!Virtual)\\w+|\\w*PoolExecutor\\.<init>|ForkJoinPool\\..*"
            + "|NodeThreads\\.(pool|start)|parallel(Stream|Sort)?)\\(.*";
    assertThat(
            PRODUCT.stream()
                .filter(
                    type ->
                        !Set.of("cli", "client", "bench", "synthetic", "reference", "replication")
                            .contains(module(type)))
                .filter(type -> !type.getName().matches(".*\\.(" + allowed + ")(\\$.*)?"))
                .flatMap(type -> type.getCodeUnitAccessesFromSelf().stream())
                .filter(call -> call.getTarget().getFullName().matches(starts))
                .map(call -> call.getDescription()))
        .isEmpty();
  }

  /** The two others run only in the loading command. */
  @Test
  void oneClassSharesOutANodesHeap() {
    noClasses()
        .that()
        .resideOutsideOfPackage("org.halvern.cli..")
        .and()
        .haveNameNotMatching(".*\\.(HeapShare|Pipeline|Piles)")
        .should()
        .callMethod(Runtime.class, "maxMemory")
        .check(PRODUCT);
  }

  /** Any other way to a client would pass the check before the first byte by. */
  @Test
  void oneClassWritesToAClient() {
    noClasses()
        .that()
        .haveNameNotMatching(".*\\.StreamedReply")
        .should()
        .callMethodWhere(
            target(
                fullNameMatching(
                    "(jakarta\\.servlet|io\\.javalin)\\..*\\.(getOutputStream|outputStream|getWriter|flushBuffer|write\\w+Stream)\\(.*")))
        .check(PRODUCT);
  }

  @Test
  void gatewaysAndTheLedgerNeverHoldAnEvent() {
    noClasses()
        .that()
        .resideInAnyPackage("org.halvern.gateway..", "org.halvern.ledger..")
        .should()
        .dependOnClassesThat()
        .haveFullyQualifiedName("org.halvern.model.Event")
        .check(PRODUCT);
  }

  @Test
  void onePackageKnowsRatisAndOtherModulesUseOnlyTheApiOfReplication() {
    String adapter = "org.halvern.replication.ratis";
    noClasses()
        .that()
        .resideOutsideOfPackage(adapter)
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.ratis..")
        .check(PRODUCT);
    noClasses()
        .that()
        .resideOutsideOfPackage("org.halvern.replication..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.halvern.replication.(files|peers|state|ratis|membership)")
        .check(PRODUCT);
  }

  @Test
  void thePackagesOfReplicationHaveNoCycles() {
    slices().matching("org.halvern.replication.(*)").should().beFreeOfCycles().check(PRODUCT);
  }

  /** Its packages share more than that, so {@code public} alone does not mark its API. */
  @Test
  void otherModulesUseOnlyTheApiOfStorage() {
    String api =
        "BatchOutcome|BulkWriter|CodeUsage|CodeVisitor|CorruptStoreException|Deletions|EventBatch|EventStore|FrozenStore|MemoryLimit"
            + "|IdKind|NewestRows|PatientNumbers|PatientTable|PreparedBulk|Removal|Restated|RevisionEdition|SourceRows"
            + "|StoreOptions|StoreStats|StoreView|WatchedCorrections";
    noClasses()
        .that()
        .resideOutsideOfPackage("org.halvern.storage..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("org\\.halvern\\.storage\\.(?!(" + api + ")\\b).*")
        .check(PRODUCT);
  }

  /** The old rules build on the readers. Only a site's care of old corrections may name them. */
  @Test
  void todaysReadersDoNotUseThePackageOfEarlierReleases() {
    String earlier = "org.halvern.formats.earlier";
    noClasses()
        .that()
        .resideOutsideOfPackages(earlier, "org.halvern.site.source")
        .should()
        .dependOnClassesThat()
        .resideInAPackage(earlier)
        .check(PRODUCT);
  }

  /** They are public only so that the old rules can tie their events to today's. */
  @Test
  void importersLeaveTheInsidesOfSettlingAlone() {
    String dataset = "org\\.halvern\\.formats\\.dataset\\.";
    noClasses()
        .that()
        .resideOutsideOfPackages("org.halvern.formats.dataset", "org.halvern.formats.earlier")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(dataset + "(History|Happening|Stays|KeylessStays|Reasons)\\b.*")
        .orShould()
        .accessFieldWhere(target(fullNameMatching(dataset + "(Entry|Fact)\\.[a-z].*")))
        .check(PRODUCT);
  }

  @Test
  void theCommandsOfOneJobUseNoneOfAnother() {
    slices()
        .matching("org.halvern.cli.(load|query|admin|bench)")
        .should()
        .notDependOnEachOther()
        .check(PRODUCT);
  }

  private static List<String> moduleFolders() throws IOException {
    return Pattern.compile("<module>(.*)</module>")
        .matcher(Files.readString(Path.of("../pom.xml")))
        .results()
        .map(found -> found.group(1))
        .toList();
  }

  /** Empty for a class that is not ours. */
  private static String module(JavaClass type) {
    String name = type.getPackageName();
    return name.startsWith("org.halvern.") ? Splitter.on('.').splitToList(name).get(2) : "";
  }
}
