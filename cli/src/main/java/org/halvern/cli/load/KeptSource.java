package org.halvern.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.halvern.client.SiteSource;
import org.halvern.client.SiteSource.State;
import org.halvern.formats.dataset.Terms;
import org.halvern.formats.kept.ChangeIds;
import org.halvern.formats.kept.MapFile;
import org.halvern.formats.kept.RowSample;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.kept.SourceFolder;
import org.halvern.formats.source.KeptRows;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.LoadOrder.Mode;
import org.halvern.formats.source.LoadOrder.PatientIds;
import org.halvern.model.Refusal;
import org.halvern.model.Texts;
import org.halvern.model.Withdrawals;
import org.jspecify.annotations.Nullable;

/** A source's kept rows, set against what its sites have. One command at a time has it. */
final class KeptSource implements Closeable {
  /** In place of a site's name. */
  private static final String DEALT = "_dealt";

  static final String FORMAT = "format";

  /** What the site puts before each patient id, if they are its own. */
  static final String ID_PREFIX = "prefix of ids";

  /** How many patients the network had erased when the rows last changed. */
  static final String ERASURES = "erasures";

  private static final String DEAL = "deal";

  /** Whether the rows are those of the last load alone. Release 0.6 did not note it. */
  private static final String IS_ONE_EXTRACT = "is one extract";

  private static final String EMPTY_AT = "empty at ";
  private static final String GENERATION_AT = "followed generation at ";

  private final Path path;
  private final PrintWriter err;
  private final SourceFolder folder;
  private final Map<SiteSource, State> sites = new LinkedHashMap<>();
  private final Map<String, String> notes = new LinkedHashMap<>();
  private Map<String, String> lastNotes = Map.of();
  private @Nullable RowStore store;
  private final Set<String> formerSites = new TreeSet<>();
  private boolean replacesUnlistedDeal;
  private boolean mayCount;
  private final Set<MapFile> forgotten = EnumSet.noneOf(MapFile.class);

  /**
   * The changes of the sources whose place the load takes, each with its notes if they are known.
   */
  private final Map<Long, Map<String, String>> replaced = new HashMap<>();

  private List<String> restored = List.of();

  /** The sites whose lost deltas the load would take out of the folder. */
  private List<String> losingDeltas = List.of();

  /** Waits for any other command that has it. */
  KeptSource(Path path, PrintWriter err) throws IOException {
    this.path = path;
    this.err = err;
    try {
      folder =
          SourceFolder.lock(
              path,
              () -> {
                err.println("Waiting for another command that uses " + path);
                err.flush();
              });
    } catch (FileSystemException e) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "a data set's rows are kept in %s, and this user cannot write to %s"
              .formatted(path, e.getFile()));
    }
  }

  /**
   * @param all the folder of all sources
   * @param site null for a source that is dealt
   */
  static Path pathOf(Path all, @Nullable String site, String source) {
    // A file system may lack some letters, or their case.
    String name =
        source.matches("[a-z0-9._-]+")
            ? source
            : "_" + Hashing.sha256().hashString(source, UTF_8).toString().substring(0, 32);
    return all.resolve(site == null ? DEALT : site).resolve(name);
  }

  /** What the source's last load noted, if this folder made it. */
  static Map<String, String> notesOf(Path path, SiteSource source, PrintWriter err)
      throws IOException {
    if (!Files.exists(path)) {
      return Map.of();
    }
    try (var kept = new KeptSource(path, err)) {
      return kept.folder.notesOf(kept.folder.newest(List.of(source.state().change())));
    }
  }

  /** Some of the rows of the source's last load, if this folder made it. */
  static RowSample sampleOf(Path path, SiteSource source, PrintWriter err) throws IOException {
    try (var kept = new KeptSource(path, err)) {
      kept.store = kept.folder.open(kept.folder.newest(List.of(source.state().change())));
      return RowSample.of(kept.store());
    }
  }

  /** Those that an unload of the source at its site deletes. */
  private static List<Path> foldersOf(Path all, SiteSource source) {
    return Stream.of(pathOf(all, source.site(), source.name()), pathOf(all, null, source.name()))
        .filter(Files::exists)
        .toList();
  }

  /** Says where an unload would delete the rows of loads that the site has lost. */
  static List<String> stopsAtUnload(Path all, SiteSource source, PrintWriter err)
      throws IOException {
    List<String> stops = new ArrayList<>();
    for (Path path : foldersOf(all, source)) {
      try (var kept = new KeptSource(path, err)) {
        State state = source.state();
        if (kept.isBehind(source.site(), state, kept.folder.newest(List.of(state.change())))) {
          stops.add(
              ("site %s has lost loads of this source, as after a restore, and an unload deletes"
                      + " their only copy in %s. To get them back, repeat the newest load with"
                      + " --yes, which also removes what was unloaded before them. To delete them"
                      + " too, give --yes here")
                  .formatted(source.site(), path));
        }
      }
    }
    return stops;
  }

  /** Deletes the rows that were kept for a source which the site no longer has. */
  static void forget(Path all, SiteSource source, PrintWriter err) throws IOException {
    for (Path path : foldersOf(all, source)) {
      try (var kept = new KeptSource(path, err)) {
        // A load may have come in between.
        if (!source.state().holdsRows() && !kept.isOfOtherSitesThan(source.site())) {
          kept.folder.delete();
        }
      }
    }
  }

  /** A site that was added after a deal may have a source of its own under the same name. */
  private boolean isOfOtherSitesThan(String site) throws IOException {
    Set<String> noted = folder.notesOf(folder.newest(List.of())).keySet();
    return !noted.contains(GENERATION_AT + site)
        && noted.stream().anyMatch(name -> name.startsWith(GENERATION_AT));
  }

  /**
   * Begins a load, after the last one that any site has. Refuses a delta that no kept rows explain.
   *
   * @param shares with the state that each site gave while this had the folder
   */
  RowStore begin(List<SiteShare> shares, Mode mode, String format, int seed, Set<MapFile> given)
      throws IOException {
    // It changes whenever rows would go to other sites.
    String deal =
        shares.size() == 1 ? "" : seed + " " + shares.stream().map(SiteShare::site).toList();
    shares.forEach(share -> sites.put(share.source(), share.before()));
    long newest = folder.newest(sites.values().stream().map(State::change).toList());
    RowStore kept =
        folder.open(newest, ChangeIds.next(Sets.union(given, MapFile.in(folder.notesOf(newest)))));
    store = kept;
    lastNotes = Map.copyOf(kept.notes());
    List<SiteSource> strangers = new ArrayList<>(sites.keySet());
    // A restored site may have rows from before an unload, which the folder has forgotten.
    strangers.removeIf(
        site -> {
          State state = requireNonNull(sites.get(site));
          return isKnown(site, kept)
              || (state.followsLoss() && isBehind(site.site(), state, newest));
        });
    boolean isConfirmed = folder.isConfirmed(newest);
    restored =
        sites.keySet().stream()
            .filter(
                site ->
                    hasLost(site, newest, isConfirmed && !strangers.contains(site))
                        || mayHaveLostUnseen(site, format, strangers.contains(site)))
            .map(SiteSource::site)
            .toList();
    String keptFormat = kept.notes().getOrDefault(FORMAT, format);
    boolean isHeld = sites.values().stream().anyMatch(State::holdsRows);
    if (isHeld && mode != Mode.REPLACE && !strangers.isEmpty()) {
      throw withoutRows(strangers.getFirst());
    } else if (isHeld && mode != Mode.REPLACE && !keptFormat.equals(format)) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "this source was loaded from %s; give %s a name of its own with --source"
              .formatted(keptFormat, format));
    }

    boolean dropsRows = !strangers.isEmpty() || !keptFormat.equals(format);
    if ((dropsRows || mode == Mode.REPLACE)
        && !Boolean.parseBoolean(lastNotes.get(IS_ONE_EXTRACT))) {
      losingDeltas =
          sites.entrySet().stream()
              .filter(site -> isBehind(site.getKey().site(), site.getValue(), newest))
              .map(site -> site.getKey().site())
              .toList();
    }

    // A whole extract forgets the other notes.
    notes.putAll(Maps.filterKeys(lastNotes, name -> name.startsWith(EMPTY_AT)));
    notes.put(FORMAT, format);
    notes.put(DEAL, deal);
    sites.forEach(
        (site, state) -> {
          notes.put(GENERATION_AT + site.site(), Long.toString(state.generation()));
          if (!state.holdsRows()) {
            notes.put(EMPTY_AT + site.site(), Long.toString(state.generation()));
          }
        });
    if (dropsRows) {
      kept.close();
      store = null;
      store = folder.open(0, ChangeIds.next(given));
      sites.values().forEach(state -> noteReplaced(state, Map.of()));
      if (!restored.isEmpty()) {
        forgotten.addAll(Sets.difference(MapFile.in(lastNotes), given));
      }
      return store;
    }
    if (!deal.equals(kept.notes().get(DEAL))) {
      kept.sendAll();
    }
    sites.forEach(
        (site, state) -> {
          if (state.change() != newest && mode != Mode.REPLACE) {
            kept.sendAll();
            err.printf(
                "Site %s lacks an earlier load of this source, so it is sent all rows that %s has.%n",
                site.site(), path);
          }
        });
    if (mode == Mode.REPLACE) {
      kept.sendAll();
    }
    return kept;
  }

  /** Whether the site has acknowledged that load, and is now as it was before it. */
  private boolean isBehind(String site, State state, long newest) {
    String followed = folder.notesOf(newest).get(GENERATION_AT + site);
    return followed != null
        && folder.isConfirmed(newest)
        && state.change() != newest
        && state.generation() <= Long.parseLong(followed);
  }

  /** Whether the kept rows have all that the site has, and nothing that it has since unloaded. */
  private boolean isKnown(SiteSource site, RowStore kept) {
    State state = requireNonNull(sites.get(site));
    if (state.holdsRows()) {
      return !kept.isFirst() && folder.hasMade(state.change());
    }
    return state.generation() == 0
        || Long.toString(state.generation()).equals(kept.notes().get(EMPTY_AT + site.site()));
  }

  /** The load takes the place of that source, without its kept rows. After {@link #begin}. */
  void noteReplaced(State source, Map<String, String> itsNotes) {
    replaced.put(source.change(), itsNotes);
    if (isDealt()) {
      formerSites.addAll(source.dealtTo());
      replacesUnlistedDeal |= source.isShare() && source.dealtTo().isEmpty();
    }
    forgotten.addAll(
        Sets.difference(ChangeIds.filesOf(source.change()), ChangeIds.filesOf(store().change())));
  }

  /** A site that was added, or that failed to save its share, has lost nothing. */
  private boolean hasLost(SiteSource site, long newest, boolean isConfirmed) {
    State state = requireNonNull(sites.get(site));
    String followed = lastNotes.get(GENERATION_AT + site.site());
    return followed != null
        && state.change() != newest
        && (isConfirmed || state.generation() < Long.parseLong(followed));
  }

  /**
   * A folder that agrees with a restored site may have been restored too. Only a site that has lost
   * nothing shows that no load came later.
   */
  private boolean mayHaveLostUnseen(SiteSource site, String format, boolean isStranger) {
    State state = requireNonNull(sites.get(site));
    boolean isWitnessed =
        sites.values().stream()
            .anyMatch(
                other ->
                    !other.followsLoss() && other.holdsRows() && other.change() == state.change());
    return state.followsLoss()
        && (lastNotes.isEmpty() || isStranger || !isWitnessed)
        && (format.equals("FHIR") || state.isShare());
  }

  /** Where the folder and the sites have parted. To be asked once the load's tables are known. */
  List<String> stops() {
    List<String> stops = new ArrayList<>();
    // A whole extract owes nothing to the kept rows. But it may now be dealt otherwise, and the ids
    // of FHIR's events follow from all loads before it.
    boolean canReplay = sites.size() == 1 && !"FHIR".equals(notes.get(FORMAT));
    for (String site : losingDeltas) {
      stops.add(
          ("site %s has lost loads of this source, as after a restore. This load would replace the"
                  + " rows in %s, which may be the only copy of their deltas. To get those back,"
                  + " repeat the newest load in its place. Give --yes here only if this extract has"
                  + " their rows, or if you will load each of them again")
              .formatted(site, path));
    }
    for (String site : store().isAfresh() && canReplay ? List.<String>of() : restored) {
      stops.add(
          ("site %s has lost loads of this source, or may have, as after a restore. This load would not give it"
                  + " the rows and ids that it had then, so corrections that are sent again could miss theirs."
                  + " %sWith --yes, it gets %s. Then repeat no older load, and make"
                  + " each correction since the backup anew, from a fresh export")
              .formatted(
                  site,
                  canReplay
                      ? "Load a whole extract from before those corrections with --replace, and then all that followed it, in order. "
                      : "",
                  store().isAfresh()
                      ? "the rows of this extract alone"
                      : "the newest rows that " + path + " has"));
    }
    for (MapFile file : forgotten) {
      stops.add(
          ("this load takes the place of a source that may have been loaded with %s, and %s does not"
                  + " have what that file said. Give it again; or give --yes if none is needed")
              .formatted(file.option(), path));
    }
    if (!forgotten.contains(MapFile.SYSTEMS)
        && replaced.entrySet().stream().anyMatch(this::mayLackSystemsOf)) {
      stops.add(
          "this load takes the place of a source whose --systems files may have said more than this"
              + " one, so some codes would get their old prefix back. Give one file with all their"
              + " rows; or give --yes if this one is whole");
    }
    Set<String> gone = sitesIn(lastNotes);
    gone.addAll(formerSites);
    gone.addAll(sitesIn(requireNonNullElse(store().replacedNotes(), Map.of())));
    if (gone.isEmpty()
        && replacesUnlistedDeal
        && Deals.mayHaveRetiredSite(sites.keySet().iterator().next().client())) {
      stops.add(
          ("release 0.4.0 dealt these rows, and %s no longer says to which sites. One may have been"
                  + " retired since, with its corrections. Give --yes, and make any such corrections"
                  + " anew, from fresh exports")
              .formatted(path));
    }
    sites.keySet().forEach(site -> gone.remove(site.site()));
    for (String site : gone) {
      stops.add(
          ("these rows were dealt to site %s too, which has left with its corrections. This load"
                  + " gives its rows to the other sites, also those that were retracted or corrected"
                  + " there. Give --yes, and make those corrections anew, from fresh exports")
              .formatted(site));
    }
    return stops;
  }

  /** A later file adds to the earlier ones, so the last one does not stand for them. */
  private boolean mayLackSystemsOf(Map.Entry<Long, Map<String, String>> source) {
    Set<String> known = MapFile.SYSTEMS.rowsIn(source.getValue()).keySet();
    return ChangeIds.filesOf(source.getKey()).contains(MapFile.SYSTEMS)
        && !ChangeIds.haveSameSystems(source.getKey(), store().change())
        && (known.isEmpty()
            || !MapFile.SYSTEMS.rowsIn(store().notes()).keySet().containsAll(known));
  }

  private static Set<String> sitesIn(Map<String, String> notes) {
    String deal = notes.getOrDefault(DEAL, "");
    return deal.isEmpty()
        ? new TreeSet<>()
        : new TreeSet<>(
            Splitter.on(", ")
                .splitToList(deal.substring(deal.indexOf('[') + 1, deal.length() - 1)));
  }

  /** Whether the last load that was acknowledged had them. */
  boolean hadLocalIds() throws IOException {
    return !folder.notesOf(folder.newest(List.of())).getOrDefault(ID_PREFIX, "").isEmpty();
  }

  private Refusal withoutRows(SiteSource site) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT,
        ("%s does not have the rows that site %s now has of the source %s, so this load cannot be"
                + " joined with them. That is so after an upgrade, after a load or unload from another"
                + " folder, and if only one of the loads has --deal. Load one whole extract with"
                + " --replace; later ones may then be deltas again. If this is another system's data,"
                + " give it its own --source")
            .formatted(path, site.site(), site.name()));
  }

  void noteIds(PatientIds choice, String site) {
    notes.put(ID_PREFIX, choice == PatientIds.LOCAL ? Texts.LOCAL_PREFIX + site + ":" : "");
  }

  /**
   * Makes the kept rows name just those patients by stand-ins whom the load will name so. Between
   * {@link #noteIds} and {@link #begin}.
   *
   * @param list fetched while this had the folder, and so no older than any purge's
   */
  Predicate<String> purge(Withdrawals list) throws IOException {
    if (list.id().erased() == 0) {
      return Terms.NOBODY;
    }
    String count = Integer.toString(list.id().erased());
    folder.rewrite(
        rows ->
            count.equals(rows.notes().get(ERASURES))
                ? Map.of()
                : KeptRowsPurge.rowsLeft(rows, list));
    notes.put(ERASURES, count);
    return erasedIn(notes, list);
  }

  /** By the source's own ids of patients. */
  static Predicate<String> erasedIn(Map<String, String> notes, Withdrawals list) {
    String prefix = notes.getOrDefault(ID_PREFIX, "");
    return id -> list.erases(prefix + id);
  }

  /** What the site is told. */
  LoadOrder orderAt(SiteSource site, LoadOrder order) {
    return (hasLostChangeOfIds(site) ? order.with(Mode.REPLACE) : order).with(rowsAt(site));
  }

  /**
   * The kept rows had these ids already, so all of them stand for the extract that changed them.
   */
  private boolean hasLostChangeOfIds(SiteSource site) {
    State state = requireNonNull(sites.get(site));
    String prefix = notes.getOrDefault(ID_PREFIX, "");
    return restored.contains(site.site())
        && store().sendsAll()
        && state.holdsRows()
        && prefix.equals(lastNotes.get(ID_PREFIX))
        && prefix.isEmpty() == (state.ids() == PatientIds.LOCAL);
  }

  private KeptRows rowsAt(SiteSource site) {
    long follows = requireNonNull(sites.get(site)).change();
    KeptRows rows =
        store().sendsAll()
            ? KeptRows.ofAll(follows, store().change())
            : KeptRows.ofPatients(follows, store().change());
    return (hasLostUnload(site) ? rows.ofWholeSource() : rows).dealt(isDealt() ? sites.size() : 0);
  }

  private boolean hasLostUnload(SiteSource site) {
    State state = requireNonNull(sites.get(site));
    return restored.contains(site.site())
        && state.followsLoss()
        && !folder.hasMade(state.change())
        && state.holdsRows()
        && state.generation() < Long.parseLong(lastNotes.getOrDefault(EMPTY_AT + site.site(), "0"));
  }

  private boolean isDealt() {
    return requireNonNull(path.getParent()).endsWith(DEALT);
  }

  /** Must have returned before any site is asked to adopt the load. */
  void propose(Set<String> tables) throws IOException {
    store().notes().putAll(notes);
    store().notes().put(IS_ONE_EXTRACT, Boolean.toString(store().isAfresh()));
    store().save(tables);
  }

  /** Every site has saved the load. */
  void confirm() throws IOException {
    folder.confirm(store().change());
  }

  /** The load's rows stay, and the next command asks the sites whether they count. */
  void mayCount() {
    mayCount = true;
  }

  @Override
  public void close() throws IOException {
    try (folder) {
      if (store != null) {
        store.close();
        if (!mayCount) {
          folder.drop(store.change());
        }
      }
    }
  }

  private RowStore store() {
    return requireNonNull(store);
  }
}
