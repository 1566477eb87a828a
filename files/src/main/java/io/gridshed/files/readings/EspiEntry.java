package io.gridshed.files.readings;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.gridshed.files.csv.Timestamps;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.settlement.premises.SeriesValues;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/** One Atom entry of a Green Button feed, reduced to what determines its readings. */
final class EspiEntry {
    static final int FIELDS_PER_READING = 5;
    private static final Set<String> TYPES = Set.of("UsagePoint", "MeterReading", "ReadingType", "IntervalBlock");
    private static final Set<String> NUMBERS = Set.of(
            "kind",
            "uom",
            "powerOfTenMultiplier",
            "flowDirection",
            "accumulationBehaviour",
            "commodity",
            "intervalLength",
            "defaultQuality");
    /** Estimated, interpolated, questionable, projected, mixed and normalized. */
    private static final Set<Integer> ESTIMATED_QUALITIES = Set.of(8, 9, 10, 12, 13, 15);

    private static final int MAX_READING_COUNT = 1_000_000;
    private static final int MAX_LINK_COUNT = 100_000;

    final long lineNumber;
    final List<String> relatedLinks = new ArrayList<>();
    /** Of each reading: its line, start, duration, value, and 1 for an estimate. An absent field is NaN. */
    final DoubleArrayList readings = new DoubleArrayList(0);

    String type = "";
    String selfLink = "";
    String upLink = "";
    long updatedSeconds;
    private final Map<String, Integer> numbers = new HashMap<>();

    /** Consumes the element at which {@code xml} is. */
    EspiEntry(XMLStreamReader xml) throws XMLStreamException {
        lineNumber = xml.getLocation().getLineNumber();
        double blockStart = Double.NaN;
        for (String name = nextElement(xml, "entry"); name != null; name = nextElement(xml, "entry")) {
            type = type.isEmpty() && TYPES.contains(name) ? name : type;
            switch (name) {
                case "link" -> readLink(xml);
                case "updated" ->
                    updatedSeconds = readTimeSeconds(xml.getElementText().strip());
                case "start" -> blockStart = type.equals("IntervalBlock") ? readNumber(xml) : blockStart;
                case "IntervalReading" -> {
                    readInterval(xml, blockStart);
                    blockStart = Double.NaN;
                }
                default -> {
                    double number = !type.isEmpty() && NUMBERS.contains(name) ? readNumber(xml) : Double.NaN;
                    if (!Double.isNaN(number)) {
                        numbers.putIfAbsent(name, (int) number);
                    }
                }
            }
            if (readings.size() > MAX_READING_COUNT * FIELDS_PER_READING || relatedLinks.size() > MAX_LINK_COUNT) {
                throw new XMLStreamException(
                        "an entry has more than %d readings or %d links".formatted(MAX_READING_COUNT, MAX_LINK_COUNT),
                        xml.getLocation());
            }
        }
    }

    int getNumber(String name, int defaultValue) {
        return numbers.getOrDefault(name, defaultValue);
    }

    static boolean isEstimate(int quality) {
        return ESTIMATED_QUALITIES.contains(quality);
    }

    private void readLink(XMLStreamReader xml) {
        String link = CharMatcher.is('/').trimFrom(Strings.nullToEmpty(xml.getAttributeValue(null, "href")));
        switch (Strings.nullToEmpty(xml.getAttributeValue(null, "rel"))) {
            case "self" -> selfLink = link;
            case "up" -> upLink = link;
            default -> relatedLinks.add(link);
        }
    }

    /** @param defaultStart the block's start for its first reading */
    private void readInterval(XMLStreamReader xml, double defaultStart) throws XMLStreamException {
        double[] fields = {xml.getLocation().getLineNumber(), defaultStart, Double.NaN, Double.NaN, Double.NaN};
        for (String name = nextElement(xml, "IntervalReading");
                name != null;
                name = nextElement(xml, "IntervalReading")) {
            switch (name) {
                case "start" -> fields[1] = readNumber(xml);
                case "duration" -> fields[2] = readNumber(xml);
                case "value" -> fields[3] = readNumber(xml);
                case "quality" -> fields[4] = isEstimate((int) readNumber(xml)) || fields[4] == 1 ? 1 : 0;
                default -> {}
            }
        }
        readings.addElements(readings.size(), fields);
    }

    /** Returns the name of the next element, or null at the end of {@code parentName}. */
    private static @Nullable String nextElement(XMLStreamReader xml, String parentName) throws XMLStreamException {
        for (xml.next(); !xml.isStartElement(); xml.next()) {
            if (xml.isEndElement() && xml.getLocalName().equals(parentName)) {
                return null;
            }
        }
        return xml.getLocalName();
    }

    private static double readNumber(XMLStreamReader xml) throws XMLStreamException {
        String text = xml.getElementText().strip();
        Long integer = Longs.tryParse(text);
        if (integer != null || text.isEmpty()) {
            return integer == null ? Double.NaN : integer.doubleValue();
        }
        Double number = Doubles.tryParse(text);
        if (number == null) {
            throw new XMLStreamException(
                    "%s='%s' is not a number".formatted(xml.getLocalName(), InvalidInputException.truncateValue(text)),
                    xml.getLocation());
        }
        return number;
    }

    /** Utilities also write local times and empty elements here. A value without a revision cannot replace another. */
    private static long readTimeSeconds(String text) {
        try {
            return Math.clamp(
                    Timestamps.parseTimestamp(text, ZoneOffset.UTC).getEpochSecond(), 0, SeriesValues.MAX_REVISION);
        } catch (IllegalArgumentException _) {
            return 0;
        }
    }
}
