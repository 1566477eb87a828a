package io.gridshed.cli;

public final class Main {
    private Main() {}
}
