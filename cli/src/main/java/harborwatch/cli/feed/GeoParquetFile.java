package harborwatch.cli.feed;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.json.JsonMapper;

/** Observations as GeoParquet 1.1: a column for each field of their lines, and a point. */
final class GeoParquetFile implements Closeable {
    private static final MessageType SCHEMA = MessageTypeParser.parseMessageType("""
            message observation {
              required binary sensor (STRING); required int64 seq; required int64 time (TIMESTAMP(MILLIS,true));
              required double lat; required double lon; required binary geometry; optional binary track (STRING);
              optional float err_m; optional float err_minor_m; optional float err_axis_deg;
              optional float alt_m; optional float err_alt_m; optional float speed_mps; optional float course_deg;
              optional int64 scan; optional binary kind (STRING); optional binary identity (STRING);
              optional int32 heading_deg; optional binary nav_status (STRING);
              optional binary emergency (STRING); optional int32 signal_age_ms;
              optional int32 to_bow_m; optional int32 to_stern_m; optional int32 to_port_m; optional int32 to_starboard_m;
              optional float bearing_deg; optional float err_deg; optional int64 received (TIMESTAMP(MILLIS,true));
            }""");
    private static final String GEO = """
            {"version":"1.1.0","primary_column":"geometry","columns":{"geometry":{"encoding":"WKB","geometry_types":["Point"]}}}""";

    private final ParquetWriter<Group> writer;

    /** The file must not exist. */
    GeoParquetFile(Path file) throws IOException {
        writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(SCHEMA)
                .withExtraMetaData(Map.of("geo", GEO))
                .withCompressionCodec(CompressionCodecName.ZSTD)
                .build();
    }

    /** Takes whole lines, as {@code export} prints them. */
    void add(byte[] lines, int length) {
        try (MappingIterator<JsonNode> all =
                JsonMapper.shared().readerFor(JsonNode.class).readValues(lines, 0, length)) {
            while (all.hasNext()) {
                writer.write(rowOf(all.next()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }

    private static Group rowOf(JsonNode line) {
        var row = new SimpleGroup(SCHEMA);
        line.forEachEntry((name, value) -> {
            switch (SCHEMA.getType(name).asPrimitiveType().getPrimitiveTypeName()) {
                case INT64 -> row.add(name, value.longValue());
                case INT32 -> row.add(name, value.intValue());
                case DOUBLE -> row.add(name, value.doubleValue());
                case FLOAT -> row.add(name, value.floatValue());
                default -> row.add(name, value.stringValue());
            }
        });
        // Well-known binary: big-endian, a point, x and y.
        ByteBuffer point = ByteBuffer.allocate(21).put((byte) 0).putInt(1);
        point.putDouble(line.required("lon").doubleValue())
                .putDouble(line.required("lat").doubleValue());
        row.add("geometry", Binary.fromConstantByteArray(point.array()));
        return row;
    }
}
