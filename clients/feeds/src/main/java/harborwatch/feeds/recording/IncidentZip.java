package harborwatch.feeds.recording;

import harborwatch.model.FormatException;
import harborwatch.model.Name;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.json.JsonMapper;

/** An exported incident, as a recording. */
public record IncidentZip(Path file) {
    public static Optional<IncidentZip> at(Path file) {
        return file.toString().endsWith(".zip") ? Optional.of(new IncidentZip(file)) : Optional.empty();
    }

    /** A FeatureCollection. Releases up to 0.13.0 exported none. */
    public Optional<byte[]> zones() throws IOException {
        return read("zones.geojson");
    }

    InputStream observations() throws IOException {
        ZipFile zip = open();
        ZipEntry entry = zip.getEntry("observations.jsonl");
        if (entry == null) {
            zip.close();
            throw new FormatException(
                    "it has no observations.jsonl, so it is not an exported incident; unzip it first");
        }
        return new FilterInputStream(zip.getInputStream(entry)) {
            @Override
            public void close() throws IOException {
                zip.close();
            }
        };
    }

    /** As the incident began. */
    Collection<Name> names() throws IOException {
        var names = new LinkedHashMap<String, Name>();
        try (MappingIterator<JsonNode> lines = JsonMapper.shared()
                .readerFor(JsonNode.class)
                .readValues(read("names.jsonl").orElse(new byte[0]))) {
            lines.forEachRemaining(line -> names.computeIfAbsent(
                    line.path("identity").asString(),
                    identity -> new Name(
                            identity,
                            line.path("name").stringValue(null),
                            line.path("callsign").stringValue(null))));
        } catch (JacksonException e) {
            throw new FormatException("its names.jsonl is damaged: " + e.getOriginalMessage());
        }
        return names.values().stream().filter(Name::saysAnything).toList();
    }

    private Optional<byte[]> read(String name) throws IOException {
        try (ZipFile zip = open()) {
            ZipEntry entry = zip.getEntry(name);
            return entry == null
                    ? Optional.empty()
                    : Optional.of(zip.getInputStream(entry).readAllBytes());
        }
    }

    private ZipFile open() throws IOException {
        try {
            return new ZipFile(file.toFile());
        } catch (ZipException e) {
            throw new FormatException("it is not a whole zip file (" + e.getMessage() + ")");
        }
    }
}
