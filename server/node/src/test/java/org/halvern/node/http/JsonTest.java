package org.halvern.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
  @ParameterizedTest
  @ValueSource(strings = {"{}", "[]", "[0]", "\"a\"", "1000", "{\"a\":0}", "{\"a\":{}}"})
  void aBodyOfTinyValuesIsChargedAllThatReadingItAllocates(String value) throws IOException {
    byte[] body =
        IntStream.range(0, 50_000)
            .mapToObj(_ -> value)
            .collect(joining(",", "{\"atlas\":[", "]}"))
            .getBytes(UTF_8);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var charged = new AtomicLong();
    Json.readQuery(new ByteArrayInputStream(body), _ -> {});

    long before = threads.getCurrentThreadAllocatedBytes();
    Json.readQuery(new ByteArrayInputStream(body), charged::addAndGet);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(charged.get());
  }

  @Test
  void unusedFieldsAreNeitherKeptNorCharged() throws IOException {
    String body =
        "{\"a\":{\"DOMAIN_ID\":["
            + "0,".repeat(500_000)
            + "0],\"CONCEPT_CODE\":1,\"b\":2},\"DOMAIN_ID\":3}";
    var charged = new AtomicLong();
    assertThat(Json.readQuery(new ByteArrayInputStream(body.getBytes(UTF_8)), charged::addAndGet))
        .hasToString("{\"a\":{\"b\":2}}");
    assertThat(charged).hasValue(0);
  }
}
