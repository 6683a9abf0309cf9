package org.halvern.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.model.Times;
import org.junit.jupiter.api.Test;

class EventStreamTest {
  private static final List<Event> EXAMPLE =
      List.of(
          new Event("e1", 1, false, "p", "A", 10, 1.5, "g"),
          new Event("e2", 1, false, "p", "A", 9, Double.NaN, ""),
          Event.retraction("e3", 2));

  static List<Event> randomEvents(long seed, int count) {
    Random random = new Random(seed);
    double[] values = {Double.NaN, 0, -3, 0.07, 1e300, 1e17, Double.MIN_VALUE, 1.0 / 3};
    String[] units = {"", "mg/dL", "-", "a,\"b\"\nc", "\uD83D\uDC8A", "\u20AC".repeat(256)};
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      long revision = random.nextBoolean() ? 1 : random.nextLong(1, Long.MAX_VALUE);
      events.add(
          random.nextInt(10) == 0
              ? Event.retraction("=r" + i, revision)
              : new Event(
                  "e" + i,
                  revision,
                  false,
                  "00" + random.nextInt(3),
                  "C:" + random.nextInt(count * 4),
                  random.nextLong(Times.EARLIEST, Times.LATEST + 1),
                  values[random.nextInt(values.length)],
                  units[random.nextInt(units.length)]));
    }
    return events;
  }

  @Test
  void roundTripsAcrossBlocksAndPastAFullWordTable() {
    for (int count : new int[] {0, 1, 150_000}) {
      List<Event> events = randomEvents(count, count);
      assertThat(EventStream.decode(EventStream.encode(events))).isEqualTo(events);
    }
  }

  @Test
  void readsEarlierVersionsAndWritesTheSameBytesForEventsWithNoDetails() {
    byte[] old = EventStream.encode(EXAMPLE);
    for (old[4] = 1; old[4] <= 2; old[4]++) {
      assertThat(EventStream.decode(old)).isEqualTo(EXAMPLE);
    }
    assertThat(HexFormat.of().formatHex(EventStream.encode(EXAMPLE)))
        .matches(
            "4856455604"
                + "0000001a"
                + "2c026531017000014114ac02000167"
                + "000265320101"
                + "0302653302"
                + ".{8}00000000.{8}");
  }

  /** Each of two writers has all of the example. */
  private static byte[] ofTwoWriters(int repeats) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var first = new EventStreamWriter(bytes);
    first.addWriter();
    EventSink third = first.addWriter();
    for (Event event : Iterables.concat(Collections.nCopies(repeats, EXAMPLE))) {
      first.write(event);
      third.write(event);
    }
    assertThat(first.finish()).isEqualTo(2L * repeats * EXAMPLE.size());
    return bytes.toByteArray();
  }

  @Test
  void writersKeepTheirOwnTablesAndDefaultsAcrossEachOthersBlocks() throws IOException {
    assertThat(HashMultiset.create(EventStream.decode(ofTwoWriters(5000))))
        .isEqualTo(HashMultiset.create(Iterables.concat(Collections.nCopies(10_000, EXAMPLE))));
  }

  @Test
  void decodingOnSeveralThreadsGivesTheSameEventsAndTheSameRefusal() throws IOException {
    byte[] whole = ofTwoWriters(20_000);
    byte[] flipped = whole.clone();
    flipped[whole.length / 2] ^= 1;
    var bad = new ByteArrayOutputStream();
    var first = EventStreamWriter.ofDataSet(bad);
    List<EventSink> writers = List.of(first, first.addWriter(), first.addWriter());
    for (int i = 0; i < 60_000; i++) {
      writers
          .get(i % 3)
          .write(
              new Event(
                  i == 40_000 ? "" : "e" + i, 1, false, "p" + i / 90, "K" + i % 50, i, 1, ""));
    }
    first.finish();
    try (var threads = Executors.newFixedThreadPool(3)) {
      for (byte[] stream :
          List.of(whole, flipped, Arrays.copyOf(whole, whole.length / 2), bad.toByteArray())) {
        List<Object> read =
            readToTheEnd(new EventStreamReader(new ByteArrayInputStream(stream), threads, 5));
        assertThat(read)
            .isEqualTo(readToTheEnd(new EventStreamReader(new ByteArrayInputStream(stream))));
        assertThat(read.getLast() instanceof Event).isEqualTo(Arrays.equals(stream, whole));
      }
    }
  }

  private static List<Object> readToTheEnd(EventSource events) throws IOException {
    List<Object> read = new ArrayList<>();
    try {
      events.transferTo(read::add);
    } catch (Refusal refusal) {
      read.add(refusal.getMessage());
    }
    return read;
  }

  @Test
  void anotherWriterDoesNotCutAPatientInTwo() throws IOException {
    var bytes = new ByteArrayOutputStream();
    var first = new EventStreamWriter(bytes);
    EventSink second = first.addWriter();
    for (int i = 0; i < 100_000; i++) {
      first.write(new Event("a" + i, 1, false, "long" + i / 20_000, "K", i, Double.NaN, ""));
      second.write(new Event("b" + i, 1, false, "short" + i / 100, "K", i, Double.NaN, ""));
    }
    first.finish();

    List<Event> events = EventStream.decode(bytes.toByteArray());
    assertThat(
            IntStream.range(1, events.size())
                .filter(i -> !events.get(i).patient().equals(events.get(i - 1).patient())))
        .hasSize(5 + 1000 - 1);
  }

  @Test
  void refusesEveryTruncationAndEveryFlippedBit() throws IOException {
    byte[] whole = ofTwoWriters(1);
    for (int i = 0; i < whole.length; i++) {
      byte[] cut = Arrays.copyOf(whole, i);
      assertThatThrownBy(() -> EventStream.decode(cut)).isInstanceOf(Refusal.class);
      for (int bit = 0; bit < 8; bit++) {
        byte[] flipped = whole.clone();
        flipped[i] ^= (byte) (1 << bit);
        assertThatThrownBy(() -> EventStream.decode(flipped)).isInstanceOf(Refusal.class);
      }
    }
  }

  /** A stream of one block, with one byte changed and valid checksums. */
  static byte[] damaged(byte[] whole, Random random, IntSupplier newByte) {
    ByteBuffer stream = ByteBuffer.wrap(whole);
    int length = stream.getInt(5);
    stream.put(9 + random.nextInt(length), (byte) newByte.getAsInt());
    CRC32C checksum = new CRC32C();
    checksum.update(whole, 5, 4 + length);
    stream.putInt(9 + length, (int) checksum.getValue());
    checksum.update(new byte[4]);
    stream.putInt(17 + length, (int) checksum.getValue());
    return whole;
  }

  @Test
  void damageBehindValidChecksumsGivesValidEventsOrARefusal() {
    Random random = new Random(1);
    int refused = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] stream = damaged(EventStream.encode(EXAMPLE), random, random::nextInt);
      List<Event> events;
      try {
        events = EventStream.decode(stream);
      } catch (Refusal e) {
        refused++;
        continue;
      }
      events.forEach(EventFields::check);
    }
    assertThat(refused).isBetween(1_000, 19_000);
  }

  @Test
  void refusesAnEventThatNoFileCouldHold() {
    byte[] bytes = EventStream.encode(List.of(new Event("e", 1, false, " p", "A", 0, 1, "")));
    assertThatThrownBy(() -> EventStream.decode(bytes))
        .hasMessage("bad event stream after 0 events: patient begins or ends with white space");
  }
}
