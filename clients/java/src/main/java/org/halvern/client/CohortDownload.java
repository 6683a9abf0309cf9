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
import org.jspecify.annotations.Nullable;

/**
 * Saves an exported cohort once it is whole. Each attempt has a draft of its own, since one that
 * was given up may still be writing.
 */
final class CohortDownload implements HttpCalls.Receiver {
  private final Path zip;
  private final Path folder;
  private volatile @Nullable IOException localFailure;

  CohortDownload(Path zip) {
    this.zip = zip;
    this.folder = requireNonNull(zip.toAbsolutePath().getParent());
  }

  @Override
  public HttpReply receive(int status, InputStream body) throws IOException {
    if (status != 200) {
      return HttpReply.readAnswer(status, body);
    }
    try (body) {
      save(body);
    }
    return new HttpReply(status, MissingNode.getInstance());
  }

  @Override
  public void rethrowLocalFailure() {
    IOException failure = localFailure;
    if (failure != null) {
      throw new UncheckedIOException(failure);
    }
  }

  private void save(InputStream body) throws IOException {
    try (Draft draft = Draft.in(folder)) {
      try (OutputStream file = Files.newOutputStream(draft.path())) {
        body.transferTo(file);
      }
      // A zip's directory is at its end, so one that was cut does not open.
      new ZipFile(draft.path().toFile()).close();
      draft.cacheAs(zip);
    } catch (BodyStream.Failure | ZipException ofTheGateway) {
      throw ofTheGateway;
    } catch (IOException e) {
      // It is kept here, since the JDK may report the closing of the body in its place.
      localFailure = new IOException("cannot write to " + folder + ": " + e.getMessage(), e);
      throw e;
    }
  }
}
