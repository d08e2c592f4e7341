import io.ledgerwatch.api.*;
import io.ledgerwatch.api.kit.BlockingStore;
import java.io.File;
import java.util.List;

/** The entry point. The endpoint is a folder, and the prefix names a file in it. */
public class FileAdapter implements StoreAdapter {
  public String name() {
    return "file";
  }

  public Store open(StoreSettings settings) {
    FileCopy copy = new FileCopy(new FileDb(file(settings).getPath()));
    return new BlockingStore(List.of(copy), copy, 1);
  }

  public List<String> claim(StoreSettings settings, Needs needs) {
    if (file(settings).length() > 0) {
      throw new IllegalArgumentException(file(settings) + " holds data; run `ledgerwatch clean`");
    }
    return List.of("this store never syncs its file, and keeps all history in memory");
  }

  public void remove(StoreSettings settings) {
    file(settings).delete();
  }

  private static File file(StoreSettings settings) {
    return new File(settings.endpoints().get(0), settings.prefix() + ".commits");
  }
}
