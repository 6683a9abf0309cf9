import java.nio.file.Path;
import java.util.List;
import org.halvern.client.HalvernClient;
import org.halvern.client.QueryRequest;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.node.config.ClusterDirectory;

/** Takes a cluster's folder, and a query with its snapshot or else a site. Makes a call for each line. */
void main(String[] args) throws Exception {
  var directory = new ClusterDirectory(Path.of(args[0]));
  try (var client = HalvernClient.forCluster(directory, directory.readConfig(), System.getenv("HALVERN_TOKEN"))) {
    while (IO.readln() != null) {
      try {
        if (args.length == 3) {
          IO.println(client.query(QueryRequest.of(args[1]).atSnapshot(args[2])).requireComplete().count());
        } else {
          // It is logged and acknowledged like any write, and changes no cohort.
          client.write(args[1], List.of(Event.retraction("never-written-" + System.nanoTime(), 2)));
          IO.println("saved");
        }
      } catch (Refusal refusal) {
        IO.println(refusal.getMessage());
      }
    }
  }
}
