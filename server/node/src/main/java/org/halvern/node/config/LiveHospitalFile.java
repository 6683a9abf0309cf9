package org.halvern.node.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The hospital's file as a running replica obeys it. A faulty file may have been meant to pause the
 * replica, so it does that, and the last good proxy and tokens stay in force.
 */
public final class LiveHospitalFile {
  private static final Logger LOG = LoggerFactory.getLogger(LiveHospitalFile.class);

  private final Path file;
  private final FileWatch watch;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile Optional<HospitalFile> settings;
  private volatile Optional<String> problem = Optional.empty();

  /**
   * Reads the file, if there is one.
   *
   * @throws ConfigException naming the line at fault
   */
  public LiveHospitalFile(Path file) {
    this.file = file;
    this.watch = new FileWatch(file);
    this.settings = HospitalFile.read(file);
  }

  public HospitalFile current() {
    return settings.orElse(HospitalFile.NONE);
  }

  public boolean exists() {
    return settings.isPresent();
  }

  public String name() {
    return String.valueOf(file.getFileName());
  }

  /** What is wrong with the file on disk. */
  public Optional<String> problem() {
    return problem;
  }

  /** The listener runs once other settings are in force, and must not block. */
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Reads the file again if it has changed. A node calls this every second. */
  public synchronized void refresh() {
    // Mending a file's permissions leaves its stamp as it was.
    if (!watch.hasChanged() && problem.isEmpty()) {
      return;
    }
    HospitalFile before = current();
    try {
      settings = HospitalFile.read(file);
      problem = Optional.empty();
      LOG.info(exists() ? "Read {}" : "{} is gone", name());
    } catch (ConfigException e) {
      // Those who query are told this reason, so it quotes nothing from the file.
      Optional<String> reason = Optional.of("its hospital's file has an error");
      settings = Optional.of(new HospitalFile(before.proxy(), reason, before.tokenHashes()));
      Optional<String> found = Optional.of("paused until this is mended: " + e.getMessage());
      if (!found.equals(problem)) {
        LOG.warn(found.get());
      }
      problem = found;
    }
    if (!current().equals(before)) {
      listeners.forEach(Runnable::run);
    }
  }
}
