package io.gridshed.gateway.coap;

import io.gridshed.gateway.shard.SlotRecords;
import io.gridshed.gateway.socket.PeerAddress;
import java.util.BitSet;

/**
 * Where each slot's pushes go. A request's source address is not authenticated, so whoever forwards a copy ahead of the
 * original changes it. The original then arrives as a replay from the previous address, which gets the pushes too.
 */
final class PushAddresses {
    private final AddressTable current;
    private final AddressTable previous = new AddressTable(new SlotRecords());

    /** The slots whose previous address has sent a replay since their newest request. */
    private final BitSet contestedSlots = new BitSet();

    private final PeerAddress scratch = new PeerAddress();

    PushAddresses(SlotRecords records) {
        current = new AddressTable(records);
    }

    boolean hasAddress(int slot) {
        return current.hasAddress(slot);
    }

    /** A previous address that is still in use stays, so that copies from changing addresses cannot displace it. */
    void recordNewestRequest(int slot, PeerAddress sender) {
        if (current.hasAddress(slot)
                && !isAt(current, slot, sender)
                && (!contestedSlots.get(slot) || isAt(previous, slot, sender))) {
            current.readAddress(slot, scratch);
            previous.setAddress(slot, scratch);
        }
        current.setAddress(slot, sender);
        contestedSlots.clear(slot);
    }

    /** Call it only for a request that is authentic. */
    void recordReplay(int slot, PeerAddress sender) {
        if (isAt(previous, slot, sender)) {
            contestedSlots.set(slot);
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
        if (contestedSlots.get(slot)) {
            previous.readAddress(slot, target);
        }
        return contestedSlots.get(slot);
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
