package io.gridshed.center.programs;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.payments.ProgramRate;
import io.gridshed.files.format.Checks;
import io.gridshed.registry.device.DeviceIdTable;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Maps a program's name in any letter case to the stored one, so that its devices, limits and rates meet. */
public final class ProgramNames {
    private ProgramNames() {}

    /** Returns the name of the program or rate that {@code text} means, or else the name for a new one. */
    public static String resolveName(CenterReplica replica, String text) {
        String name = Checks.normalizeName(text);
        Checks.checkInput(
                DeviceIdTable.isValidId(name),
                "A program's name must have 1 to " + DeviceIdTable.MAX_ID_BYTES + " bytes");
        Set<String> storedNames = readDefinedNames(replica);
        replica.readState(CenterState::getLedger).listRates().forEach(rate -> storedNames.add(rate.getProgram()));
        List<String> matches = listMatches(storedNames, name);
        Checks.checkInput(matches.size() <= 1, "program=%s can be any of %s".formatted(name, matches));
        return matches.isEmpty() ? name : matches.getFirst();
    }

    /** As {@link #resolveName}, but a name that has only a rate never defines a second program in another letter case. */
    public static String resolveDefinedName(CenterReplica replica, String text) {
        List<String> matches = listMatches(readDefinedNames(replica), Checks.normalizeName(text));
        return matches.size() == 1 ? matches.getFirst() : resolveName(replica, text);
    }

    private static Set<String> readDefinedNames(CenterReplica replica) {
        Set<String> names = new TreeSet<>(Set.of(ProgramRate.DEFAULT_PROGRAM));
        replica.readCurrentState(state -> state.getPolicies().listPrograms())
                .forEach(program -> names.add(program.getName()));
        return names;
    }

    /** Returns {@code name} if {@code storedNames} has it, and otherwise those that differ from it only in letter case. */
    public static List<String> listMatches(Collection<String> storedNames, String name) {
        return storedNames.contains(name)
                ? List.of(name)
                : storedNames.stream().filter(name::equalsIgnoreCase).toList();
    }
}
