package dev.tiller.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import dev.tiller.core.model.Device;
import dev.tiller.core.model.DeviceLimits;
import dev.tiller.worker.supervisor.process.Programs;
import dev.tiller.worker.supervisor.sandbox.DeviceNodes;
import dev.tiller.worker.wire.ExecSettings;
import dev.tiller.worker.wire.NvidiaGpu;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.xpath.XPath;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import javax.xml.xpath.XPathNodes;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.w3c.dom.Node;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;

/** Finds the devices that the worker offers. */
final class DeviceDetector {
  private static final Logger logger = LoggerFactory.getLogger(DeviceDetector.class);
  private static final String GPU_KIND = "gpu";
  private static final String CDI_DIRECTORIES = "/etc/cdi:/var/run/cdi";

  /** A restarted agent must renew its tasks' leases although the GPU driver hangs. */
  private static final int DETECTION_TIMEOUT_SECONDS = 10;

  private DeviceDetector() {}

  /** Adds the {@code configured} devices, and the detected GPUs unless their kind is configured. */
  static void addDevices(
      Map<String, List<Path>> configured, ExecSettings.Builder settings, DetectionCache cache)
      throws IOException {
    Map<String, NvidiaGpu> gpusByPath = detectGpus(settings.build(), cache);
    Set<String> paths = new HashSet<>();
    for (var entry : new TreeMap<>(configured).entrySet()) {
      for (Path path : entry.getValue()) {
        String realPath = resolveNode(path, settings.getRootless());
        if (!paths.add(realPath)) {
          throw new IOException("--device names %s twice".formatted(realPath));
        }
        settings.addDevices(Device.newBuilder().setKind(entry.getKey()).setPath(realPath));
      }
    }
    gpusByPath.forEach((path, gpu) -> {
      if (!configured.containsKey(GPU_KIND)
          && DeviceNodes.isDevice(Path.of(path))
          && paths.add(path)) {
        settings.addDevices(Device.newBuilder().setKind(GPU_KIND).setPath(path));
      }
      if (paths.contains(path)) {
        settings.putNvidiaGpus(path, gpu);
      }
    });
    if (paths.size() > DeviceLimits.MAX_DEVICE_COUNT) {
      throw new IOException(
          "a worker offers at most %d devices, not %d"
              .formatted(DeviceLimits.MAX_DEVICE_COUNT, paths.size()));
    }
    settings.addAllCdiDirectories(
        Splitter.on(':')
            .omitEmptyStrings()
            .split(System.getenv().getOrDefault("TILLER_CDI_DIRS", CDI_DIRECTORIES)));
  }

  private static String resolveNode(Path path, boolean isRootless) throws IOException {
    if (!DeviceNodes.isDevice(path)) {
      throw new IOException(
          "--device names %s, which is not a character or block device".formatted(path));
    }
    if (isRootless && !Files.isReadable(path) && !Files.isWritable(path)) {
      throw new IOException(
          "--device names %s, which the worker's user cannot open".formatted(path));
    }
    String realPath = path.toRealPath().toString();
    if (realPath.getBytes(UTF_8).length > DeviceLimits.MAX_PATH_BYTES) {
      throw new IOException(
          "--device names %s, which exceeds %d bytes"
              .formatted(realPath, DeviceLimits.MAX_PATH_BYTES));
    }
    return realPath;
  }

  /** For each kind with NVIDIA GPUs: their models, and the memory of the smallest. */
  static Map<String, String> listAttributes(ExecSettings settings) {
    Map<String, String> attributes = new TreeMap<>();
    for (String kind :
        settings.getDevicesList().stream().map(Device::getKind).distinct().toList()) {
      List<NvidiaGpu> gpus =
          settings.getDevicesList().stream()
              .filter(device -> device.getKind().equals(kind))
              .map(device -> settings.getNvidiaGpusMap().get(device.getPath()))
              .filter(Objects::nonNull)
              .toList();
      if (!gpus.isEmpty()) {
        attributes.put(
            "device.%s.model".formatted(kind),
            gpus.stream().map(NvidiaGpu::getModel).distinct().sorted().collect(joining(",")));
      }
      gpus.stream()
          .mapToLong(NvidiaGpu::getMemoryMib)
          .filter(memoryMib -> memoryMib > 0)
          .min()
          .ifPresent(memoryMib ->
              attributes.put("device.%s.memory_mib".formatted(kind), Long.toString(memoryMib)));
    }
    return attributes;
  }

  private static Map<String, NvidiaGpu> detectGpus(ExecSettings settings, DetectionCache cache) {
    Path program = Programs.findProgram(settings, "nvidia-smi").orElse(null);
    try {
      return parseGpus(cache.detectValue("the GPUs", () -> readReport(program)));
    } catch (IOException e) {
      if (program != null) {
        logger.warn("no GPU is detected, because {} failed: {}", program, e.getMessage());
      }
      return Map.of();
    }
  }

  /** An upgrade of the driver may remove {@code program} for a while. */
  private static String readReport(@Nullable Path program) throws IOException {
    if (program == null) {
      throw new IOException("nvidia-smi is not installed");
    }
    // The CSV form has no minor number, which names the device node.
    String report =
        Programs.runProgram(
            new ProcessBuilder(program.toString(), "-q", "-x"),
            new CompletableFuture<Boolean>()
                .completeOnTimeout(true, DETECTION_TIMEOUT_SECONDS, SECONDS));
    // An invalid report must not replace the earlier one.
    var _ = parseGpus(report);
    return report;
  }

  /** Returns the GPUs of a report of nvidia-smi, by the path of their device node. */
  static Map<String, NvidiaGpu> parseGpus(String xml) throws IOException {
    Map<String, NvidiaGpu> gpusByPath = new LinkedHashMap<>();
    try {
      var factory = DocumentBuilderFactory.newDefaultInstance();
      factory.setFeature("http://apache.org/xml/features/nonvalidating/load-external-dtd", false);
      Node document = factory.newDocumentBuilder().parse(new InputSource(new StringReader(xml)));
      XPath xpath = XPathFactory.newDefaultInstance().newXPath();
      for (Node gpu : xpath.evaluateExpression("/nvidia_smi_log/gpu", document, XPathNodes.class)) {
        Long memoryMib =
            Longs.tryParse(xpath.evaluate("fb_memory_usage/total", gpu).replace(" MiB", ""));
        gpusByPath.put(
            "/dev/nvidia" + xpath.evaluate("minor_number", gpu),
            NvidiaGpu.newBuilder()
                .setUuid(xpath.evaluate("uuid", gpu))
                .setModel(xpath.evaluate("product_name", gpu))
                .setMemoryMib(memoryMib == null ? 0 : memoryMib)
                .build());
      }
    } catch (ParserConfigurationException | SAXException | XPathExpressionException e) {
      throw new IOException("its report is invalid: " + e.getMessage(), e);
    }
    return gpusByPath;
  }
}
