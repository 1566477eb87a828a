package io.gridshed.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noFields;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.registry.format.StateVersion;
import io.gridshed.registry.format.StoredFormat;
import io.gridshed.server.node.LogMigrations;
import io.gridshed.server.node.SystemTimeSource;
import java.net.DatagramSocket;
import java.net.Socket;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    /** A module may depend only on those before it. */
    private static final List<String> MODULES = List.of(
            "protocol",
            "agent",
            "proto",
            "registry",
            "cellstate",
            "centerstate",
            "settlement",
            "dispatch",
            "files",
            "replication",
            "archive",
            "migration",
            "client",
            "server",
            "gateway",
            "connector",
            "cell",
            "center",
            "simulator",
            "cli");

    private static final String[] LOGIC_PACKAGES =
            toPackages("proto", "registry", "cellstate", "centerstate", "settlement", "dispatch");
    private static final String[] SERVER_PACKAGES =
            toPackages("files", "replication", "client", "server", "gateway", "cell", "center");
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.gridshed");

    @Test
    void modulesDependOnlyOnEarlierModules() {
        for (int index = 0; index < MODULES.size() - 1; index++) {
            String[] laterModules = MODULES.subList(index + 1, MODULES.size()).toArray(String[]::new);
            noClasses()
                    .that()
                    .resideInAnyPackage(toPackages(MODULES.get(index)))
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(toPackages(laterModules))
                    .check(CLASSES);
        }
    }

    @Test
    void centerDoesNotDependOnCell() {
        noClasses()
                .that()
                .resideInAnyPackage(toPackages("center"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(toPackages("gateway", "cell"))
                .check(CLASSES);
    }

    @Test
    void noPartOfTheGatewayRetainsItsAssembler() {
        noFields()
                .that()
                .areDeclaredInClassesThat()
                .doNotBelongToAnyOf(GatewayCore.class)
                .should()
                .haveRawType(GatewayCore.class)
                .check(CLASSES.that(JavaClass.Predicates.resideInAPackage("io.gridshed.gateway..")));
    }

    @Test
    void onlyLogMigrationsUsesTheMigrationModule() {
        noClasses()
                .that()
                .resideOutsideOfPackages(toPackages("migration"))
                .and()
                .doNotBelongToAnyOf(LogMigrations.class)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(toPackages("migration"))
                .check(CLASSES);
    }

    @Test
    void releasedStateMachinesUseNoLiveClass() {
        noClasses()
                .that()
                .resideInAPackage("io.gridshed.migration.v4..")
                .should()
                .dependOnClassesThat(JavaClass.Predicates.resideInAPackage("io.gridshed..")
                        .and(JavaClass.Predicates.resideOutsideOfPackage("io.gridshed.migration.v4..")))
                .check(CLASSES);
    }

    /** A second read in one method, or a read without the check, would be a version gate outside {@link StateVersion}. */
    @Test
    void liveStateMachinesReadAFormatVersionOnlyToCheckIt() {
        List<JavaCodeUnit> readers = CLASSES.stream()
                .filter(type -> !type.getPackageName().contains(".proto.")
                        && !type.getPackageName().endsWith(".proto")
                        && !type.getPackageName().startsWith("io.gridshed.migration"))
                .flatMap(type -> type.getCodeUnitAccessesFromSelf().stream())
                .filter(access ->
                        access.getTarget().getFullName().matches("io.gridshed.proto.(center|cell).*getFormatVersion.*"))
                .map(JavaAccess::getOrigin)
                .toList();

        assertThat(readers)
                .isNotEmpty()
                .doesNotHaveDuplicates()
                .allMatch(reader -> reader.getMethodCallsFromSelf().stream()
                        .anyMatch(call -> (call.getTargetOwner().isEquivalentTo(StoredFormat.class)
                                        || call.getTargetOwner().isEquivalentTo(StateVersion.class)
                                        || call.getTargetOwner().getSimpleName().equals("CellData"))
                                && call.getName().matches("checkVersion|restoreVersion|advanceVersion")));
    }

    /** No node serves a state of version 5, so only the code that applies entries may ask for it. */
    @Test
    void onlyTheStateMachinesDependOnTheirVersion() {
        noClasses()
                .that()
                .resideOutsideOfPackages(toPackages("registry", "cellstate", "centerstate"))
                .should()
                .dependOnClassesThat()
                .areAssignableTo(StateVersion.class)
                .check(CLASSES);
    }

    @Test
    void onlyTheRaftAdapterUsesRatis() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.gridshed.replication.raft")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.apache.ratis..")
                .check(CLASSES);
    }

    @Test
    void logicModulesAndAgentUseNoFilesSocketsThreadsOrClocks() {
        noClasses()
                .that()
                .resideInAnyPackage(ObjectArrays.concat(LOGIC_PACKAGES, "io.gridshed.agent.."))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.nio.file..", "java.nio.channels..", "io.netty..", "io.grpc..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, Socket.class, DatagramSocket.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .check(CLASSES);
    }

    /** The scenario runner steps a server's clock through a field of that one class. */
    @Test
    void serversReadTheWallClockOnlyThroughSystemTimeSource() {
        noClasses()
                .that()
                .resideInAnyPackage(ObjectArrays.concat(LOGIC_PACKAGES, SERVER_PACKAGES, String.class))
                .and()
                .doNotBelongToAnyOf(SystemTimeSource.class)
                .should()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .check(CLASSES);
    }

    /** A scheduled executor stores a task's exception in its future, and never runs the task again. */
    @Test
    void serversRepeatTasksOnlyThroughTaskRunner() {
        noClasses()
                .that()
                .resideInAnyPackage(toPackages("files", "client", "server", "gateway", "cell", "center"))
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(ScheduledExecutorService.class, ScheduledThreadPoolExecutor.class)
                .check(CLASSES);
    }

    @Test
    void everyPackageIsCheckedForNullness() {
        classes()
                .that()
                .haveSimpleName("package-info")
                .should()
                .beAnnotatedWith(NullMarked.class)
                .check(CLASSES);
    }

    private static String[] toPackages(String... modules) {
        return Arrays.stream(modules)
                .map(module -> "io.gridshed." + module + "..")
                .toArray(String[]::new);
    }
}
