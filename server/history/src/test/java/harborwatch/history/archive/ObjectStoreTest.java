package harborwatch.history.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObjectStoreTest {
    @Test
    void aFolderKeepsTheContract(@TempDir Path folder) throws IOException {
        check(ObjectStore.at(folder.resolve("an archive+").toUri().toString(), Map.of()), 30);
        assertThat(folder.resolve("an archive+/many/0")).exists();

        Path file = Files.createFile(folder.resolve("file"));
        assertThatThrownBy(() -> ObjectStore.at("file://" + file, Map.of()).list("a/"))
                .hasMessageContaining("cannot be used");
    }

    @Test
    void aBucketKeepsTheContract(@TempDir Path folder) throws Exception {
        ObjectStore store;
        try (var server = new S3Server(folder)) {
            store = ObjectStore.at(S3Server.BUCKET + "/north/coast", server.environment());
            check(store, 1_010);
            assertThat(ObjectStore.at(S3Server.BUCKET, server.environment()).list("north/coast/a/"))
                    .containsExactly("north/coast/a/raced");

            var wrong = new HashMap<>(server.environment());
            wrong.put("AWS_SECRET_ACCESS_KEY", "wrong");
            assertThatThrownBy(() -> ObjectStore.at(S3Server.BUCKET, wrong).list("a/"))
                    .hasMessageContaining("403 SignatureDoesNotMatch");
        }
        assertThatThrownBy(() -> store.read("a/raced"))
                .isInstanceOfSatisfying(
                        ArchiveException.class, e -> assertThat(e.isDamage()).isFalse());
    }

    @Test
    void aFolderThatHangsIsGivenUp(@TempDir Path folder) throws Exception {
        Path pipe = folder.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();

        assertThatThrownBy(() -> new TimedStore(new FolderStore(folder), Duration.ofMillis(50)).read("pipe"))
                .hasMessageContaining("did not answer");
    }

    @Test
    void aWrongUrlOrMissingCredentialsAreExplained() {
        assertThatThrownBy(() -> ObjectStore.at("/var/archive", Map.of())).hasMessageContaining("file:///folder");
        assertThatThrownBy(() -> ObjectStore.at("s3://bucket/coast", Map.of()))
                .hasMessageContaining("AWS_ACCESS_KEY_ID");
    }

    @ParameterizedTest
    @CsvSource({
        "http://store:80,http://store",
        "https://store:443/,https://store",
        "http://store:443,http://store:443",
        "https://store:80,https://store:80",
        "http://store:8080,http://store:8080"
    })
    void theHostIsSignedAsItIsSent(String endpoint, String signed) {
        assertThat(S3Store.withoutUsualPort(endpoint)).isEqualTo(signed);
    }

    @Test
    void onlyTwoReadsGoOnWaitingForAStoreThatHangs() {
        var wakes = new CompletableFuture<List<String>>();
        var hanging = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, _, _) -> wakes.join());
        var store = new TimedStore(hanging, Duration.ofSeconds(10));
        var refused = new AtomicInteger();

        Stream<Boolean> areServed = Archive.each(IntStream.range(0, 8).boxed(), _ -> {
            try {
                return store.list(Manifest.FOLDER).isEmpty();
            } catch (ArchiveException e) {
                if (String.valueOf(e.getMessage()).contains("other reads") && refused.incrementAndGet() == 6) {
                    wakes.complete(List.of());
                }
                return false;
            }
        });

        assertThat(areServed.filter(isServed -> isServed)).hasSize(2);
    }

    private static void check(ObjectStore store, int many) {
        assertThat(store.list("a/")).isEmpty();
        assertThat(store.create("a/b/one", new byte[] {1, 2, 3, 4})).isTrue();
        assertThat(store.create("a/b/one", new byte[] {9})).isFalse();
        assertThat(store.read("a/b/one")).containsExactly(1, 2, 3, 4);
        assertThat(store.read("a/b/one", 1, 2)).containsExactly(2, 3);
        assertThat(store.read("a/b/one", 3, 5)).containsExactly(4);
        assertThat(store.read("a/b/one", 7, 5)).isEmpty();

        List<Boolean> won = Archive.each(
                        IntStream.range(0, 16).boxed(),
                        racer -> store.create("a/raced", new byte[] {racer.byteValue()}))
                .toList();
        assertThat(won).containsOnlyOnce(true);
        assertThat(store.read("a/raced")).containsExactly(won.indexOf(true));
        assertThat(store.list("a/")).containsExactlyInAnyOrder("a/b/one", "a/raced");

        store.delete("a/b/one");
        store.delete("a/b/one");
        assertThatThrownBy(() -> store.read("a/b/one")).hasMessage("the archive's object a/b/one is missing");

        List<String> names =
                IntStream.range(0, many).mapToObj(number -> "many/" + number).toList();
        assertThat(Archive.each(names.stream(), name -> store.create(name, new byte[1])))
                .containsOnly(true);
        assertThat(store.list("many/")).containsExactlyInAnyOrderElementsOf(names);
    }
}
