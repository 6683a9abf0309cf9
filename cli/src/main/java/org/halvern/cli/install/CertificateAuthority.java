package org.halvern.cli.install;

import com.google.common.io.MoreFiles;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralNamesBuilder;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CRLHolder;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.halvern.node.auth.Trust;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.ConfigException;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;

/**
 * The cluster's own authority. It keeps its files, and those it issues, in the cluster's folder.
 */
public final class CertificateAuthority {
  private static final Duration AUTHORITY_LIFE = Duration.ofDays(3650);

  /** Apple's systems refuse a certificate that spans over 825 days, its backdating included. */
  private static final Duration NODE_LIFE = Duration.ofDays(458);

  /** So that a host whose clock is behind accepts a new certificate. */
  private static final Duration BACKDATING = Duration.ofDays(366);

  private final ClusterDirectory directory;
  private final X509CertificateHolder certificate;
  private final PrivateKey key;

  private CertificateAuthority(ClusterDirectory directory) throws IOException {
    this.directory = directory;
    this.certificate = read(certificateFile(directory), X509CertificateHolder.class);
    this.key =
        new JcaPEMKeyConverter().getPrivateKey(read(keyFile(directory), PrivateKeyInfo.class));
  }

  /** The folder's authority, which is made if the folder has never had one. */
  public static CertificateAuthority openOrCreate(ClusterDirectory directory, String clusterId)
      throws IOException, GeneralSecurityException {
    if (!Files.exists(certificateFile(directory))) {
      if (Files.exists(keyFile(directory))) {
        throw new ConfigException(
            "%s is missing, and no host would trust a new one. Copy it back from any host's bundle. If none was ever made, delete %s"
                .formatted(certificateFile(directory), keyFile(directory)));
      }
      KeyPair keys = newKeys();
      var name = new X500Name("CN=" + clusterId + ",O=Halvern");
      X509v3CertificateBuilder root =
          draft(name, name, keys, AUTHORITY_LIFE)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(
                  Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
      write(keyFile(directory), new JcaPKCS8Generator(keys.getPrivate(), null).generate());
      write(certificateFile(directory), sign(root, keys.getPrivate()));
    } else if (!Files.exists(keyFile(directory))) {
      throw new ConfigException(
          keyFile(directory) + " is missing; only the network operator's folder has it");
    }
    return new CertificateAuthority(directory);
  }

  /** Issues a node a new key and certificate, unless it has one for its present host. */
  public void ensureIssued(NodeConfig node) throws IOException, GeneralSecurityException {
    Path file = certificateFileOf(node);
    if (!Files.exists(file) || !namesOf(node).equals(namesIn(file))) {
      issue(node);
    }
  }

  private Path certificateFileOf(NodeConfig node) {
    Path file = directory.tlsDir().resolve(node.name() + ".crt");
    if (file.equals(certificateFile(directory))) {
      throw new ConfigException(
          file + " is the authority's, so give the node " + node.name() + " another name");
    }
    return file;
  }

  /** Replaces a node's key and certificate. */
  public void issue(NodeConfig node) throws IOException, GeneralSecurityException {
    KeyPair keys = newKeys();
    var purposes =
        new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder leaf =
        draft(certificate.getSubject(), subjectOf(node), keys, NODE_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, namesOf(node))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
    Path file = certificateFileOf(node);
    if (Files.exists(file)) {
      setAside(file); // A crash must not leave it beside the new key.
    }
    write(
        directory.tlsDir().resolve(node.name() + ".key"),
        new JcaPKCS8Generator(keys.getPrivate(), null).generate());
    write(file, sign(leaf, key));
  }

  /** Keeps a certificate only so that it can be revoked. */
  private void setAside(Path file) throws IOException {
    X509CertificateHolder old = read(file, X509CertificateHolder.class);
    write(replacedFolder().resolve(old.getSerialNumber().toString(16) + ".crt"), old);
    Files.delete(file);
  }

  /** Revokes every certificate of any node that is not one of these, and counts them. */
  public int revokeAllBut(List<NodeConfig> nodes) throws IOException, GeneralSecurityException {
    Predicate<X500Name> hasLeft = Predicate.not(subjectsOf(nodes)::contains);
    for (Path file : MoreFiles.listFiles(directory.tlsDir())) {
      if (MoreFiles.getFileExtension(file).equals("crt")
          && !file.equals(certificateFile(directory))
          && hasLeft.test(read(file, X509CertificateHolder.class).getSubject())) {
        Files.deleteIfExists(file.resolveSibling(MoreFiles.getNameWithoutExtension(file) + ".key"));
        setAside(file);
      }
    }
    List<Path> left = replacedOf(hasLeft);
    return left.isEmpty() ? 0 : revoke(left);
  }

  /** Revokes the certificates that these nodes had before their present ones, and counts them. */
  public int revokeReplaced(List<NodeConfig> nodes) throws IOException, GeneralSecurityException {
    return revoke(replacedOf(subjectsOf(nodes)::contains));
  }

  private List<Path> replacedOf(Predicate<X500Name> subjects) throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path replaced : MoreFiles.listFiles(Files.createDirectories(replacedFolder()))) {
      if (subjects.test(read(replaced, X509CertificateHolder.class).getSubject())) {
        found.add(replaced);
      }
    }
    return found;
  }

  private int revoke(List<Path> revoked) throws IOException, GeneralSecurityException {
    Date backdated = Date.from(Instant.now().minus(BACKDATING));
    var list = new X509v2CRLBuilder(certificate.getSubject(), backdated);
    list.setNextUpdate(certificate.getNotAfter());
    Path file = Trust.revocationFile(directory);
    if (Files.exists(file)) {
      list.addCRL(read(file, X509CRLHolder.class));
    }
    for (Path replaced : revoked) {
      X509CertificateHolder old = read(replaced, X509CertificateHolder.class);
      list.addCRLEntry(old.getSerialNumber(), backdated, CRLReason.superseded);
    }
    write(file, list.build(signer(key)));
    for (Path replaced : revoked) {
      Files.delete(replaced);
    }
    return revoked.size();
  }

  private Path replacedFolder() {
    return directory.secretsDir().resolve("replaced");
  }

  private static Set<X500Name> subjectsOf(List<NodeConfig> nodes) {
    return nodes.stream().map(CertificateAuthority::subjectOf).collect(Collectors.toSet());
  }

  private static X500Name subjectOf(NodeConfig node) {
    return new X500Name("CN=" + node.name());
  }

  /** Other nodes check the node's name, and HTTP clients its host's address or an alias. */
  private static GeneralNames namesOf(NodeConfig node) {
    List<String> addresses = new ArrayList<>(List.of(node.host().address()));
    if (node.role() == Role.GATEWAY) {
      addresses.addAll(node.host().aliases());
    }
    var names =
        new GeneralNamesBuilder().addName(new GeneralName(GeneralName.dNSName, node.name()));
    for (String address : addresses) {
      int kind = InetAddresses.isInetAddress(address) ? GeneralName.iPAddress : GeneralName.dNSName;
      names.addName(new GeneralName(kind, address));
    }
    return names.build();
  }

  private static GeneralNames namesIn(Path file) throws IOException {
    return GeneralNames.fromExtensions(
        read(file, X509CertificateHolder.class).getExtensions(), Extension.subjectAlternativeName);
  }

  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, KeyPair keys, Duration life)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(life)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException {
    return draft.build(signer(key));
  }

  private static ContentSigner signer(PrivateKey key) throws GeneralSecurityException {
    try {
      return new JcaContentSignerBuilder("SHA256withECDSA").build(key);
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static void write(Path file, Object keyOrCertificate) throws IOException {
    var text = new StringWriter();
    try (var pem = new JcaPEMWriter(text)) {
      pem.writeObject(keyOrCertificate);
    }
    ClusterDirectory.writePrivately(file, text.toString());
  }

  private static <T> T read(Path file, Class<T> type) throws IOException {
    try (Reader text = Files.newBufferedReader(file)) {
      Object found = new PEMParser(text).readObject();
      if (!type.isInstance(found)) {
        throw new ConfigException(file + " is damaged");
      }
      return type.cast(found);
    }
  }

  private static Path certificateFile(ClusterDirectory directory) {
    return Trust.authorityFile(directory);
  }

  private static Path keyFile(ClusterDirectory directory) {
    return directory.secretsDir().resolve("authority.key");
  }
}
