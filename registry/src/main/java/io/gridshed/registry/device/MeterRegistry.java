package io.gridshed.registry.device;

import com.google.protobuf.StringValue;
import io.gridshed.proto.premises.MeterBatch;
import io.gridshed.proto.premises.MeterPeriod;
import io.gridshed.proto.premises.MeterRecord;
import io.gridshed.proto.premises.MeterRevision;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The home and the account of each premises meter, over time. A meter's periods never overlap. The apply thread writes, and any
 * thread may read without the state's lock.
 */
public final class MeterRegistry {
    private static final Comparator<MeterPeriod> BY_START = Comparator.comparingLong(MeterPeriod::getStartMillis);

    private final RecordTable<MeterRecord> meters;
    private final RecordTable<MeterRecord> homes;
    private final RecordTable<StringValue> accountMeters;

    public MeterRegistry(RecordStore store) {
        meters = new RecordTable<>(store, TableId.METERS, MeterRecord.parser());
        homes = new RecordTable<>(store, TableId.HOME_METERS, MeterRecord.parser());
        accountMeters = new RecordTable<>(store, TableId.ACCOUNT_METERS, StringValue.parser());
    }

    /** Returns a record without periods for an unknown meter. */
    public MeterRecord getMeter(String meterId) {
        return meters.findRecord(RecordKey.fromText(meterId)).orElse(MeterRecord.getDefaultInstance());
    }

    /** Streams the meters after {@code precedingMeterId}, in the order of their identifiers. */
    public Stream<MeterRecord> streamMeters(String precedingMeterId) {
        return meters.streamAscending(RecordKey.fromText(precedingMeterId).getSuccessor(), RecordKey.MAX);
    }

    /** Returns the periods of all meters of a home, sorted by start. */
    public List<MeterPeriod> listHomePeriods(String homeId) {
        return homes.findRecord(RecordKey.fromText(homeId))
                .map(MeterRecord::getPeriodsList)
                .orElse(List.of());
    }

    /** Returns the other meters that the home of {@code period} has during it. The home's energy is the sum of all. */
    public List<String> listConcurrentMeterIds(MeterPeriod period) {
        return listHomePeriods(period.getHomeId()).stream()
                .filter(other -> !other.getMeterId().equals(period.getMeterId())
                        && other.getStartMillis() < period.getEndMillis()
                        && other.getEndMillis() > period.getStartMillis())
                .map(MeterPeriod::getMeterId)
                .toList();
    }

    /** Returns the periods of all meters of an account, sorted by start. */
    public List<MeterPeriod> listAccountPeriods(String accountId) {
        return accountMeters
                .streamAscending(createAccountKey(accountId, ""), RecordKey.fromText(accountId + "\1"))
                .flatMap(meterId -> getMeter(meterId.getValue()).getPeriodsList().stream())
                .filter(period -> period.getAccountId().equals(accountId))
                .sorted(BY_START)
                .toList();
    }

    /** Returns the home's account at a time. If its meters differ in that, the period that started last decides. */
    public Optional<String> findAccountId(String homeId, long timeMillis) {
        return listHomePeriods(homeId).reversed().stream()
                .filter(period -> containsTime(period, timeMillis))
                .map(MeterPeriod::getAccountId)
                .filter(accountId -> !accountId.isEmpty())
                .findFirst();
    }

    public static boolean containsTime(MeterPeriod period, long timeMillis) {
        return period.getStartMillis() <= timeMillis && timeMillis < period.getEndMillis();
    }

    /** Returns a meter's periods with {@code added} in place of one with the same start. Each ends by the start of the next. */
    public static List<MeterPeriod> addPeriod(List<MeterPeriod> periods, MeterPeriod added) {
        List<MeterPeriod> result = new ArrayList<>(periods);
        result.removeIf(period -> period.getStartMillis() == added.getStartMillis());
        result.add(added);
        result.sort(BY_START);
        for (int index = 0; index + 1 < result.size(); index++) {
            long nextStartMillis = result.get(index + 1).getStartMillis();
            if (result.get(index).getEndMillis() > nextStartMillis) {
                result.set(
                        index,
                        result.get(index).toBuilder()
                                .setEndMillis(nextStartMillis)
                                .build());
            }
        }
        return result;
    }

    /** Reduces a meter's periods to homes and times, and joins the adjoining periods of one home. */
    public static List<MeterPeriod> reduceToHomes(List<MeterPeriod> periods) {
        List<MeterPeriod> result = new ArrayList<>(1);
        for (MeterPeriod period : periods) {
            MeterPeriod.Builder reduced = period.toBuilder().clearMeterId().clearAccountId();
            if (!result.isEmpty()
                    && result.getLast().getHomeId().equals(period.getHomeId())
                    && result.getLast().getEndMillis() == period.getStartMillis()) {
                reduced.setStartMillis(result.removeLast().getStartMillis());
            }
            result.add(reduced.build());
        }
        return result;
    }

    /** Returns a meter's periods after {@code revision}. */
    public static List<MeterPeriod> revisePeriods(List<MeterPeriod> periods, MeterRevision revision) {
        List<MeterPeriod> result = periods.stream()
                .filter(period -> !revision.getRemovedStartMillisList().contains(period.getStartMillis()))
                .toList();
        for (MeterPeriod added : revision.getPeriodsList()) {
            result = addPeriod(result, added);
        }
        return result;
    }

    public void applyBatch(MeterBatch batch, long nowMillis) {
        Stream.concat(
                        batch.getPeriodsList().stream()
                                .map(period -> MeterRevision.newBuilder()
                                        .setMeterId(period.getMeterId())
                                        .addPeriods(period)
                                        .build()),
                        batch.getRevisionsList().stream())
                .forEachOrdered(revision -> applyRevision(revision, batch.getFileHash(), nowMillis));
    }

    private void applyRevision(MeterRevision revision, long fileHash, long nowMillis) {
        String meterId = revision.getMeterId();
        MeterRecord previous = getMeter(meterId);
        List<MeterPeriod> periods = revisePeriods(previous.getPeriodsList(), revision);
        boolean changesHomes = previous.getPeriodsCount() > 0
                && !reduceToHomes(periods).equals(reduceToHomes(previous.getPeriodsList()));
        meters.putRecord(
                RecordKey.fromText(meterId),
                MeterRecord.newBuilder()
                        .addAllPeriods(periods)
                        .setFirstFileHash(previous.getPeriodsCount() == 0 ? fileHash : previous.getFirstFileHash())
                        // The time keeps the versions of a restored center above those that the regions have.
                        .setHomeVersion(
                                changesHomes
                                        ? Math.max(previous.getHomeVersion() + 1, nowMillis)
                                        : previous.getHomeVersion())
                        .build());
        Stream.concat(previous.getPeriodsList().stream(), revision.getPeriodsList().stream())
                .map(MeterPeriod::getHomeId)
                .distinct()
                .forEach(homeId -> updateHome(homeId, meterId, periods));
        for (MeterPeriod added : revision.getPeriodsList()) {
            if (!added.getAccountId().isEmpty()) {
                accountMeters.putRecord(createAccountKey(added.getAccountId(), meterId), StringValue.of(meterId));
            }
        }
    }

    private void updateHome(String homeId, String meterId, List<MeterPeriod> meterPeriods) {
        List<MeterPeriod> periods = Stream.concat(
                        listHomePeriods(homeId).stream()
                                .filter(period -> !period.getMeterId().equals(meterId)),
                        meterPeriods.stream()
                                .filter(period -> period.getHomeId().equals(homeId)))
                .sorted(BY_START.thenComparing(MeterPeriod::getMeterId))
                .toList();
        homes.putRecord(
                RecordKey.fromText(homeId),
                MeterRecord.newBuilder().addAllPeriods(periods).build());
    }

    private static RecordKey createAccountKey(String accountId, String meterId) {
        return RecordKey.fromText(accountId + "\0" + meterId);
    }
}
