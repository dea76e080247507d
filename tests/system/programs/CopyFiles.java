import java.io.FileInputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.zip.CRC32;

/** Reads, copies, maps and locks the files of the working directory with Java's standard library. */
public class CopyFiles {
  public static void main(String[] arguments) throws IOException {
    Path copy = Files.copy(Path.of("data.bin"), Path.of("copy.bin"), StandardCopyOption.COPY_ATTRIBUTES);
    System.out.println(Files.size(copy) + " " + Files.getLastModifiedTime(copy));
    Files.move(copy, Path.of("tree/copy.bin"), StandardCopyOption.ATOMIC_MOVE);

    try (var source = FileChannel.open(Path.of("database.db"));
        var target = FileChannel.open(Path.of("copy.db"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var lock = target.lock()) {
      for (long offset = 0; offset < source.size(); ) offset += source.transferTo(offset, source.size(), target);
      target.force(true);
    }
    try (var text = FileChannel.open(Path.of("text.txt"))) {
      var checksum = new CRC32();
      checksum.update(text.map(FileChannel.MapMode.READ_ONLY, 0, text.size()));
      System.out.println(checksum.getValue());
    }
    try (var stream = new FileInputStream("tree/first.bin"); var paths = Files.walk(Path.of("tree"))) {
      System.out.println(stream.available() + " " + Arrays.hashCode(stream.readAllBytes()));
      paths.sorted().forEach(System.out::println);
    }
  }
}
