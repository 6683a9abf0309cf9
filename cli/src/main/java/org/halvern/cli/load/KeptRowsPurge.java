package org.halvern.cli.load;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.halvern.client.HalvernClient;
import org.halvern.client.WithdrawalsClient;
import org.halvern.formats.fhir.ErasedResources;
import org.halvern.formats.kept.KeptRow;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.kept.SourceFolder;
import org.halvern.model.Withdrawals;

/**
 * Takes erased patients out of the kept rows of all sources.
 *
 * @param all the folder of all sources
 * @param site any that the token may write to
 */
record KeptRowsPurge(HalvernClient client, Path all, String site) {
  void run() throws IOException {
    List<Path> sources = new ArrayList<>();
    for (Path ofSite : ownFoldersIn(all)) {
      sources.addAll(ownFoldersIn(ofSite));
    }
    Withdrawals list =
        sources.isEmpty() ? Withdrawals.NONE : new WithdrawalsClient(client).erasedAt(site);
    for (Path source : list.id().erased() == 0 ? List.<Path>of() : sources) {
      try (SourceFolder folder = SourceFolder.lock(source, KeptRowsPurge::giveUp)) {
        folder.rewrite(store -> rowsLeft(store, list));
      } catch (CancellationException _) {
        // The load that has the folder purges it when it ends.
      }
    }
  }

  private static void giveUp() {
    throw new CancellationException();
  }

  static Map<String, List<KeptRow>> rowsLeft(RowStore store, Withdrawals list) throws IOException {
    Predicate<String> isErased = KeptSource.erasedIn(store.notes(), list);
    if (!"FHIR".equals(store.notes().get(KeptSource.FORMAT))) {
      return Maps.toMap(store.patientsEverListed(isErased), _ -> List.of());
    }
    // A new count also drops the outdated rows, of which any may name an erased patient.
    store.notes().put(KeptSource.ERASURES, Integer.toString(list.id().erased()));
    return ErasedResources.rowsLeft(store, isErased);
  }

  /** Only the user who loaded a source can open its folder. */
  private static List<Path> ownFoldersIn(Path folder) throws IOException {
    if (!Files.isReadable(folder) || !Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.filter(Files::isDirectory).filter(Files::isWritable).toList();
    }
  }
}
