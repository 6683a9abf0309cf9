package org.halvern.node.auth;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.ConfigException;

/**
 * A node's certificate and the authorities it trusts, for both of its ports. The certificate's
 * subject is {@code CN=NODE}, and its alternative names hold the node's name and its host's
 * address.
 */
public record TlsMaterial(KeyManager keyManager, TrustManager trustManager) {
  private static final char[] NO_PASSWORD = {};

  /** Loads {@code NODE.key} (PKCS #8), {@code NODE.crt} and {@code ca.crt}. */
  public static TlsMaterial load(ClusterDirectory directory, String node) {
    Path folder = directory.tlsDir();
    try {
      return new TlsMaterial(
          keyManager(folder.resolve(node + ".key"), folder.resolve(node + ".crt")),
          trustManager(folder.resolve("ca.crt")));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new ConfigException(
          "the certificate of " + node + " cannot be loaded from " + folder + ": " + e);
    }
  }

  /** Trusts exactly the certificates in a PEM file. */
  public static TrustManager trustManager(Path authorities)
      throws IOException, GeneralSecurityException {
    KeyStore store = emptyStore();
    for (X509Certificate authority : certificates(authorities)) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return factory.getTrustManagers()[0];
  }

  public SSLContext sslContext() {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(new KeyManager[] {keyManager}, new TrustManager[] {trustManager}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK offers no TLS 1.3", e);
    }
  }

  private static KeyManager keyManager(Path keyFile, Path chainFile)
      throws IOException, GeneralSecurityException {
    X509Certificate[] chain = certificates(chainFile);
    String encoded = Files.readString(keyFile).replaceAll("-----[A-Z ]+-----", "");
    PrivateKey key =
        KeyFactory.getInstance(chain[0].getPublicKey().getAlgorithm())
            .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(encoded)));
    KeyStore store = emptyStore();
    store.setKeyEntry("node", key, NO_PASSWORD, chain);
    KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
    factory.init(store, NO_PASSWORD);
    return factory.getKeyManagers()[0];
  }

  private static X509Certificate[] certificates(Path file)
      throws IOException, GeneralSecurityException {
    try (InputStream in = Files.newInputStream(file)) {
      X509Certificate[] found =
          CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
              .map(X509Certificate.class::cast)
              .toArray(X509Certificate[]::new);
      if (found.length == 0) {
        throw new CertificateException(file + " holds no certificate");
      }
      return found;
    }
  }

  /** JKS, because PKCS #12 would stretch a password for a store that never leaves memory. */
  private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
