package harborwatch.cli;

import static com.google.common.base.Strings.nullToEmpty;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the lists of bugs to their files in the journal, and those to the tests. {@code -Drewrite} writes the lists anew. */
final class KnownIssuesTest {
    private static final Path ROOT = Path.of("..");
    private static final Pattern HEAD = Pattern.compile(
            "# (.+)\\n\\n- State: (open|fixed|unavoidable)\\n- Kind: (\\w+)\\n(?:- Manual: (.+)\\n)?- Found by: .+\\n- Test: (.+)\\n");
    private static final Pattern MARK = Pattern.compile("@KnownBug\\(\\s*(?:value\\s*=\\s*)?\"([\\w-]+)\"");
    private static final Pattern NAMED_TEST = Pattern.compile("`(\\w+Test)(?:\\.(\\w+))?`");
    private static final Pattern CONSOLE_TEST = Pattern.compile("([\\w-]+\\.test\\.ts)`");

    /** The worst first. */
    private static final ImmutableMap<String, String> KINDS = ImmutableMap.<String, String>builder()
            .put("data", "Saved data")
            .put("distress", "Distress")
            .put("access", "Tokens, keys and greedy clients")
            .put("stalls", "Stalls")
            .put("picture", "The picture")
            .put("overload", "Overload")
            .put("rules", "Zones and rules")
            .put("reads", "Reads")
            .put("console", "The console")
            .put("feeds", "Clients and feeds")
            .put("tests", "Tests and tools")
            .buildOrThrow();

    /** One that is shown to have no fix names the {@code page} of the manual that describes it. For any other that is empty. */
    private record Bug(String name, String title, String state, String kind, String page, String test) {}

    private final List<Bug> bugs = new ArrayList<>();
    /** By the class's simple name, which several modules may use. */
    private final Map<String, String> testSources = new HashMap<>();

    KnownIssuesTest() throws IOException {
        for (Path file : filesIn("journal/bugs", ".md")) {
            String name = file.getFileName().toString().replace(".md", "");
            if (!name.equals("README")) {
                var head = HEAD.matcher(Files.readString(file));
                assertThat(head.lookingAt()).as("%s has the usual head", file).isTrue();
                assertThat(KINDS).as(name).containsKey(head.group(3));
                bugs.add(new Bug(
                        name, head.group(1), head.group(2), head.group(3), nullToEmpty(head.group(4)), head.group(5)));
            }
        }
        for (String folder : List.of("cli", "server", "clients/client", "clients/feeds", "testing")) {
            for (Path file : filesIn(folder, "Test.java")) {
                String name = file.getFileName().toString().replace(".java", "");
                testSources.merge(name, Files.readString(file), String::concat);
            }
        }
        for (Path file : filesIn("clients/web/test", ".test.ts")) {
            testSources.merge(file.getFileName().toString(), Files.readString(file), String::concat);
        }
        testSources.remove("ExpectedFailureTest");
    }

    @Test
    void everyTestThatIsExpectedToFailShowsAnOpenBug() {
        List<String> marked = testSources.values().stream()
                .flatMap(source -> MARK.matcher(source).results())
                .map(mark -> mark.group(1))
                .toList();

        assertThat(marked).isSubsetOf(inState("open").map(Bug::name).toList());
    }

    @Test
    void everyOpenBugNamesATestThatIsExpectedToFailOrSaysWhyItHasNone() {
        assertThat(inState("open").filter(bug -> !bug.test.startsWith("none") && !isShown(bug)))
                .isEmpty();
    }

    @Test
    void theManualHasTheBugsThatHaveNoFixAndCallsNoOpenOneALimit() {
        assertThat(inState("open").map(Bug::page)).allMatch(String::isEmpty);
        inState("unavoidable")
                .forEach(limit -> assertThat(ROOT.resolve("docs").resolve(limit.page))
                        .as(limit.name)
                        .content()
                        .contains("](../journal/bugs/%s.md)".formatted(limit.name)));
    }

    @Test
    void theReadmeEndsWithTheOpenBugs() throws IOException {
        String readme = Files.readString(ROOT.resolve("README.md"));
        Function<Bug, String> line = bug -> "- %s ([more](journal/bugs/%s.md)).\n".formatted(bug.title, bug.name);

        check(
                "README.md",
                readme.substring(0, readme.indexOf("## Known issues\n")) + """
                ## Known issues

                These bugs are open, the worst kinds first. Each link gives what is known of the cause, and names the test that shows it.
                """
                        + byKind(inState("open").toList(), "###", "", line));
    }

    @Test
    void soIsTheJournalsIndex() throws IOException {
        Function<Bug, String> row = bug -> "| [%s](%1$s.md) | %s | %s |\n"
                .formatted(bug.name, bug.title, bug.state.equals("open") ? "**open**" : bug.state);

        check("journal/bugs/README.md", """
                # Bugs

                There is a file for each bug: who found it, how it showed, its cause, its fix and its test. The open ones are also the [known issues](../../README.md#known-issues).
                One that is shown to have no fix has a line `Manual`, which names the page that describes it.
                %s""".formatted(
                        byKind(bugs, "##", "| bug | what went wrong | state |\n| --- | --- | --- |\n", row)));
    }

    private boolean isShown(Bug bug) {
        var ofConsole = CONSOLE_TEST.matcher(bug.test);
        if (ofConsole.find()) {
            return testSources.getOrDefault(ofConsole.group(1), "").contains("test.fails");
        }
        return NAMED_TEST.matcher(bug.test).results().anyMatch(named -> {
            String source = testSources.getOrDefault(named.group(1), "");
            // A test that is named by its class alone shows several bugs together.
            return named.group(2) == null
                    ? MARK.matcher(source).find()
                    : source.contains(named.group(2) + "(")
                            && MARK.matcher(source)
                                    .results()
                                    .anyMatch(mark -> mark.group(1).equals(bug.name));
        });
    }

    private Stream<Bug> inState(String state) {
        return bugs.stream().filter(bug -> bug.state.equals(state));
    }

    private static String byKind(List<Bug> listed, String level, String tableHead, Function<Bug, String> line) {
        var text = new StringBuilder();
        KINDS.forEach((kind, heading) -> {
            String lines = listed.stream()
                    .filter(bug -> bug.kind.equals(kind))
                    .map(line)
                    .collect(joining());
            text.append(lines.isEmpty() ? "" : "\n" + level + " " + heading + "\n\n" + tableHead + lines);
        });
        return text.toString();
    }

    private static void check(String page, String expected) throws IOException {
        if (Boolean.getBoolean("rewrite")) {
            Files.writeString(ROOT.resolve(page), expected);
        }
        assertThat(ROOT.resolve(page)).as("run this test with -Drewrite").hasContent(expected);
    }

    private static List<Path> filesIn(String folder, String ending) throws IOException {
        var found = new ArrayList<Path>();
        try (Stream<Path> entries = Files.list(ROOT.resolve(folder))) {
            for (Path entry : entries.sorted().toList()) {
                String name = entry.getFileName().toString();
                if (name.endsWith(ending)) {
                    found.add(entry);
                } else if (Files.isDirectory(entry) && !name.equals("target")) {
                    found.addAll(filesIn(folder + "/" + name, ending));
                }
            }
        }
        return found;
    }
}
