package io.gridshed.simulator.fault;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkPresent;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.gridshed.client.config.ClusterConfig;
import java.util.List;

/** A timeline action on server processes or on the links between them. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "action")
@JsonSubTypes({
    @JsonSubTypes.Type(value = ServerStep.PartitionLink.class, name = ServerStep.PARTITION_LINK),
    @JsonSubTypes.Type(value = ServerStep.HealLink.class, name = ServerStep.HEAL_LINK),
    @JsonSubTypes.Type(value = ServerStep.FlapLink.class, name = "flap_link"),
    @JsonSubTypes.Type(value = ServerStep.CutPower.class, name = ServerStep.CUT_POWER),
    @JsonSubTypes.Type(value = ServerStep.Pause.class, name = ServerStep.PAUSE),
    @JsonSubTypes.Type(value = ServerStep.Resume.class, name = ServerStep.RESUME),
    @JsonSubTypes.Type(value = ServerStep.Restart.class, name = ServerStep.RESTART),
    @JsonSubTypes.Type(value = ServerStep.StepClock.class, name = ServerStep.STEP_CLOCK),
    @JsonSubTypes.Type(value = ServerStep.ChangeRelease.class, name = "change_release"),
    @JsonSubTypes.Type(value = ServerStep.FinalizeUpgrade.class, name = "finalize_upgrade"),
    @JsonSubTypes.Type(value = ServerStep.CompareReplicas.class, name = "compare_replicas")
})
public sealed interface ServerStep {
    String PARTITION_LINK = "partition_link";
    String HEAL_LINK = "heal_link";
    String CUT_POWER = "cut_server_power";
    String PAUSE = "pause_server";
    String RESUME = "resume_server";
    String RESTART = "restart_server";
    String STEP_CLOCK = "step_clock";

    /** Returns the step's selectors. {@code save_as} names the nodes of the first. */
    List<ServerSelector> getSelectors();

    sealed interface OnServers extends ServerStep {
        ServerSelector servers();

        @Override
        default List<ServerSelector> getSelectors() {
            return List.of(servers());
        }
    }

    sealed interface OnLinks extends ServerStep {
        ServerSelector from();

        ServerSelector to();

        Direction direction();

        @Override
        default List<ServerSelector> getSelectors() {
            return List.of(from(), to());
        }
    }

    enum Direction {
        BOTH,
        /** Only what {@code from} sends to {@code to}. */
        ONE_WAY
    }

    enum Disk {
        INTACT,
        EMPTY,
        /** The node's directory as it was when the timeline started. */
        OLD
    }

    /** @param durationSeconds time until the link heals; 0 to wait for {@link HealLink} */
    record PartitionLink(
            ServerSelector from,
            ServerSelector to,
            Direction direction,
            @JsonProperty("duration_s") double durationSeconds)
            implements OnLinks {
        public PartitionLink {
            direction = checkLink(from, to, direction);
        }
    }

    record HealLink(ServerSelector from, ServerSelector to, Direction direction) implements OnLinks {
        public HealLink {
            direction = checkLink(from, to, direction);
        }
    }

    record FlapLink(
            ServerSelector from,
            ServerSelector to,
            Direction direction,
            @JsonProperty("up_s") double upSeconds,
            @JsonProperty("down_s") double downSeconds,
            @JsonProperty("duration_s") double durationSeconds)
            implements OnLinks {
        public FlapLink {
            direction = checkLink(from, to, direction);
            checkArgument(
                    upSeconds > 0 && downSeconds > 0 && durationSeconds > 0,
                    "up_s=%s, down_s=%s and duration_s=%s must be positive",
                    upSeconds,
                    downSeconds,
                    durationSeconds);
        }
    }

    record CutPower(ServerSelector servers) implements OnServers {
        public CutPower {
            checkPresent("servers", servers);
        }
    }

    record Pause(ServerSelector servers) implements OnServers {
        public Pause {
            checkPresent("servers", servers);
        }
    }

    record Resume(ServerSelector servers) implements OnServers {
        public Resume {
            checkPresent("servers", servers);
        }
    }

    /** Starts the nodes again. A node that is still running is killed first. */
    record Restart(ServerSelector servers, Disk disk) implements OnServers {
        /** The checkers count a node as serving after this time, unless it has reported earlier that it is ready. */
        public static final int MAX_STARTUP_SECONDS = 30;

        public Restart {
            checkPresent("servers", servers);
            disk = requireNonNullElse(disk, Disk.INTACT);
        }
    }

    record StepClock(
            ServerSelector servers,
            @JsonProperty("offset_s") double offsetSeconds) implements OnServers {
        public StepClock {
            checkPresent("servers", servers);
        }
    }

    enum Release {
        PREVIOUS,
        CURRENT
    }

    /**
     * Restarts the processes on {@code release}, one of each site at a time, each once its whole site is ready.
     *
     * @param shouldDrain whether a node that can also hands over its devices, and not only its leadership
     * @param pauseSeconds the wait before a cell's node stops, in which devices reconnect to the one before it
     */
    record ChangeRelease(
            ServerSelector servers,
            Release release,
            boolean shouldDrain,
            @JsonProperty("pause_s") double pauseSeconds) implements OnServers {
        public ChangeRelease {
            checkPresent("servers", servers);
            checkPresent("release", release);
            checkArgument(pauseSeconds >= 0, "pause_s=%s must not be negative", pauseSeconds);
        }
    }

    /** Fails the run unless the center refuses the finalization if and only if {@code isRefusalExpected}. */
    record FinalizeUpgrade(boolean isRefusalExpected) implements OnServers {
        @Override
        public ServerSelector servers() {
            return ServerSelector.ofName(ClusterConfig.CENTER);
        }
    }

    /** Fails the run if the voters of a log have different states at one index. */
    record CompareReplicas(ServerSelector servers) implements OnServers {
        public CompareReplicas {
            checkPresent("servers", servers);
        }
    }

    private static Direction checkLink(ServerSelector from, ServerSelector to, Direction direction) {
        checkPresent("from", from);
        checkPresent("to", to);
        return requireNonNullElse(direction, Direction.BOTH);
    }
}
