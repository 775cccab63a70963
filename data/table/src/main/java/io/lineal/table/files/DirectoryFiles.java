package io.lineal.table.files;

import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Consecutive data files of one directory, without partition values.
 *
 * @param relativePath empty, or ends with a slash; see {@link FileLister.ListedFile}
 */
record DirectoryFiles(String relativePath, FileList files) {
  static List<DirectoryFiles> groupFiles(List<FileLister.ListedFile> files) {
    List<DirectoryFiles> groups = new ArrayList<>();
    FileList.Builder builder = new FileList.Builder();
    for (int index = 0; index < files.size(); index++) {
      Store.ObjectInfo object = files.get(index).object();
      builder.addFile(new InputFile(object.uri(), object.size(), object.version(), Map.of()));
      String path = files.get(index).getDirectoryPath();
      if (index + 1 == files.size() || !files.get(index + 1).getDirectoryPath().equals(path)) {
        groups.add(new DirectoryFiles(path, builder.buildList()));
        builder = new FileList.Builder();
      }
    }
    return groups;
  }

  void checkFiles(Consumer<String> fileCheck) {
    files.streamFiles().forEach(file -> fileCheck.accept(file.uri()));
  }

  Stream<FileLister.ListedFile> streamListedFiles() {
    return files
        .streamFiles()
        .map(file -> describeEntry(file.uri(), relativePath + Uris.getFileName(file.uri())));
  }

  /** Returns an entry of which only the names are valid. */
  static FileLister.ListedFile describeEntry(String uri, String relativePath) {
    return new FileLister.ListedFile(new Store.ObjectInfo(uri, 0, "", 0), relativePath);
  }
}
