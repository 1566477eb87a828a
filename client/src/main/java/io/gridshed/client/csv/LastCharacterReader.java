package io.gridshed.client.csv;

import java.io.IOException;
import java.io.Reader;

/** Remembers whether the text so far ends with a line break, which a CSV parser does not report. */
final class LastCharacterReader extends Reader {
    private final Reader source;
    private char lastCharacter = '\n';

    LastCharacterReader(Reader source) {
        this.source = source;
    }

    boolean hasUnterminatedLine() {
        return lastCharacter != '\n' && lastCharacter != '\r';
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int charCount = source.read(buffer, offset, length);
        if (charCount > 0) {
            lastCharacter = buffer[offset + charCount - 1];
        }
        return charCount;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
