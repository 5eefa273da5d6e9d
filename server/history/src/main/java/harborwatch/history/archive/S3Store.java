package harborwatch.history.archive;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import harborwatch.model.FormatException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A prefix of an S3 bucket. The environment alone says where that is and who asks. */
final class S3Store implements ObjectStore {
    private static final int PATIENCE_S = 15;
    private static final long FIRST_PAUSE_MS = 100;
    private static final long LONGEST_PAUSE_MS = 1_500;
    private static final long WORKS = Long.MIN_VALUE;
    private static final Set<Integer> PASSING_STATUSES = Set.of(408, 409, 429, 500, 502, 503, 504);
    private static final Pattern ERROR_PARTS = Pattern.compile("<(?:Code|Message)>([^<\\p{Cntrl}]{1,200})");

    private final Client client;
    private final String bucket;
    private final String root;
    private final long retryForNanos;
    private final AtomicLong failingSinceNanos = new AtomicLong(WORKS);

    S3Store(URI url, Map<String, String> environment) {
        this(url, environment, Duration.ofSeconds(PATIENCE_S));
    }

    S3Store(URI url, Map<String, String> environment, Duration retryFor) {
        retryForNanos = retryFor.toNanos();
        bucket = url.getAuthority();
        root = (url.getPath() + "/").replace("//", "/").substring(1);
        String key = environment.get("AWS_ACCESS_KEY_ID");
        String secret = environment.get("AWS_SECRET_ACCESS_KEY");
        if (key == null || secret == null) {
            throw new FormatException(
                    "an archive in S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment");
        }
        String session = Strings.emptyToNull(environment.get("AWS_SESSION_TOKEN"));
        String region = environment.getOrDefault("AWS_REGION", "us-east-1");
        String endpoint = environment.getOrDefault(
                "AWS_ENDPOINT_URL_S3",
                environment.getOrDefault("AWS_ENDPOINT_URL", "https://s3." + region + ".amazonaws.com"));
        if (!endpoint.matches("https?://[^/\\s]+/?")) {
            throw new FormatException("AWS_ENDPOINT_URL must be like https://host:port");
        }
        client = Client.s3()
                .region(region)
                .credentials(session == null ? Credentials.of(key, secret) : Credentials.of(key, secret, session))
                .baseUrlFactory((_, _) -> withoutUsualPort(endpoint))
                .connectTimeout(PATIENCE_S, TimeUnit.SECONDS)
                .readTimeout(PATIENCE_S, TimeUnit.SECONDS)
                // Its own retries cover neither a reply that breaks off nor a conflict.
                .retryMaxAttempts(1)
                .build();
    }

    /** A bucket with Object Lock demands a checksum, and every store knows this one. */
    @Override
    @SuppressWarnings("deprecation") // MD5 guards against damage only.
    public boolean create(String name, byte[] content) {
        byte[] md5 = Hashing.md5().hashBytes(content).asBytes();
        return send(
                        object(name)
                                .method(HttpMethod.PUT)
                                .header("If-None-Match", "*")
                                .header("Content-MD5", Base64.getEncoder().encodeToString(md5))
                                .requestBody(content),
                        412)
                .isOk();
    }

    @Override
    public byte[] read(String name) {
        return content(name, object(name));
    }

    @Override
    public byte[] read(String name, long offset, int length) {
        return content(name, object(name).header("Range", "bytes=" + offset + "-" + (offset + length - 1)));
    }

    @Override
    public List<String> list(String prefix) {
        var names = new ArrayList<String>();
        List<XmlElement> next = List.of();
        do {
            Request request = client.path(bucket).query("list-type", "2").query("prefix", root + prefix);
            next.forEach(token -> request.query("continuation-token", token.content()));
            XmlElement page = XmlElement.parse(send(request).contentUtf8());
            page.childrenWithName("Contents")
                    .forEach(each -> names.add(each.content("Key").substring(root.length())));
            next = Boolean.parseBoolean(page.content("IsTruncated"))
                    ? List.of(page.child("NextContinuationToken"))
                    : List.of();
        } while (!next.isEmpty());
        return names;
    }

    @Override
    public void delete(String name) {
        send(object(name).method(HttpMethod.DELETE), 404);
    }

    /** The host is signed as it is written, but is sent without that. */
    static String withoutUsualPort(String endpoint) {
        return endpoint.replaceFirst(endpoint.startsWith("https") ? ":443/?$" : ":80/?$", "");
    }

    private Request object(String name) {
        return client.path((bucket + "/" + root + name).split("/", -1));
    }

    private byte[] content(String name, Request request) {
        Response response = send(request, 404, 416);
        if (response.statusCode() == 404) {
            throw ArchiveException.missing(name);
        }
        return response.isOk() ? response.content() : new byte[0];
    }

    /**
     * Backs off and tries again, as S3 asks of its clients. Once the store has done nothing but fail for some time, a request is
     * tried only twice, so that an outage holds up no reader.
     */
    private Response send(Request request, int... expectedFailures) {
        long startNanos = System.nanoTime();
        for (long pauseMs = FIRST_PAUSE_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
            String failure;
            try {
                Response response = request.response();
                if (response.isOk() || Ints.contains(expectedFailures, response.statusCode())) {
                    failingSinceNanos.set(WORKS);
                    return response;
                }
                failure = describe(response);
                if (!PASSING_STATUSES.contains(response.statusCode()) && !failure.contains("RequestTimeout")) {
                    throw ArchiveException.unusable(failure);
                }
            } catch (ArchiveException e) {
                throw e;
            } catch (RuntimeException e) {
                failure = "S3 did not answer: " + Throwables.getRootCause(e);
            }
            long nowNanos = System.nanoTime();
            long sinceNanos = failingSinceNanos.updateAndGet(since -> since == WORKS ? nowNanos : since);
            if (pauseMs > FIRST_PAUSE_MS
                    && (nowNanos - sinceNanos > retryForNanos || nowNanos - startNanos > 2 * retryForNanos)) {
                throw ArchiveException.unusable(failure);
            }
            Uninterruptibles.sleepUninterruptibly(
                    Duration.ofMillis(ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs)));
        }
    }

    private static String describe(Response failure) {
        return "S3 answered " + failure.statusCode()
                + ERROR_PARTS
                        .matcher(failure.contentUtf8())
                        .results()
                        .limit(2)
                        .map(part -> " " + part.group(1))
                        .collect(Collectors.joining(":"));
    }
}
