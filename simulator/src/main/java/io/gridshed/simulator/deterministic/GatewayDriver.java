package io.gridshed.simulator.deterministic;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.cellstate.CellListener;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.gateway.coap.CoapBinding;
import io.gridshed.gateway.coap.StartupRequests;
import io.gridshed.gateway.link.ConnectorHub;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.GatewayDependencies;
import io.gridshed.gateway.shard.GatewaySettings;
import io.gridshed.gateway.shard.Worker;
import io.gridshed.gateway.socket.DatagramInput;
import io.gridshed.gateway.socket.DatagramOutput;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.settlement.readings.RegisterStore;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Host;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/** Runs one node's gateway core and CoAP binding in place of the UDP transport's threads. */
final class GatewayDriver {
    private static final long POLL_INTERVAL_MICROS = 15 * EventQueue.MILLISECOND;
    private static final long IDLE_POLL_INTERVAL_MICROS = 100 * EventQueue.MILLISECOND;

    /** After this many polls without work, only the idle poll calls the workers. */
    private static final int IDLE_POLL_COUNT = 5;

    private final SimulatedProcess process;
    private final List<Worker> workers = new ArrayList<>();
    private final DatagramInput deviceInput;
    private final DatagramInput backlogInput;
    private final ConnectorHub connectorHub;
    private int remainingPollCount;

    GatewayDriver(
            SimulatedProcess process,
            GatewayDependencies dependencies,
            HomeNetwork homeNetwork,
            RegisterStore registers,
            List<Secret> deviceSecrets,
            Supplier<List<NodeConfig>> getNodes) {
        this.process = process;
        GatewayCore core = GatewayCore.createCore(GatewaySettings.DEFAULTS, /* processorCount= */ 1, dependencies);
        Host host = process.getHost();
        DatagramOutput output = (array, length, destination, writeDeadlineNanos) -> {
            if (host.getMonotonicNanos() - writeDeadlineNanos <= 0) {
                homeNetwork.sendToHome(host, array, length, destination.toSocketAddress());
            }
        };
        var binding = new CoapBinding(core, deviceSecrets, process.getRandom(), _ -> output, _ -> output);
        workers.addAll(binding.deferStartupRequests(new StartupRequests()));
        workers.addAll(core.getBacklogWorkers().workers());
        connectorHub = new ConnectorHub(core, deviceSecrets, registers, getNodes);
        workers.add(connectorHub);
        deviceInput = binding.createDeviceInput();
        backlogInput = binding.createBacklogInput();
        process.repeatTask(() -> {
            runWorkers();
            return IDLE_POLL_INTERVAL_MICROS;
        });
        dependencies.control().getState().addListener(new CellListener() {
            @Override
            public void handleShadowChange(RoaringBitmap deviceIndexes) {
                startPolling();
            }
        });
    }

    ConnectorHub getConnectorHub() {
        return connectorHub;
    }

    void receiveDatagram(MessageKind kind, byte[] datagram, InetSocketAddress sender) {
        DatagramInput input = kind == MessageKind.BACKLOG_UPLOAD ? backlogInput : deviceInput;
        input.receiveDatagram(datagram, datagram.length, PeerAddress.fromSocketAddress(sender));
        input.flushDatagrams();
        runWorkers();
    }

    void runWorkers() {
        for (Worker worker : workers) {
            while (worker.runOnce()) {
                startPolling();
            }
        }
    }

    private void startPolling() {
        if (remainingPollCount == 0) {
            schedulePoll();
        }
        remainingPollCount = IDLE_POLL_COUNT;
    }

    private void schedulePoll() {
        process.scheduleTask(process.getRandom().nextLong(2 * POLL_INTERVAL_MICROS), () -> {
            runWorkers();
            if (--remainingPollCount > 0) {
                schedulePoll();
            }
        });
    }
}
