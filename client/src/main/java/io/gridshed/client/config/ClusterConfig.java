package io.gridshed.client.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.gridshed.centerstate.CenterState;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.registry.format.ClusterVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.yaml}, which is the same on every node.
 *
 * @param formatVersion 1 for a cluster that a release up to 0.3.0 created, else 2. See {@link #getInitialClusterVersion}.
 * @param readingIntervalS the deployment's interval grid, in seconds
 * @param cells empty if each region is one cell. {@link #listCellConfigs} has them in either case.
 * @param settings overrides of each subsystem's defaults, by section name
 * @param topologyVersion that of the {@link Topology} from which the regions and nodes derive, or 0
 */
public record ClusterConfig(
        int formatVersion,
        int readingIntervalS,
        List<RegionConfig> regions,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<CellConfig> cells,
        List<NodeConfig> nodes,
        Map<String, JsonNode> settings,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ConnectorConfig> connectors,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int topologyVersion) {
    public static final int FORMAT_VERSION = 2;
    /** The site of the center's nodes. */
    public static final String CENTER = CenterState.CENTER_SITE;

    private static final List<String> SETTINGS_SECTIONS =
            List.of("approval", "archive", "center", "dispatch", "gateway", "oidc", "openadr", "readings", "results");
    private static final Pattern NAME = Pattern.compile("[a-z]([a-z0-9-]{0,46}[a-z0-9])?");

    public ClusterConfig {
        checkArgument(
                formatVersion >= 1 && formatVersion <= FORMAT_VERSION,
                "format_version=%s is not supported; expected 1 to %s",
                formatVersion,
                FORMAT_VERSION);
        checkArgument(
                readingIntervalS > 0 && 3600 % readingIntervalS == 0,
                "reading_interval_s=%s must divide 3600",
                readingIntervalS);
        checkArgument(regions != null && !regions.isEmpty(), "regions must list at least one region");
        List<CellConfig> allCells = listCellConfigs(regions, cells == null ? List.of() : List.copyOf(cells));
        checkArgument(
                allCells.size() <= DeviceKeyDeriver.MAX_REGION_COUNT,
                "regions may list at most %s regions, with as many cells in all",
                DeviceKeyDeriver.MAX_REGION_COUNT);
        checkCells(regions, allCells);
        // Release 0.3.0 refuses the key, so it is written only where it says something.
        cells = allCells.equals(listCellConfigs(regions, List.of())) ? List.of() : allCells;
        checkArgument(nodes != null, "nodes is required");
        regions = List.copyOf(regions);
        nodes = List.copyOf(nodes);
        settings = settings == null ? Map.of() : new TreeMap<>(settings);
        for (String section : settings.keySet()) {
            checkArgument(
                    SETTINGS_SECTIONS.contains(section),
                    "unknown key 'settings.%s'; expected one of %s",
                    section,
                    SETTINGS_SECTIONS);
        }
        checkTopology(allCells, nodes);
        connectors = connectors == null ? List.of() : List.copyOf(connectors);
        checkConnectors(allCells, nodes, connectors);
        for (CellConfig cell : allCells) {
            var _ = createNodeList(nodes, cell.name());
        }
    }

    /** Creates a cluster without connectors, in which each region is one cell. */
    public ClusterConfig(
            int formatVersion,
            int readingIntervalS,
            List<RegionConfig> regions,
            List<NodeConfig> nodes,
            Map<String, JsonNode> settings) {
        this(formatVersion, readingIntervalS, regions, List.of(), nodes, settings, List.of(), 0);
    }

    /** Returns every cell, also if {@link #cells} is empty. */
    public List<CellConfig> listCellConfigs() {
        return listCellConfigs(regions, cells);
    }

    private static List<CellConfig> listCellConfigs(List<RegionConfig> regions, List<CellConfig> cells) {
        return cells.isEmpty() ? CellMap.createCells(Lists.transform(regions, RegionConfig::name), Map.of()) : cells;
    }

    @JsonIgnore
    public CellMap getCellMap() {
        return new CellMap(listCellConfigs());
    }

    @JsonIgnore
    public List<String> getCellNames() {
        return listCellConfigs().stream().map(CellConfig::name).toList();
    }

    /** Returns the cell's position, which selects its device secret and so must never change. */
    public int getCellIndex(String cell) {
        int index = getCellNames().indexOf(cell);
        if (index < 0) {
            throw new InvalidInputException("unknown cell '" + cell + "'; expected one of " + getCellNames());
        }
        return index;
    }

    public RegionConfig getRegionOfCell(String cell) {
        return getRegion(listCellConfigs().get(getCellIndex(cell)).region());
    }

    /** Returns {@link #CENTER} and then the cells. */
    @JsonIgnore
    public List<String> getSiteNames() {
        List<String> sites = new ArrayList<>(getCellNames());
        sites.addFirst(CENTER);
        return sites;
    }

    /** Returns the version at which an empty or a restored log starts. Release 0.3.0 reads only {@code format_version} 1. */
    @JsonIgnore
    public int getInitialClusterVersion() {
        return formatVersion == 1 ? ClusterVersion.PREVIOUS : ClusterVersion.NEWEST;
    }

    @JsonIgnore
    public List<String> getNodeIds() {
        return nodes.stream().map(NodeConfig::id).toList();
    }

    public RegionConfig getRegion(String name) {
        return regions.stream()
                .filter(region -> region.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("unknown region '" + name + "'; expected one of "
                        + getCellMap().listRegions()));
    }

    /** Throws {@link InvalidInputException} unless {@code site} is the center or a cell. */
    public void checkSite(String site) {
        if (!getSiteNames().contains(site)) {
            throw new InvalidInputException("--site=" + site + " must be one of " + getSiteNames());
        }
    }

    /**
     * Expands the values of an option {@code --site}. A region stands for all of its cells, so a cell that shares its region's name is
     * written as {@code north/north}.
     *
     * @throws InvalidInputException if a name is unknown
     */
    public List<String> resolveSites(Collection<String> names) {
        CellMap cellMap = getCellMap();
        List<String> sites = new ArrayList<>();
        for (String name : names) {
            int slashIndex = name.indexOf('/');
            if (slashIndex >= 0) {
                sites.add(cellMap.resolveCell(name.substring(0, slashIndex), name.substring(slashIndex + 1)));
            } else if (cellMap.listRegions().contains(name)) {
                sites.addAll(cellMap.listCells(name));
            } else {
                checkSite(name);
                sites.add(name);
            }
        }
        return sites.stream().distinct().toList();
    }

    /** Returns the nodes of the sites that {@link #resolveSites} finds for {@code name}. */
    public List<NodeConfig> listNodes(String name) {
        return resolveSites(List.of(name)).stream()
                .flatMap(site -> getSiteNodes(site).stream())
                .toList();
    }

    public Optional<NodeConfig> findNode(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findFirst();
    }

    public NodeConfig getNode(String id) {
        return findNode(id)
                .orElseThrow(
                        () -> new InvalidInputException("unknown node '" + id + "'; expected one of " + getNodeIds()));
    }

    /** Returns the nodes of {@code site}, voters or not, in the order of the file. */
    public List<NodeConfig> getSiteNodes(String site) {
        return nodes.stream().filter(node -> node.site().equals(site)).toList();
    }

    public List<NodeConfig> getVoters(String site) {
        return getSiteNodes(site).stream().filter(NodeConfig::isVoter).toList();
    }

    /** Returns {@code defaults} with the keys under {@code settings.<section>} replacing its values. */
    public <T> T getSettings(String section, Class<T> type, T defaults) {
        checkArgument(SETTINGS_SECTIONS.contains(section), "section=%s is not a settings section", section);
        JsonNode overrides = settings.get(section);
        if (overrides == null || overrides.isNull()) {
            return defaults;
        }
        try {
            JsonNode merged = Mappers.JSON
                    .readerForUpdating(Mappers.JSON.<JsonNode>valueToTree(defaults))
                    .readValue(overrides);
            return Mappers.JSON.treeToValue(merged, type);
        } catch (JsonProcessingException e) {
            throw new InvalidInputException("cluster.yaml, settings." + section + ": " + Mappers.describeError(e), e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns a copy in which {@code value}, a settings record or a map of keys, is the content of a section. */
    public ClusterConfig withSettings(String section, Object value) {
        Map<String, JsonNode> newSettings = new TreeMap<>(settings);
        newSettings.put(section, Mappers.JSON.valueToTree(value));
        return new ClusterConfig(
                formatVersion, readingIntervalS, regions, cells, nodes, newSettings, connectors, topologyVersion);
    }

    public ClusterConfig withNodes(List<NodeConfig> newNodes) {
        return new ClusterConfig(
                formatVersion, readingIntervalS, regions, cells, newNodes, settings, connectors, topologyVersion);
    }

    public ClusterConfig withFormatVersion(int newVersion) {
        return new ClusterConfig(
                newVersion, readingIntervalS, regions, cells, nodes, settings, connectors, topologyVersion);
    }

    public ClusterConfig withConnectors(List<ConnectorConfig> newConnectors) {
        return new ClusterConfig(
                formatVersion, readingIntervalS, regions, cells, nodes, settings, newConnectors, topologyVersion);
    }

    public ClusterConfig withTopology(Topology topology) {
        return new ClusterConfig(
                formatVersion,
                readingIntervalS,
                topology.regions(),
                topology.cells(),
                topology.nodes(),
                settings,
                topology.connectors(),
                topology.version());
    }

    @JsonIgnore
    public Topology getTopology() {
        return new Topology(topologyVersion, regions, cells, nodes, connectors);
    }

    /** Returns a copy in which each site's nodes are assigned to {@code zones} in turn, or this if that is empty. */
    public ClusterConfig withZones(List<String> zones) {
        checkArgument(Set.copyOf(zones).size() == zones.size(), "zones=%s has a duplicate", zones);
        return zones.isEmpty()
                ? this
                : withNodes(nodes.stream()
                        .map(node -> node.withZone(
                                zones.get(getSiteNodes(node.site()).indexOf(node) % zones.size())))
                        .toList());
    }

    /** Returns the addresses at which devices reach those of {@code nodes} that belong to {@code region}. */
    public static NodeList createNodeList(List<NodeConfig> nodes, String region) {
        List<NodeAddress> addresses = nodes.stream()
                .filter(node -> node.site().equals(region))
                .map(NodeConfig::toNodeAddress)
                .toList();
        try {
            return new NodeList(addresses);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "region %s: its node list must fit one datagram, but %s; use shorter public_host values or fewer nodes"
                            .formatted(region, e.getMessage()),
                    e);
        }
    }

    static void checkName(String key, @Nullable String value) {
        checkArgument(
                value != null && NAME.matcher(value).matches(),
                "%s=%s must have 1 to 48 lowercase letters, digits and hyphens, and start with a letter",
                key,
                value);
    }

    private static void checkCells(List<RegionConfig> regions, List<CellConfig> cells) {
        Set<String> regionNames = new HashSet<>();
        for (RegionConfig region : regions) {
            checkArgument(regionNames.add(region.name()), "region %s is listed twice", region.name());
            List<String> names = cells.stream()
                    .filter(cell -> cell.region().equals(region.name()))
                    .map(CellConfig::name)
                    .toList();
            checkArgument(
                    names.size() > 1 || names.equals(List.of(region.name())),
                    "region %s has cells=%s, but needs several cells or one with its own name",
                    region.name(),
                    names);
        }
        for (CellConfig cell : cells) {
            checkArgument(
                    regionNames.contains(cell.region()),
                    "cell %s: region=%s is not listed",
                    cell.name(),
                    cell.region());
            checkArgument(
                    cell.name().equals(cell.region()) || !regionNames.contains(cell.name()),
                    "cell %s of region=%s has the name of another region",
                    cell.name(),
                    cell.region());
        }
    }

    private static void checkTopology(List<CellConfig> cells, List<NodeConfig> nodes) {
        Set<String> sites = new HashSet<>(Set.of(CENTER));
        for (CellConfig cell : cells) {
            checkArgument(sites.add(cell.name()), "cell %s is listed twice", cell.name());
        }
        Set<String> nodeIds = new HashSet<>();
        for (NodeConfig node : nodes) {
            checkArgument(nodeIds.add(node.id()), "node %s is listed twice", node.id());
            checkArgument(sites.contains(node.site()), "node %s: site=%s is not listed", node.id(), node.site());
            checkArgument(node.isVoter() || !node.isCenter(), "node %s: a center node must be a voter", node.id());
        }
        for (String site : sites) {
            checkArgument(
                    nodes.stream().anyMatch(node -> node.site().equals(site) && node.isVoter()),
                    "site %s has no voter",
                    site);
            checkArgument(
                    nodes.stream()
                                    .filter(node -> node.site().equals(site))
                                    .map(node -> node.zone() == null)
                                    .distinct()
                                    .count()
                            == 1,
                    "site %s: either every node or none must have a zone",
                    site);
        }
    }

    private static void checkConnectors(
            List<CellConfig> cells, List<NodeConfig> nodes, List<ConnectorConfig> connectors) {
        Set<String> names = new HashSet<>();
        Set<String> processIds =
                new HashSet<>(nodes.stream().map(NodeConfig::id).toList());
        for (ConnectorConfig connector : connectors) {
            checkArgument(names.add(connector.name()), "connector %s is listed twice", connector.name());
            for (ConnectorProcessConfig process : connector.processes()) {
                checkArgument(processIds.add(process.id()), "id=%s names two processes", process.id());
                checkArgument(
                        cells.stream().anyMatch(cell -> cell.name().equals(process.region())),
                        "process %s: region=%s is not listed",
                        process.id(),
                        process.region());
            }
        }
    }
}
