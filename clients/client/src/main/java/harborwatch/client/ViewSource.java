package harborwatch.client;

import harborwatch.model.Bbox;
import harborwatch.model.UpdateFrame;
import harborwatch.model.ViewReader;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;

/** A binary view of a box, as the console asks for it. */
record ViewSource(Bbox box, ViewListener listener) implements Follower.Source {
    /** Two of a busy node's frames. By then the cluster itself takes a node for frozen. */
    static final Duration PATIENCE = Duration.ofMillis(500);

    @Override
    public String path() {
        return "/v1/view?format=binary&unconfirmed=true&bbox=" + box.text();
    }

    @Override
    public Follower.Messages read(InputStream stream) {
        var view = new ViewReader();
        return () -> {
            ByteBuffer body = UpdateFrame.readBody(stream);
            var changed = new ArrayList<ViewReader.Track>();
            ViewReader.Frame frame = view.read(body, changed::add);
            return new Follower.Message(frame.staleShards().isEmpty() ? frame.logTime() : 0, () -> {
                changed.forEach(listener::onChange);
                listener.onFrame(view, frame, Integer.BYTES + body.capacity());
            });
        };
    }
}
