package harborwatch.history.archive;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import harborwatch.model.FormatException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A prefix of an S3 bucket. The environment alone says where that is and who asks. */
final class S3Store implements ObjectStore {
    private static final int PATIENCE_S = 15;
    private static final int ATTEMPTS = 2;

    private final Client client;
    private final String bucket;
    private final String root;

    S3Store(URI url, Map<String, String> environment) {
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
                .retryMaxAttempts(ATTEMPTS)
                .build();
    }

    @Override
    public boolean create(String name, byte[] content) {
        return send(
                        object(name)
                                .method(HttpMethod.PUT)
                                .header("If-None-Match", "*")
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

    private static byte[] content(String name, Request request) {
        Response response = send(request, 404, 416);
        if (response.statusCode() == 404) {
            throw ArchiveException.missing(name);
        }
        return response.isOk() ? response.content() : new byte[0];
    }

    private static Response send(Request request, int... expectedFailures) {
        Response response;
        try {
            response = request.response();
        } catch (RuntimeException e) {
            throw ArchiveException.unusable("S3 did not answer: " + Throwables.getRootCause(e));
        }
        if (!response.isOk() && !Ints.contains(expectedFailures, response.statusCode())) {
            Matcher code = Pattern.compile("<Code>(\\w{1,64})<").matcher(response.contentUtf8());
            throw ArchiveException.unusable(
                    "S3 answered " + response.statusCode() + (code.find() ? " " + code.group(1) : ""));
        }
        return response;
    }
}
