package org.halvern.cli.messages;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.match.wire.RecordCodec.OLDEST_VERSION;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.match.merge.Findings;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.Reply;
import org.halvern.match.wire.Request;
import org.junit.jupiter.api.Test;

class OldGatewayMessagesTest {
  @Test
  void aSiteStillSpeaksTheRecordsThatTheReleaseBeforeKept() throws IOException {
    Samples samples = new Samples();
    Stream.of(Request.class, Reply.class, Plan.class, Findings.class)
        .forEach(type -> samples.addRecords(type, OLDEST_VERSION));
    new SampleRounds(samples, OLDEST_VERSION).run();
    List<String> kept =
        Files.readAllLines(Path.of("src/test/messages/records.v" + OLDEST_VERSION + ".txt"));
    assertThat(samples.lines()).isEqualTo(kept.subList(1, kept.size()));
  }
}
