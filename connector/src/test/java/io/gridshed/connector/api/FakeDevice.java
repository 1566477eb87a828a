package io.gridshed.connector.api;

import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.settlement.readings.RegisterSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** A device of a {@link FakeCellLink}, with all that its adapters have reported. Its attachments share this object. */
public final class FakeDevice implements AttachedDevice {
    public final List<Directive> confirmedDirectives = new CopyOnWriteArrayList<>();

    /** Every stored reading, with its repetitions. */
    public final List<Reading> readings = new CopyOnWriteArrayList<>();

    public volatile RegisterSet registers = RegisterSet.EMPTY;
    public volatile Integer powerWatts;
    public volatile boolean isCurtailing;
    public volatile boolean isReachable;
    public volatile boolean isOptedOut;
    public volatile String exclusion = "";
    public volatile Directive heldCurtailment;
    public volatile long earlierContactMillis;

    private final FakeCellLink link;
    private final DeviceProfile profile;
    private final String password;
    private volatile Directive directive = Directive.createRelease(new SequenceNumber(1, 1), "");
    private volatile DeviceListener listener;
    private volatile boolean isRemoved;
    private long optOutMillis;

    FakeDevice(FakeCellLink link, DeviceProfile profile, String password) {
        this.link = link;
        this.profile = profile;
        this.password = password;
    }

    public void setDirective(Directive newDirective) {
        directive = newDirective;
        notifyListener();
    }

    public void removeDevice() {
        isRemoved = true;
        directive = Directive.createRelease(directive.sequenceNumber(), "");
        listener.handleRemoval(this);
    }

    public void requestHandover() {
        listener.handleHandover(this);
    }

    @Override
    public boolean isAttached() {
        return !isRemoved;
    }

    @Override
    public DeviceProfile getProfile() {
        return profile;
    }

    @Override
    public Optional<Directive> findDirective() {
        return findLastDirective().filter(last -> link.isAvailable() || !last.isCurtailment());
    }

    @Override
    public Optional<Directive> findLastDirective() {
        Directive last = directive;
        return Optional.of(
                last.endMillis() > link.getNowMillis()
                        ? last
                        : Directive.createRelease(last.sequenceNumber(), last.eventId()));
    }

    @Override
    public void confirmDirective(Directive confirmed) {
        confirmedDirectives.add(confirmed);
        heldCurtailment = confirmed.isCurtailment() ? confirmed : null;
    }

    @Override
    public void withdrawConfirmation() {
        heldCurtailment = null;
    }

    @Override
    public Optional<Directive> findRunningCurtailment() {
        long nowMillis = link.getNowMillis();
        return Optional.ofNullable(heldCurtailment)
                .filter(held -> held.startMillis() <= nowMillis && nowMillis < held.endMillis());
    }

    @Override
    public long getEarlierContactMillis() {
        return earlierContactMillis;
    }

    @Override
    public int getVendorGroupSize() {
        return link.countGroupMembers(profile);
    }

    @Override
    public void setExclusion(String reason) {
        exclusion = reason;
    }

    @Override
    public synchronized CompletableFuture<Void> reportOptOut(boolean newIsOptedOut, long timeMillis) {
        if (timeMillis >= optOutMillis) {
            optOutMillis = timeMillis;
            isOptedOut = newIsOptedOut;
        }
        return isOptedOut ? link.answerRequest(() -> null) : CompletableFuture.completedFuture(null);
    }

    @Override
    public void reportPower(int newPowerWatts, boolean newIsCurtailing, long ageMillis) {
        powerWatts = newPowerWatts;
        isCurtailing = newIsCurtailing;
    }

    @Override
    public void setReachable(boolean newIsReachable) {
        isReachable = newIsReachable;
    }

    @Override
    public void setOptedOut(boolean newIsOptedOut) {
        isOptedOut = newIsOptedOut;
    }

    @Override
    public CompletableFuture<Void> storeReadings(List<Reading> newReadings) {
        return link.answerRequest(() -> {
            readings.addAll(newReadings);
            return null;
        });
    }

    @Override
    public synchronized CompletableFuture<RegisterSet> mergeRegisters(RegisterSet additions) {
        return link.answerRequest(() -> {
            registers = RegisterSet.parseBytes(registers.mergeWith(additions).toBytes());
            return registers;
        });
    }

    @Override
    public void detachDevice() {
        isReachable = false;
    }

    boolean hasPassword(String candidate) {
        return password.equals(candidate);
    }

    void attachListener(DeviceListener newListener) {
        listener = newListener;
        isReachable = true;
        notifyListener();
    }

    void notifyListener() {
        if (listener != null) {
            listener.handleDirectiveChange(this);
        }
    }
}
