package dev.tiller.core.state.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.core.state.RandomAccessBytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredMessageTest {
  /** N1621. Each of these bytes is also a valid length, and a position takes more heap. */
  @ParameterizedTest
  @ValueSource(bytes = {0, 1, 'a'})
  void scanStopsEarlyInARangeOfOneRepeatedByte(byte value) {
    byte[] bytes = new byte[1 << 20];
    Arrays.fill(bytes, value);
    List<StoredMessage> messages = new ArrayList<>();

    assertThatThrownBy(() -> StoredMessage.scanMessages(RandomAccessBytes.wrap(bytes), 0, messages))
        .isInstanceOf(IOException.class);

    assertThat(messages).hasSizeLessThan(1000);
  }
}
