package dev.tiller.worker.supervisor.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ImageUserTest {
  private final Path rootfs;

  ImageUserTest(@TempDir Path directory) throws IOException {
    rootfs = directory.resolve("rootfs");
    Files.createDirectories(rootfs.resolve("etc"));
    Files.writeString(
        rootfs.resolve("etc/passwd"),
        "# app:x:7:7\n+::::::\nroot:x:0:0::/root:/bin/sh\napp:x:101:102::/srv:/bin/sh\n");
    Files.writeString(
        rootfs.resolve("etc/group"),
        "wheel:x:10:root\napp:x:102:\nssl:x:103:apps,app\nweb:x:104:apps");
    Files.writeString(directory.resolve("users"), "app:x:999:999::/machine:/bin/sh\n");
  }

  @ParameterizedTest
  @CsvSource({
    "'', 0:0 [10] /root",
    "app, 101:102 [103] /srv",
    "101, 101:102 [103] /srv",
    "app:web, 101:104 [] /srv",
    "500, '500:0 [] '",
    "500:600, '500:600 [] '",
    ":ssl, 0:103 [] /root"
  })
  void imagesSettingIsResolved(String setting, String expected) throws IOException {
    ImageUser user = ImageUser.lookUpConfiguredUser(rootfs, setting);

    assertThat(
            "%s:%s %s %s"
                .formatted(
                    user.ids().userId(),
                    user.ids().groupId(),
                    user.supplementaryGroupIds(),
                    user.homeDirectory()))
        .isEqualTo(expected);
  }

  @Test
  void jobsUnlistedNumberIsAlsoItsGroup() throws IOException {
    assertThat(ImageUser.lookUpJobUser(rootfs, "500"))
        .isEqualTo(new ImageUser(new UserIds(500, 500), List.of(), ""));
  }

  @ParameterizedTest
  @CsvSource({
    "absent, /etc/passwd has no user absent",
    "app:absent, /etc/group has no group absent"
  })
  void unlistedNameIsRefused(String setting, String message) {
    assertThatIOException()
        .isThrownBy(() -> ImageUser.lookUpConfiguredUser(rootfs, setting))
        .withMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/users", "../../users", "..//..//users", "./up/./../users"})
  void linkStaysInTheImage(String target) throws IOException {
    Files.move(rootfs.resolve("etc/passwd"), rootfs.resolve("users"));
    Programs.runProgram(List.of("ln", "-s", target, "" + rootfs.resolve("etc/passwd")));
    Programs.runProgram(List.of("ln", "-s", "../../", "" + rootfs.resolve("etc/up")));

    assertThat(ImageUser.lookUpJobUser(rootfs, "app").ids()).isEqualTo(new UserIds(101, 102));
  }

  @Test
  void linkCycleIsRefused() throws IOException {
    Files.delete(rootfs.resolve("etc/passwd"));
    Files.createSymbolicLink(rootfs.resolve("etc/passwd"), Path.of("/etc/passwd"));

    assertThatIOException()
        .isThrownBy(() -> ImageUser.lookUpJobUser(rootfs, "app"))
        .withMessageContaining("too many levels");
  }
}
