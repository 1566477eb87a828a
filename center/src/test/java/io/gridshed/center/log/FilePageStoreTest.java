package io.gridshed.center.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FilePageStoreTest {
    @Test
    void survivesAnInterruptedReaderAndLeavesNoFile(@TempDir Path directory) {
        var store = new FilePageStore(directory);
        Supplier<ByteString> first = store.writePage(ByteString.copyFromUtf8("first"));
        Supplier<ByteString> second = store.writePage(ByteString.copyFromUtf8("second"));

        Thread.currentThread().interrupt();
        ByteString interruptedRead = first.get();
        assertThat(Thread.interrupted()).isTrue();
        Supplier<ByteString> third = store.writePage(ByteString.copyFromUtf8("third"));

        assertThat(interruptedRead.concat(second.get()).concat(third.get()).toStringUtf8())
                .isEqualTo("firstsecondthird");
        assertThat(directory).isEmptyDirectory();
    }
}
