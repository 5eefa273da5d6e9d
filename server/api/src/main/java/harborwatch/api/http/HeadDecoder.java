package harborwatch.api.http;

import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.impl.http1.VertxHttpRequestDecoder;

/** Limits the number of headers. Thousands fit in a head that never ends, and take fifty times their bytes. */
final class HeadDecoder extends VertxHttpRequestDecoder {
    static final int MAX_HEADERS = 100;

    private int headers;

    private HeadDecoder(HttpServerOptions options) {
        super(options.getHttp1Config());
    }

    /** Before the first byte is read. */
    static void install(ChannelPipeline pipeline, HttpServerOptions options) {
        pipeline.replace(VertxHttpRequestDecoder.class, "httpDecoder", new HeadDecoder(options));
    }

    @Override
    protected HttpMessage createMessage(String[] initialLine) {
        headers = 0;
        return super.createMessage(initialLine);
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
        if (++headers > MAX_HEADERS) {
            throw new TooLongHttpHeaderException("there are over " + MAX_HEADERS + " headers");
        }
        return super.splitHeaderName(line, start, length);
    }
}
