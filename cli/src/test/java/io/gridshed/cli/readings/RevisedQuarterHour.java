package io.gridshed.cli.readings;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Seeded files with revisions of the three 5-minute values of one quarter hour. An odd revision withdraws its value. */
final class RevisedQuarterHour {
    private static final int PART_COUNT = 3;

    private final Random random;
    private final String meterId;
    private final Instant start;

    /** By part, in the accepted files. 0 for none. */
    private final int[] newestRevisions = new int[PART_COUNT];

    private int fileCount;

    /** @param revisions by part; 0 for one that the file lacks */
    record Upload(String rows, List<Integer> revisions) {}

    RevisedQuarterHour(int seed, String meterId, Instant start) {
        random = new Random(seed);
        this.meterId = meterId;
        this.start = start;
    }

    Upload createUpload() {
        int baseRevision = 2 + fileCount++ / 2 * 2;
        int[] revisions = new int[PART_COUNT];
        int kind = random.nextInt(6);
        if (kind == 0) {
            revisions[random.nextInt(PART_COUNT)] = baseRevision + 1 + 2 * random.nextInt(3);
        } else if (kind == 1) {
            Arrays.fill(revisions, baseRevision + 2 * random.nextInt(3));
        } else {
            Arrays.setAll(revisions, _ -> baseRevision + 2 * random.nextInt(3));
        }
        String rows = kind == 1
                ? "%s,%s,900,%d,A,%d".formatted(meterId, start, sumWattHours(revisions), revisions[0])
                : IntStream.range(0, PART_COUNT)
                        .filter(part -> revisions[part] > 0)
                        .mapToObj(part -> "%s,%s,300,%s,A,%d"
                                .formatted(
                                        meterId,
                                        start.plusSeconds(300L * part),
                                        kind == 0 ? "" : computeWattHours(part, revisions[part]),
                                        revisions[part]))
                        .collect(Collectors.joining("\n"));
        return new Upload(rows, Arrays.stream(revisions).boxed().toList());
    }

    /** Returns whether no part of {@code upload} is older, and one is newer than all, or none is newer. Such a file needs no operator. */
    boolean isOrdered(Upload upload) {
        int highestRevision = Arrays.stream(newestRevisions).max().orElseThrow();
        return IntStream.range(0, PART_COUNT).allMatch(part -> upload.revisions.get(part) <= newestRevisions[part])
                || (IntStream.range(0, PART_COUNT).allMatch(part -> upload.revisions.get(part) >= newestRevisions[part])
                        && upload.revisions.stream().anyMatch(revision -> revision > highestRevision));
    }

    void acceptUpload(Upload upload) {
        Arrays.setAll(newestRevisions, part -> Math.max(newestRevisions[part], upload.revisions.get(part)));
    }

    /** Returns the sum of the newest revision of each part, or no value if one is missing. */
    List<Integer> listExpectedValues() {
        return Arrays.stream(newestRevisions).allMatch(revision -> revision > 0 && revision % 2 == 0)
                ? List.of(sumWattHours(newestRevisions))
                : List.of();
    }

    private static int sumWattHours(int[] revisions) {
        return IntStream.range(0, PART_COUNT)
                .map(part -> computeWattHours(part, revisions[part]))
                .sum();
    }

    /** Each combination of revisions below 100 has another sum. */
    private static int computeWattHours(int part, int revision) {
        return revision * Math.powExact(100, part);
    }
}
