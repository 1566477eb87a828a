package io.gridshed.cli.results;

/** A defect in audited material. The message starts with the file and, where there is one, the line. */
final class AuditFinding extends RuntimeException {
    AuditFinding(Object location, String defect) {
        super(location + ": " + defect);
    }
}
