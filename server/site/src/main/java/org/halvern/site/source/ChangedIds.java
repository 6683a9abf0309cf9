package org.halvern.site.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.model.Event;
import org.halvern.model.Texts;
import org.halvern.model.Withdrawals;
import org.halvern.site.proto.IdChange;
import org.halvern.site.proto.Source;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.state.KeptMerges;
import org.halvern.storage.EventStore;

/** Keeps withdrawals with their patients when a source changes {@code --ids}. */
public final class ChangedIds {
  private final LoadRequest request;
  private final EventStore store;
  private final boolean hasChangedBefore;
  private String lastPatient = "";

  public ChangedIds(LoadRequest request, EventStore store, Set<IdChange> earlier) {
    this.request = request;
    this.store = store;
    hasChangedBefore =
        earlier.stream()
            .map(IdChange::getSource)
            .anyMatch(
                source ->
                    source.equals(request.name())
                        || request.lineage().formerNames().contains(source));
  }

  /** An erased patient may first come with a later load than the change. For one thread. */
  public Difference.Events watching(Difference.Events events) {
    if (!hasChangedBefore) {
      return events;
    }
    return () -> {
      Event event = events.next();
      if (event != null && !event.deleted() && !event.patient().equals(lastPatient)) {
        lastPatient = event.patient();
        stopIfErasedBefore(request.patient(lastPatient));
      }
      return event;
    };
  }

  /** If the site has the name already, the user has answered. */
  private void stopIfErasedBefore(String name) {
    Withdrawals list = request.withdrawals();
    if (list.erases(Texts.underOtherIds(name, request.site()))
        && !list.erases(name)
        && store.patients().numberOf(name) < 0) {
      request.stop(
          "this source has had other --ids, under which a patient of this load was erased. Have an admin erase %s too, or give --yes if that is another person"
              .formatted(name));
    }
  }

  public void describeIn(SourceChange.Builder change) {
    List<String> sure =
        Stream.of(request.name(), request.order().insteadOf())
            .filter(request::hadOtherIds)
            .toList();
    // A new source may be an unloaded one under another name.
    Stream<String> presumed =
        request.holdsRows()
            ? Stream.empty()
            : request.lineage().abandoned().filter(request::hadOtherIds);
    List<String> all = Stream.concat(sure.stream(), presumed).toList();
    if (!all.isEmpty()) {
      Set<String> stored = Set.copyOf(KeptMerges.storedNamesOf(withFormerNames(all)));
      change.setIdChange(
          IdChange.newBuilder()
              .setSource(request.name())
              .setPatients(ByteString.copyFrom(renamedIn(stored).toByteArray()))
              .addAllFormerSources(withFormerNames(sure).toList()));
    }
  }

  /** A source that changes back has had some patients under the names that they now get. */
  private BitSet renamedIn(Set<String> sources) {
    var local = new LocalIds(request.site());
    return store.patientsEverIn(sources).stream()
        .filter(
            number -> {
              var name = new String(store.patients().utf8Of(number), UTF_8);
              return !request.patient(local.idOf(name)).equals(name);
            })
        .collect(BitSet::new, BitSet::set, BitSet::or);
  }

  private Stream<String> withFormerNames(List<String> sources) {
    return sources.stream()
        .flatMap(
            name ->
                Stream.concat(
                    Stream.of(name),
                    request
                        .sources()
                        .getOrDefault(name, Source.getDefaultInstance())
                        .getFormerNamesList()
                        .stream()));
  }
}
