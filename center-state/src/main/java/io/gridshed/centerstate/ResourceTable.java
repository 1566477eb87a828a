package io.gridshed.centerstate;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.markets.HomeMembership;
import io.gridshed.proto.markets.ResourceChange;
import io.gridshed.proto.markets.ResourceTerms;
import io.gridshed.proto.markets.TermsList;
import io.gridshed.registry.format.StateVersion;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The market resources, with their dated terms and members. The terms are stored as {@link DatedFields}. Any thread may read. */
public final class ResourceTable {
    private final RecordTable<TermsList> termsByResource;
    private final RecordTable<HomeMembership> membershipsByHome;
    private final StateVersion version;

    ResourceTable(RecordStore store, StateVersion version) {
        this.version = version;
        termsByResource = new RecordTable<>(store, TableId.RESOURCE_TERMS, TermsList.parser());
        membershipsByHome = new RecordTable<>(store, TableId.RESOURCE_MEMBERS, HomeMembership.parser());
    }

    /** Returns all terms, by resource and then by start. */
    public List<ResourceTerms> listTerms() {
        return termsByResource
                .streamAscending(RecordKey.MIN, RecordKey.MAX)
                .flatMap(list -> resolveTerms(list).stream())
                .toList();
    }

    public List<ResourceTerms> listTermsInForce(long timeMillis) {
        return termsByResource
                .streamAscending(RecordKey.MIN, RecordKey.MAX)
                .flatMap(list -> findInForce(resolveTerms(list), timeMillis).stream())
                .toList();
    }

    /** Returns the sorted homes of each resource. It reads all members, so call it without the state's lock. */
    public ListMultimap<String, String> listMembers(long timeMillis) {
        ListMultimap<String, String> homeIdsByResource = ArrayListMultimap.create();
        membershipsByHome
                .streamAscending(RecordKey.MIN, RecordKey.MAX)
                .forEachOrdered(home -> findInForce(home.getChangesList(), timeMillis)
                        .ifPresent(change -> homeIdsByResource.put(change.getResource(), home.getHomeId())));
        return homeIdsByResource;
    }

    /** Returns the time after {@code timeMillis} at which a home that is no member then joins {@code resource}. */
    public Optional<Instant> findLaterJoin(String homeId, String resource, long timeMillis) {
        List<ResourceTerms> changes = listMembershipChanges(homeId);
        return isMember(homeId, resource, timeMillis)
                ? Optional.empty()
                : changes.stream()
                        .filter(change -> change.getStartMillis() > timeMillis
                                && change.getResource().equals(resource))
                        .findFirst()
                        .map(change -> Instant.ofEpochMilli(change.getStartMillis()));
    }

    public boolean hasMembershipHistory(String homeId) {
        return !listMembershipChanges(homeId).isEmpty();
    }

    void convertVersion5() {
        for (TermsList list :
                termsByResource.streamAscending(RecordKey.MIN, RecordKey.MAX).toList()) {
            // An absent loss factor is 1, and not the field's default.
            List<ResourceTerms> terms = list.getTermsList().stream()
                    .map(stored -> stored.hasLossFactorMillionths()
                            ? stored
                            : stored.toBuilder()
                                    .setLossFactorMillionths(1_000_000)
                                    .build())
                    .toList();
            TermsList.Builder converted =
                    TermsList.newBuilder().addAllTerms(DatedFields.deriveChanges(terms, ResourceTerms.class));
            for (int index = 0; index < terms.size(); index++) {
                ResourceTerms.Builder change = converted.getTermsBuilder(index);
                // A method belongs to its market, so the two change together.
                if (change.hasMarket() || change.hasMethod()) {
                    change.setMarket(terms.get(index).getMarket())
                            .setMethod(terms.get(index).getMethod());
                }
            }
            termsByResource.putRecord(RecordKey.fromText(terms.getFirst().getResource()), converted.build());
        }
    }

    Decision applyChange(ResourceChange change) {
        String resource = change.getTerms().getResource();
        long startMillis = change.getTerms().getStartMillis();
        List<ResourceTerms> history = termsByResource
                .findRecord(RecordKey.fromText(resource))
                .orElse(TermsList.getDefaultInstance())
                .getTermsList();
        Optional<ResourceTerms> inForce = findInForce(history, startMillis);
        // Version 5 copied every field in force into each of the terms.
        ResourceTerms terms = inForce
                .filter(found -> version.isVersion5() || found.getStartMillis() == startMillis)
                .orElse(ResourceTerms.getDefaultInstance())
                .toBuilder()
                .mergeFrom(change.getTerms())
                .build();
        if (inForce.isEmpty() && !terms.hasMarket()) {
            return Decisions.refuseAsConflict("resource=%s does not exist at from=%s, so it needs a market"
                    .formatted(resource, Instant.ofEpochMilli(startMillis)));
        }
        ResourceTerms joining = ResourceTerms.newBuilder()
                .setResource(resource)
                .setStartMillis(startMillis)
                .build();
        if (!change.getTerms().equals(joining)) {
            termsByResource.putRecord(
                    RecordKey.fromText(resource),
                    TermsList.newBuilder()
                            .addAllTerms(insertTerms(history, terms))
                            .build());
        }
        change.getAddedHomeIdsList().forEach(homeId -> putMembership(homeId, joining));
        for (String homeId : change.getRemovedHomeIdsList()) {
            if (isMember(homeId, resource, startMillis)) {
                putMembership(homeId, joining.toBuilder().clearResource().build());
            }
        }
        return Decision.getDefaultInstance();
    }

    private boolean isMember(String homeId, String resource, long timeMillis) {
        return findInForce(listMembershipChanges(homeId), timeMillis)
                .filter(found -> found.getResource().equals(resource))
                .isPresent();
    }

    private static List<ResourceTerms> resolveTerms(TermsList list) {
        return DatedFields.resolveChanges(list.getTermsList(), ResourceTerms.class);
    }

    private List<ResourceTerms> listMembershipChanges(String homeId) {
        return membershipsByHome
                .findRecord(RecordKey.fromText(homeId))
                .orElse(HomeMembership.getDefaultInstance())
                .getChangesList();
    }

    private void putMembership(String homeId, ResourceTerms change) {
        membershipsByHome.putRecord(
                RecordKey.fromText(homeId),
                HomeMembership.newBuilder()
                        .setHomeId(homeId)
                        .addAllChanges(insertTerms(listMembershipChanges(homeId), change))
                        .build());
    }

    private static Optional<ResourceTerms> findInForce(List<ResourceTerms> history, long timeMillis) {
        return history.reversed().stream()
                .filter(terms -> terms.getStartMillis() <= timeMillis)
                .findFirst();
    }

    private static List<ResourceTerms> insertTerms(List<ResourceTerms> history, ResourceTerms added) {
        return Stream.concat(
                        history.stream().filter(terms -> terms.getStartMillis() != added.getStartMillis()),
                        Stream.of(added))
                .sorted(Comparator.comparingLong(ResourceTerms::getStartMillis))
                .toList();
    }
}
