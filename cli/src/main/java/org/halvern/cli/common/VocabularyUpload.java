package org.halvern.cli.common;

import static org.halvern.cli.common.HalvernCommand.counted;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;
import org.halvern.client.HalvernClient;
import org.halvern.formats.Notation;
import org.halvern.formats.omop.OmopVocabulary;
import org.halvern.formats.vocabulary.VocabularyFile;

/** Makes the vocabulary of an OMOP folder the network's. */
public final class VocabularyUpload {
  private VocabularyUpload() {}

  public static void load(
      HalvernClient client, Path folder, Notation notation, PrintWriter out, PrintWriter err)
      throws IOException {
    Path packed = Files.createTempFile("halvern-vocabulary", null);
    try {
      pack(folder, notation, packed, err);
      JsonNode loaded;
      try (var _ = ProgressDisplay.of(err, "Saving", ProgressDisplay.UNKNOWN)) {
        loaded =
            client.uploadToGateway(
                "/v1/vocabularies", VocabularyFile.MEDIA_TYPE, body -> Files.copy(packed, body));
      }
      out.printf(
          "Vocabulary version %d: %s, %s.%n",
          loaded.required("version").asLong(),
          counted(loaded.required("codes").asLong(), "code"),
          counted(loaded.required("links").asLong(), "link"));
    } finally {
      Files.delete(packed);
    }
  }

  private static void pack(Path folder, Notation notation, Path packed, PrintWriter err)
      throws IOException {
    try (var progress = ProgressDisplay.of(err, "Reading rows", ProgressDisplay.UNKNOWN);
        OutputStream out = new GZIPOutputStream(Files.newOutputStream(packed), 1 << 16)) {
      OmopVocabulary.Contents contents = OmopVocabulary.read(folder, notation, progress::add);
      contents.vocabulary().writeTo(out);
      if (!contents.hasHierarchy()) {
        err.println("There is no concept_ancestor.csv, so codes get names but UNDER is refused.");
      } else if (contents.unlistedConcepts() > 0) {
        err.printf(
            "The tables of links name %s that concept lacks; each has the code OMOP:<concept_id>.%n",
            counted(contents.unlistedConcepts(), "concept"));
      }
    }
  }
}
