package io.gridshed.core.center;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.gridshed.core.center.proto.Decision;
import io.gridshed.core.markets.proto.HomeMembership;
import io.gridshed.core.markets.proto.ResourceChange;
import io.gridshed.core.markets.proto.ResourceTerms;
import io.gridshed.core.markets.proto.TermsList;
import io.gridshed.core.store.RecordKey;
import io.gridshed.core.store.RecordStore;
import io.gridshed.core.store.RecordTable;
import io.gridshed.core.store.TableId;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The market resources, with their dated terms and members. Any thread may read. */
public final class ResourceTable {
    private final RecordTable<TermsList> termsByResource;
    private final RecordTable<HomeMembership> membershipsByHome;

    ResourceTable(RecordStore store) {
        termsByResource = new RecordTable<>(store, TableId.RESOURCE_TERMS, TermsList.parser());
        membershipsByHome = new RecordTable<>(store, TableId.RESOURCE_MEMBERS, HomeMembership.parser());
    }

    /** Returns all terms, by resource and then by start. */
    public List<ResourceTerms> listTerms() {
        return termsByResource
                .streamAscending(RecordKey.MIN, RecordKey.MAX)
                .flatMap(list -> list.getTermsList().stream())
                .toList();
    }

    public List<ResourceTerms> listTermsInForce(long timeMillis) {
        return termsByResource
                .streamAscending(RecordKey.MIN, RecordKey.MAX)
                .flatMap(list -> findInForce(list.getTermsList(), timeMillis).stream())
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

    Decision applyChange(ResourceChange change) {
        String resource = change.getTerms().getResource();
        long startMillis = change.getTerms().getStartMillis();
        List<ResourceTerms> history = termsByResource
                .findRecord(RecordKey.fromText(resource))
                .orElse(TermsList.getDefaultInstance())
                .getTermsList();
        ResourceTerms terms = findInForce(history, startMillis).orElse(ResourceTerms.getDefaultInstance()).toBuilder()
                .mergeFrom(change.getTerms())
                .build();
        if (!terms.hasMarket()) {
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
            if (findInForce(listMembershipChanges(homeId), startMillis)
                    .filter(found -> found.getResource().equals(resource))
                    .isPresent()) {
                putMembership(homeId, joining.toBuilder().clearResource().build());
            }
        }
        return Decision.getDefaultInstance();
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
