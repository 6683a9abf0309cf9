package org.halvern.bench;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.halvern.model.Event;
import org.halvern.synthetic.LiveWrites;
import org.halvern.synthetic.SyntheticData;
import org.halvern.synthetic.Write;
import org.halvern.synthetic.WriteStream;

/** Remakes patients' timelines from the seed, with any choice of the writes that they have had. */
public final class Histories {
  private record Sent(WriteStream stream, long number) {}

  private record Key(String site, String id) {}

  private final SyntheticData data;
  private final ListMultimap<Integer, Sent> writesByPatient = ArrayListMultimap.create();

  /** Only the patients who are {@code wanted} can be asked for. */
  public Histories(Manifest manifest, SyntheticData data, IntPredicate wanted) {
    this.data = data;
    for (Manifest.Run run : manifest.runs()) {
      WriteStream stream = run.writesTo(data);
      for (long number = run.first(); number < run.end(); number++) {
        int subject = stream.subject(number);
        for (int patient : new int[] {subject, LiveWrites.mistakenFor(subject)}) {
          if (wanted.test(patient)) {
            writesByPatient.put(patient, new Sent(stream, number));
          }
        }
      }
    }
  }

  /** The patient's live events once every write has been applied. Safe for many threads. */
  public List<Event> latest(int patient) {
    int[] alone = {patient};
    History history = new History(patient, data.fragmentsOf(alone), writesOf(alone));
    BitSet all = new BitSet();
    all.set(0, history.writeCount());
    return history.timeline(all, _ -> true);
  }

  /** Gives the action each patient's history, on many threads. */
  void forEach(int[] patients, ObjIntConsumer<History> action) {
    for (int from = 0; from < patients.length; from += data.patientsPerBatch()) {
      int[] batch =
          Arrays.copyOfRange(
              patients, from, Math.min(patients.length, from + data.patientsPerBatch()));
      var fragments = data.fragmentsOf(batch);
      Function<Sent, Write> writes = writesOf(batch);
      Arrays.stream(batch)
          .parallel()
          .forEach(patient -> action.accept(new History(patient, fragments, writes), patient));
    }
  }

  private Function<Sent, Write> writesOf(int[] patients) {
    Map<WriteStream, LongFunction<Write>> made = new HashMap<>();
    Arrays.stream(patients)
        .boxed()
        .flatMap(patient -> writesByPatient.get(patient).stream())
        .collect(groupingBy(Sent::stream, mapping(Sent::number, toSet())))
        .forEach((stream, numbers) -> made.put(stream, stream.writesOf(numbers)));
    return sent -> requireNonNull(made.get(sent.stream)).apply(sent.number);
  }

  /** One patient's loaded events, and the writes that bear on them. */
  final class History {
    private final String name;
    private final List<Long> numbers = new ArrayList<>();
    private final List<Write> writes = new ArrayList<>();

    /** Sorted once, so that the reference's own sort finds little to do for each query. */
    private final List<Event> neverCorrected = new ArrayList<>();

    /** Their codes, which can be scanned without touching the events. */
    private final String[] codes;

    private final Map<Key, Event> corrected = new HashMap<>();

    private History(
        int patient, IntFunction<Map<String, List<Event>>> fragments, Function<Sent, Write> made) {
      name = data.name(patient);
      Set<String> writtenIds = new HashSet<>();
      for (Sent sent : writesByPatient.get(patient)) {
        Write write = made.apply(sent);
        List<Event> events = write.parts().values().iterator().next();
        Event first = events.getFirst();
        if (first.revision() > 1 || first.patient().equals(name)) { // Not a namesake's new events.
          numbers.add(sent.number());
          writes.add(write);
          events.forEach(event -> writtenIds.add(event.id()));
        }
      }
      fragments
          .apply(patient)
          .forEach(
              (site, events) -> {
                for (Event event : events) {
                  if (writtenIds.contains(event.id())) {
                    corrected.put(new Key(site, event.id()), event.heldBy(site));
                  } else {
                    neverCorrected.add(event.heldBy(site));
                  }
                }
              });
      neverCorrected.sort(Comparator.comparingLong(Event::time));
      codes = neverCorrected.stream().map(Event::code).toArray(String[]::new);
    }

    String name() {
      return name;
    }

    int writeCount() {
      return writes.size();
    }

    long writeNumber(int index) {
      return numbers.get(index);
    }

    /** The live events of some codes, if the writes with these indexes have been applied. */
    List<Event> timeline(BitSet applied, Predicate<String> wantedCodes) {
      Map<Key, Event> newest = new HashMap<>(corrected);
      for (int index : applied.stream().toArray()) {
        for (var part : writes.get(index).parts().entrySet()) {
          for (Event event : part.getValue()) {
            newest.merge(
                new Key(part.getKey(), event.id()),
                event.heldBy(part.getKey()),
                (a, b) -> a.revision() > b.revision() ? a : b);
          }
        }
      }
      List<Event> timeline = new ArrayList<>();
      for (int i = 0; i < codes.length; i++) {
        if (wantedCodes.test(codes[i])) {
          timeline.add(neverCorrected.get(i));
        }
      }
      newest.values().stream()
          .filter(event -> !event.deleted() && event.patient().equals(name))
          .filter(event -> wantedCodes.test(event.code()))
          .forEach(timeline::add);
      return timeline;
    }
  }
}
