package io.gridshed.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.platform.Agent;
import io.gridshed.agent.platform.CredentialSource;
import io.gridshed.agent.released.ReleasedFirmware;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.UploadCredit;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Gives two agents the same random numbers, commands and faults, and compares all that they do, byte for byte. */
class AgentEquivalenceTest extends AgentTestBase {
    private static final int SLOT = 1;

    @Property(seed = "1", tries = 60)
    void behavesInATableAsItDoesAlone(@ForAll long seed, @ForAll @IntRange(min = 1, max = 3) int sessionCount) {
        AgentSettings settings = SETTINGS.withSessionCount(sessionCount);

        assertThat(runFaults(seed, settings, () -> createTableFactory(settings)))
                .isEqualTo(runFaults(seed, settings, () -> home.agentFactory));
    }

    @Property(seed = "1", tries = 60)
    void behavesAsTheReleasedAgentDoes(@ForAll long seed) {
        Supplier<Supplier<Agent>> releasedFactory = () -> {
            var firmware = new ReleasedFirmware(SETTINGS.readingIntervalSeconds(), network.random);
            return () -> firmware.bootAgent(home.getCredentials(), 1, home, 0);
        };

        assertThat(runFaults(seed, SETTINGS, () -> createTableFactory(SETTINGS)))
                .isEqualTo(runFaults(seed, SETTINGS, releasedFactory));
    }

    /** Before each call, the table gets the objects of another device's new agent, so that only the record carries any state. */
    private Supplier<Agent> createTableFactory(AgentSettings settings) {
        var table = new AgentTable(2);
        var randomSource = new AtomicReference<RandomGenerator>(network.random);
        var runtime = new AgentRuntime(settings, new RandomGenerator() {
            @Override
            public long nextLong() {
                return randomSource.get().nextLong();
            }

            @Override
            public int nextInt() {
                return randomSource.get().nextInt();
            }
        });
        var otherNodes = new NodeList(List.of(new NodeAddress("other", 1, 2, 3)));
        var otherHome = new TestHome(new TestNetwork(0), settings, otherNodes);
        var otherRandom = new SplittableRandom(0);
        InvocationHandler handler = (_, method, arguments) -> {
            DeviceAgent stored = table.readAgent(SLOT, home);
            randomSource.set(otherRandom);
            table.putAgent(0, new DeviceAgent(runtime, otherHome.getCredentials(), 7, otherHome, 123_456));
            randomSource.set(network.random);
            DeviceAgent loaded = table.updateAgent(SLOT, home);
            assertEqualFields("agent", loaded, stored);
            return method.invoke(loaded, arguments);
        };
        return () -> {
            table.putAgent(SLOT, new DeviceAgent(runtime, home.getCredentials(), 1, home, 0));
            return (Agent) Proxy.newProxyInstance(Agent.class.getClassLoader(), new Class<?>[] {Agent.class}, handler);
        };
    }

    /** Finds a field that a class does not transfer, even if no output depends on it in this run. */
    private static void assertEqualFields(String name, Object loaded, Object stored) throws IllegalAccessException {
        if (Objects.equals(loaded, stored) || loaded instanceof CredentialSource) {
            return;
        }
        if (stored instanceof NodeLink[] links) {
            assertThat((NodeLink[]) loaded).hasSameSizeAs(links);
            for (int index = 0; index < links.length; index++) {
                assertEqualFields(name, ((NodeLink[]) loaded)[index], links[index]);
            }
        } else if (stored != null
                && stored.getClass().getPackage().equals(DeviceAgent.class.getPackage())
                && !(stored instanceof Enum)) {
            for (Class<?> type = stored.getClass(); type != Object.class; type = type.getSuperclass()) {
                for (Field field : type.getDeclaredFields()) {
                    field.setAccessible(true);
                    // A reference to the core leads back up the tree.
                    if (field.getType() != DeviceCore.class || stored instanceof DeviceAgent) {
                        assertEqualFields(field.getName(), field.get(loaded), field.get(stored));
                    }
                }
            }
        } else if (stored instanceof Long millis && millis < Integer.MIN_VALUE / 2 && name.equals("flapEndMillis")) {
            assertThat((Long) loaded).isLessThan(Integer.MIN_VALUE / 2);
        } else {
            assertThat(loaded).as(name).isEqualTo(stored);
        }
    }

    private List<Object> runFaults(long seed, AgentSettings settings, Supplier<Supplier<Agent>> createFactory) {
        var random = new SplittableRandom(seed + 1);
        createWorld(seed, settings);
        home.agentFactory = createFactory.get();
        home.driftPpm = random.nextInt(-1000, 1001);
        home.hasProbeSocket = true;
        home.routerTimeoutMillis = random.nextInt(30_000, 120_000);
        network.duplicationProbability = 0.2;
        if (random.nextInt(4) == 0) {
            home.bufferBacklog();
        }
        home.bootDevice();
        for (int step = 0; step < 60; step++) {
            injectFault(random);
            network.runFor(random.nextInt(random.nextInt(8) == 0 ? 400_000 : 40_000));
        }
        assertThat(home.outputs).hasSizeGreaterThan(10);
        return List.of(
                home.outputs,
                home.appliedStates,
                home.startTimes,
                home.endTimes,
                region.storedReadings,
                home.completedSyncCount);
    }

    private void injectFault(SplittableRandom random) {
        TestNode node = region.getNode(random.nextInt(3));
        long nowMillis = region.getTimeMillis();
        switch (random.nextInt(18)) {
            case 0, 1 -> {
                region.eventId = "E" + random.nextInt(2);
                region.desired = new DesiredState(
                        new SequenceNumber(1, region.desired.sequenceNumber().index() + 1),
                        region.eventId,
                        1,
                        new Action.WaterHeaterShed(),
                        ComfortLimit.APPLIANCE_DEFAULT,
                        nowMillis + random.nextInt(-30_000, 30_000),
                        nowMillis + random.nextInt(30_000, 600_000),
                        random.nextBoolean() ? 0 : nowMillis + 30_000);
            }
            case 2 -> region.setRelease(nowMillis + random.nextInt(-100_000, 100_000));
            case 3 -> node.isUp = false;
            case 4, 5 -> node.restartProcess();
            case 6 -> node.isAvailable = random.nextInt(3) > 0;
            case 7 -> home.bootDevice();
            case 8 -> home.setLinkUp(random.nextInt(4) > 0);
            case 9 -> home.callAgent(now -> home.agent.setOptedOut(random.nextInt(4) == 0, now));
            case 10 -> region.clockOffsetMillis = random.nextInt(6) == 0 ? -7_200_000 : random.nextInt(-999, 1000);
            case 11 -> home.isOnline = random.nextInt(3) > 0;
            case 12 -> node.issuesTokens = true;
            case 13 ->
                region.setHosts(
                        random.nextBoolean() ? new String[] {"a", "b", "c", "d"} : new String[] {"e", "f", "g"});
            case 14 -> region.requestIntervalMillis = random.nextInt(30_000);
            case 15 -> region.credit = new UploadCredit(random.nextInt(1, 200), random.nextInt(3000));
            default -> {
                network.lossProbability = random.nextBoolean() ? 0 : random.nextDouble(0.5);
                network.maxDelayMillis = 40 << random.nextInt(8);
            }
        }
        region.getNodes().forEach(TestNode::pushDesired);
    }
}
