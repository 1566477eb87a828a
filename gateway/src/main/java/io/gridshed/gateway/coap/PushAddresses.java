package io.gridshed.gateway.coap;

import io.gridshed.gateway.shard.SessionRecord;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.session.SlotRecords;

/**
 * Where each slot's pushes go. A request's source address is not authenticated, so whoever forwards a copy ahead of the
 * original changes it. The original then arrives as a replay from the previous address, which gets the pushes too.
 */
final class PushAddresses {
    private final AddressTable current;
    private final AddressTable previous = new AddressTable(new SlotRecords(1), new SlotRecords.Field(0, 0, Long.SIZE));

    private final SlotRecords records;
    private final PeerAddress scratch = new PeerAddress();

    PushAddresses(SlotRecords records) {
        this.records = records;
        current = new AddressTable(records, SessionRecord.ADDRESS);
    }

    boolean hasAddress(int slot) {
        return current.hasAddress(slot);
    }

    /** A previous address that is still in use stays, so that copies from changing addresses cannot displace it. */
    void recordNewestRequest(int slot, PeerAddress sender) {
        if (current.hasAddress(slot)
                && !isAt(current, slot, sender)
                && (!isContested(slot) || isAt(previous, slot, sender))) {
            current.readAddress(slot, scratch);
            previous.setAddress(slot, scratch);
        }
        current.setAddress(slot, sender);
        records.setFlag(slot, SessionRecord.IS_ADDRESS_CONTESTED, false);
    }

    /** Call it only for a request that is authentic. */
    void recordReplay(int slot, PeerAddress sender) {
        if (isAt(previous, slot, sender)) {
            records.setFlag(slot, SessionRecord.IS_ADDRESS_CONTESTED, true);
        }
    }

    /** Returns whether the slot's newest request came from {@code address}. */
    boolean isCurrentAddress(int slot, PeerAddress address) {
        return isAt(current, slot, address);
    }

    /** The slot must have an address. */
    void readAddress(int slot, PeerAddress target) {
        current.readAddress(slot, target);
    }

    /** Returns false if the slot's pushes go to one address only. */
    boolean tryReadSecondAddress(int slot, PeerAddress target) {
        if (isContested(slot)) {
            previous.readAddress(slot, target);
        }
        return isContested(slot);
    }

    private boolean isContested(int slot) {
        return records.isSet(slot, SessionRecord.IS_ADDRESS_CONTESTED);
    }

    private boolean isAt(AddressTable table, int slot, PeerAddress address) {
        if (!table.hasAddress(slot)) {
            return false;
        }
        table.readAddress(slot, scratch);
        return scratch.getHostHigh() == address.getHostHigh()
                && scratch.getHostLow() == address.getHostLow()
                && scratch.getPort() == address.getPort();
    }
}
