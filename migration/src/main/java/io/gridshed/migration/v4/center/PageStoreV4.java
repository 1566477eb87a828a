package io.gridshed.migration.v4.center;

import com.google.protobuf.ByteString;
import java.util.function.Supplier;

/** Holds the immutable pages of the state that grows with every request. They need not outlive the process. */
@FunctionalInterface
public interface PageStoreV4 {
    PageStoreV4 IN_MEMORY = content -> () -> content;

    /** Stores {@code content}, and returns a function with which any thread can read it. */
    Supplier<ByteString> writePage(ByteString content);
}
