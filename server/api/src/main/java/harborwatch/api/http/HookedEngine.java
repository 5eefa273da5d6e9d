package harborwatch.api.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.vertx.core.net.SSLEngineOptions;
import io.vertx.core.spi.tls.SslContextFactory;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;

/** A server's TLS engine whose connections get another handler than Netty's own. */
final class HookedEngine extends SSLEngineOptions {
    private final SSLEngineOptions engine;
    private final BiFunction<SSLEngine, Executor, SslHandler> handlers;

    HookedEngine(SSLEngineOptions engine, BiFunction<SSLEngine, Executor, SslHandler> handlers) {
        this.engine = engine;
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

    private final class Factory implements SslContextFactory {
        private final SslContextFactory factory = engine.sslContextFactory();

        @Override
        public SslContextFactory useAlpn(boolean value) {
            factory.useAlpn(value);
            return this;
        }

        @Override
        public SslContextFactory forServer(ClientAuth value) {
            factory.forServer(value);
            return this;
        }

        @Override
        public SslContextFactory enabledProtocols(Set<String> value) {
            factory.enabledProtocols(value);
            return this;
        }

        @Override
        public SslContextFactory keyMananagerFactory(KeyManagerFactory value) {
            factory.keyMananagerFactory(value);
            return this;
        }

        @Override
        public SslContextFactory trustManagerFactory(TrustManagerFactory value) {
            factory.trustManagerFactory(value);
            return this;
        }

        @Override
        public SslContextFactory enabledCipherSuites(Set<String> value) {
            factory.enabledCipherSuites(value);
            return this;
        }

        @Override
        public SslContextFactory applicationProtocols(List<String> value) {
            factory.applicationProtocols(value);
            return this;
        }

        @Override
        public SslContext create() throws SSLException {
            return new DelegatingSslContext(factory.create()) {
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
