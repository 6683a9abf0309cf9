package org.halvern.site.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.ByteArrayInputStream;
import java.io.CharConversionException;
import java.util.List;
import org.halvern.model.Refusal;
import org.halvern.testkit.Fuzzer;
import org.junit.jupiter.api.Test;

class WriteFuzzTest {
  @Test
  void aWriteRequestIsReadOrRefusedAsBadInput() throws Exception {
    byte[] body =
        """
        {"events": [{"id": "e1", "patient": "p\\u00e9", "code": "A", "time": "2024-01-10T09:00:00Z", "value": -1.5e2, "unit": "g", "revision": 2},
                    {"id": "e2", "revision": 3, "deleted": true}],
         "correction": {"id": "c-17", "sites": ["a", "b"]}}
        """
            .getBytes(UTF_8);
    new Fuzzer(
            5000,
            List.of(Refusal.class, JsonProcessingException.class, CharConversionException.class))
        .decode(
            List.of(body),
            bytes ->
                WriteRequest.parse(new ByteArrayInputStream(bytes), (event, _) -> List.of(event)));
  }
}
