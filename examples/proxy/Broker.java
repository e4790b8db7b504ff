import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;

/** Appends, reads and subscribes through `chainlog proxy`. Usage: java Broker.java STATE_DIRECTORY */
public class Broker {
  static final HttpClient CLIENT = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  static HttpRequest.Builder buildRequest(Path stateDirectory, String target) throws IOException {
    return HttpRequest.newBuilder(URI.create(Files.readString(stateDirectory.resolve("url")) + "/v1/" + target))
        .header("Authorization", "Bearer " + Files.readString(stateDirectory.resolve("token")));
  }

  static String readFirstLine(HttpRequest.Builder request) throws IOException, InterruptedException {
    var response = CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofLines());
    try (var lines = response.body()) {
      String line = lines.findFirst().orElseThrow();
      if (response.statusCode() != 200) throw new IOException(line);
      return line;
    }
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);

    // A second run gets the same receipt, because of the idempotency key.
    String event = """
        {"key": "MSKU9070323", "type": "loaded", "payload": {"holder": "Maersk"}}""";
    String receipt = readFirstLine(buildRequest(directory, "append?shard=nl/rtm")
        .header("Idempotency-Key", "booking-2").POST(HttpRequest.BodyPublishers.ofString(event)));
    System.out.println(receipt);

    // The JDK has no JSON parser; a real program uses its own.
    String position = receipt.replaceFirst(".*\"position\":(\\d+).*", "$1");
    String row = readFirstLine(buildRequest(directory, "get?shard=nl/rtm&key=MSKU9070323&min_position=" + position));
    System.out.println(row);

    if (row.contains("\"customs_hold\":true")) throw new IllegalStateException("MSKU9070323 has an open hold; no gate_out was sent");

    // If another event has followed the row, such as a hold, this gets status 412 and is not saved.
    String gateOut = """
        {"key": "MSKU9070323", "type": "gate_out", "if_last_position": %s}"""
        .formatted(row.replaceFirst(".*?\"if_last_position\":(\\d+).*", "$1"));
    System.out.println(readFirstLine(buildRequest(directory, "append?shard=nl/rtm").POST(HttpRequest.BodyPublishers.ofString(gateOut))));

    // A real subscriber reads every line, and reconnects with after=POSITION:CHAIN_HASH of the last.
    System.out.println(readFirstLine(buildRequest(directory, "subscribe?shard=nl/rtm&from=" + position)));
  }
}
