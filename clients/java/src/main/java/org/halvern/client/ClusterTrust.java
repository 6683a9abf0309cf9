package org.halvern.client;

import java.io.IOException;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.halvern.node.auth.Trust;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.ConfigException;
import org.halvern.node.config.FileWatch;
import org.jspecify.annotations.Nullable;

/** Trusts a cluster's authority alone, less what its folder says is revoked by now. */
final class ClusterTrust {
  private final ClusterDirectory directory;
  private final FileWatch files;
  private @Nullable SSLContext context;

  ClusterTrust(ClusterDirectory directory) {
    this.directory = directory;
    files = new FileWatch(Trust.authorityFile(directory), Trust.revocationFile(directory));
  }

  synchronized SSLContext context() {
    if (files.hasChanged() || context == null) {
      // If the new files cannot be read, the old trust must not live on.
      context = null;
      context = load();
    }
    return context;
  }

  private SSLContext load() {
    try {
      SSLContext tls = SSLContext.getInstance("TLSv1.3");
      tls.init(null, new TrustManager[] {Trust.load(directory)}, null);
      return tls;
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigException(
          "the cluster's authority cannot be read from " + directory.tlsDir() + ": " + e);
    }
  }
}
