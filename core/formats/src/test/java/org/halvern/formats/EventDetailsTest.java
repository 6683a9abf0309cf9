package org.halvern.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.halvern.model.Bound;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventDetailsTest {
  private static final String HEADER = "patient,code,time,value,end,tags\n";
  private static final String RICH =
      """
      patient,code,time,value,end,tags,visit_key,row_codes
      p,A,2024-01-10T22:30:00-05:00,<5,2024-01-10,a=1; b = x\\;y=z ;c=,v1,A;B
      p,B,2024-01-10T01:00:00+09:00,-2.5..1e3,2024-01-12T23:00:00-08:00,,v1,A;B
      p,C,2024-01-10,≥ 60,OPEN,@k=c:\\dir\\\\,NA,
      p,D,2024-01-10,,2024-01-12 moved to 2024-01-13T02:00:00Z,NA,v2,
      p,E,2024-01-10,7,2024-01-10T01:00:00+09:00,,,
      """;

  private static List<Event> read(String file, String zone) throws IOException {
    List<Event> events = new ArrayList<>();
    var notation = new Notation(ZoneId.of(zone), null, null, UTF_8);
    new EventFileReader(new ByteArrayInputStream(file.getBytes(UTF_8)), "f", notation)
        .transferTo(events::add);
    return events;
  }

  private static Event row(String cells) throws IOException {
    return read(HEADER + cells, "Z").getFirst();
  }

  @Test
  void readsEachDetail() throws IOException {
    List<Event> events = read(RICH, "Z");
    long time = events.getFirst().time();
    assertThat(events.getFirst().details())
        .isEqualTo(
            new Details(
                -1,
                false,
                -5 * 60,
                new End(time, -1, true),
                new Bound(Bound.Kind.BELOW, 0),
                ImmutableSortedMap.of("a", "1", "b", "x;y=z"),
                "v1",
                List.of("A", "B"),
                ""));
    assertThat(events.get(1).details().bound()).isEqualTo(new Bound(Bound.Kind.RANGE, 1000));
    assertThat(events.get(2).details().end()).isEqualTo(End.OPEN);
    assertThat(events.get(2).details().tags()).containsEntry("@k", "c:\\dir\\");
    assertThat(events.get(4).details().end().time()).isEqualTo(events.get(4).time());
  }

  @Test
  void detailsSurviveAFileAndAStream() throws IOException {
    List<Event> events = read(RICH, "Z");
    var file = new ByteArrayOutputStream();
    try (var writer = new EventFileWriter(file)) {
      for (Event event : events) {
        writer.write(event);
      }
    }
    assertThat(read(file.toString(UTF_8), "Z")).isEqualTo(events);
    List<Event> sourced = events.stream().map(e -> e.with(e.details().withSource("s"))).toList();
    assertThat(EventStream.decode(EventStream.encode(sourced))).isEqualTo(sourced);
    var retraction = List.of(Event.retraction("e", 2).with(Details.NONE.withSource("s")));
    assertThat(EventStream.decode(EventStream.encode(retraction))).isEqualTo(retraction);
  }

  @Test
  void aStreamOutlastsItsTableOfVariants() throws IOException {
    Event plain = row("p,A,2024-01-10,,,");
    List<Event> events =
        IntStream.range(0, 120_000)
            .mapToObj(i -> ImmutableSortedMap.of("k", i % 3 == 0 ? "v" : "v".repeat(200) + i))
            .map(tags -> plain.with(Details.NONE.withTags(tags)))
            .toList();
    assertThat(EventStream.decode(EventStream.encode(events)).equals(events)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "2024-01-11T03:00:00Z, Z, 2024-01-11",
    "2024-01-11T03:00:00Z, America/Chicago, 2024-01-10",
    "2024-01-10 21:00, America/Chicago, 2024-01-10",
    "2024-01-11T03:00:00+00:00, America/Chicago, 2024-01-11",
    "2024-01-11T03:00:00+09:00, America/Chicago, 2024-01-11",
    "2024-01-11, Asia/Tokyo, 2024-01-11"
  })
  void keepsTheLocalDate(String time, String zone, String date) throws IOException {
    Event event = read(HEADER + "p,A," + time + ",,,", zone).getFirst();
    assertThat(EventTimes.formatDate(event.localDate())).isEqualTo(date);
  }

  @ParameterizedTest
  @CsvSource({
    "2024-01-10T10:00:00-05:00, Z, 2024-01-10T10:00:00-05:00",
    "2024-01-10 10:00, Asia/Kathmandu, 2024-01-10T10:00:00+05:45",
    "2024-07-10T03:00:00Z, America/Chicago, 2024-07-09T22:00:00-05:00",
    "2024-01-10T10:00:00+00:00, America/Chicago, 2024-01-10T10:00:00Z",
    "2024-01-11T03:00:00Z on 2024-01-10, Z, 2024-01-10T23:00:00-04:00"
  })
  void keepsTheOffsetOfATimeAndAnEnd(String time, String zone, String shown) throws IOException {
    List<Event> read = read(HEADER + "p,A," + time + ",," + time + ",", zone);
    Event event = EventStream.decode(EventStream.encode(read)).getFirst();
    assertThat(List.of(Field.TIME.textOf(event), Field.END.textOf(event))).containsOnly(shown);
  }

  @Test
  void readsVersion2AsRelease030WroteIt() throws IOException {
    byte[] stream =
        HexFormat.of()
            .parseHex(
                "48564556020000001a6e016502017000014180c60a940a000125810000000000000176fd1aa97c000000006e47e21e");
    assertThat(stream[Integer.BYTES]).isEqualTo((byte) 2);
    assertThat(EventStream.decode(stream))
        .containsExactly(
            new Event("e", 2, false, "p", "A", 86_400, 6.5, "%", Details.NONE.withVisit("v")));
  }

  @Test
  void onlyEndsTagsAndBoundsChangeADerivedId() throws IOException {
    Event plain = row("p,A,2024-01-10T00:00:00Z,5,,");
    assertThat(plain.id()).isEqualTo(EventFields.importedId("", "p", "A", plain.time(), 5, ""));
    for (String time : List.of("2024-01-10", "2024-01-09T19:00:00-05:00")) {
      assertThat(row("p,A," + time + ",5,,").sameContent(plain)).isTrue();
    }
    List<String> ids = new ArrayList<>();
    for (String rest : List.of("5,,", "<5,,", "5..6,,", "5,open,", "5,2024-01-10,", "5,,k=v")) {
      ids.add(row("p,A,2024-01-10," + rest).id());
    }
    assertThat(ids).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          p,A,2024-01-10,,2024-01-09,  | end is before
          p,A,2024-01-10,,soon,        | end "soon"
          p,A,2024-01-10,9..2,,        | starts above
          p,A,2024-01-10,<,,           | is not a number
          p,A,2024-01-10,1...5,,       | is not a number
          p,A,2024-01-10,,,urgent      | is no pair
          p,A,2024-01-10,,,k=1;k=2     | has two values
          NA,A,2024-01-10,,,           | means that it is missing
          nan,A,2024-01-10,,,          | means that it is missing
          None,A,2024-01-10,,,         | means that it is missing
          """)
  void refusesABadCell(String cells, String message) {
    assertThatThrownBy(() -> row(cells)).hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource({"result, value", "Value As Number, value", "is_deleted, deleted", "units, unit"})
  void refusesAMisnamedColumn(String column, String meant) throws IOException {
    assertThatThrownBy(() -> read("patient,code,time," + column + "\np,A,2024-01-10,1", "Z"))
        .hasMessageContaining("name it " + meant);
    assertThat(read("patient,code,time," + column + "," + meant + "\np,A,2024-01-10,1,", "Z"))
        .hasSize(1);
  }

  @Test
  void strayQuotesSwallowNoRows() throws IOException {
    String header = "patient,code,time,note\n";
    assertThatThrownBy(
            () -> read(header + "p,A,2024-01-10,\"x\np,B,2024-01-10,y\np,C,2024-01-10,z\"", "Z"))
        .hasMessageContaining("stray quote");
    assertThat(read(header + "p,A,2024-01-10,\"well, then\nhome\"", "Z")).hasSize(1);
  }

  @Test
  void paddingAndAccentsChangeNoPatient() throws IOException {
    assertThat(row("Jose\u0301\0\0,A,2024-01-10,,,")).isEqualTo(row("Jos\u00e9,A,2024-01-10,,,"));
  }
}
