package org.halvern.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.halvern.model.Draft;

/**
 * Saves an exported cohort once it is whole. Each attempt has a draft of its own, since one that
 * was given up may still be writing.
 */
record CohortDownload(Path zip) implements HttpCalls.Receiver {
  /** The file could not be written, which no other gateway would mend. */
  static final class LocalFailure extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    LocalFailure(Path folder, IOException cause) {
      super(new IOException("cannot write to " + folder + ": " + cause.getMessage(), cause));
    }
  }

  @Override
  public HttpReply receive(int status, InputStream body) throws IOException {
    if (status != 200) {
      return HttpReply.readAnswer(status, body);
    }
    Path folder = requireNonNull(zip.toAbsolutePath().getParent());
    try (body;
        Draft draft = Draft.in(folder)) {
      try (OutputStream file = Files.newOutputStream(draft.path())) {
        body.transferTo(file);
      }
      // A zip's directory is at its end, so one that was cut does not open.
      new ZipFile(draft.path().toFile()).close();
      draft.cacheAs(zip);
    } catch (BodyStream.Failure | ZipException ofTheGateway) {
      throw ofTheGateway;
    } catch (IOException e) {
      throw new LocalFailure(folder, e);
    }
    return new HttpReply(status, MissingNode.getInstance());
  }
}
