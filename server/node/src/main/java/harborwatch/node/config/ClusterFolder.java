package harborwatch.node.config;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.InetAddresses;
import harborwatch.control.topology.Member;
import harborwatch.model.FormatException;
import harborwatch.node.link.Address;
import harborwatch.node.tls.Authority;
import harborwatch.node.tls.Credentials;
import harborwatch.node.tls.Pem;
import harborwatch.services.access.Tokens;
import harborwatch.storage.LogServer;
import harborwatch.storage.disk.DurableFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The operator's folder for one cluster: its authority, its admin token, and a self-contained file for each node. */
public record ClusterFolder(Path path) {
    public static final String LOOPBACK = "127.0.0.1";
    /** Node K's ports are the base port plus K, and plus 300 + K. */
    private static final int PORT_STRIDE = 300;

    private static final Pattern NODE_FILE = Pattern.compile("node-([0-9]{1,6})\\.yaml(\\.removed)?");

    private static final Pattern OWN_KEY =
            Pattern.compile("(id|data|pid_file|listen|nodes|tls|admin_token_sha256)(\\..*)?");

    /** A machine, as the other nodes and the clients reach it. */
    public record Host(String name, String zone) {
        public static final String DEFAULT_ZONE = "main";
        public static final Host LOCAL = new Host(LOOPBACK, DEFAULT_ZONE);
    }

    /**
     * Writes the files of a new cluster.
     *
     * @param settings further keys for each node's file; a dot separates a section from its key
     */
    public static ClusterFolder create(Path path, List<Host> hosts, int basePort, Map<String, ?> settings)
            throws IOException {
        return create(path, hosts, basePort, false, settings);
    }

    /** With {@code samePorts}, every node has those of the first, as like containers need. */
    public static ClusterFolder create(
            Path path, List<Host> hosts, int basePort, boolean samePorts, Map<String, ?> settings) throws IOException {
        if (samePorts && hosts.stream().map(Host::name).distinct().count() < hosts.size()) {
            throw new FormatException("nodes on one host cannot have the same ports");
        }
        var folder = new ClusterFolder(path);
        if (folder.hasAnyFile()) {
            throw new IOException(path + " already holds a cluster, or some of its files");
        }
        var members = new ArrayList<Member>();
        hosts.forEach(host ->
                members.add(member(members.size() + 1, host, samePorts ? basePort - members.size() : basePort)));
        ObjectNode template = NodeFile.YAML.createObjectNode();
        Stream.of("id", "data", "pid_file", "listen", "nodes").forEach(template::putNull);
        String token = Tokens.mint();
        template.put("founders", hosts.size());
        settings.forEach((key, value) -> {
            if (OWN_KEY.matcher(key).matches()) {
                throw new FormatException(
                        key + " is written for each node. To change it, edit the nodes' files afterwards");
            }
            int dot = key.indexOf('.');
            ObjectNode section = dot < 0 ? template : template.withObjectProperty(key.substring(0, dot));
            section.set(key.substring(dot + 1), NodeFile.YAML.valueToTree(value));
        });
        template.put("admin_token_sha256", Tokens.hash(token));

        Files.createDirectories(path);
        var authority = Authority.create(Instant.now());
        for (Member member : members) {
            folder.writeNode(template, member, members, authority);
        }
        writePrivate(folder.authorityKey(), Pem.of(authority.key()));
        Files.writeString(folder.authorityCertificate(), Pem.of(authority.certificate()));
        folder.listMembers();
        writePrivate(folder.adminToken(), token + "\n");
        return folder;
    }

    /**
     * Writes the file of a new node, which joins when it first runs, and returns its id.
     *
     * @param replaces a node that is to leave then, or 0
     */
    public int add(Host host, int replaces) throws IOException {
        List<Integer> known = nodes();
        if (known.isEmpty()) {
            throw new IOException(path + " holds no cluster");
        }
        var members = new ArrayList<Member>();
        for (int node : known) {
            members.add(config(node).self());
        }
        int id = ids(true).getLast() + 1;
        int port = config(known.getFirst()).listen().http().port();
        boolean hasSamePorts =
                known.size() > 1 && config(known.getLast()).listen().http().port() == port;
        members.add(member(id, host, hasSamePorts ? port - id : basePort()));
        var template = (ObjectNode) NodeFile.tree(nodeFile(known.getFirst()));
        template.remove(List.of("replaces", "https"));
        if (replaces != 0) {
            template.put("replaces", replaces);
        }
        writeNode(template, members.getLast(), members, authority());
        // With an empty disk, the founder must hear from most of the nodes in its file before it starts the cluster
        // afresh.
        var first = (ObjectNode) NodeFile.tree(nodeFile(known.getFirst()));
        NodeConfig before = config(known.getFirst());
        members.stream()
                .filter(member -> before.listed(member.id()).isEmpty())
                .forEach(member -> first.withArrayProperty("nodes").add(NodeFile.YAML.<JsonNode>valueToTree(member)));
        writePrivate(nodeFile(known.getFirst()), NodeFile.YAML.writeValueAsString(first));
        listMembers();
        return id;
    }

    /**
     * Sets the removed nodes' files aside, and has {@code ca.pem} shut out their keys. Their ids stay taken. Both lists
     * are the cluster's, since this folder may be an old copy, in which a file is also set aside to skip a member's id.
     */
    public void retire(List<Integer> removed, List<Integer> members) throws IOException {
        Authority authority = authority();
        for (int node : removed) {
            Path setAside = path.resolve("node-" + node + ".yaml.removed");
            if (Files.exists(nodeFile(node))) {
                Files.move(nodeFile(node), setAside, StandardCopyOption.REPLACE_EXISTING);
            } else if (Files.notExists(setAside)) {
                Files.createFile(setAside);
            }
        }
        var shutOut = new ArrayList<>(ids(true));
        shutOut.removeAll(nodes());
        shutOut.removeAll(members);
        DurableFiles.write(
                authorityCertificate(),
                Pem.of(authority.shuttingOut(shutOut, Instant.now())).getBytes(US_ASCII));
        listMembers();
    }

    private void listMembers() throws IOException {
        var certificates = new StringBuilder();
        for (int node : nodes()) {
            certificates.append(Pem.of(config(node).credentials().certificate()));
        }
        DurableFiles.write(memberCertificates(), certificates.toString().getBytes(US_ASCII));
    }

    /** Deletes a stopped cluster: this folder, and what its nodes on this machine kept in memory. */
    public void delete() throws IOException {
        var folders = new ArrayList<Path>();
        for (int node : nodes()) {
            folders.add(LogServer.markFolder(config(node).clusterId(), node));
        }
        folders.add(path);
        for (Path folder : folders.stream().filter(Files::exists).toList()) {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Any of its files may have been moved to a safer place, and a new cluster would overwrite the only copy of the others. */
    private boolean hasAnyFile() throws IOException {
        return Files.isDirectory(path)
                && (!ids(true).isEmpty()
                        || Stream.of(adminToken(), authorityKey(), path.resolve("node-1"))
                                .anyMatch(Files::exists));
    }

    public boolean exists() throws IOException {
        return Files.isDirectory(path) && !nodes().isEmpty();
    }

    public String readAdminToken() throws IOException {
        String token =
                Files.exists(adminToken()) ? Files.readString(adminToken()).strip() : "";
        if (token.isEmpty()) {
            throw new IOException(
                    adminToken()
                            + " is missing or empty. Put it back. If every admin token is lost, docs/security.md says how to make another");
        }
        return token;
    }

    /** The nodes that have a file here, in order. */
    public List<Integer> nodes() throws IOException {
        return ids(false);
    }

    /** Where clients reach the nodes that have a file here. */
    public List<URI> urls() throws IOException {
        var urls = new ArrayList<URI>();
        for (int node : nodes()) {
            urls.add(URI.create(config(node).self().url()));
        }
        return urls;
    }

    /** Not for running the node, since it leaves the files and keys that this names unchecked. */
    public NodeConfig config(int node) throws IOException {
        return NodeFile.read(nodeFile(node), path, NodeFile.Machine.ELSEWHERE);
    }

    /** Whether every node's file has this value under a key, which is written as for {@link #create}. */
    public boolean hasSetting(String key, String value) throws IOException {
        for (int node : nodes()) {
            JsonNode found = NodeFile.tree(nodeFile(node)).at("/" + key.replaceFirst("\\.", "/"));
            if (!found.isValueNode() || !found.asString().equals(value)) {
                return false;
            }
        }
        return true;
    }

    public int basePort() throws IOException {
        NodeConfig first = config(nodes().getFirst());
        return first.listen().http().port() - first.id();
    }

    public Path nodeFile(int node) {
        return path.resolve("node-" + node + ".yaml");
    }

    public Path adminToken() {
        return path.resolve("admin.token");
    }

    public Path authorityCertificate() {
        return path.resolve("ca.pem");
    }

    /** The nodes' own certificates, for clients that heed no constraints in an authority's, such as Java's. */
    public Path memberCertificates() {
        return path.resolve("nodes.pem");
    }

    /** With its first certificate, which the nodes have and which names the cluster. {@code ca.pem} may be a later one. */
    private Authority authority() throws IOException {
        List<Integer> nodes = nodes();
        return new Authority(
                Pem.key(Files.readString(authorityKey())),
                nodes.isEmpty()
                        ? Pem.certificate(Files.readString(authorityCertificate()))
                        : config(nodes.getFirst()).credentials().authority());
    }

    private Path authorityKey() {
        return path.resolve("ca.key");
    }

    private List<Integer> ids(boolean removedToo) throws IOException {
        try (Stream<Path> files = Files.list(path)) {
            return files.map(file -> NODE_FILE.matcher(file.getFileName().toString()))
                    .filter(Matcher::matches)
                    .filter(name -> removedToo || name.group(2) == null)
                    .map(name -> Integer.valueOf(name.group(1)))
                    .sorted()
                    .toList();
        }
    }

    private static Member member(int id, Host host, int basePort) {
        if (id >= PORT_STRIDE || basePort < 1 || basePort + PORT_STRIDE + id > 65_535) {
            throw new FormatException("node %d does not fit: ids end at %d, and ports run up to the base port + 999"
                    .formatted(id, PORT_STRIDE - 1));
        }
        if (!host.zone().matches(NodeFile.ZONE)) {
            throw new FormatException("the site '" + host.zone() + "' is not a short word");
        }
        if (host.name().contains(":") && !InetAddresses.isInetAddress(host.name())) {
            throw new FormatException("'" + host.name() + "' must be a host's name or address, without a port");
        }
        Address http = Address.parse(new Address(host.name(), basePort + id).toString());
        return new Member(
                id,
                host.zone(),
                (http.isLoopbackByName() ? "http://" : "https://") + http,
                new Address(host.name(), http.port() + PORT_STRIDE).toString());
    }

    private void writeNode(ObjectNode template, Member self, List<Member> members, Authority authority)
            throws IOException {
        String name = "node-" + self.id();
        ObjectNode file =
                template.deepCopy().put("id", self.id()).put("data", name).put("pid_file", name + ".pid");
        file.putObject("listen")
                .put("http", self.url().replaceFirst(".*//", ""))
                .put("peers", self.peers());
        file.set("nodes", NodeFile.YAML.valueToTree(members));
        Credentials issued =
                authority.issue(self.id(), Address.parse(self.peers()).host(), Instant.now());
        file.putObject("tls")
                .put("authority", Pem.of(issued.authority()))
                .put("certificate", Pem.of(issued.certificate()))
                .put("key", Pem.of(issued.key()));
        var _ = NodeFile.parse(file, nodeFile(self.id()), path, NodeFile.Machine.ELSEWHERE);
        writePrivate(nodeFile(self.id()), NodeFile.YAML.writeValueAsString(file));
    }

    /** A temporary file is readable by its owner alone. */
    private static void writePrivate(Path file, String text) throws IOException {
        Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), ".draft", "");
        Files.writeString(draft, text, StandardOpenOption.SYNC);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
