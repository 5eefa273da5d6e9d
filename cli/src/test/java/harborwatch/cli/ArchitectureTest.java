package harborwatch.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("harborwatch");

    /** What each module may use, apart from the model. The command line may use them all. */
    private static final Map<String, List<String>> MAY_USE = Map.ofEntries(
            entry("model", List.of()),
            entry("tracking", List.of()),
            entry("alerts", List.of()),
            entry("stream", List.of("alerts", "tracking")),
            entry("raft", List.of()),
            entry("storage", List.of("raft", "stream")),
            entry("picture", List.of("tracking", "stream")),
            entry("history", List.of("stream")),
            entry("control", List.of("stream")),
            entry("services", List.of("alerts", "tracking", "stream", "picture", "history", "control")),
            entry("api", List.of("alerts", "tracking", "stream", "picture", "history", "control", "services")),
            entry(
                    "node",
                    List.of(
                            "alerts",
                            "tracking",
                            "stream",
                            "storage",
                            "picture",
                            "history",
                            "control",
                            "services",
                            "api")),
            entry("client", List.of()),
            entry("feeds", List.of("alerts", "client", "tracking")),
            entry("simulator", List.of("client", "feeds")),
            entry("checker", List.of("client", "simulator", "tracking")));

    private static final String[] LOGIC = {
        "harborwatch.raft..",
        "harborwatch.alerts..",
        "harborwatch.tracking..",
        "harborwatch.stream..",
        "harborwatch.picture..",
        "harborwatch.control.."
    };
    private static final Set<String> AMBIENT = Set.of(
            "java.lang.System.currentTimeMillis",
            "java.lang.System.nanoTime",
            "java.time.Instant.now",
            "java.lang.Math.random",
            "java.util.concurrent.ThreadLocalRandom.current",
            "java.lang.Thread.sleep",
            "java.lang.Thread.start");

    @Test
    void modulesUseOnlyWhatLiesBelowThem() {
        List<String> strays = CLASSES.stream()
                .filter(type -> !moduleOf(type).equals("cli"))
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> use.getTargetClass().getPackageName().startsWith("harborwatch."))
                .map(use -> List.of(moduleOf(use.getOriginClass()), moduleOf(use.getTargetClass())))
                .filter(pair ->
                        !pair.getLast().equals("model") && !pair.getLast().equals(pair.getFirst()))
                .filter(pair ->
                        !MAY_USE.getOrDefault(pair.getFirst(), List.of()).contains(pair.getLast()))
                .map(pair -> pair.getFirst() + " uses " + pair.getLast())
                .distinct()
                .toList();

        assertThat(CLASSES.stream().map(ArchitectureTest::moduleOf)).containsAll(MAY_USE.keySet());
        assertThat(strays).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"tracking", "stream", "services", "api"})
    void packagesFormNoCycle(String module) {
        slices().matching("harborwatch.(**)")
                .should()
                .beFreeOfCycles()
                .check(CLASSES.that(resideInAPackage("harborwatch." + module + "..")));
    }

    @Test
    void logicIsGivenItsClockRandomnessAndThreads() {
        DescribedPredicate<JavaAccess<?>> ambient = DescribedPredicate.describe(
                "reads the real clock, draws at random or manages a thread",
                access -> AMBIENT.contains(access.getTargetOwner().getName() + "." + access.getName()));
        noClasses()
                .that()
                .resideInAnyPackage(LOGIC)
                .should()
                .accessTargetWhere(ambient)
                .check(CLASSES);
    }

    @Test
    void logicKnowsNoDisksOrSockets() {
        noClasses()
                .that()
                .resideInAnyPackage(LOGIC)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.nio.file..", "java.nio.channels..", "io.vertx..", "io.netty..", "org.rocksdb..")
                .check(CLASSES);
    }

    private static String moduleOf(JavaClass type) {
        return type.getPackageName().split("\\.", -1)[1];
    }
}
