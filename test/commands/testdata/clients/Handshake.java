import java.io.FileInputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Prints the HTTP status of a server's root path. Arguments: ADDRESS ANCHOR */
public class Handshake {
  public static void main(String[] arguments) throws Exception {
    var store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setCertificateEntry("anchor", CertificateFactory.getInstance("X.509").generateCertificate(new FileInputStream(arguments[1])));
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    var context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    var request = HttpRequest.newBuilder(URI.create("https://" + arguments[0])).build();
    System.out.println(HttpClient.newBuilder().sslContext(context).build().send(request, HttpResponse.BodyHandlers.discarding()).statusCode());
  }
}
