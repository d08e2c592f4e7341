import java.io.File;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.transforms.Transformation;

/**
 * A transformation that throws on one record of a table, when a file of that table's name appears.
 * Under errors.tolerance=all, Connect drops that record and carries on.
 */
public class Fussy implements Transformation<SourceRecord> {
  private String folder;

  @Override
  public void configure(Map<String, ?> settings) {
    folder = (String) settings.get("folder");
  }

  @Override
  public SourceRecord apply(SourceRecord record) {
    String table = record.topic().substring(record.topic().lastIndexOf('.') + 1);
    if (record.value() instanceof Struct value && new File(folder, table).delete()) {
      System.out.println("Dropped " + value);
      throw new DataException("cannot transform this record");
    }
    return record;
  }

  @Override
  public ConfigDef config() {
    return new ConfigDef();
  }

  @Override
  public void close() {}
}
