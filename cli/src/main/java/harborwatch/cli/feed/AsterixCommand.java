package harborwatch.cli.feed;

import harborwatch.feeds.output.AsterixRelay;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "asterix", description = "Send an area's live picture as ASTERIX CAT062.", footer = AreaOptions.FOOTER)
final class AsterixCommand implements Callable<Integer> {
    @Option(names = "--sac", paramLabel = "NUMBER", required = true, description = "The system area code to send as.")
    private int sac;

    @Option(
            names = "--sic",
            paramLabel = "NUMBER",
            required = true,
            description = "The system identification code. Give each area its own.")
    private int sic;

    @Mixin
    private AreaOptions area = new AreaOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        area.send(new AsterixRelay(sac, sic, area.stateOf("asterix")));
        return 0;
    }
}
