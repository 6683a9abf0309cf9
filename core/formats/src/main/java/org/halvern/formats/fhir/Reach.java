package org.halvern.formats.fhir;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.halvern.formats.kept.KeptRow;
import org.halvern.formats.kept.Marks;
import org.halvern.formats.kept.RowStore;

/**
 * Finds the owners whose resources a delta must read again, by following {@link Ties}. A patient
 * who is reached brings all with whom they share a name. A helper brings its users only if it has
 * changed, or uses one that has.
 */
final class Reach {
  private final RowStore store;
  private final Set<String> touched = new HashSet<>();
  private final Set<String> all = new HashSet<>();
  private List<String> unread = new ArrayList<>();
  private final Search users = new Search();
  private final Search offers = new Search();

  /** One scan of the store for many names. */
  private final class Search {
    private Marks marks = new Marks();
    private boolean isDue;

    void add(String name) {
      marks.addReference(name);
      isDue = true;
    }

    Set<String> run() throws IOException {
      if (!isDue) {
        return Set.of();
      }
      Set<String> found = store.ownersMarked(marks);
      marks = new Marks();
      isDue = false;
      return found;
    }
  }

  Reach(RowStore store) {
    this.store = store;
  }

  /** The load has a resource of this owner, be it changed or not. */
  synchronized void meet(String owner) {
    if (!Ties.isHelper(owner)) {
      touch(owner);
    } else if (all.add(owner)) {
      unread.add(owner);
    }
  }

  /** The owner has gained or lost this copy. What a lost one bore on must be read again too. */
  synchronized void noteChanged(String owner, KeptCopy copy) {
    touch(owner);
    copy.names().forEach(name -> follow(name, /* isTouched= */ true));
  }

  /** Once the store has the load's rows. */
  Set<String> owners() throws IOException {
    while (!unread.isEmpty() || users.isDue || offers.isDue) {
      while (!unread.isEmpty()) {
        List<String> owners = unread;
        unread = new ArrayList<>();
        for (String owner : owners) {
          read(owner);
        }
      }
      users.run().forEach(this::touch);
      offers.run().forEach(this::meet);
    }
    return all;
  }

  private void touch(String owner) {
    if (touched.add(owner)) {
      all.add(owner);
      unread.add(owner);
    }
  }

  private void read(String owner) throws IOException {
    boolean isTouched = touched.contains(owner);
    if (!RowStore.isShared(owner)) {
      follow(Ties.offeredBy(owner), isTouched);
    }
    for (KeptRow row : store.rowsOf(owner)) {
      row.refers().forEach(name -> follow(name, isTouched));
    }
  }

  private void follow(String name, boolean isTouched) {
    if (!Ties.patientIn(name).isEmpty()) {
      touch(Ties.patientIn(name));
    } else if (!Ties.isOffered(name)) {
      offers.add(Ties.counterpart(name));
    } else if (isTouched) {
      users.add(Ties.counterpart(name));
    }
  }
}
