package org.halvern.cli.load;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Enums;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.halvern.client.SiteSource;
import org.halvern.formats.kept.SourceFolder;
import org.halvern.formats.source.LoadOrder.PatientIds;
import org.halvern.model.Draft;
import org.halvern.model.Refusal;

/**
 * A source's choice of {@code --ids}, which its site and the loading folder both remember, since
 * either may be lost. The folder's file lies beside the kept rows, so that it outlasts an unload.
 *
 * @param all the folder of all sources
 */
record RememberedIds(Path all, SiteSource source, PrintWriter err) {
  private static final String VERSION = "1 ";

  /** That of another source at the same site. */
  RememberedIds of(String other) {
    return new RememberedIds(all, source.sibling(other), err);
  }

  /** Refuses if the two disagree, since nothing shows which of them went back in time. */
  PatientIds choice() throws IOException {
    SiteSource.State site = source.state();
    PatientIds here = read();
    if (here == PatientIds.UNSAID && site.ids() != PatientIds.LOCAL && Files.isWritable(rows())) {
      // Release 0.4 noted it only with the rows.
      try (var kept = new KeptSource(rows(), err)) {
        here = kept.hadLocalIds() ? PatientIds.LOCAL : here;
      }
    }
    if (here == PatientIds.UNSAID) {
      return site.ids();
    } else if (site.generation() > 0
        && (here == PatientIds.LOCAL) != (site.ids() == PatientIds.LOCAL)) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          ("the source %s was last loaded from this folder with --ids %s, and site %s remembers"
                  + " otherwise. That is so after a restore, or a load from another folder. Give --ids"
                  + " to say which is right. Nothing was saved")
              .formatted(
                  source.name(), here == PatientIds.LOCAL ? "local" : "network", source.site()));
    }
    return here;
  }

  /** The site has saved a load with this choice. */
  void remember(PatientIds choice) throws IOException {
    PatientIds before = read();
    if (choice == PatientIds.UNSAID || choice == before) {
      return;
    }
    try (Draft draft = Draft.in(SourceFolder.createPrivately(requireNonNull(rows().getParent())))) {
      Files.writeString(draft.path(), VERSION + choice.name());
      draft.saveAs(file());
    } catch (FileSystemException e) {
      // Event files may be loaded by a user who can only read the cluster's folder.
      err.printf(
          "%s cannot be written, so only the site remembers --ids. Give it with every load.%n",
          file());
    }
  }

  private PatientIds read() throws IOException {
    if (!Files.isReadable(file())) {
      return PatientIds.UNSAID;
    }
    String text = Files.readString(file());
    String name = text.startsWith(VERSION) ? text.substring(VERSION.length()) : "";
    return Enums.getIfPresent(PatientIds.class, name)
        .toJavaUtil()
        .orElseThrow(
            () ->
                new Refusal(
                    Refusal.Kind.BAD_INPUT,
                    file() + " is damaged, or of a later release; delete it, and give --ids"));
  }

  private Path rows() {
    return KeptSource.pathOf(all, source.site(), source.name());
  }

  private Path file() {
    return rows().resolveSibling("." + rows().getFileName() + ".ids");
  }
}
