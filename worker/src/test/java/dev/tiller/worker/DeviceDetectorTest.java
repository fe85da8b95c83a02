package dev.tiller.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.core.model.Device;
import dev.tiller.worker.wire.ExecSettings;
import dev.tiller.worker.wire.NvidiaGpu;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeviceDetectorTest {
  private static final String REPORT =
      """
      <?xml version="1.0" ?>
      <!DOCTYPE nvidia_smi_log SYSTEM "nvsmi_device_v12.dtd">
      <nvidia_smi_log>
        <gpu id="00000000:19:00.0">
          <product_name>NVIDIA H200</product_name>
          <mig_devices><mig_device><fb_memory_usage><total>9 MiB</total></fb_memory_usage></mig_device></mig_devices>
          <uuid>GPU-a</uuid>
          <minor_number>3</minor_number>
          <fb_memory_usage><total>143771 MiB</total></fb_memory_usage>
          <bar1_memory_usage><total>262144 MiB</total></bar1_memory_usage>
        </gpu>
        <gpu id="00000000:3B:00.0">
          <product_name>NVIDIA L4</product_name>
          <uuid>GPU-b</uuid>
          <minor_number>0</minor_number>
          <fb_memory_usage><total>23034 MiB</total></fb_memory_usage>
        </gpu>
      </nvidia_smi_log>
      """;

  @Test
  void gpusAreNamedByTheirMinorNumbersAndDescribedByAttributes() throws IOException {
    Map<String, NvidiaGpu> gpus = DeviceDetector.parseGpus(REPORT);
    ExecSettings.Builder settings = ExecSettings.newBuilder().putAllNvidiaGpus(gpus);
    gpus.keySet()
        .forEach(path -> settings.addDevices(Device.newBuilder().setKind("gpu").setPath(path)));

    assertThat(gpus.keySet()).containsExactly("/dev/nvidia3", "/dev/nvidia0");
    assertThat(gpus.get("/dev/nvidia3"))
        .isEqualTo(
            NvidiaGpu.newBuilder()
                .setUuid("GPU-a")
                .setModel("NVIDIA H200")
                .setMemoryMib(143_771)
                .build());
    assertThat(DeviceDetector.listAttributes(settings.build()))
        .isEqualTo(
            Map.of("device.gpu.model", "NVIDIA H200,NVIDIA L4", "device.gpu.memory_mib", "23034"));
  }

  @Test
  void oneNodeCannotBeOfferedTwice(@TempDir Path directory) throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("/dev/full"));
    var devices = Map.of("gpu", List.of(Path.of("/dev/full")), "fpga", List.of(link));

    assertThatThrownBy(() ->
            DeviceDetector.addDevices(
                devices,
                ExecSettings.newBuilder(),
                new DetectionCache(directory.resolve("cache"), false)))
        .hasMessage("--device names /dev/full twice");
  }

  @Test
  void regularFileIsNoDevice(@TempDir Path directory) throws IOException {
    var devices = Map.of("gpu", List.of(Files.createFile(directory.resolve("file"))));

    assertThatThrownBy(() ->
            DeviceDetector.addDevices(
                devices,
                ExecSettings.newBuilder(),
                new DetectionCache(directory.resolve("cache"), false)))
        .hasMessageEndingWith("which is not a character or block device");
  }
}
