package org.halvern.cli.common;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.halvern.client.HalvernClient;
import org.halvern.formats.vocabulary.VocabularyFile;
import org.halvern.model.Refusal;
import org.halvern.model.Vocabulary;

/** Fetches the network's vocabulary from a gateway. */
public final class NetworkVocabulary {
  private NetworkVocabulary() {}

  /** The file is mapped, and so outlives its name. */
  public static VocabularyFile fetch(HalvernClient client, long version) throws IOException {
    Path file = Files.createTempFile("halvern-vocabulary", null);
    try (InputStream packed = client.downloadFromGateway("/v1/vocabularies/" + version)) {
      return VocabularyFile.unpack(packed, file);
    } finally {
      Files.delete(file);
    }
  }

  /** An empty one if the network has none. */
  public static Vocabulary newest(HalvernClient client) throws IOException {
    try {
      long version = client.callGateway("GET", "/v1/vocabularies", null).path("version").asLong();
      return version == 0 ? _ -> List.of() : fetch(client, version);
    } catch (Refusal refusal) {
      throw new Refusal(
          refusal.code(),
          "visits cannot be classed: the folder has no concept_ancestor, and the network's vocabulary could not be read ("
              + refusal.getMessage()
              + "). Try again, or name a folder that has one with --concepts");
    }
  }
}
