package io.gridshed.cli.interoperability;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExampleChecksTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "black --check --diff",
                "flake8 --max-line-length=88",
                "mypy --strict --cache-dir=target/mypy",
                "unittest discover"
            })
    void passesTheFormatterLintersAndUnitTests(String tool, @TempDir Path outputDirectory) throws Exception {
        ChildProcess.runCommand(
                outputDirectory,
                ImmutableList.<String>builder()
                        .add(ExampleDevice.PYTHON, "-m")
                        .addAll(Splitter.on(' ').split(tool))
                        .add(ExampleDevice.SCRIPT.getParent().toString())
                        .build());
    }
}
