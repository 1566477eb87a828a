package io.gridshed.files.readings;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.settlement.premises.Channel;
import io.gridshed.settlement.premises.ValueStatus;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/**
 * Reads Green Button XML: the Atom feed of the Energy Services Provider Interface. Links lead from an IntervalBlock to its MeterReading,
 * and from there to a ReadingType and a UsagePoint. The meter identifier is the last segment of the UsagePoint's link.
 */
final class EspiParser {
    private static final int WATT_HOUR_UNIT = 72;
    private static final int DELTA_ACCUMULATION = 4;
    private static final Map<Integer, Channel> CHANNELS =
            Map.of(0, Channel.IMPORT, 1, Channel.IMPORT, 4, Channel.NET, 19, Channel.EXPORT);
    /** Of the entries that describe blocks, and of the blocks that precede theirs: about 50,000 meters, or 3M such readings. */
    private static final long MAX_HELD_BYTES = 128 << 20;

    private final ReadingFormat.Source source;
    private final MeterValueSink sink;
    private final ListMultimap<String, EspiEntry> entriesByType = ArrayListMultimap.create();
    private final Map<List<String>, EspiEntry> entriesByTypeAndLink = new HashMap<>();
    private final Map<String, String> usagePointsByMeterId = new HashMap<>();
    private final List<EspiEntry> heldBlocks = new ArrayList<>();
    private long heldBytes;
    private boolean isFeedComplete;

    EspiParser(ReadingFormat.Source source, MeterValueSink sink) {
        this.source = source;
        this.sink = sink;
    }

    void readFeed() throws IOException {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        // Without a DTD only the predefined entities exist, and the JDK's limits would refuse a large feed for those.
        factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
        factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
        try {
            XMLStreamReader xml = factory.createXMLStreamReader(source.input());
            while (xml.hasNext()) {
                if (xml.next() == XMLStreamConstants.START_ELEMENT
                        && xml.getLocalName().equals("entry")) {
                    addEntry(new EspiEntry(xml));
                }
            }
        } catch (XMLStreamException e) {
            throw createError(
                    e.getLocation() == null ? 1 : e.getLocation().getLineNumber(),
                    "invalid XML: " + String.valueOf(e.getMessage()).replaceFirst("(?s).*Message: ", ""));
        }
        isFeedComplete = true;
        for (EspiEntry block : heldBlocks) {
            if (!addBlock(block)) {
                throw createError(
                        block.lineNumber, "the links of this IntervalBlock lead to no ReadingType or UsagePoint");
            }
        }
    }

    private void addEntry(EspiEntry entry) throws IOException {
        if (entry.type.isEmpty() || (entry.type.equals("IntervalBlock") && addBlock(entry))) {
            return;
        }
        if (entry.type.equals("IntervalBlock")) {
            heldBlocks.add(entry);
        } else {
            entriesByType.put(entry.type, entry);
            Stream.concat(entry.relatedLinks.stream(), Stream.of(entry.selfLink))
                    .filter(link -> !link.isEmpty())
                    .forEach(link -> entriesByTypeAndLink.put(List.of(entry.type, link), entry));
        }
        heldBytes += 300
                + (long) Double.BYTES * entry.readings.size()
                + entry.selfLink.length()
                + entry.upLink.length()
                + entry.relatedLinks.stream()
                        .mapToLong(link -> 50 + link.length())
                        .sum();
        if (heldBytes > MAX_HELD_BYTES) {
            throw createError(
                    entry.lineNumber,
                    "the feed's meters, and the blocks that precede their ReadingType, exceed " + MAX_HELD_BYTES
                            + " bytes; split it");
        }
    }

    /** Returns false if the entries that describe {@code block} are unknown. */
    private boolean addBlock(EspiEntry block) throws IOException {
        EspiEntry meterReading = findEntry("MeterReading", listParentLinks(block, "/IntervalBlock"));
        EspiEntry readingType = findEntry("ReadingType", meterReading == null ? List.of() : meterReading.relatedLinks);
        EspiEntry usagePoint =
                findEntry("UsagePoint", listParentLinks(requireNonNullElse(meterReading, block), "/MeterReading"));
        if (readingType == null || usagePoint == null) {
            return false;
        }
        Channel channel = CHANNELS.get(readingType.getNumber("flowDirection", 0));
        if (channel == null
                || usagePoint.getNumber("kind", 0) != 0
                || readingType.getNumber("commodity", 0) > 2
                || readingType.getNumber("uom", 0) != WATT_HOUR_UNIT
                || !Set.of(0, DELTA_ACCUMULATION).contains(readingType.getNumber("accumulationBehaviour", 0))) {
            sink.skipRow();
        } else {
            sink.selectSeries(
                    MeterValueSink.MeterKey.fromMeterId(getMeterId(usagePoint)),
                    channel.getSeriesCode(0),
                    block.updatedSeconds);
            addReadings(block.readings, readingType);
        }
        return true;
    }

    private void addReadings(DoubleArrayList readings, EspiEntry readingType) {
        double multiplier = Math.pow(10, readingType.getNumber("powerOfTenMultiplier", 0));
        double defaultEstimate = EspiEntry.isEstimate(readingType.getNumber("defaultQuality", 0)) ? 1 : 0;
        double defaultDuration = readingType.getNumber("intervalLength", 0);
        double end = Double.NaN;
        for (int index = 0; index < readings.size(); index += EspiEntry.FIELDS_PER_READING) {
            long lineNumber = (long) readings.getDouble(index);
            double start = getField(readings, index + 1, end);
            double duration = getField(readings, index + 2, defaultDuration);
            double value = readings.getDouble(index + 3);
            if (Double.isNaN(start)) {
                throw createError(lineNumber, "neither the IntervalReading nor its block has a start");
            }
            int quality = Double.isNaN(value)
                    ? ValueStatus.MISSING
                    : getField(readings, index + 4, defaultEstimate) == 1 ? ValueStatus.ESTIMATED : ValueStatus.ACTUAL;
            sink.addValue(lineNumber, (long) start, (int) duration, value * multiplier, quality);
            end = start + duration;
        }
    }

    private static double getField(DoubleArrayList readings, int index, double defaultValue) {
        return Double.isNaN(readings.getDouble(index)) ? defaultValue : readings.getDouble(index);
    }

    private String getMeterId(EspiEntry usagePoint) {
        String link = usagePoint.selfLink;
        String meterId =
                source.mapping().constants().getOrDefault("meter_id", link.substring(link.lastIndexOf('/') + 1));
        if (meterId.isEmpty()
                || !usagePointsByMeterId.computeIfAbsent(meterId, _ -> link).equals(link)) {
            throw createError(
                    usagePoint.lineNumber,
                    "meter_id='%s' does not identify this UsagePoint; import one UsagePoint per file, with --meter"
                            .formatted(InvalidInputException.truncateValue(meterId)));
        }
        return meterId;
    }

    private static List<String> listParentLinks(EspiEntry entry, String collection) {
        return List.of(entry.selfLink.substring(0, Math.max(0, entry.selfLink.lastIndexOf(collection))), entry.upLink);
    }

    /** A complete feed with one entry of a type needs no link to it. */
    private @Nullable EspiEntry findEntry(String type, List<String> links) {
        return links.stream()
                .map(link -> entriesByTypeAndLink.get(List.of(type, link)))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(
                        isFeedComplete && entriesByType.get(type).size() == 1
                                ? entriesByType.get(type).getFirst()
                                : null);
    }

    private InvalidInputException createError(long lineNumber, String message) {
        return new InvalidInputException("%s, line %d: %s".formatted(source.name(), lineNumber, message));
    }
}
