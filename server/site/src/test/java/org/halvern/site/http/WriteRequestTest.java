package org.halvern.site.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.halvern.model.Bound;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.site.write.CorrectionScope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriteRequestTest {
  @Test
  void readsEventsRetractionsAndACorrection() throws IOException {
    WriteRequest request =
        parse(
            """
            {"correction": {"sites": ["b", "a"], "id": " c-17 "},
             "events": [
              {"id": " e1 ", "patient": "007", "code": "X:1", "time": "1970-01-02", "value": 1.5e1,
               "unit": "U/L", "revision": 2, "deleted": false},
              {"id": "e2", "patient": 7, "code": "X:1", "time": "1970-01-01T01:00:00.9+01:00",
               "value": null},
              {"id": "e3", "revision": 3, "deleted": true}]}
            """);

    assertThat(request.events())
        .containsExactly(
            new Event("e1", 2, false, "007", "X:1", 86_400, 15, "U/L")
                .with(Details.NONE.withDating(0, true)),
            new Event("e2", 1, false, "7", "X:1", 0, Double.NaN, "")
                .with(Details.NONE.withDating(0, false, 60)),
            Event.retraction("e3", 3));
    assertThat(request.correction())
        .contains(new CorrectionScope("c-17", ImmutableSortedSet.of("a", "b")));
  }

  @Test
  void readsAnEndTagsAndABound() throws IOException {
    WriteRequest request =
        parse(
            """
            {"events": [{"patient": "p", "code": "X:1", "time": "1970-01-01T23:00:00-05:00",
              "value": "<5", "end": "open", "tags": {"a": "x;y", "n": 2, "none": null}}]}
            """);

    assertThat(request.events().iterator().next().details())
        .isEqualTo(
            Details.NONE
                .withDating(-1, false)
                .withEnd(End.OPEN)
                .withBound(new Bound(Bound.Kind.BELOW, 0))
                .withTags(ImmutableSortedMap.of("a", "x;y", "n", "2")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [] | the body must be a JSON object
          {} | the body needs "events"
          {"events": {}} | "events" must be an array
          {"events": [1]} | events[0] must be an object
          {"events": []} {} | the body goes on after its JSON object
          {"events": [], "corection": {}} | the body has the unknown key "corection"
          {"events": [{"revison": 2}]} | events[0] has the unknown key "revison"
          {"events": [{"time": 20240110}]} | events[0]: time must be a string
          {"events": [{"value": true}]} | events[0]: value must be a number
          {"events": [{"revision": 1.5}]} | events[0]: revision must be a whole number from 1
          {"events": [{"patient": ["p"]}]} | events[0]: patient must be a string
          {"events": [{"id": "a", "deleted": true}, {"code": "c", "time": "2024-01-01"}]} | events[1]: patient is missing
          {"events": [{"patient": "p", "code": "c", "time": "2024-01-01", "value": 1e999}]} | events[0]: value is too large
          {"events": [], "correction": {"id": "c"}} | "correction" must look like
          {"events": [], "correction": {"id": " ", "sites": ["a"]}} | a correction's id must have 1 to 200
          """)
  void namesWhatIsWrong(String body, String message) {
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> parse(body))
        .withMessageStartingWith(message)
        .returns(Refusal.Kind.BAD_INPUT, Refusal::kind);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"events\": [",
        "{\"events\": [{\"id\":",
        "{\"events\": [], \"events\": []}",
        "{\"events\": [], \"correction\": {\"sites\": ["
      })
  void refusesJsonThatIsCutShortOrRepeatsAKey(String body) {
    assertThatThrownBy(() -> parse(body)).isInstanceOf(JsonProcessingException.class);
  }

  @Test
  void limitsTheNumberOfEvents() throws IOException {
    assertThat(parse(retractions(WriteRequest.MAX_EVENTS)).events())
        .hasSize(WriteRequest.MAX_EVENTS);
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> parse(retractions(WriteRequest.MAX_EVENTS + 1)))
        .returns(Refusal.Kind.TOO_LARGE, Refusal::kind);
  }

  private static String retractions(int count) {
    String event = "{\"id\": \"e\", \"deleted\": true}";
    return "{\"events\": [" + String.join(",", Collections.nCopies(count, event)) + "]}";
  }

  private static WriteRequest parse(String body) throws IOException {
    return WriteRequest.parse(
        new ByteArrayInputStream(body.getBytes(UTF_8)), (event, _) -> List.of(event));
  }
}
