package harborwatch.services.holds;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.history.Archiver;
import harborwatch.history.archive.Kept;
import harborwatch.model.alert.AlertCommand;
import harborwatch.services.fakes.FakeNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ArchiveAlarmTest {
    private final FakeNode registry = new FakeNode();
    private final Set<Integer> up = new HashSet<>(Set.of(1, 2));
    private final List<AlertCommand> said = new ArrayList<>();

    @Test
    void anyNodesTroubleStandsUntilItPassesOrTheNodeIsDown() {
        node(2).review(report("403", true), false);
        assertThat(speak(report(null, false))).isNull();

        node(2).review(report("403", false), false);
        assertThat(speak(report(null, false))).isEqualTo("403 (on node 2)");
        assertThat(speak(Optional.empty()))
                .as("by a speaker that has no archive")
                .isNotNull();

        up.remove(2);
        assertThat(speak(report(null, false))).isNull();
        up.add(2);
        node(2).review(report(null, false), false);
        assertThat(speak(report(null, false))).isNull();
    }

    private @Nullable String speak(Optional<Archiver.Report> own) {
        node(1).review(own, true);
        return ((AlertCommand.ArchiveTrouble) said.removeLast()).problem();
    }

    private ArchiveAlarm node(int id) {
        return new ArchiveAlarm(id, up::contains, registry, commands -> {
            said.addAll(commands);
            return CompletableFuture.completedFuture(List.of());
        });
    }

    private static Optional<Archiver.Report> report(@Nullable String problem, boolean isInDoubt) {
        var nothing = new Kept(null, 0, 0, List.of());
        return Optional.of(new Archiver.Report("s3://b", nothing, nothing, 0, 0, problem, isInDoubt, List.of()));
    }
}
