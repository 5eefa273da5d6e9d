package harborwatch.api.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.vertx.core.net.SSLEngineOptions;
import io.vertx.core.spi.tls.DefaultSslContextFactory;
import io.vertx.core.spi.tls.SslContextFactory;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** A server's TLS engine whose connections get another handler than Netty's own. */
final class HookedEngine extends SSLEngineOptions {
    private final SslProvider provider;
    private final BiFunction<SSLEngine, Executor, SslHandler> handlers;

    HookedEngine(SslProvider provider, BiFunction<SSLEngine, Executor, SslHandler> handlers) {
        this.provider = provider;
        this.handlers = handlers;
    }

    @Override
    public SSLEngineOptions copy() {
        return this;
    }

    @Override
    public SslContextFactory sslContextFactory() {
        return new Factory();
    }

    private final class Factory extends DefaultSslContextFactory {
        Factory() {
            // Only BoringSSL's cache of sessions is switched on by this.
            super(provider, provider == SslProvider.OPENSSL);
        }

        @Override
        public SslContext create() throws SSLException {
            return new DelegatingSslContext(super.create()) {
                @Override
                protected void initEngine(SSLEngine made) {}

                @Override
                protected SslHandler newHandler(ByteBufAllocator memory, boolean startsPlain, Executor tasks) {
                    return handlers.apply(newEngine(memory), tasks);
                }

                @Override
                protected SslHandler newHandler(
                        ByteBufAllocator memory, String host, int port, boolean startsPlain, Executor tasks) {
                    return handlers.apply(newEngine(memory, host, port), tasks);
                }
            };
        }
    }
}
